package io.domicile.core.replica;

import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.raft.HolderAdmission;
import io.domicile.core.raft.LocalNode;
import io.domicile.core.raft.LogEntry;
import io.domicile.core.raft.RaftEvent;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.raft.RaftListener;
import io.domicile.core.raft.StateMachine;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.runtime.LoopScheduler;
import io.domicile.core.runtime.ShardHealth;
import io.domicile.core.runtime.WorkClass;
import io.domicile.core.state.DeferredCutovers;
import io.domicile.core.state.PartitionEntry;
import io.domicile.protocol.Topology.Replica;
import io.domicile.protocol.codec.Slice;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects one Raft group to its partition and its shard. */
final class GroupHost implements StateMachine, LocalNode, HolderAdmission, RaftListener, QueuedGroup {
    private static final Logger LOG = LoggerFactory.getLogger(RaftGroup.class);

    private static final int MAX_DEFERRED_ENTRY_BYTES = 16 << 10;

    private final LocalShard localShard;
    private final Counters counters;
    private final ShardHealth health;
    private final Partition partition;
    private final int home;
    private final PartitionListener listener;
    private final Partitions partitions;
    private final LoopScheduler.Task backlogTask;
    private boolean isFlushQueued;

    // The unapplied entries outside this range were received from a leader, and are small changes of records only.
    private long firstUrgentIndex;
    private long lastUrgentIndex = Long.MAX_VALUE;

    private long lastDeferredIndex;

    /** No later entry has arrived without contents that this replica needs. */
    private long lastScrubbedIndex;

    GroupHost(
            LocalShard localShard,
            Counters counters,
            ShardHealth health,
            Partition partition,
            int home,
            PartitionListener listener,
            Partitions partitions,
            LoopScheduler loopScheduler) {
        backlogTask = loopScheduler.createTask(WorkClass.BACKLOG, this::runBacklogSlice);
        this.localShard = localShard;
        this.counters = counters;
        this.health = health;
        this.partition = partition;
        this.home = home;
        this.listener = listener;
        this.partitions = partitions;
    }

    @Override
    public RaftGroup flushGroup() {
        isFlushQueued = false;
        RaftGroup group = getGroup();
        group.flush();
        return group;
    }

    @Override
    public void requestTicks() {
        partition.wake();
    }

    @Override
    public void requestFlush() {
        if (!isFlushQueued) {
            isFlushQueued = true;
            partitions.queueFlush(this);
        }
    }

    @Override
    public void requestBacklogSlices() {
        boolean blocksCommits = getGroup().getLeader() != null && getGroup().hasBacklog();
        backlogTask.setWorkClass(blocksCommits ? WorkClass.QUORUM_RECOVERY : WorkClass.BACKLOG);
        backlogTask.wakeTask();
    }

    /**
     * Applying pauses while checkpoints lag: on a follower before the shard would refuse appends, for which commits may
     * wait. Each heartbeat requests the slices again.
     */
    private boolean runBacklogSlice() {
        counters.count(Counter.BACKLOG_SLICES);
        RaftGroup group = getGroup();
        boolean isPaused = group.hasBacklog()
                && (group.getLeader() == null ? health.isCheckpointLagging() : health.isBacklogged());
        return partition.equals(partitions.find(partition.getIndex())) && !isPaused && group.runBacklogSlice();
    }

    @Override
    public long countShardHeldBytes() {
        return partitions.countHeldBytes();
    }

    @Override
    public void detachHeldEntries(long redundantIndex) {
        partition.getDetachedChanges().detachChanges(home, Long.MAX_VALUE);
        partition.getDetachedChanges().dropContents(home, Math.min(redundantIndex, getAppliedIndex()));
    }

    @Override
    public long getDetachedBytes() {
        return partition.getDetachedChanges().getByteCount(home);
    }

    @Override
    public boolean hasDetachedEntries() {
        return !partition.getDetachedChanges().isEmpty();
    }

    @Override
    public boolean lacksContents(long committedIndex) {
        return partition.getApplier().getHeldChanges().hasScrubbedChanges()
                || Math.min(lastScrubbedIndex, committedIndex)
                        > partition.getLogs().getProcessedIndex(getGroup());
    }

    @Override
    public boolean isBlockedByDiskSpace() {
        return partition.hasBlockedRewrites();
    }

    @Override
    public boolean hasBacklogCapacity() {
        return listener.hasBacklogCapacity();
    }

    @Override
    public boolean defersBacklog() {
        return listener.defersBacklogs();
    }

    @Override
    public int getLaggingGroupCount() {
        return listener.getLaggingGroupCount();
    }

    @Override
    public void announceDeferredEntries() {
        partition.getLogs().announceEntries(getGroup());
    }

    @Override
    public void applyDeferredEntries() {
        partition.getLogs().applyCommitted(getGroup());
    }

    /**
     * A leader defers its own proposals until the flush: it answers them only when it applies them, so no read must see
     * them earlier. A follower serves only placements, so it defers changes of records for up to a tick.
     */
    @Override
    public void applyCommitted() {
        RaftGroup group = getGroup();
        long processedIndex = partition.getLogs().getProcessedIndex(group);
        boolean isLeader = group.getLeader() != null;
        boolean mayDefer = isLeader
                ? partition.getLogs().getProposals(group).startsAt(processedIndex + 1)
                : processedIndex >= lastUrgentIndex || group.getCommitIndex() < firstUrgentIndex;
        boolean isUnlimited = getMaxBatchBytes() == Long.MAX_VALUE;
        if (mayDefer && isUnlimited && group.getCommitIndex() - processedIndex <= EntryPrefetcher.BATCH_ENTRY_COUNT) {
            partitions
                    .getApplyQueue(isLeader)
                    .addEntries(this, group.getCommitIndex() - Math.max(processedIndex, lastDeferredIndex));
            lastDeferredIndex = group.getCommitIndex();
        } else {
            partition.getLogs().applyCommitted(group);
        }
    }

    @Override
    public long getMaxBatchBytes() {
        return listener.getMaxApplyBytes();
    }

    @Override
    public long getAppliedIndex() {
        return partition.getAppliedIndex(getGroup());
    }

    @Override
    public @Nullable LogEntry filterEntry(LogEntry logEntry) {
        PartitionEntry entry = PartitionEntry.from(logEntry);
        if (lastUrgentIndex == Long.MAX_VALUE) {
            lastUrgentIndex = getGroup().getLastIndex();
        }
        if (!entry.hasChange()
                || entry.getChange().getHeader().hasPlacement()
                || entry.getSizeBytes() > MAX_DEFERRED_ENTRY_BYTES) {
            long index = getGroup().getLastIndex() + 1;
            firstUrgentIndex =
                    partition.getLogs().getProcessedIndex(getGroup()) >= lastUrgentIndex ? index : firstUrgentIndex;
            lastUrgentIndex = index;
        }
        if (partition.getEntryFilter().lacksLiveContents(entry)) {
            lastScrubbedIndex = getGroup().getLastIndex() + 1;
        }
        return partition.getEntryFilter().filterErased(entry);
    }

    @Override
    public long findDiscardedIndex(long firstIndex) {
        return partition.findDiscardedIndex(getGroup(), firstIndex);
    }

    @Override
    public void prepareForcedCommit() {
        DeferredCutovers.deferCutovers(getGroup(), localShard);
    }

    @Override
    public void notifyTruncation(long index) {
        markAllEntriesUrgent();
        RaftGroup group = getGroup();
        PartitionEntry entry = new PartitionEntry();
        for (long each = Math.max(index, group.getBaseIndex() + 1); each <= group.getLastIndex(); each++) {
            if (partition.getEntryFilter().needsPurgeIfDiscarded(entry.wrap(group.readEntry(each, new Slice())))) {
                listener.requestFullPurge(entry.getChange().getDigest());
            }
        }
    }

    @Override
    public void requestMerge(Replica leader) {
        listener.requestMerge(partition, partition.getReplicas().resolve(leader));
    }

    @Override
    public boolean isMerging() {
        return listener.isMerging(partition);
    }

    @Override
    public boolean isMergeRunning() {
        return partition.isMergeRunning();
    }

    @Override
    public boolean isHealthy() {
        return health.isHealthy() && !isBlockedByDiskSpace();
    }

    @Override
    public boolean isBusy() {
        return health.isBusy();
    }

    @Override
    public boolean isShuttingDown() {
        return health.isShuttingDown();
    }

    @Override
    public boolean isRecoveryCommanded() {
        return listener.isRecoveryCommanded(partition);
    }

    @Override
    public boolean isHolder(Replica replica) {
        return partition.isHolder(partition.getReplicas().resolve(replica));
    }

    /** An initial replica is a holder from the start, even if it has never received an entry. */
    @Override
    public boolean isLocalHolder() {
        RaftGroup group = getGroup();
        return partition.hasReceivedEntries()
                || group.findHolder(group.getReplicaId(), localShard.getNodeId(), localShard.getDiskId()) != null;
    }

    @Override
    public void confirmHolder(Replica replica) {
        RemoteReplica holder = partition.getReplicas().resolve(replica);
        holder.peer().confirmHolder(holder);
    }

    @Override
    public void notifyElection() {
        LOG.info("{}: leads group {} in term {}", localShard, getGroup(), getTerm());
    }

    @Override
    public void notifyLeadershipChange() {
        partition.notifyLeadershipChange(getGroup());
    }

    @Override
    public void notifyStepDown() {
        LOG.info("{}: stops leading group {} in term {}", localShard, getGroup(), getTerm());
        partition.notifyStepDown(getGroup());
        markAllEntriesUrgent();
    }

    @Override
    public void countEvent(RaftEvent event) {
        counters.count(
                switch (event) {
                    case LOG_CONFLICT -> Counter.LOG_CONFLICTS;
                    case VOTE_MESSAGE_SENT -> Counter.VOTE_MESSAGES_SENT;
                    case ELECTION_WON -> Counter.ELECTIONS_WON;
                    case UNANIMOUS_ELECTION_WON -> Counter.UNANIMOUS_ELECTIONS_WON;
                    case TRANSFER_WON -> Counter.HANDOVERS_WON;
                    case TRANSFER_CANCELLED -> Counter.HANDOVERS_CANCELLED;
                    case QUORUM_LOSS -> Counter.QUORUM_LOSSES;
                    case COMMIT_TIMEOUT -> Counter.COMMIT_TIMEOUTS;
                    case DISK_STALL -> Counter.DISK_STALLS;
                    case TRUST_RECOVERED -> Counter.GROUPS_RECOVERED;
                    case MEMBERSHIP_CHANGE -> Counter.MEMBERSHIP_CHANGES;
                });
    }

    private void markAllEntriesUrgent() {
        firstUrgentIndex = 0;
        lastUrgentIndex = Long.MAX_VALUE;
    }

    private RaftGroup getGroup() {
        return partition.getGroup(home);
    }

    private long getTerm() {
        return getGroup().getTerm();
    }
}
