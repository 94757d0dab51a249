package io.domicile.core.replica;

import io.domicile.core.lease.Heartbeats;
import io.domicile.core.peer.Peer;
import io.domicile.core.peer.Peers;
import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.runtime.ShardHealth;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Suspends the partitions for which ticks, heartbeats and periodic tasks would do nothing.
 *
 * <p>{@link #isIdle} is the only definition of that state. Whatever can end it must call {@link Partition#wake}, or be a
 * condition of the shard or a peer, whose change wakes all partitions. An audit evaluates it again for the suspended
 * partitions in turn, so a missed wake-up is logged, counted and repaired. The simulator fails on the first.
 */
public final class IdleDetector {
    private static final Logger LOG = LoggerFactory.getLogger(IdleDetector.class);

    /** A waiting request wakes its partition in each periodic run, so that partition stays active. */
    private static final int MIN_QUIET_RUN_COUNT = 3;

    /** Bounds one step of the loop. */
    private static final int MAX_SUSPENSIONS_PER_RUN = 128;

    private final LocalShard localShard;
    private final Counters counters;
    private final ShardHealth health;
    private final Peers peers;
    private final ActivePartitions partitions;
    private final Heartbeats heartbeats;
    private final HolderRegistry holders;
    private final LogRetention logRetention;
    private boolean allowsSuspension;

    public IdleDetector(
            LocalShard localShard,
            Counters counters,
            ShardHealth health,
            Peers peers,
            Partitions partitions,
            Heartbeats heartbeats,
            HolderRegistry holders,
            LogRetention logRetention) {
        this.localShard = localShard;
        this.counters = counters;
        this.health = health;
        this.peers = peers;
        this.partitions = partitions.getActivity();
        this.heartbeats = heartbeats;
        this.holders = holders;
        this.logRetention = logRetention;
    }

    /** Wakes all partitions if the condition of this shard or a peer requires that. It precedes the groups' ticks. */
    public void checkConditions() {
        allowsSuspension = health.isHealthy() && !heartbeats.mayPostponeGroups();
        boolean hasChanged = false;
        for (Peer peer : peers.getAll()) {
            hasChanged |= peer.pollConditionChange();
        }
        if (hasChanged || !allowsSuspension) {
            partitions.wakeAll();
        }
    }

    /** Follows the other periodic tasks, which have therefore seen the state in which a partition is suspended. */
    public void suspendIdlePartitions() {
        auditNextPartition();
        // A condition that is restored before the next tick would otherwise wake nothing.
        checkConditions();
        int suspendedCount = 0;
        for (Partition partition : partitions.getPartitions()) {
            if (partition.countQuietRun() >= MIN_QUIET_RUN_COUNT
                    && allowsSuspension
                    && suspendedCount < MAX_SUSPENSIONS_PER_RUN
                    && isIdle(partition)) {
                partitions.suspendPartition(partition);
                suspendedCount++;
            }
        }
        counters.count(Counter.PARTITIONS_SUSPENDED, suspendedCount);
    }

    /** Checks that the next suspended partition is still idle. */
    public void auditNextPartition() {
        Partition partition = partitions.selectNextSuspended();
        if (partition == null || isIdle(partition)) {
            return;
        }
        // A condition may have changed since the start of the tick.
        checkConditions();
        if (partition.isSuspended()) {
            LOG.error("{}: partition {} was suspended although it had work", localShard, partition.getIndex());
            counters.count(Counter.WAKEUPS_MISSED);
            partition.wake();
        }
    }

    private boolean isIdle(Partition partition) {
        return !partition.hasHeldChanges()
                && partition.getDetachedChanges().isEmpty()
                && partition.getDueWork().isEmpty()
                && partition.getGroups().stream().allMatch(group -> isIdle(partition, group))
                && !holders.hasPendingChanges(partition);
    }

    private boolean isIdle(Partition partition, RaftGroup group) {
        return group.isIdle()
                && (group.getHome() != localShard.getRegion() || group.getLeader() != null)
                && heartbeats.isUnchanged(group)
                && logRetention.isWithinShare(group)
                // MarkerRetention must notice a replica that lags although it answers.
                && (group.getReplicatedIndex() >= group.getCommitIndex()
                        || !partition.getReplicas().getListedOthers().stream().allMatch(RemoteReplica::isReachable));
    }
}
