package io.domicile.core.replica;

import io.domicile.core.host.ShardSettings;
import io.domicile.core.peer.ReplicaSet;
import io.domicile.core.raft.DiskCapacity;
import io.domicile.core.raft.GroupIdentity;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.raft.RaftSettings;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.Durability;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.runtime.LoopScheduler;
import io.domicile.core.runtime.ShardHealth;
import io.domicile.core.state.DetachedChanges;
import io.domicile.core.state.PartitionApplier;
import io.domicile.core.state.PartitionEntry;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Topology.Replica;
import java.util.List;

/** Builds Raft groups on a shard's clock, write-ahead log and peers. */
public final class GroupFactory implements Partition.LogFactory {
    private static final long MIN_CATCH_UP_BYTES_PER_SECOND = 128 << 10;

    /** Entries that would fill more than one append at this size are a backlog. */
    private static final int TYPICAL_ENTRY_BYTES = 512;

    private static final int MIN_BACKLOG_ENTRY_COUNT = 8;

    private final LocalShard localShard;
    private final LocalClock clock;
    private final Counters counters;
    private final ShardHealth health;
    private final Durability durability;
    private final BacklogReader backlogReader;

    private final Partitions partitions;
    private final PartitionListener listener;
    private final LoopScheduler loopScheduler;
    private final RaftSettings raftSettings;
    private final EntryRecordWriter entryWriter;

    public GroupFactory(
            LocalShard localShard,
            ShardSettings settings,
            LocalClock clock,
            Counters counters,
            ShardHealth health,
            Durability durability,
            BacklogReader backlogReader,
            Partitions partitions,
            PartitionListener listener,
            LoopScheduler loopScheduler) {
        this.loopScheduler = loopScheduler;
        this.localShard = localShard;
        this.clock = clock;
        this.counters = counters;
        this.health = health;
        this.durability = durability;
        this.backlogReader = backlogReader;

        this.partitions = partitions;
        this.listener = listener;
        entryWriter = new EntryRecordWriter(durability);
        raftSettings = new RaftSettings(
                settings.supportMillis(),
                settings.chunkBytes(),
                settings.getRecentLogBytes(),
                MIN_CATCH_UP_BYTES_PER_SECOND,
                Math.max(MIN_BACKLOG_ENTRY_COUNT, settings.chunkBytes() / TYPICAL_ENTRY_BYTES));
    }

    @Override
    public PartitionLogs createLogs(List<RaftGroup> groups, PartitionApplier applier, ClosedTimes closedTimes) {
        return new PartitionLogs(
                groups, applier, closedTimes, partitions.getPrefetcher(), raftSettings.retainedLogBytes(), () -> {
                    counters.count(Counter.LOG_COMPACTIONS_DURING_APPLY);
                    listener.compactLogs();
                });
    }

    @Override
    public void appendDetachedEntry(ReplicaSet replicas, int home, PartitionEntry entry) {
        entryWriter.appendEntry(createIdentity(replicas, home), DetachedChanges.NO_INDEX, entry);
    }

    private GroupIdentity createIdentity(ReplicaSet replicas, int home) {
        Replica localReplica = new Replica(replicas.getLocalId(), localShard.getNodeId(), localShard.getRegion());
        // The two other regions alternate between a shard's partitions, so that a takeover splits the load.
        boolean ranksAscending =
                replicas.getPartition() / localShard.getTopology().shardCount() % 2 == 0;
        return new GroupIdentity(replicas.getPartition(), home, localReplica, ranksAscending);
    }

    @Override
    public RaftGroup createGroup(Partition partition, int home, DiskCapacity capacity) {
        ReplicaSet replicas = partition.getReplicas();
        GroupIdentity groupIdentity = createIdentity(replicas, home);
        GroupHost groupHost =
                new GroupHost(localShard, counters, health, partition, home, listener, partitions, loopScheduler);
        return new RaftGroup(
                groupIdentity,
                raftSettings,
                clock,
                new GroupStorage(
                        groupIdentity,
                        durability,
                        entryWriter,
                        partition.getHybridClock(),
                        backlogReader,
                        partition.getEntryFilter()),
                new GroupTransport(replicas, home),
                replicas,
                /* stateMachine= */ groupHost,
                /* node= */ groupHost,
                capacity,
                /* admission= */ groupHost,
                /* listener= */ groupHost);
    }
}
