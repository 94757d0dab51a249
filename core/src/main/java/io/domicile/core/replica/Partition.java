package io.domicile.core.replica;

import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.peer.ReplicaSet;
import io.domicile.core.raft.DiskCapacity;
import io.domicile.core.raft.Leader;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.HybridClock;
import io.domicile.core.runtime.ShardHealth;
import io.domicile.core.state.Customers;
import io.domicile.core.state.DetachedChanges;
import io.domicile.core.state.DiscardedTombstones;
import io.domicile.core.state.DueWork;
import io.domicile.core.state.EntryFilter;
import io.domicile.core.state.GapRepair;
import io.domicile.core.state.PartitionApplier;
import io.domicile.core.state.PartitionEntry;
import io.domicile.core.state.RecentChanges;
import io.domicile.core.state.WaitList;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.ShardStatus;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One replica of a digest range: three Raft groups with the same members and customers. Their committed entries go through
 * {@link PartitionLogs} to the {@link PartitionApplier}.
 */
public final class Partition implements ClosedTimes.AppliedLogs {
    /** What a partition asks of its shard. */
    public interface Listener extends PartitionApplier.RewritePreparer, ShardSubscriber.Listener {
        /** This replica needs the customer at {@code minSequence} or later, and no log is delivering it. */
        void requestCopy(Partition partition, Digest digest, long minSequence);

        /** Like {@link #requestCopy}, for a customer for which a request waits. */
        void requestAwaitedCopy(Partition partition, Digest digest, long minSequence);

        /** Like {@link #requestCopy}, but also on a full disk, where only a copy without records is installed. */
        void requestTombstone(Partition partition, Digest digest, long minSequence);

        boolean isMergeRunning(Partition partition);

        /** This replica has started to serve one of the groups of {@code partition}. */
        void notifyLeadership(Partition partition);
    }

    /** Builds the parts of a partition that need the shard's log and peers. */
    public interface LogFactory {
        RaftGroup createGroup(Partition partition, int home, DiskCapacity capacity);

        PartitionLogs createLogs(List<RaftGroup> groups, PartitionApplier applier, ClosedTimes closedTimes);

        void appendDetachedEntry(ReplicaSet replicas, int home, PartitionEntry entry);
    }

    private final int index;
    private final ReplicaSet replicas;
    private final Customers customers;
    private final WaitList waitList;
    private final Listener listener;
    private final RaftGroup[] groupsByHome = new RaftGroup[Topology.REGION_COUNT];
    private final List<RaftGroup> groups = new ArrayList<>();
    private final PartitionApplier applier;
    private final PartitionLogs logs;
    private final DueWork dueWork;
    private final TransactionDrains drains;
    private final ClosedTimes closedTimes = new ClosedTimes(this);
    private final EntryFilter entryFilter;
    private final GapCopies gapCopies;
    private final HolderCheck holderCheck;
    private final FreeSpace freeSpace;

    /** By home: the last leadership that the listener was told of. */
    private final @Nullable Leader[] announcedLeaders = new Leader[Topology.REGION_COUNT];

    /** By home: the last leadership that has woken the waiting tasks. */
    private final @Nullable Leader[] confirmedLeaders = new Leader[Topology.REGION_COUNT];

    private long requestCount;
    private int blockedRewriteCount;

    /** The periodic runs since the last {@link #wake}. */
    private long quietRunCount;

    /** Is set while the groups are suspended. */
    private @Nullable Runnable resumeListener;

    /** Is kept while the groups are suspended. */
    private @Nullable ShardStatus cachedStatus;

    public Partition(
            LocalClock clock,
            Counters counters,
            ShardHealth health,
            ReplicaSet replicas,
            Customers customers,
            WaitList waitList,
            LogFactory groupFactory,
            Listener listener) {
        this.replicas = replicas;
        index = replicas.getPartition();
        this.customers = customers;
        this.waitList = waitList;
        this.listener = listener;
        freeSpace = new FreeSpace(health, replicas);
        drains = new TransactionDrains(clock);
        entryFilter = new EntryFilter(counters, customers);
        applier = new PartitionApplier(
                clock,
                counters,
                customers,
                waitList,
                listener,
                (entry, home) -> groupFactory.appendDetachedEntry(replicas, home, entry));
        for (int home = 0; home < Topology.REGION_COUNT; home++) {
            groupsByHome[home] = groupFactory.createGroup(this, home, freeSpace);
            groups.add(groupsByHome[home]);
        }
        logs = groupFactory.createLogs(groups, applier, closedTimes);
        gapCopies = new GapCopies(clock, groups, applier.getHeldChanges());
        holderCheck = new HolderCheck(groups, replicas);
        applier.addSubscriber(new ShardSubscriber(groups, listener));
        dueWork = new DueWork(health::addIntentBytes);
        applier.addSubscriber(dueWork);
    }

    public int getIndex() {
        return index;
    }

    public ReplicaSet getReplicas() {
        return replicas;
    }

    /** Returns the number of requests executed and changes applied, by which the balancer compares replicas. */
    public long getWorkCount() {
        return requestCount + applier.getAppliedCount();
    }

    public void countRequest() {
        requestCount++;
    }

    /** Makes ticks, heartbeats and periodic tasks visit this partition until {@link IdleDetector} finds it idle again. */
    public void wake() {
        quietRunCount = 0;
        Runnable onResumed = resumeListener;
        if (onResumed != null) {
            resumeListener = null;
            cachedStatus = null;
            groups.forEach(RaftGroup::resume);
            onResumed.run();
        }
    }

    /** Returns the result of {@code describer}, which it caches while the partition is suspended. */
    ShardStatus computeStatus(Supplier<ShardStatus> describer) {
        ShardStatus status = cachedStatus;
        // A read does not wake the partition.
        if (status == null || status.getReplicas(0).getWorkCount() != getWorkCount()) {
            status = describer.get();
        }
        cachedStatus = isSuspended() ? status : null;
        return status;
    }

    void suspend(Runnable onResumed) {
        resumeListener = onResumed;
        groups.forEach(RaftGroup::suspend);
    }

    boolean isSuspended() {
        return resumeListener != null;
    }

    /** Counts a periodic run, and returns the number of those since the last {@link #wake}. */
    long countQuietRun() {
        return ++quietRunCount;
    }

    @Override
    public List<RaftGroup> getGroups() {
        return groups;
    }

    public RaftGroup getGroup(int home) {
        return groupsByHome[home];
    }

    public RaftGroup getOwner(CustomerHeader header) {
        return groups.get(header.getPlacement().getHome());
    }

    /** Returns the other replica that leads {@code group}, or null if none is known. */
    public @Nullable RemoteReplica findRemoteLeader(RaftGroup group) {
        Topology.Replica leader = group.getRemoteLeader();
        return leader == null ? null : replicas.resolve(leader);
    }

    public List<RemoteReplica> listOtherVoters(RaftGroup group) {
        return group.listOtherVoters().stream().map(replicas::resolve).toList();
    }

    /** Lists the other voters of {@code group}, its learners, and the replicas that are leaving. */
    public List<RemoteReplica> listRemoteReplicas(RaftGroup group) {
        return group.listRemoteReplicas().stream().map(replicas::resolve).toList();
    }

    @Override
    public boolean isRecovering() {
        return groups.get(0).isRecovering()
                || groups.get(1).isRecovering()
                || groups.get(2).isRecovering();
    }

    /** Returns whether the replica may hold customers who have left, because a recovery has not finished. */
    @Override
    public boolean isReconciling() {
        return groups.get(0).isReconciling()
                || groups.get(1).isReconciling()
                || groups.get(2).isReconciling();
    }

    /** Returns whether this replica is a trusted voter in the committed membership of all three groups. */
    public boolean isVoting() {
        return !isRecovering()
                && groups.stream()
                        .allMatch(group -> group.getCommittedMembership().getVotersList().stream()
                                .anyMatch(voter -> voter.getReplicaId() == replicas.getLocalId()));
    }

    /**
     * Returns whether this replica votes, leads or closely follows all three groups, and {@link #hasAllRecords}.
     */
    public boolean isCurrent() {
        return isVoting()
                && !isReconciling()
                && hasAllRecords()
                && groups.stream().allMatch(group -> group.getLeader() != null || group.isCaughtUpFollower());
    }

    /**
     * Returns false while a change is detached, since the applied indexes have passed it without its effect, or is held without
     * its contents. A purge scrubs the entries of a resident, so this replica can lack records that it has acknowledged.
     */
    boolean hasAllRecords() {
        return getDetachedChanges().isEmpty() && !applier.getHeldChanges().hasScrubbedChanges();
    }

    /** Returns whether the rewrite of a purge waits for disk space, so that this replica cannot serve one of its customers. */
    boolean hasBlockedRewrites() {
        return blockedRewriteCount > 0;
    }

    void addBlockedRewrites(int count) {
        blockedRewriteCount += count;
        wake();
    }

    /** Returns whether a merge has started, as opposed to waiting for that of another partition. */
    public boolean isMergeRunning() {
        return listener.isMergeRunning(this);
    }

    public PartitionApplier getApplier() {
        return applier;
    }

    public HybridClock getHybridClock() {
        return customers.getHybridClock();
    }

    public ClosedTimes getClosedTimes() {
        return closedTimes;
    }

    public RecentChanges getRecentChanges() {
        return logs.getRecentChanges();
    }

    public DueWork getDueWork() {
        return dueWork;
    }

    /** Sets the commit time of a change that a leader is about to propose without an {@code OwnedCustomer}. */
    public Change stampChange(Change change) {
        CustomerHeader previous = customers.getHeader(new Digest(change.getDigestHigh(), change.getDigestLow()));
        Change.Builder stamped = change.toBuilder();
        stamped.getHeaderBuilder().setCommitTime(getHybridClock().computeNextTime(previous.getCommitTime()));
        return stamped.build();
    }

    @Override
    public DetachedChanges getDetachedChanges() {
        return applier.getDetachedChanges();
    }

    public boolean hasHeldChanges() {
        return !applier.getHeldChanges().getAll().isEmpty();
    }

    /** Lists a change for each gap of a customer that {@code owner} owns. No replica may be able to fill those gaps. */
    public List<Change> listGapRepairs(RaftGroup owner) {
        return GapRepair.listRepairs(customers, applier.getHeldChanges(), owner.getHome());
    }

    /** Returns the lowest replica id that a group has committed as a region's voter, or 0. Lower ids have been replaced. */
    public int getOldestVoterId(int region) {
        return groups.stream()
                .map(RaftGroup::getCommittedMembership)
                .mapToInt(membership -> membership.getVersion() > 0
                        ? membership.getVoters(region).getReplicaId()
                        : 0)
                .min()
                .orElseThrow();
    }

    /** Lists the customers with a logged change that a leader may yet report as committed. */
    public Set<Digest> listUncommittedCustomers() {
        Set<Digest> digests = new HashSet<>();
        for (RaftGroup group : groups) {
            long lastIndex = group.hasObsoleteSuffix() ? 0 : group.getLastIndex();
            for (long entryIndex = group.getCommitIndex() + 1; entryIndex <= lastIndex; entryIndex++) {
                PartitionEntry entry = new PartitionEntry().wrap(group.readEntry(entryIndex, new Slice()));
                if (entry.hasChange()) {
                    digests.add(entry.getChange().getDigest());
                }
            }
        }
        return digests;
    }

    public boolean isHeld(Digest digest) {
        return applier.getHeldChanges().contains(digest);
    }

    public void requestCopy(Digest digest, long minSequence) {
        listener.requestCopy(this, digest, minSequence);
    }

    public void requestAwaitedCopy(Digest digest, long minSequence) {
        listener.requestAwaitedCopy(this, digest, minSequence);
    }

    public void requestTombstone(Digest digest, long minSequence) {
        listener.requestTombstone(this, digest, minSequence);
    }

    /** Asks for copies of the customers whose gaps have stayed open. */
    public void fillGaps() {
        applier.applyRestoredChanges();
        gapCopies.visitDueCopies(this::requestCopy);
    }

    /** Returns the index up to which every entry of {@code group} has taken effect, or is among the {@link DetachedChanges}. */
    @Override
    public long getAppliedIndex(RaftGroup group) {
        return Math.min(logs.getProcessedIndex(group), applier.getHeldChanges().getFirstIndex(group.getHome()) - 1);
    }

    long findDiscardedIndex(RaftGroup group, long firstIndex) {
        return DiscardedTombstones.findFirstIndex(group, firstIndex, groups, applier.getHeldChanges());
    }

    /** Returns whether the replica's disk may receive data. */
    public boolean isHolder(RemoteReplica replica) {
        return holderCheck.isHolder(replica);
    }

    /** Returns whether any of the partition's logs has an entry, which only a holder receives. */
    boolean hasReceivedEntries() {
        for (RaftGroup group : groups) {
            if (group.getLastIndex() > 0) {
                return true;
            }
        }
        return false;
    }

    void notifyLeadershipChange(RaftGroup group) {
        Leader leader = group.getLeader();
        // Until its first commit, a leader's later heartbeat rounds enable no waiting write.
        if (leader == null || leader.isServing() || !leader.equals(confirmedLeaders[group.getHome()])) {
            confirmedLeaders[group.getHome()] = leader;
            waitList.wake(group);
        }
        if (leader != null && leader.isServing() && !leader.equals(announcedLeaders[group.getHome()])) {
            announcedLeaders[group.getHome()] = leader;
            listener.notifyLeadership(this);
        }
    }

    void notifyStepDown(RaftGroup group) {
        logs.applyCommitted(group);
        logs.getProposals(group).abandonAll();
        waitList.wake(group);
    }

    public TransactionDrains getDrains() {
        return drains;
    }

    public FreeSpace getFreeSpace() {
        return freeSpace;
    }

    public PartitionLogs getLogs() {
        return logs;
    }

    EntryFilter getEntryFilter() {
        return entryFilter;
    }

    public boolean isLeadingAnyGroup() {
        return groups.stream().anyMatch(group -> group.getLeader() != null);
    }
}
