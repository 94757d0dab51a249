package io.domicile.core.merge;

import io.domicile.core.peer.RemoteReplica;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.CopyReply;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Copies customers of one partition with several requests in flight. A customer's digest selects one of the window's
 * slots, each an independent {@link CopyReceiver}, so a lost frame or a large customer delays only its own slot.
 */
final class CopyWindow {
    static final int SLOT_COUNT = 4;

    private final List<CopyReceiver> receivers;

    /** {@code receiverFactory} takes the index of a slot. */
    CopyWindow(IntFunction<CopyReceiver> receiverFactory) {
        receivers = IntStream.range(0, SLOT_COUNT).mapToObj(receiverFactory).toList();
    }

    static int selectSlot(Digest digest) {
        return Math.floorMod(digest.low(), SLOT_COUNT);
    }

    boolean isQueued(Digest digest) {
        return getReceiver(digest).getQueue().containsSingleCopy(digest);
    }

    void request(Digest digest, CopyQueue.PendingCopy copy) {
        getReceiver(digest).requestCopy(digest, copy);
    }

    /** The request may get only customers of {@code slot}. */
    void addBulkRequest(int slot, BulkRequest request) {
        receivers.get(slot).getQueue().addBulkRequest(request);
    }

    void receiveReply(RemoteReplica from, CopyReply reply) {
        receivers.get(Math.floorMod(reply.getSlot(), SLOT_COUNT)).receiveReply(from, reply);
    }

    void eraseCustomer(Digest digest) {
        getReceiver(digest).eraseCustomer(digest);
    }

    void closeStreams() {
        receivers.forEach(receiver -> receiver.closeStream(/* repeatsRemainder= */ false));
    }

    void tick() {
        receivers.forEach(CopyReceiver::tick);
    }

    /** Sends a request for each idle slot. */
    void flush() {
        receivers.forEach(CopyReceiver::flush);
    }

    private CopyReceiver getReceiver(Digest digest) {
        return receivers.get(selectSlot(digest));
    }
}
