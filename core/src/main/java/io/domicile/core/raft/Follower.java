package io.domicile.core.raft;

import io.domicile.protocol.Topology.Replica;
import io.domicile.protocol.wire.AppendOrBuilder;
import io.domicile.protocol.wire.AppendReply;
import io.domicile.protocol.wire.Claim;
import io.domicile.protocol.wire.ClaimReply;
import io.domicile.protocol.wire.PeerMessage;
import java.util.Iterator;
import java.util.Objects;

/** Accepts a leader's entries and claims. */
final class Follower {
    private static final int RETAINED_BYTES_PER_HELD_BYTE = 8;

    private final GroupIdentity identity;
    private final RaftSettings settings;
    private final PersistentState state;
    private final RaftLog log;
    private final Committer committer;
    private final LeaderSupport support;
    private final TrustRecovery recovery;
    private final Transport transport;
    private final StateMachine stateMachine;
    private final DiskCapacity capacity;
    private final HolderAdmission admission;
    private final RoleTransitions transitions;
    private final RaftListener listener;
    private final AppendReply.Builder acknowledgement = AppendReply.newBuilder().setAccepted(true);

    /** The leader's session and heartbeat round of the last claim; 0 before the first. */
    private long claimSession;

    private long claimRound;
    private long replicatedIndex;
    private long redundantIndex;
    private boolean caughtUp;

    /** The commit index in the last append. */
    private long leaderCommitIndex;
    /** The base of the leader's log, if this log does not contain it. */
    private long unmatchedBaseIndex;

    /** The matching index to acknowledge at the next flush, or -1. */
    private long unacknowledgedIndex = -1;

    Follower(
            GroupIdentity identity,
            RaftSettings settings,
            PersistentState state,
            Committer committer,
            LeaderSupport support,
            TrustRecovery recovery,
            Transport transport,
            StateMachine stateMachine,
            DiskCapacity capacity,
            HolderAdmission admission,
            RoleTransitions transitions,
            RaftListener listener) {
        this.identity = identity;
        this.settings = settings;
        this.state = state;
        this.committer = committer;
        this.support = support;
        this.recovery = recovery;
        this.transport = transport;
        this.stateMachine = stateMachine;
        this.capacity = capacity;
        this.admission = admission;
        this.transitions = transitions;
        this.listener = listener;
        log = state.getLog();
    }

    boolean isCaughtUp() {
        return support.getLeader() != null
                && caughtUp
                && !committer.hasLongBacklog()
                && !state.isRecovering()
                && !stateMachine.hasDetachedEntries()
                && !stateMachine.lacksContents(leaderCommitIndex)
                && !stateMachine.isBlockedByDiskSpace()
                && !stateMachine.isMerging();
    }

    boolean isReceivingBacklog() {
        return support.getLeader() != null
                && !isBehindLeaderBase()
                && leaderCommitIndex - log.getLastIndex() > settings.backlogEntryCount();
    }

    long getReplicatedIndex() {
        return replicatedIndex;
    }

    boolean isBehindLeaderBase() {
        return log.getCommitIndex() < unmatchedBaseIndex;
    }

    void receiveClaim(Replica from, Claim claim, long round) {
        if (claim.getTerm() >= state.getTerm()) {
            followLeader(from, claim.getTerm());
            support.supportLeader(from);
            claimSession = transport.getSession(from);
            claimRound = round;
            replicatedIndex = claim.getCommitIndex() + claim.getReplicatedOffset();
            redundantIndex = Math.max(redundantIndex, Math.min(claim.getRedundantIndex(), claim.getCommitIndex()));
            caughtUp = claim.getCaughtUp();
            state.setSyncDelayMillis(Math.clamp(claim.getSyncDelayMillis(), 0, SyncDelays.MAX_DELAY_MILLIS));
            committer.commitEntries(Math.min(claim.getCommitIndex(), log.getLastIndex()), 0);
        }
    }

    /** Returns the answer to {@code claim}. It supports only the leader whose claim this replica has received. */
    ClaimReply.Builder answerClaim(Claim claim) {
        ClaimReply.Builder reply = ClaimReply.newBuilder()
                .setPartition(claim.getPartition())
                .setHome(claim.getHome())
                .setFromReplicaId(identity.getReplicaId());
        if (claim.getTerm() == state.getTerm() && claimSession != 0) {
            reply.setSupported(!state.isRecovering()).setReady(isCaughtUp());
            reply.setAppliedIndex(
                    claim.getNeedsAppliedIndex() && !state.isRecovering() ? committer.getEffectiveIndex() : 0);
            reply.setNeedsRedundantIndex(mayDetachEntries());
            reply.setBacklogDeferred(!caughtUp && stateMachine.defersBacklog());
        }
        return reply.setTerm(state.getTerm()).setHolder(admission.isLocalHolder());
    }

    /** Returns whether this follower is caught up, and the leader's last heartbeat, which is recent, has claimed it. */
    boolean isIdle() {
        Replica leader = support.getLeader();
        return leader != null
                && isCaughtUp()
                && unacknowledgedIndex < 0
                && !isReceivingBacklog()
                && claimSession == transport.getSession(leader)
                && claimRound == transport.getRenewals(leader).getHeartbeatRound()
                && !transport.getRenewals(leader).isHeartbeatLate();
    }

    /** Adopts the promises that the host has repeated while this replica was suspended. */
    void applyRenewals() {
        Renewals renewals = transport.getRenewals(Objects.requireNonNull(support.getLeader()));
        claimRound = renewals.getHeartbeatRound();
        support.extendSupport(renewals.getHeartbeatMillis());
    }

    /** Ends support, and returns true, if the leader's later heartbeat omitted the claim, which means that it stepped down. */
    boolean tryEndSupport(int nodeId, long round) {
        Replica leader = support.getLeader();
        boolean withdrawn = leader != null
                && leader.nodeId() == nodeId
                && claimRound < round
                && claimSession == transport.getSession(leader);
        if (withdrawn) {
            support.endSupport();
            forgetLeader();
        }
        return withdrawn;
    }

    void receiveAppend(Replica from, AppendOrBuilder append, Iterator<? extends LogEntry> entries) {
        if (append.getTerm() < state.getTerm()) {
            rejectAppend(from, append, 0);
            return;
        }
        followLeader(from, append.getTerm());
        if (!recovery.mayAppend(from, append)) {
            return;
        }
        long index = append.getPreviousIndex();
        if (index >= log.getBaseIndex() && !log.contains(index, append.getPreviousTerm())) {
            if (append.getTruncated()) {
                unmatchedBaseIndex = index;
                // If one leader wrote both entries, this whole log is a prefix of the committed one. The committed
                // prefix
                // can hold the last intact copy, and the merge then copies only what follows it.
                boolean isPrefix = index > log.getLastIndex() && log.getLastTerm() == append.getPreviousTerm();
                long prefixIndex = isPrefix ? log.getLastIndex() : state.getSavedCommitIndex();
                committer.commitEntries(prefixIndex, 0);
                if (log.getCommitIndex() >= prefixIndex) {
                    stateMachine.requestMerge(from);
                }
            }
            rejectAppend(from, append, index > log.getLastIndex() ? log.getLastIndex() : log.getCommitIndex());
            return;
        }
        boolean isBacklog = append.getCommitIndex() - log.getCommitIndex() > settings.backlogEntryCount();
        detachExcessEntries();
        boolean acceptsContents = capacity.acceptsContents(state.getMembership(), from)
                && (!committer.hasBacklog() || stateMachine.hasBacklogCapacity())
                && !isBlockedByMerge();
        // Votes and starts need the log's reserve, so it takes only the few changes that were admitted before it was
        // reached.
        boolean acceptsChanges = capacity.hasLogCapacity()
                || (append.getCommitIndex() - log.getLastIndex() <= settings.backlogEntryCount()
                        && capacity.mayUseLogReserve(state.getMembership(), from));
        while (entries.hasNext()) {
            LogEntry entry = entries.next();
            if (index >= log.getBaseIndex() && !log.contains(index + 1, entry.getTerm())) {
                if (entry.isRefusable() && !(acceptsContents && capacity.hasLogCapacityFor(entry))) {
                    break;
                }
                if (!acceptsChanges && entry.getOwnerKey() != 0) {
                    break;
                }
                writeEntry(index + 1, entry);
            }
            index++;
        }
        // Committed entries match the log of every leader of this term or a later one.
        long matchIndex = Math.max(index, log.getCommitIndex());
        unacknowledgedIndex = Math.max(unacknowledgedIndex, matchIndex);
        listener.requestFlush();
        // Applying as fast as the leader commits keeps a backlog from growing. While the leader's commits wait for this
        // follower, it therefore applies nothing before it acknowledges.
        long newCommitCount = Math.clamp(append.getCommitIndex() - leaderCommitIndex, 0, settings.backlogEntryCount());
        leaderCommitIndex = append.getCommitIndex();
        if (isBacklog) {
            committer.commitBacklog(Math.min(leaderCommitIndex, matchIndex), newCommitCount);
        } else {
            committer.commitEntries(Math.min(leaderCommitIndex, matchIndex), newCommitCount);
        }
        recovery.observeMatch(matchIndex, leaderCommitIndex);
    }

    /** Keeps a held entry from retaining all later ones in memory. A leader holds entries too, and calls this in its ticks. */
    void detachExcessEntries() {
        if (exceedsHeldLimit() && (mayDetachEntries() || !(stateMachine.isMerging() || recovery.isRestarting()))) {
            stateMachine.detachHeldEntries(redundantIndex);
        }
    }

    void tick() {
        if (support.getLeader() != null && !support.isActive()) {
            forgetLeader();
        }
    }

    /** Acknowledges all appends of a batch with one reply, which waits for their sync. */
    void flush() {
        Replica leader = support.getLeader();
        if (leader != null && unacknowledgedIndex >= 0) {
            acknowledgement
                    .setTerm(state.getTerm())
                    .setIndex(unacknowledgedIndex)
                    .setRecovering(state.isRecovering());
            transport.acknowledgeWhenDurable(leader, acknowledgement);
            unacknowledgedIndex = -1;
        }
    }

    void forgetLeader() {
        unacknowledgedIndex = -1;
        claimSession = 0;
        unmatchedBaseIndex = 0;
        caughtUp = false;
        state.setSyncDelayMillis(0);
        support.forgetLeader();
    }

    /**
     * Returns whether too many committed entries wait for a merge or a copy, for which no other limit counts them. Neither needs an
     * entry of any log, so the refusal of further ones ends with it. A quorum may need this follower, so a group may use
     * the whole limit of the shard, and keeps a fraction of it when other groups have used it up.
     */
    boolean isBlockedByMerge() {
        // The copy of a customer can outlast the merge. In a recovery, only later entries may be able to close its gap.
        boolean awaitsCopy = stateMachine.hasDetachedEntries() && !recovery.isRestarting();
        return (stateMachine.isMerging() || awaitsCopy) && exceedsHeldLimit();
    }

    private boolean mayDetachEntries() {
        return state.isRecovering()
                ? stateMachine.hasDetachedEntries() && !stateMachine.isMerging() && !recovery.isRestarting()
                : stateMachine.hasDetachedEntries() || stateMachine.isMerging();
    }

    private boolean exceedsHeldLimit() {
        return log.countBytes(stateMachine.getAppliedIndex(), log.getCommitIndex()) + stateMachine.getDetachedBytes()
                        > settings.retainedLogBytes() / RETAINED_BYTES_PER_HELD_BYTE
                && stateMachine.countShardHeldBytes() > settings.retainedLogBytes();
    }

    private void followLeader(Replica from, long term) {
        transitions.observeTerm(term);
        if (!from.equals(support.getLeader())) {
            state.recordLeader(from.id());
            transitions.stepDown();
            support.supportLeader(from);
            listener.notifyLeadershipChange();
        }
    }

    private void writeEntry(long index, LogEntry entry) {
        if (index <= log.getLastIndex()) {
            listener.countEvent(RaftEvent.LOG_CONFLICT);
            stateMachine.notifyTruncation(index);
        }
        state.writeEntry(index, Objects.requireNonNullElse(stateMachine.filterEntry(entry), entry));
    }

    private void rejectAppend(Replica from, AppendOrBuilder append, long hintIndex) {
        AppendReply.Builder reply = AppendReply.newBuilder()
                .setTerm(state.getTerm())
                .setIndex(append.getPreviousIndex())
                .setHintIndex(hintIndex)
                .setMerging(stateMachine.isMergeRunning());
        transport.send(from, PeerMessage.newBuilder().setAppendReply(reply));
    }
}
