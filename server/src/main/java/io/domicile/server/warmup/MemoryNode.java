package io.domicile.server.warmup;

import com.google.protobuf.ByteString;
import io.domicile.core.Shard;
import io.domicile.core.host.DiskListener;
import io.domicile.core.host.Host;
import io.domicile.core.host.Network;
import io.domicile.core.host.Responder;
import io.domicile.core.host.ShardIdentity;
import io.domicile.core.host.ShardSettings;
import io.domicile.core.host.Signer;
import io.domicile.core.host.SpaceReservations;
import io.domicile.protocol.Clock;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.CertificateState;
import io.domicile.protocol.wire.ShardStatus;
import io.domicile.protocol.wire.Signed;
import io.domicile.protocol.wire.Volume;
import io.domicile.storage.RecordStore;
import io.domicile.storage.WriteAheadLog;
import io.domicile.storage.schedule.DeviceSchedule;
import io.domicile.storage.schedule.Scheduler;
import io.domicile.storage.segment.SegmentStore;
import io.domicile.storage.segment.format.SegmentStoreSettings;
import io.domicile.storage.wal.LogSettings;
import io.domicile.storage.wal.SegmentedLog;
import java.util.ArrayDeque;
import java.util.List;
import java.util.SplittableRandom;

/** A production shard without files or sockets. It shares no state with the process's real shards. */
final class MemoryNode implements Network, AutoCloseable {
    private static final long SPARE_NANOS = 500_000;

    private static final int SEGMENT_BYTES = 512 << 10;
    private static final int BUFFER_BYTES = 2 << 20;
    private static final int CACHE_BYTES = 4 << 20;

    /** Less than a node misses in an outage, so its backlog comes from the log on disk. */
    private static final int RETAINED_LOG_BYTES = 64 << 10;

    /** Starts a scrubbing pass within the first round. */
    private static final long SCRUB_INTERVAL_MILLIS = 40;

    private final int nodeId;
    private final List<MemoryNode> nodes;
    private final ArrayDeque<Runnable> events = new ArrayDeque<>();
    private final WriteAheadLog log;
    private final RecordStore store;
    private final Shard shard;
    private boolean isIsolated;

    /**
     * {@code nodes} lists the nodes of {@code topology} by id, from the first cycle on.
     *
     * @param replacesDisk the node has had another disk, so it is rebuilt from its peers
     */
    MemoryNode(Topology topology, int nodeId, List<MemoryNode> nodes, Clock clock, boolean replacesDisk) {
        this.nodeId = nodeId;
        this.nodes = nodes;
        Scheduler scheduler = new Scheduler(new DeviceSchedule(clock::getMonotonicNanos));
        MemoryDisk storeDisk = new MemoryDisk(events::add);
        MemoryDisk logDisk = new MemoryDisk(events::add);
        SegmentedLog.format(logDisk, createLogSettings());
        log = SegmentedLog.open(logDisk, createLogSettings(), scheduler);
        store = SegmentStore.open(storeDisk, createStoreSettings(), scheduler);
        long diskId = Long.MAX_VALUE - nodeId - (replacesDisk ? Topology.REGION_COUNT : 0);
        shard = new Shard(
                new ShardIdentity(topology, nodeId, 0, diskId, replacesDisk, List.of()),
                createShardSettings(),
                new Host(
                        clock,
                        new SplittableRandom(diskId),
                        this,
                        log,
                        store,
                        scheduler,
                        Volume.getDefaultInstance(),
                        new SpaceReservations(),
                        new UnusedServices(),
                        storeDisk.openQueue("compute")));
        events.add(() -> shard.start(new UnusedServices()));
    }

    /** An isolated node neither sends nor receives frames. */
    void setIsolated(boolean isolated) {
        isIsolated = isolated;
    }

    void runCycle(boolean isTickDue, List<RequestView> requests, Responder responder) {
        for (int count = events.size(); count > 0; count--) {
            events.remove().run();
        }
        if (isTickDue) {
            shard.tick();
        }
        shard.receiveBatch(
                requests, () -> requests.forEach(request -> shard.receiveRequest(request, Role.APP, responder)));
        shard.flush();
        if (shard.hasBackgroundWork()) {
            shard.runBackgroundWork(SPARE_NANOS);
        }
    }

    void updateTopology(Topology topology) {
        events.add(() -> {
            shard.updateTopology(topology);
            shard.confirmMap();
        });
    }

    ShardStatus getStatus() {
        return shard.getStatus();
    }

    @Override
    public void sendPeerFrame(int targetId, Network.Lane lane, Slice frame) {
        MemoryNode target = nodes.get(targetId);
        if (!isIsolated && !target.isIsolated) {
            Slice copy = new Slice().wrap(frame.toByteArray());
            target.events.add(() -> target.shard.receivePeerFrame(nodeId, copy));
        }
    }

    @Override
    public void sendBorderFrame(int targetId, Network.BorderLane lane, ByteString frame) {
        throw new IllegalStateException("the warm-up has no other jurisdiction");
    }

    @Override
    public long getPendingMillis() {
        return 0;
    }

    @Override
    public boolean hasReplicationBacklog(int targetNodeId) {
        return false;
    }

    @Override
    public long getBacklogMillis(int targetId) {
        return 0;
    }

    @Override
    public void close() {
        log.close();
        store.close();
    }

    private static ShardSettings createShardSettings() {
        ShardSettings defaults = ShardSettings.DEFAULT;
        return new ShardSettings(
                defaults.supportMillis(),
                BUFFER_BYTES,
                RETAINED_LOG_BYTES,
                defaults.chunkBytes(),
                defaults.maxPendingRequests(),
                defaults.maxTransfers(),
                defaults.idempotencyRetentionMillis(),
                defaults.homeFollowMillis(),
                SCRUB_INTERVAL_MILLIS,
                defaults.busyRequestRate(),
                defaults.maxBacklogBytes());
    }

    private static LogSettings createLogSettings() {
        LogSettings defaults = LogSettings.DEFAULT;
        return new LogSettings(
                defaults.sectorBytes(),
                defaults.blockBytes(),
                SEGMENT_BYTES,
                SEGMENT_BYTES,
                BUFFER_BYTES,
                2L * BUFFER_BYTES);
    }

    private static SegmentStoreSettings createStoreSettings() {
        SegmentStoreSettings defaults = SegmentStoreSettings.DEFAULT;
        return new SegmentStoreSettings(
                SEGMENT_BYTES,
                defaults.extentBytes(),
                defaults.blockBytes(),
                SEGMENT_BYTES,
                defaults.stepCustomers(),
                BUFFER_BYTES,
                CACHE_BYTES);
    }

    /** The warm-up erases no customer and rolls back no disk. */
    private static final class UnusedServices implements Signer, DiskListener {
        @Override
        public Signed sign(ByteString body) {
            throw new IllegalStateException("the warm-up has no signing key");
        }

        @Override
        public CertificateState getCertificateState(long wallMillis) {
            return CertificateState.CERTIFICATE_STATE_EXPIRED;
        }

        @Override
        public void handleDurableStart() {}

        @Override
        public void handleOldDisk() {
            handleRejectedDisk("a disk of the warm-up counts as an old copy");
        }

        @Override
        public void handleRejectedDisk(String reason) {
            throw new IllegalStateException(reason);
        }
    }
}
