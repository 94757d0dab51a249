package io.domicile.core.partition;

import io.domicile.core.customer.Moves;
import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.peer.ReplicaSet;
import io.domicile.core.raft.Leader;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.ShardHealth;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.ChangeView;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.Residence;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One replica of a digest range: three Raft groups that apply to the same customers. Each change carries its customer's
 * sequence number. One that is next is applied, one that is old is skipped, and one that follows a gap is held until
 * another log or a copy from a peer fills the gap.
 */
public final class Partition {
    /** How long a gap may stay open before the customer is copied from a peer. */
    static final long COPY_DELAY_MILLIS = 60;

    /** The same while the replica catches up and serves nobody. Its three logs are then seconds apart. */
    private static final long CATCH_UP_COPY_DELAY_MILLIS = 5_000;

    private static final int COMPACTIONS_PER_RETAINED_LOG = 16;

    private final LocalClock clock;
    private final Counters counters;
    private final int index;
    private final ReplicaSet replicas;
    private final Customers customers;
    private final WaitList waitList;
    private final PartitionListener listener;
    private final RaftGroup[] groupsByHome = new RaftGroup[Topology.REGION_COUNT];
    private final List<RaftGroup> groups = new ArrayList<>();
    private final Proposals[] proposals = new Proposals[Topology.REGION_COUNT];

    private final HolderCheck holderCheck;
    private final EntryPrefetcher prefetcher;

    private final FreeSpace freeSpace;

    /** The applied entries of one batch after which the log is compacted. */
    private final long compactionBytes;

    private final HeldChanges heldChanges = new HeldChanges();
    private final DetachedChanges detachedChanges;

    /** By home: the last entry that was applied, skipped or held. */
    private final long[] processedIndexes = new long[Topology.REGION_COUNT];

    /** By home: the last leadership that the listener was told of. */
    private final @Nullable Leader[] announcedLeaders = new Leader[Topology.REGION_COUNT];

    /** By home: the last leadership that has woken the waiting tasks. */
    private final @Nullable Leader[] confirmedLeaders = new Leader[Topology.REGION_COUNT];

    private final PartitionEntry entryView = new PartitionEntry();
    private final Slice entryBytes = new Slice();
    private final HeaderView storedHeader = new HeaderView();

    /** By home: the last entry that {@link #announceEntries} has passed. */
    private final long[] announcedIndexes = new long[Topology.REGION_COUNT];

    private long workCount;

    /** Until this time, the backlog that the replica has deferred is expected to fill its gaps. */
    private long gapCopyStartMillis;

    public Partition(
            LocalClock clock,
            Counters counters,
            ShardHealth health,
            ReplicaSet replicas,
            Customers customers,
            WaitList waitList,
            GroupFactory groupFactory,
            PartitionListener listener) {
        this.clock = clock;
        this.counters = counters;
        this.replicas = replicas;
        index = replicas.getPartition();
        this.customers = customers;
        this.waitList = waitList;
        this.listener = listener;
        freeSpace = new FreeSpace(health, replicas);
        detachedChanges = new DetachedChanges(
                clock,
                counters,
                customers,
                heldChanges,
                (entry, home) -> groupFactory.appendDetachedEntry(replicas, home, entry));
        compactionBytes = groupFactory.getRetainedLogBytes() / COMPACTIONS_PER_RETAINED_LOG;
        for (int home = 0; home < Topology.REGION_COUNT; home++) {
            RaftGroup group = groupFactory.createGroup(this, home, freeSpace);
            groups.add(group);
            groupsByHome[home] = group;

            proposals[home] =
                    new Proposals(entryIndex -> readEntry(group, entryIndex).getChange());
        }
        holderCheck = new HolderCheck(groups, replicas);
        prefetcher = groupFactory.getPrefetcher();
    }

    public int getIndex() {
        return index;
    }

    public ReplicaSet getReplicas() {
        return replicas;
    }

    /** Returns the number of requests executed and changes applied, by which the balancer compares replicas. */
    public long getWorkCount() {
        return workCount;
    }

    void countWork() {
        workCount++;
    }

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

    public boolean isRecovering() {
        return groups.get(0).isRecovering()
                || groups.get(1).isRecovering()
                || groups.get(2).isRecovering();
    }

    /** Returns whether the replica may hold customers who have left, because a recovery has not finished. */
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

    /** Returns whether a merge has started, as opposed to waiting for that of another partition. */
    public boolean isMergeRunning() {
        return listener.isMergeRunning(this);
    }

    public DetachedChanges getDetachedChanges() {
        return detachedChanges;
    }

    public boolean hasHeldChanges() {
        return !heldChanges.getAll().isEmpty();
    }

    /** Lists a change for each gap of a customer that {@code owner} owns. No replica may be able to fill those gaps. */
    public List<Change> listGapRepairs(RaftGroup owner) {
        List<Change> repairs = new ArrayList<>();
        heldChanges.getAll().forEach((digest, held) -> {
            CustomerHeader header = customers.getHeader(digest);
            if (getOwner(header).equals(owner)) {
                repairs.add(
                        heldChanges.getDetached().contains(held.getFirst())
                                ? GapRepair.createDetachedRepair(header, held)
                                : GapRepair.createRepair(header, held));
            }
        });
        return repairs;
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
        return heldChanges.contains(digest);
    }

    public void requestCopy(Digest digest, long minSequence) {
        listener.requestCopy(this, digest, minSequence);
    }

    /** Installs the customer's open import if it is newer than this replica's state, or can repair that. */
    public void installImport(Digest digest, CustomerHeader header) {
        CustomerHeader previous = customers.getHeader(digest);
        if (header.getSequence() > previous.getSequence()) {
            counters.count(Counter.CUSTOMERS_REPAIRED, customers.isDamaged(digest) ? 1 : 0);
            customers.installImport(digest, header);
            counters.count(Counter.CUSTOMERS_COPIED);
            handlePlacementChange(digest, previous, header);
            applyHeld(digest);
        } else if (customers.tryInstallRepair(digest, header)) {
            counters.count(Counter.CUSTOMERS_REPAIRED);
            counters.count(Counter.REPAIRS_ROLLED_FORWARD, header.getSequence() < previous.getSequence() ? 1 : 0);
            handlePlacementChange(digest, previous, customers.getHeader(digest));
            waitList.wake(digest);
        } else {
            customers.discardImport(digest);
        }
    }

    /** Advances the customer to {@code header}, which is newer and which only damaged replicas have, as damaged. */
    public void adoptDamagedHeader(Digest digest, CustomerHeader header) {
        CustomerHeader previous = customers.getHeader(digest);
        counters.count(Counter.DAMAGED_HEADERS_ADOPTED);
        customers.adoptDamagedHeader(digest, header);
        handlePlacementChange(digest, previous, header);
        applyHeld(digest);
    }

    /** Advances the customer to {@code header}, which only damaged replicas have, and keeps its older, intact records. */
    public void rollBackRecords(Digest digest, CustomerHeader header) {
        CustomerHeader previous = customers.getHeader(digest);
        CustomerHeader marked = header.toBuilder()
                .setPlacement(LossMarks.markLoss(previous, header.getPlacement()))
                .build();
        customers.apply(ChangeView.copyOf(Change.newBuilder()
                .setDigestHigh(digest.high())
                .setDigestLow(digest.low())
                .setHeader(marked)
                .setLostChangeCount(header.getSequence() - previous.getSequence() - 1)
                .build()));
        handlePlacementChange(digest, previous, marked);
        applyHeld(digest);
    }

    /** Asks for copies of the customers whose gaps have stayed open. */
    public void fillGaps() {
        detachedChanges.applyRestoredChanges(this::applyHeld);
        boolean isCatchingUp = !isLeadingAnyGroup()
                && groups.stream().anyMatch(group -> group.getRemoteLeader() != null && !group.isCaughtUpFollower());
        long nowMillis = clock.getNowMillis();
        long beforeMillis = nowMillis - (isCatchingUp ? CATCH_UP_COPY_DELAY_MILLIS : COPY_DELAY_MILLIS);
        if (isCatchingUp && nowMillis < gapCopyStartMillis) {
            beforeMillis = Long.MIN_VALUE;
        }
        // A scrubbed change waits for a tombstone, which is small to copy and may be at the end of a long backlog.
        heldChanges.forEachGap(beforeMillis, nowMillis - COPY_DELAY_MILLIS, this::requestCopy);
    }

    void applyCommitted(RaftGroup group) {
        int home = group.getHome();
        processedIndexes[home] = getProcessedIndex(group);
        long appliedBytes = 0;

        while (processedIndexes[home] < group.getCommitIndex()) {
            if (processedIndexes[home] >= announcedIndexes[home]) {
                announceEntries(group);
                prefetcher.prefetchEntries();
            }
            long entryIndex = ++processedIndexes[home];
            PartitionEntry entry = readEntry(group, entryIndex);
            appliedBytes += entry.getSizeBytes();
            if (entry.hasChange()) {
                processChange(group, entryIndex, entry.getChange());
            }
            proposals[home].complete(entryIndex);
            if (appliedBytes > compactionBytes) {
                // After a start, one batch is the whole log. The store copies it, and two copies may not fit in memory.
                counters.count(Counter.LOG_COMPACTIONS_DURING_APPLY);
                listener.compactLogs();
                appliedBytes = 0;
            }
        }
        releaseEntry();
    }

    /** Returns the index up to which every entry of {@code group} has taken effect. */
    public long getAppliedIndex(RaftGroup group) {
        return Math.min(getProcessedIndex(group), heldChanges.getFirstIndex(group.getHome()) - 1);
    }

    /** Returns a copy of {@code entry} without its contents if a tombstone covers them, and otherwise null. */
    @Nullable
    PartitionEntry filterErased(PartitionEntry entry) {
        ChangeView change = entry.getChange();
        if (!entry.hasContents()
                || change.getHeader().getGeneration()
                        >= readStoredHeader(change).getGeneration()) {
            return null;
        }
        counters.count(Counter.ENTRIES_SCRUBBED);
        return entry.copyWithoutContents();
    }

    long findDiscardedIndex(RaftGroup group, long firstIndex) {
        return DiscardedTombstones.findFirstIndex(group, firstIndex, groups, heldChanges);
    }

    /** No header here records a chunk that was never committed, and a recovery can make its source forget the move. */
    void discardEntry(PartitionEntry entry) {
        if (entry.hasContents()
                && !Customers.isResident(customers.getHeader(entry.getChange().getDigest()))) {
            listener.requestFullPurge();
        }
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
        applyCommitted(group);
        getProposals(group).abandonAll();
        waitList.wake(group);
    }

    FreeSpace getFreeSpace() {
        return freeSpace;
    }

    Proposals getProposals(RaftGroup group) {
        return proposals[group.getHome()];
    }

    /** Returns a view for a proposal, which is valid until the partition reads or applies an entry. */
    PartitionEntry getEntryView() {
        return entryView;
    }

    void postponeGapCopies() {
        gapCopyStartMillis = clock.getNowMillis() + CATCH_UP_COPY_DELAY_MILLIS;
    }

    boolean isReceivingBacklog() {
        return groups.get(0).isReceivingBacklog()
                || groups.get(1).isReceivingBacklog()
                || groups.get(2).isReceivingBacklog();
    }

    boolean isLeadingAnyGroup() {
        return groups.stream().anyMatch(group -> group.getLeader() != null);
    }

    long getProcessedIndex(RaftGroup group) {
        return Math.max(processedIndexes[group.getHome()], group.getBaseIndex());
    }

    private PartitionEntry readEntry(RaftGroup group, long entryIndex) {
        return entryView.wrap(group.readEntry(entryIndex, entryBytes));
    }

    private void releaseEntry() {
        entryView.clear();
        entryBytes.clear();
    }

    private HeaderView readStoredHeader(ChangeView change) {
        customers.readHeader(change.getDigestHigh(), change.getDigestLow(), storedHeader);
        return storedHeader;
    }

    /** Adds the next batch of committed entries to the prefetcher. */
    void announceEntries(RaftGroup group) {
        int home = group.getHome();
        long processedIndex = getProcessedIndex(group);
        long lastIndex = Math.min(group.getCommitIndex(), processedIndex + ApplyQueue.BATCH_ENTRY_COUNT);
        prefetcher.addEntries(group, Math.max(processedIndex, announcedIndexes[home]), lastIndex);
        announcedIndexes[home] = lastIndex;
    }

    private void processChange(RaftGroup group, long entryIndex, ChangeView change) {
        Digest digest = change.getDigest();
        boolean changesPlacement = change.getHeader().hasPlacement();
        int nextHome = changesPlacement ? change.getHeader().getPlacement().getHome() : group.getHome();
        if (nextHome != group.getHome() && getProposals(group).startsAt(entryIndex)) {
            proposals[nextHome]
                    .getSequenceOffsets()
                    .observeRelease(change.getHeader().getClockReading());
        }
        if (tryApply(change, group.getHome())) {
            applyHeld(digest);
        } else {
            counters.count(Counter.ENTRIES_HELD);
            heldChanges.add(digest, change.toMessage(), group.getHome(), entryIndex, clock.getNowMillis());
        }
        Leader leader = group.getLeader();
        if (leader != null && changesPlacement) {
            // The next owner, and every holder that must erase, waits for this commit.
            leader.announceCommit();
        }
    }

    private void applyHeld(Digest digest) {
        if (heldChanges.contains(digest)) {
            heldChanges.drain(digest, held -> tryApply(ChangeView.copyOf(held.change()), held.home()));
        }
        waitList.wake(digest);
    }

    private static boolean followsGap(ChangeView change, HeaderView previous) {
        return change.getHeader().getSequence()
                != previous.getSequence() + change.getSequenceOffset() + change.getLostChangeCount() + 1;
    }

    /** Returns false if {@code change}, from the log of {@code home}, must be held. */
    private boolean tryApply(ChangeView change, int home) {
        HeaderView previous = readStoredHeader(change);
        HeaderView header = change.getHeader();
        if (header.getSequence() <= previous.getSequence()) {
            counters.count(Counter.ENTRIES_SKIPPED);
            return true;
        }
        if (change.isScrubbed() || (followsGap(change, previous) && !change.isClear())) {
            return false;
        }
        counters.count(Counter.ENTRIES_APPLIED);
        countWork();
        // Versions before 0.3.0 had no sequence offsets, so their discarded entries can have the numbers of a lost
        // release.
        boolean followsLostRelease = home != previous.getPlacement().getHome() && !change.isClear();
        if (followsLostRelease || previous.getPlacement().hasIntactSequence()) {
            applyAfterLoss(change, previous.toMessage());
        } else if (header.hasPlacement()) {
            customers.apply(change);
            handlePlacementChange(
                    change.getDigest(), previous.toMessage(), header.toMessage(), change.getSequenceOffset());
        } else {
            header.setPlacement(previous.getPlacement()).setHasUnfinishedMoves(previous.hasUnfinishedMoves());
            customers.apply(change);
        }
        return true;
    }

    private void applyAfterLoss(ChangeView view, CustomerHeader previous) {
        Change change = view.toMessage();
        Digest digest = view.getDigest();
        Placement marked = LossMarks.markLoss(previous, previous.getPlacement());
        Placement placement = LossMarks.applyChange(marked, change);
        view.getHeader().setPlacement(placement).setHasUnfinishedMoves(Moves.hasUnfinishedMoves(placement));
        customers.apply(view);
        if (LossMarks.acceptsOtherRecords(marked, change)) {
            customers.getStore().markCustomerDamaged(digest);
        }
        handlePlacementChange(digest, previous, view.getHeader().toMessage());
    }

    private void handlePlacementChange(Digest digest, CustomerHeader previous, CustomerHeader header) {
        handlePlacementChange(digest, previous, header, 0);
    }

    private void handlePlacementChange(
            Digest digest, CustomerHeader previous, CustomerHeader header, long sequenceOffset) {
        listener.notifyPlacementChange(digest, previous, header);
        if (header.getGeneration() > previous.getGeneration()) {
            // The destination of a first move has no older contents, and the search of a long log takes time.
            if (header.getGeneration() > 1 || header.getPlacement().getResidence() != Residence.RESIDENCE_STAGING) {
                groups.forEach(group -> group.filterEntries(digest.low()));
            }
            listener.notifyGeneration(digest, header.getGeneration());
            // The log may hold contents of the changes that were skipped.
            boolean skipsChanges = header.getSequence() > previous.getSequence() + sequenceOffset + 1;
            if (skipsChanges || previous.getPlacement().getResidence() != Residence.RESIDENCE_ABSENT) {
                listener.requestPurge();
            }
        }
        if (header.getHasUnfinishedMoves()) {
            listener.notifyMoveChange(digest);
        }
    }
}
