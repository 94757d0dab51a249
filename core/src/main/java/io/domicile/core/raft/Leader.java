package io.domicile.core.raft;

import static io.domicile.core.raft.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.domicile.core.time.LocalClock;
import io.domicile.core.time.ReplyTimer;
import io.domicile.protocol.Topology.Replica;
import io.domicile.protocol.wire.AppendReplyOrBuilder;
import io.domicile.protocol.wire.Claim;
import io.domicile.protocol.wire.ClaimReply;
import io.domicile.protocol.wire.HeartbeatReply;
import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.Membership;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One term of leadership: it appends, commits and holds the lease. It is discarded when the replica steps down. */
public final class Leader {
    private static final long COMMIT_TIMEOUT_MILLIS = 2_000;

    /** Counts from the end of a stalled sync, and lasts until the next sync can have been reported as stalled too. */
    private static final long STALLED_COMMIT_TIMEOUT_MILLIS = 2 * COMMIT_TIMEOUT_MILLIS;

    private static final long CAMPAIGN_BACKOFF_MILLIS = 500;

    /** After this long without a commit, a lagging follower may be the only one left, and is no longer paced. */
    private static final long COMMIT_STALL_MILLIS = 150;

    private final GroupIdentity identity;
    private final LocalClock clock;
    private final PersistentState state;
    private final RaftLog log;
    private final Committer committer;
    private final Members members;
    private final ReplicatorSet replicators;
    private final Lease lease;
    private final LeadershipTransfer transfer;
    private final LocalNode node;
    private final DiskCapacity capacity;
    private final RoleTransitions transitions;
    private final RaftListener listener;
    private final ReplyTimer commitTimer = new ReplyTimer();
    private final LongConsumer syncListener = this::observeSync;
    private final IntToLongFunction durableIndexes = this::getDurableIndex;
    private final long term;

    /** The index of the first entry of this term. */
    private final long firstIndex;

    private long lastMembershipIndex;
    private long lastHolderIndex;
    private long durableIndex;
    private long tickCommitIndex;
    private long lastProgressMillis;
    private long syncRequestedIndex;
    private long requestCount;
    private boolean claimed;
    private boolean transferred;
    private boolean reconciled;
    private boolean announceCommit;
    private boolean steppedDown;
    private boolean suspended;
    private boolean wasStorageStalled;
    private long stallStepDownMillis = Long.MIN_VALUE;
    private boolean blockedByStall;

    /** A quorum has entries that the state machine was too backlogged to apply. */
    private boolean commitDeferred;

    Leader(
            GroupIdentity identity,
            LocalClock clock,
            PersistentState state,
            Committer committer,
            Members members,
            ReplicatorSet replicators,
            Lease lease,
            LeadershipTransfer transfer,
            LocalNode node,
            DiskCapacity capacity,
            RoleTransitions transitions,
            RaftListener listener) {
        this.identity = identity;
        this.clock = clock;
        this.state = state;
        this.committer = committer;
        this.members = members;
        this.replicators = replicators;
        this.lease = lease;
        this.transfer = transfer;
        this.node = node;
        this.capacity = capacity;
        this.transitions = transitions;
        this.listener = listener;
        log = state.getLog();
        term = state.getTerm();
        firstIndex = log.getLastIndex() + 1;
        commitTimer.start(clock.getNowMillis(), COMMIT_TIMEOUT_MILLIS);
    }

    public long getTerm() {
        return term;
    }

    /** Returns whether every entry of earlier terms is committed and no leadership transfer is in progress. */
    public boolean mayPropose() {
        return log.getCommitIndex() >= firstIndex && !transfer.isInProgress();
    }

    /** Returns whether this leader may propose, and has no reconciliation to finish. */
    public boolean isServing() {
        reconciled = reconciled || !log.isReconciling();
        return reconciled && mayPropose();
    }

    /**
     * Returns whether this leader, which awaits its first commit, knows the latest state of one owner. Its log has every
     * committed entry, so that holds if none after {@code appliedIndex} has {@code ownerKey}.
     */
    public boolean mayReadBeforeCommit(long appliedIndex, long ownerKey) {
        return log.getCommitIndex() < firstIndex
                && !log.isReconciling()
                && !transfer.isInProgress()
                && !log.hasEntryAfter(appliedIndex, ownerKey);
    }

    /** Returns whether no other replica can have been elected. */
    public boolean hasLease() {
        if (suspended && !lease.isValid()) {
            applyRenewals();
        }
        return !steppedDown && lease.isValid();
    }

    /** Returns the latest heartbeat round in which a quorum confirmed this leadership. The listener learns of the next. */
    public long getConfirmedRound() {
        listener.requestTicks();
        return lease.getConfirmedRound();
    }

    /** Returns whether a quorum supports a heartbeat that was sent after the clock showed {@code millis}, at any clock rate. */
    public boolean isConfirmedAfter(long millis) {
        listener.requestTicks();
        return lease.isConfirmedAfter(millis);
    }

    /** Returns whether the previous leader has transferred the group to this one. */
    public boolean wasTransferred() {
        return transferred;
    }

    /** Returns whether no heartbeat has carried this leadership yet. */
    public boolean isUnclaimed() {
        return !claimed;
    }

    /** Returns whether a change of the holder set is proposed but not committed. */
    public boolean isChangingHolders() {
        return lastHolderIndex > log.getCommitIndex();
    }

    /** Returns whether this leader keeps its group only for reads. New entries would accumulate until a stall ends. */
    public boolean isBlockedByStall() {
        return blockedByStall;
    }

    public long getUncommittedBytes() {
        return log.countBytes(log.getCommitIndex(), log.getLastIndex());
    }

    /** Appends {@code entry}, which must have {@link #getTerm}, and returns its index. */
    public long propose(LogEntry entry) {
        long index = log.getLastIndex() + 1;
        checkInvariant(
                !steppedDown, identity, "index %d is proposed after the leader of term %d stepped down", index, term);
        checkInvariant(
                entry.getTerm() == term, identity, "an entry of term %d is proposed in term %d", entry.getTerm(), term);
        listener.requestTicks();
        state.writeEntry(index, entry);
        listener.requestFlush();
        lastMembershipIndex = entry.getMembership() != null ? index : lastMembershipIndex;
        return index;
    }

    /** Proposes to merge {@code holders} into the holder set. */
    public void proposeHolders(List<Holder> holders) {
        proposeControlEntry(null, holders);
    }

    /** Proposes the entry after whose commit a group that an operator has restarted serves again. */
    public void finishReconciliation() {
        proposeControlEntry(state.getMembership().toBuilder().clearReconciling().build(), List.of());
    }

    /** Tells the followers the commit index at the next flush, instead of with the next entry or heartbeat. */
    public void announceCommit() {
        announceCommit = true;
        listener.requestFlush();
    }

    /** Returns whether this leader and a voter are ready for {@link #startTransfer}. */
    public boolean mayTransferTo(int replicaId) {
        Replicator replicator = replicators.findReplicator(replicaId);
        return replicator != null
                && isServing()
                && !replicator.isWarmingUp()
                && replicator.isReadyFor(0)
                && transfer.mayStartTransfer(replicator);
    }

    /**
     * Returns whether a transfer can start before this leader has served or sent a claim, so without asking whether the voter
     * is ready. It completes when the voter has the first entry of the term.
     */
    public boolean mayTransferUnclaimed(int replicaId) {
        Replicator replicator = replicators.findReplicator(replicaId);
        return replicator != null && !claimed && !log.isReconciling() && transfer.mayStartTransfer(replicator);
    }

    /** Requires {@link #mayTransferTo} or {@link #mayTransferUnclaimed}. */
    public void startTransfer(int replicaId) {
        listener.requestTicks();
        transfer.startTransfer(requireNonNull(replicators.findReplicator(replicaId)));
        requestFlushIfPending();
    }

    /** Returns the target of the running transfer, or null. */
    public @Nullable Replica getTransferee() {
        return transfer.getTransferee();
    }

    public void countRequest() {
        requestCount++;
    }

    /** Returns the number of requests that this leader has executed. */
    public long getRequestCount() {
        return requestCount;
    }

    /** Returns the claims for a heartbeat to {@code nodeId}, one for each follower there, and adopts their sync delays. */
    public List<Claim> prepareClaims(int nodeId) {
        claimed = true;
        state.setSyncDelayMillis(SyncDelays.computeLeaderDelayMillis(replicators.getAll()));
        List<Claim> claims = listClaims(nodeId);
        for (Claim claim : claims) {
            requireNonNull(replicators.findReplicator(claim.getToReplicaId()))
                    .setSlackMillis(claim.getSyncDelayMillis());
        }
        return claims;
    }

    /** Returns what {@link #prepareClaims} would. */
    public List<Claim> listClaims(int nodeId) {
        List<Claim> claims = new ArrayList<>(1);
        for (Replicator replicator : replicators.getAll()) {
            if (replicator.getReplica().nodeId() == nodeId) {
                claims.add(createClaim(replicator));
            }
        }
        return claims;
    }

    private Claim createClaim(Replicator replicator) {
        long commitIndex = Math.min(log.getCommitIndex(), replicator.getMatchIndex());
        return Claim.newBuilder()
                .setPartition(identity.partition())
                .setHome(identity.home())
                .setFromReplicaId(identity.getReplicaId())
                .setToReplicaId(replicator.getReplica().id())
                .setTerm(term)
                .setCommitIndex(commitIndex)
                .setReplicatedOffset(getReplicatedIndex() - commitIndex)
                .setRedundantIndex(replicator.needsRedundantIndex() ? computeRedundantIndex(replicator) : 0)
                .setNeedsAppliedIndex(replicators.computeMaximum(other -> other.needsRedundantIndex() ? 1 : 0) != 0)
                .setSyncDelayMillis(
                        SyncDelays.computeFollowerDelayMillis(replicator, replicators.getAll(), state.getMembership()))
                .setCaughtUp(replicator.isCaughtUp())
                .build();
    }

    /** Follows the directory: starts and stops replication, and takes the next step of a membership change. */
    public void reconfigure() {
        replicators.updateReplicas(members.listRemoteReplicas());
        if (isServing() && lastMembershipIndex <= log.getCommitIndex() && members.findRestart() == null) {
            Membership next = Reconfiguration.selectNext(
                    state.getMembership(), identity.getReplicaId(), members, replicators.getAll());
            if (next != null) {
                listener.countEvent(RaftEvent.MEMBERSHIP_CHANGE);
                proposeControlEntry(next, List.of());
            }
        }
    }

    /** Appends the first entry of the term, whose commit also commits all earlier entries. */
    void startTerm(boolean forced, boolean isTransfer) {
        transferred = isTransfer;
        Membership membership = state.getMembership();
        List<Holder> holders = new ArrayList<>(state.getHolders());
        GroupRestart restart = members.findRestart();
        if (restart != null && membership.getVersion() < restart.membership().getVersion()) {
            membership = restart.membership();
            holders.addAll(restart.holders());
        }
        proposeControlEntry(
                membership.toBuilder()
                        .setReconciling(forced || membership.getReconciling())
                        .build(),
                holders);
    }

    void markSteppedDown() {
        steppedDown = true;
        state.setSyncDelayMillis(0);
    }

    /** Processes the answer to a claim of this term. */
    void receiveClaimReply(ClaimReply reply, HeartbeatReply heartbeat) {
        Replicator sender = replicators.findReplicator(reply.getFromReplicaId());
        if (sender == null) {
            return;
        }
        sender.receiveClaimReply(reply, heartbeat);
        requestFlushIfPending();
        Replicator supporter = findRenewingSupporter();
        if (supporter != null) {
            lease.renewFrom(supporter.getLastSupport(), clock.getNowMillis());
            listener.notifyLeadershipChange();
        }
    }

    /** Returns the follower with the oldest support among those of a quorum, or null if that would not extend the lease. */
    private @Nullable Replicator findRenewingSupporter() {
        long round = Quorums.computeQuorumValue(state.getMembership(), this::getSupportRound);
        for (Replicator replicator : replicators.getAll()) {
            if (round > lease.getConfirmedRound() && replicator.getLastSupport().getRound() == round) {
                return replicator;
            }
        }
        return null;
    }

    /** Returns whether a quorum renews the lease, and there is nothing to replicate, transfer or reconfigure. */
    boolean isIdle() {
        List<Replica> voters = members.listOtherVoters();
        return isServing()
                && !commitDeferred
                && !blockedByStall
                && !needsStalledFollower()
                && transfer.isIdle()
                && replicators.getAll().size() == voters.size()
                && replicators.getAll().stream()
                        .allMatch(other -> other.isIdle() && voters.contains(other.getReplica()))
                && replicators.getAll().stream().anyMatch(Replicator::isSupporting);
    }

    void suspend() {
        suspended = true;
    }

    /** Does what the omitted ticks and heartbeat replies would have done. */
    void resume() {
        applyRenewals();
        suspended = false;
        lastProgressMillis = clock.getNowMillis();
        commitTimer.start(lastProgressMillis, COMMIT_TIMEOUT_MILLIS);
    }

    /** Extends the lease by the support that the followers have repeated while this leader was suspended. */
    void applyRenewals() {
        replicators.getAll().forEach(Replicator::applyRenewals);
        Replicator supporter = findRenewingSupporter();
        if (supporter != null) {
            lease.renewFrom(supporter.getLastSupport(), supporter.getRenewals().getReplyMillis());
        }
    }

    void receiveAppendReply(Replica from, AppendReplyOrBuilder reply) {
        Replicator sender = replicators.findReplicator(from.id());
        if (sender != null) {
            if (reply.getAccepted()
                    && !reply.getRecovering()
                    && reply.getIndex() > sender.getMatchIndex()
                    && sender.isLagging()) {
                // Another leader would have to send the same backlog before it could commit.
                commitTimer.start(clock.getNowMillis(), COMMIT_TIMEOUT_MILLIS);
            }
            sender.receiveAppendReply(reply);
            updateCommitIndex();
            requestFlushIfPending();
        }
    }

    void resetSession(int nodeId) {
        replicators.resetSession(nodeId);
    }

    long getRetentionBytes() {
        return replicators.computeMaximum(Replicator::getRetentionBytes);
    }

    boolean hasMergingFollower() {
        return replicators.getAll().stream().anyMatch(Replicator::isMerging);
    }

    long getReplicatedIndex() {
        return replicators.getReplicatedIndex(log.getLastIndex());
    }

    void tick() {
        if (commitDeferred) {
            commitDeferred = false;
            updateCommitIndex();
            if (steppedDown) {
                return;
            }
        }
        long nowMillis = clock.getNowMillis();
        boolean isIdle = log.getCommitIndex() == log.getLastIndex();
        if (isIdle || log.getCommitIndex() != tickCommitIndex) {
            tickCommitIndex = log.getCommitIndex();
            lastProgressMillis = nowMillis;
        }
        boolean isStorageStalled = state.isStorageStalled();
        if (isStorageStalled && !wasStorageStalled) {
            listener.countEvent(RaftEvent.DISK_STALL);
        }
        wasStorageStalled = isStorageStalled;
        if (isStorageStalled && needsStalledVoter()) {
            // A follower can reach a returning voter before this leader learns that the voter is recovering.
            stallStepDownMillis = nowMillis + COMMIT_TIMEOUT_MILLIS;
        }
        blockedByStall = needsStalledFollower()
                || ((isStorageStalled || nowMillis - lastProgressMillis >= COMMIT_TIMEOUT_MILLIS)
                        && needsStalledVoter());
        // Another leader could not commit without space, past a stalled disk or during a merge either, and would not
        // even serve reads.
        if (!isIdle && needsStalledVoter()) {
            commitTimer.start(nowMillis, STALLED_COMMIT_TIMEOUT_MILLIS);
        } else if (isIdle || capacity.blocksCommit(state.getMembership()) || needsMergingFollower()) {
            commitTimer.start(nowMillis, COMMIT_TIMEOUT_MILLIS);
        }
        if (lease.isQuorumLost()) {
            listener.countEvent(RaftEvent.QUORUM_LOSS);
            transitions.stepDown();
        } else if (isStorageStalled && nowMillis >= stallStepDownMillis) {
            transitions.stepDownAndPostponeCampaign(CAMPAIGN_BACKOFF_MILLIS);
        } else if (!isIdle
                && commitTimer.isExpired(nowMillis, replicators.computeMaximum(Replicator::getBacklogMillis))
                && nowMillis - lastProgressMillis >= replicators.computeMaximum(Replicator::getSlowSyncMillis)) {
            listener.countEvent(RaftEvent.COMMIT_TIMEOUT);
            transitions.stepDownAndPostponeCampaign(CAMPAIGN_BACKOFF_MILLIS);
        } else {
            replicators.getAll().forEach(Replicator::tick);
            if (replicators.hasLaggingFollower()
                    && replicators.updatePacing(node.isBusy() && commitsWithoutLaggingFollowers())) {
                listener.requestBacklogSlices();
            }
            if (isStorageStalled) {
                // The transferee would need this replica's vote, which waits for the stalled log.
                transfer.cancelTransfer();
            } else {
                transfer.tick();
            }
            requestFlushIfPending();
        }
    }

    /** Replicates in parallel with the local sync. That is safe because the leader counts itself only up to {@code durableIndex}. */
    void flush() {
        long lastIndex = log.getLastIndex();
        if (lastIndex > syncRequestedIndex) {
            syncRequestedIndex = lastIndex;
            state.awaitDurability(syncListener);
        }
        replicators.flushAll(announceCommit, node.isBusy() && !announceCommit && !transfer.isInProgress());
        announceCommit = false;
        Replicator transferee = transfer.findReadyTransferee();
        if (transferee != null && !state.isStorageStalled()) {
            transitions.stepDownAndPostponeCampaign(transfer.getCampaignDelayMillis());
            transferee.sendTimeoutNow();
        }
    }

    private void proposeControlEntry(@Nullable Membership membership, List<Holder> holders) {
        checkInvariant(
                membership == null || lastMembershipIndex <= log.getCommitIndex(),
                identity,
                "a membership is proposed while that of index %d is above commit index %d",
                lastMembershipIndex,
                log.getCommitIndex());
        long index = propose(state.createControlEntry(membership, holders));
        lastHolderIndex = holders.isEmpty() ? lastHolderIndex : index;
    }

    /** Returns whether every election needs this replica's vote, while its log is stalled or no other voter is healthy. */
    private boolean needsStalledVoter() {
        if ((state.isStorageStalled() || needsStalledFollower())
                && Quorums.computeQuorumValue(state.getMembership(), this::countSuccessorVote) == 0) {
            return true;
        }
        boolean hasHealthyVoter = false;
        for (Replicator replicator : replicators.getAll()) {
            if (Quorums.isVoter(state.getMembership(), replicator.getReplica().id())) {
                if (replicator.mayReplaceLeader()) {
                    return false;
                }
                hasHealthyVoter |= replicator.isHealthy() && !replicator.hasStalledWrites();
            }
        }
        return state.isStorageStalled() || !hasHealthyVoter;
    }

    /** Excludes this leader and each recovering voter, which a follower's {@code needs_leader_for_quorum} counts as a vote. */
    private long countSuccessorVote(int replicaId) {
        Replicator replicator = replicators.findReplicator(replicaId);
        return replicaId == identity.getReplicaId() || (replicator != null && replicator.mayBeRecovering()) ? 0 : 1;
    }

    /** Returns whether a follower reports a stall, and the reachable, trusted voters without one are no quorum. */
    private boolean needsStalledFollower() {
        for (Replicator replicator : replicators.getAll()) {
            if (replicator.hasStalledWrites()) {
                return Quorums.computeQuorumValue(state.getMembership(), this::countWritableReplica) == 0;
            }
        }
        return false;
    }

    /** Returns whether a follower reports a running merge, and the reachable voters without one are no quorum. */
    private boolean needsMergingFollower() {
        for (Replicator replicator : replicators.getAll()) {
            if (replicator.isMerging()) {
                return Quorums.computeQuorumValue(state.getMembership(), this::countAppendingReplica) == 0;
            }
        }
        return false;
    }

    private long countAppendingReplica(int replicaId) {
        Replicator replicator = replicators.findReplicator(replicaId);
        if (replicator != null) {
            return replicator.isReachable() && !replicator.isMerging() ? 1 : 0;
        }
        return replicaId == identity.getReplicaId() ? 1 : 0;
    }

    private long countWritableReplica(int replicaId) {
        Replicator replicator = replicators.findReplicator(replicaId);
        if (replicator != null) {
            return replicator.isReachable() && !replicator.hasStalledWrites() && !replicator.mayBeRecovering() ? 1 : 0;
        }
        return replicaId == identity.getReplicaId() ? 1 : 0;
    }

    /**
     * Commits the highest index of this term that is durable in two regions. An entry of an earlier term is not committed
     * by its own quorum, because a candidate whose last term is higher could still win and replace it.
     */
    private void updateCommitIndex() {
        long quorumIndex = Quorums.computeQuorumValue(state.getMembership(), durableIndexes);
        if (quorumIndex >= firstIndex && quorumIndex > log.getCommitIndex()) {
            checkInvariant(
                    log.contains(quorumIndex, term),
                    identity,
                    "quorum index %d is no entry of term %d",
                    quorumIndex,
                    term);
            boolean firstCommit = log.getCommitIndex() < firstIndex;
            commitTimer.start(clock.getRecentMillis(), COMMIT_TIMEOUT_MILLIS);
            committer.commitEntries(quorumIndex, firstCommit ? 0 : quorumIndex);
            commitDeferred = log.getCommitIndex() < quorumIndex;
            if (firstCommit) {
                announceFirstCommit();
            }
        }
    }

    boolean sendBacklogSlices() {
        boolean hasSent = replicators.sendBacklogSlices();
        requestFlushIfPending();
        return hasSent;
    }

    /** A new leader can have a backlog, and its heartbeats must continue while it applies that. */
    boolean commitBacklogSlice() {
        boolean firstCommit = log.getCommitIndex() < firstIndex;
        boolean hasMore = committer.commitBacklogSlice();
        if (firstCommit) {
            announceFirstCommit();
        }
        return hasMore;
    }

    private void announceFirstCommit() {
        if (log.getCommitIndex() >= firstIndex) {
            announceCommit();
            listener.notifyLeadershipChange();
        }
    }

    private void observeSync(long index) {
        if (!steppedDown) {
            durableIndex = index;
            updateCommitIndex();
            requestFlushIfPending();
        }
    }

    /** Follows each event that can open a window, reach a follower or complete a transfer. */
    void requestFlushIfPending() {
        if (transfer.isInProgress() || replicators.hasUnsentEntries()) {
            listener.requestFlush();
        }
    }

    private long getDurableIndex(int replicaId) {
        Replicator replicator = replicators.findReplicator(replicaId);
        if (replicator != null) {
            return replicator.getQuorumIndex();
        }
        return replicaId == identity.getReplicaId() ? durableIndex : 0;
    }

    /** An acknowledgement alone does not count, or two followers could each drop an entry because the other holds it. */
    private long computeRedundantIndex(Replicator receiver) {
        return Quorums.computeQuorumValue(state.getMembership(), replicaId -> {
            Replicator other = replicators.findReplicator(replicaId);
            long appliedIndex = other != null ? other.getAppliedIndex() : committer.getEffectiveIndex();
            return receiver.equals(other) ? 0 : Math.min(appliedIndex, getDurableIndex(replicaId));
        });
    }

    private boolean commitsWithoutLaggingFollowers() {
        return clock.getNowMillis() - lastProgressMillis < COMMIT_STALL_MILLIS
                && Quorums.computeQuorumValue(state.getMembership(), this::countCurrentReplica) == 1;
    }

    private long countCurrentReplica(int replicaId) {
        Replicator replicator = replicators.findReplicator(replicaId);
        return (replicator != null ? replicator.isCurrent() : replicaId == identity.getReplicaId()) ? 1 : 0;
    }

    private long getSupportRound(int replicaId) {
        Replicator replicator = replicators.findReplicator(replicaId);
        if (replicator != null) {
            return replicator.getLastSupport().getRound();
        }
        return replicaId == identity.getReplicaId() ? Long.MAX_VALUE : 0;
    }
}
