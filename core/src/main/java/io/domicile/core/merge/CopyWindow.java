package io.domicile.core.merge;

import io.domicile.core.host.ShardSettings;
import io.domicile.core.partition.Customers;
import io.domicile.core.partition.Partition;
import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.LoopScheduler;
import io.domicile.core.runtime.ShardHealth;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.wire.CopyReply;
import io.domicile.storage.RecordStore;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Copies customers of one partition with several requests in flight. A customer's digest selects one of the window's
 * slots, each an independent {@link CopyReceiver}, so a lost frame or a large customer delays only its own slot.
 */
final class CopyWindow {
    static final int SLOT_COUNT = 4;

    /** Above this many checkpoints of unsaved changes, only one request is in flight, so that the disk sets the pace. */
    private static final int PACING_CHECKPOINTS = 2;

    private final ShardSettings settings;
    private final RecordStore store;
    private final List<CopyReceiver> receivers;
    private int firstSlot;

    CopyWindow(
            ShardSettings settings,
            LocalClock clock,
            Counters counters,
            ShardHealth health,
            LoopScheduler scheduler,
            Partition partition,
            Customers customers,
            Repair repair,
            ProtoWriter batch) {
        this.settings = settings;
        store = customers.getStore();
        receivers = IntStream.range(0, SLOT_COUNT)
                .mapToObj(slot -> new CopyReceiver(
                        clock,
                        counters,
                        health,
                        scheduler,
                        partition,
                        customers,
                        repair,
                        batch,
                        slot,
                        () -> flushAfter(slot)))
                .toList();
    }

    static int selectSlot(Digest digest) {
        return Math.floorMod(digest.low(), SLOT_COUNT);
    }

    boolean isQueued(Digest digest) {
        return getReceiver(digest).isQueued(digest);
    }

    void request(Digest digest, long minSequence, RemoteReplica peer) {
        getReceiver(digest).request(digest, minSequence, peer);
    }

    void receiveReply(RemoteReplica from, CopyReply reply) {
        receivers.get(Math.floorMod(reply.getSlot(), SLOT_COUNT)).receiveReply(from, reply);
    }

    void closeStreams() {
        receivers.forEach(CopyReceiver::closeStream);
    }

    void tick() {
        receivers.forEach(CopyReceiver::tick);
    }

    /** Sends a request for each idle slot. */
    void flush() {
        boolean paced = store.getDirtyBytes() > PACING_CHECKPOINTS * settings.checkpointBytes();
        for (int offset = 0; offset < SLOT_COUNT; offset++) {
            CopyReceiver receiver = receivers.get((firstSlot + offset) % SLOT_COUNT);
            if (!paced || receivers.stream().noneMatch(CopyReceiver::hasRequestInFlight)) {
                receiver.flush();
            }
        }
    }

    private void flushAfter(int idleSlot) {
        firstSlot = idleSlot + 1;
        flush();
    }

    private CopyReceiver getReceiver(Digest digest) {
        return receivers.get(selectSlot(digest));
    }
}
