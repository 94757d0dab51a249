package io.domicile.core.raft;

import static io.domicile.core.raft.Invariants.checkInvariant;

import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Topology.Replica;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.AppendOrBuilder;
import io.domicile.protocol.wire.AppendReplyOrBuilder;
import io.domicile.protocol.wire.Claim;
import io.domicile.protocol.wire.ClaimReply;
import io.domicile.protocol.wire.HeartbeatReply;
import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.LogBase;
import io.domicile.protocol.wire.Membership;
import io.domicile.protocol.wire.PeerMessage;
import io.domicile.protocol.wire.Trust;
import io.domicile.protocol.wire.VoteRequest;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One replica of one Raft group. The host replays its log into {@link #getReplayer}, calls {@link #start}, and then
 * passes in messages, claims and ticks. It calls {@link #flush} after each batch in which the replica asked for that. This
 * class connects the roles, and makes the transitions between them:
 *
 * <pre>
 * follower -> pre-candidate    support for the leader is ending                    {@link Election}
 * pre-candidate -> candidate   a quorum would vote for it, and support lapsed
 * follower -> candidate        the leader transferred its leadership
 * candidate -> leader          a quorum voted for it                               {@link Leader}
 * any -> follower              a higher term, a leader, or a leader steps down     {@link Follower}
 * </pre>
 *
 * A replica leads at most once per term, so one that steps down never holds a lease in that term again.
 *
 * <p>The host may {@link #suspend} a replica that {@link #isIdle}, and then omits its ticks and its unchanged claims and
 * answers. Every other event resumes it first, through {@link RaftListener#requestTicks}.
 */
public final class RaftGroup implements EntryReader {
    /** After a withdrawal, the time left to a transferee that the leader may have chosen. */
    private static final long TRANSFER_GRACE_MILLIS = 80;

    private final GroupIdentity identity;
    private final RaftSettings settings;
    private final LocalClock clock;
    private final LogStorage storage;
    private final Transport transport;
    private final ReplicaDirectory directory;
    private final StateMachine stateMachine;
    private final LocalNode node;
    private final DiskCapacity capacity;
    private final HolderAdmission admission;
    private final RaftListener listener;
    private final RoleTransitions transitions = new Transitions();
    private final PersistentState state;
    private final RaftLog log;
    private final RetainedLog retainedLog;
    private final Committer committer;
    private final Members members;
    private final LeaderSupport support;
    private final TrustRecovery recovery;
    private final Follower follower;
    private final Election election;
    private final LogCompactor compactor;
    private @Nullable Leader leader;
    private boolean suspended;

    /** The term of the last entry when {@link #tryCommitPrefix} found the uncommitted ones obsolete, and its index. */
    private long obsoleteTerm;

    private long obsoleteIndex;

    public RaftGroup(
            GroupIdentity identity,
            RaftSettings settings,
            LocalClock clock,
            LogStorage storage,
            Transport transport,
            ReplicaDirectory directory,
            StateMachine stateMachine,
            LocalNode node,
            DiskCapacity capacity,
            HolderAdmission admission,
            RaftListener listener) {
        this.identity = identity;
        this.settings = settings;
        this.clock = clock;
        this.storage = storage;
        this.transport = transport;
        this.directory = directory;
        this.stateMachine = stateMachine;
        this.node = node;
        this.capacity = capacity;
        this.admission = admission;
        this.listener = listener;
        state = new PersistentState(identity, storage);
        log = state.getLog();
        retainedLog = new RetainedLog(log, storage, stateMachine, listener);
        committer = new Committer(settings, log, stateMachine, listener);
        members = new Members(identity.localReplica(), state, directory);
        support = new LeaderSupport(clock, settings.supportMillis());
        recovery = new TrustRecovery(
                identity, clock, state, members, transport, stateMachine, node, transitions, listener);
        follower = new Follower(
                identity,
                settings,
                state,
                committer,
                support,
                recovery,
                transport,
                stateMachine,
                capacity,
                admission,
                transitions,
                listener);
        election = new Election(identity, clock, state, members, support, transport, node, transitions, listener);
        compactor =
                new LogCompactor(identity, state, retainedLog, stateMachine, this::getLeader, this::getReplicatedIndex);
    }

    public int getPartition() {
        return identity.partition();
    }

    public int getHome() {
        return identity.home();
    }

    public int getReplicaId() {
        return identity.getReplicaId();
    }

    public LogReplayer getReplayer() {
        return state;
    }

    public LogCompactor getCompactor() {
        return compactor;
    }

    PersistentState getState() {
        return state;
    }

    public long getTerm() {
        return state.getTerm();
    }

    /** Returns the index before the first retained entry. */
    public long getBaseIndex() {
        return log.getBaseIndex();
    }

    public long getLastIndex() {
        return log.getLastIndex();
    }

    public long getLastTerm() {
        return log.getLastTerm();
    }

    /** Returns the membership in force, which is the last one in the log even if it is not committed. */
    public Membership getMembership() {
        return state.getMembership();
    }

    /** Returns an unmodifiable view of the committed holder set. */
    public List<Holder> getHolders() {
        return state.getHolders();
    }

    /** Returns the holders of the entries above the commit index, which may have committed before a restart. */
    public Stream<Holder> streamUncommittedHolders() {
        return log.streamUncommittedHolders();
    }

    /** Adds an action that runs whenever a result of {@link #findHolder} may change. */
    public void addHolderListener(Runnable holderListener) {
        log.getHolders().addChangeListener(holderListener);
    }

    public @Nullable Holder findHolder(int replicaId, int nodeId, long diskId) {
        return log.getHolders().find(replicaId, nodeId, diskId);
    }

    @Override
    public Slice readEntry(long index, Slice target) {
        return log.readEntry(index, target);
    }

    /** Returns the {@link LogEntry#getOwnerKey} of a retained entry, without reading its bytes. */
    public long getOwnerKey(long index) {
        return log.getOwnerKey(index);
    }

    /** Passes the retained entries that have {@code ownerKey} through {@link StateMachine#filterEntry} again. */
    public void filterEntries(long ownerKey) {
        wake();
        log.forEachIndex(ownerKey, this::filterEntry);
        retainedLog.filterEntries(ownerKey);
    }

    /** Replaces the payload of an unapplied entry, also in the storage. {@code replacement} must not be longer. */
    public void replaceEntry(long index, LogEntry replacement) {
        wake();
        state.replaceEntry(index, replacement);
    }

    public long getCommitIndex() {
        return log.getCommitIndex();
    }

    public Membership getCommittedMembership() {
        return log.getMembership(log.getCommitIndex());
    }

    /** Lists the other voters and the other replicas that the directory names, which are learners or leaving. */
    public List<Replica> listRemoteReplicas() {
        return members.listRemoteReplicas();
    }

    public List<Replica> listOtherVoters() {
        return members.listOtherVoters();
    }

    /** Returns this replica's leadership, or null if it does not lead. */
    public @Nullable Leader getLeader() {
        return leader;
    }

    /** Returns the other replica that this one follows, or null. */
    public @Nullable Replica getRemoteLeader() {
        return support.getLeader();
    }

    /** Returns for how long this follower has known no leader. */
    public long getLeaderlessMillis() {
        return support.getLeaderlessMillis();
    }

    /** Returns whether this replica follows a leader closely enough to take over. */
    public boolean isCaughtUpFollower() {
        return follower.isCaughtUp();
    }

    /** Returns whether the group serves, and this replica leads it or follows closely. */
    public boolean isServing() {
        return leader != null ? leader.isServing() : follower.isCaughtUp() && !isReconciling();
    }

    /** Returns whether the leader has dropped entries that this follower lacks, so that only a merge can advance it. */
    public boolean isBehindLeaderBase() {
        return follower.isBehindLeaderBase();
    }

    /** Returns whether the membership in force includes this replica. */
    public boolean isVoter() {
        return members.isLocalVoter();
    }

    public boolean isRecovering() {
        return state.isRecovering();
    }

    public boolean isUnverified() {
        return state.isUnverified();
    }

    /** Returns whether an operator has restarted the group, and the end of its reconciliation is not committed. */
    public boolean isReconciling() {
        return log.isReconciling();
    }

    /** Returns whether this replica has a state from which an operator can restart the group. */
    public boolean isElectable() {
        return state.isElectable();
    }

    /** Returns whether this replica has neither a membership nor an entry. */
    public boolean isEmpty() {
        return log.getLastIndex() == 0 && state.getMembership().getVersion() == 0;
    }

    /** Returns whether this replica has processed every entry that its present leader inherited, and a restart would replay the same. */
    public boolean hasCommittedInTerm() {
        return (leader != null || support.getLeader() != null)
                && log.getTerm(log.getCommitIndex()) == state.getTerm()
                && !state.hasUnsyncedReplacement();
    }

    /** Returns the base that a peer may adopt once it has merged this replica's state. */
    public LogBase describeApplied() {
        return recovery.awaitsMerge() ? LogBase.getDefaultInstance() : state.describeBase(compactor.getAppliedIndex());
    }

    /**
     * Ends replay. The replica then neither votes nor campaigns for {@link RaftSettings#supportMillis}, because the
     * previous process may have promised support.
     *
     * @param untrusted the log may lack votes and entries that this replica acknowledged
     * @param incomplete the state machine may lack applied entries. The log is kept: it can be the last copy.
     */
    public void start(boolean untrusted, boolean incomplete) {
        if (!state.hasBase() || (incomplete && log.getLastIndex() == 0)) {
            state.setTrust(Trust.TRUST_EMPTY);
            state.resetLog(LogBase.getDefaultInstance());
        } else if (incomplete || isEmpty() || (log.getLastIndex() == 0 && storage.isDamaged())) {
            state.setTrust(Trust.TRUST_EMPTY);
        } else if (untrusted) {
            distrust();
        } else {
            // Every start advances the durable position, by which peers recognize an old disk.
            state.persistHardState();
        }
        // The state machine may be ahead of the log, and would not filter the entries that it skips.
        LongStream.rangeClosed(log.getBaseIndex() + 1, log.getLastIndex()).forEach(this::filterEntry);
        log.setCommitIndex(log.getBaseIndex());
        if (!isEmpty()) {
            support.supportUnknownLeader();
        }
        recovery.requireMerge(state.getTrust() == Trust.TRUST_EMPTY ? log.getBaseIndex() : 0);
    }

    /** Passes the state that a restart would find to {@code successor}, which uses the same state machine. */
    public void replayInto(LogReplayer successor) {
        state.replayInto(successor, stateMachine.getAppliedIndex());
    }

    /** Makes an empty replica a first voter of a new group. A crash between the two records leaves it empty. */
    public void bootstrap(LogBase base) {
        checkInvariant(
                isEmpty(),
                identity,
                "bootstrap would discard last index %d and membership version %d",
                log.getLastIndex(),
                state.getMembership().getVersion());
        state.setTrust(Trust.TRUST_FULL);
        state.resetLog(base);
        recovery.reset();
    }

    /**
     * Makes this replica's vote count only together with those of all voters, until it has a leader's whole log. It precedes
     * every message and tick, and requires that no leader from before the possible loss still runs.
     */
    public void markUnverified() {
        if (!isRecovering()) {
            state.setTrust(Trust.TRUST_UNVERIFIED);
        }
    }

    /** Stops voting until this replica has recovered with both peers. */
    public void distrust() {
        stepDown();
        state.setTrust(state.getTrustAfterRollback());
        recovery.reset();
    }

    /** Processes an append. Each of its {@code entries} needs to be valid only until the next is requested. */
    public void receiveAppend(Replica from, AppendOrBuilder header, Iterator<? extends LogEntry> entries) {
        wake();
        follower.receiveAppend(from, header, entries);
    }

    public void receiveAppendReply(Replica from, AppendReplyOrBuilder reply) {
        wake();
        observeTerm(reply.getTerm());
        if (leader != null && reply.getTerm() == state.getTerm()) {
            leader.receiveAppendReply(from, reply);
        }
    }

    /** Processes a message other than an append or its reply. */
    public void receiveMessage(Replica from, PeerMessage message) {
        wake();
        switch (message.getBodyCase()) {
            case VOTE_REQUEST -> receiveVoteRequest(from, message.getVoteRequest());
            case VOTE_REPLY -> election.receiveVoteReply(from, message.getVoteReply());
            case TIMEOUT_NOW -> election.receiveTimeoutNow(message.getTimeoutNow());
            case TERM_QUERY -> recovery.receiveTermQuery(from);
            case TERM_REPLY -> recovery.receiveTermReply(from, message.getTermReply());
            default -> throw new IllegalArgumentException(message.getBodyCase() + " is not a Raft message");
        }
    }

    /** A voter and a candidate that is no voter are no quorum, so an entry in both logs may never have been committed. */
    private void receiveVoteRequest(Replica candidate, VoteRequest request) {
        GroupRestart restart = members.findRestart();
        Membership membership = state.getMembership();
        if (!request.getPreVote()
                && restart != null
                && restart.isUnfinished(membership)
                && !membership.getReconciling()
                && !Quorums.isVoter(membership, candidate.id())) {
            // Precedes the vote, whose reply then waits until the replaced entries are durable.
            stateMachine.prepareForcedCommit();
        }
        election.receiveVoteRequest(candidate, request, leader != null);
    }

    /** Processes a result of {@link Leader#prepareClaims} that the heartbeat of {@code round} lists or repeats. */
    public void receiveClaim(Replica from, Claim claim, long round) {
        checkResumed();
        follower.receiveClaim(from, claim, round);
    }

    /** Returns the answer to {@code claim}, which has been passed to {@link #receiveClaim}. */
    public ClaimReply.Builder answerClaim(Replica from, Claim claim) {
        ClaimReply.Builder reply = follower.answerClaim(claim);
        reply.setNeedsLeaderForQuorum(needsForQuorum(from));
        // A leader with an older directory must not promote a replica that is about to be erased.
        return reply.setReady(reply.getReady() && members.isLocalListed());
    }

    /** Processes {@code reply}, which arrived in {@code heartbeat}. That echoes the round and send times of the claim. */
    public void receiveClaimReply(ClaimReply reply, HeartbeatReply heartbeat) {
        checkResumed();
        observeTerm(reply.getTerm());
        if (leader != null && reply.getTerm() == state.getTerm()) {
            leader.receiveClaimReply(reply, heartbeat);
        }
    }

    /** Follows the claims of each heartbeat from {@code nodeId}. Support ends early if the leader's claim was missing. */
    public void checkWithdrawal(int nodeId, long round) {
        if (leader != null) {
            // The node may have become reachable.
            leader.requestFlushIfPending();
        } else if (follower.tryEndSupport(nodeId, round)) {
            election.postponeCampaign(TRANSFER_GRACE_MILLIS);
        }
    }

    /** Returns whether this follower lacks many committed entries, which its leader still has. */
    public boolean isReceivingBacklog() {
        return follower.isReceivingBacklog();
    }

    /** Returns whether committed entries wait for {@link #runBacklogSlice}. */
    public boolean hasBacklog() {
        return committer.hasBacklog();
    }

    /** Applies a few entries of this replica's backlog, or sends some of a follower's. Returns whether more may be due. */
    public boolean runBacklogSlice() {
        if (leader != null && !committer.hasBacklog()) {
            return leader.sendBacklogSlices();
        }
        return leader != null ? leader.commitBacklogSlice() : committer.commitBacklogSlice();
    }

    /** Returns the highest index that every replica is known to have. */
    public long getReplicatedIndex() {
        return leader != null ? leader.getReplicatedIndex() : follower.getReplicatedIndex();
    }

    /**
     * Returns whether ticks, and repetitions of the last claims and answers, would only renew the support or the lease. That
     * lasts until the next event, or a change of the directory, of a node's health or reachability, or of its {@link Renewals}'
     * delays. The local node must be healthy.
     */
    public boolean isIdle() {
        if (suspended && leader != null) {
            leader.applyRenewals();
        } else if (suspended) {
            follower.applyRenewals();
        }
        return stateMachine.getAppliedIndex() == log.getLastIndex()
                && (leader != null ? leader.isIdle() : follower.isIdle() && !election.isCampaigning())
                && !isReconciling()
                && members.isStable();
    }

    /** Requires {@link #isIdle}. */
    public void suspend() {
        suspended = true;
        if (leader != null) {
            leader.suspend();
        }
    }

    /** Follows {@link #suspend}. It precedes the record of a changed claim or answer in the {@link Renewals}. */
    public void resume() {
        suspended = false;
        if (leader != null) {
            leader.resume();
        } else {
            follower.applyRenewals();
        }
    }

    /** Makes the host resume this replica, or postpone its suspension. */
    public void wake() {
        listener.requestTicks();
    }

    private void checkResumed() {
        checkInvariant(
                !suspended,
                identity,
                "a suspended replica with term %d and last index %d gets a tick or a claim",
                state.getTerm(),
                log.getLastIndex());
    }

    public void tick() {
        checkResumed();
        state.saveCommitIndex(settings.backlogEntryCount());
        follower.detachExcessEntries();
        if (leader != null) {
            leader.tick();
        } else {
            recovery.tick();
            follower.tick();
            election.tick();
        }
    }

    public void flush() {
        if (leader != null) {
            leader.flush();
        } else {
            follower.flush();
        }
    }

    /** Forgets what {@code nodeId} acknowledged, because its new session may have lost it. */
    public void resetSession(int nodeId) {
        wake();
        if (leader != null) {
            leader.resetSession(nodeId);
        }
        election.resetSession(nodeId);
    }

    /** Adopts {@code term} if it is higher than this replica's. */
    public void observeTerm(long term) {
        if (term > state.getTerm()) {
            stepDown();
            state.setTermAndVote(term, PersistentState.NO_VOTE);
        }
    }

    /**
     * Commits the entries of this log that a peer's {@code base} covers, since they may be the last intact copy of their
     * changes. Returns false while some wait for their slice.
     */
    public boolean tryCommitPrefix(LogBase base, long peerTerm) {
        wake();
        long index = log.findCommittedIndex(base);
        if (index > log.getCommitIndex() && leader == null) {
            observeTerm(peerTerm);
            committer.commitEntries(index, 0);
        }
        boolean isCommitted = log.getCommitIndex() >= index;
        if (isCommitted && index < base.getIndex()) {
            obsoleteTerm = log.getLastTerm();
            obsoleteIndex = log.getLastIndex();
        }
        return isCommitted;
    }

    /** Returns whether the uncommitted entries of this log are known never to be committed. */
    public boolean hasObsoleteSuffix() {
        return obsoleteIndex == log.getLastIndex() && obsoleteTerm == log.getLastTerm();
    }

    /** Returns whether this follower acknowledges no write until its merge ends. */
    public boolean isAwaitingMerge() {
        return leader == null && (follower.isBehindLeaderBase() || follower.isBlockedByMerge());
    }

    /** Adopts a peer's applied index, once the state machine durably holds everything that the peer had applied. */
    public void raiseBase(LogBase base) {
        wake();
        if (base.getIndex() > log.getCommitIndex() && !log.contains(base.getIndex(), base.getTerm())) {
            stepDown();
            stateMachine.notifyTruncation(log.getCommitIndex() + 1);
            state.resetLog(base);
        }
        committer.advanceCommitIndex(base.getIndex());
        recovery.observeMerge(base.getIndex());
    }

    /** Becomes a follower that knows no leader. Support that this replica has promised stays in force. */
    public void stepDown() {
        wake();
        election.cancelCampaign();
        committer.clearBacklog();
        follower.forgetLeader();
        if (leader != null) {
            leader.markSteppedDown();
            retainedLog.closeBuffers();
            leader = null;
            support.restartLeaderlessTime();
            listener.notifyStepDown();
        }
    }

    @Override
    public String toString() {
        return identity.partition() + "/" + directory.getRegionName(identity.home());
    }

    /** Returns whether this replica and the other voters that it reaches are no quorum without {@code excluded}. */
    private boolean needsForQuorum(Replica excluded) {
        IntToLongFunction voteCounts = voterId -> {
            boolean isAvailable = voterId == getReplicaId();
            for (Replica voter : members.listOtherVoters()) {
                isAvailable |= voter.id() == voterId && voterId != excluded.id() && transport.isReachable(voter);
            }
            return isAvailable ? 1 : 0;
        };
        return members.isLocalVoter() && Quorums.computeQuorumValue(state.getMembership(), voteCounts) == 0;
    }

    private void filterEntry(long index) {
        LogEntry filtered = stateMachine.filterEntry(state.decodeEntry(index));
        if (filtered != null) {
            log.replaceFiltered(index, filtered);
        }
    }

    /**
     * Only entries of the last term are examined, because an earlier recovery may have committed the others. The first entry
     * of the new term makes the truncation durable.
     */
    private void truncateDiscardedEntries() {
        long firstIndex = log.getLastIndex() + 1;
        while (firstIndex > log.getCommitIndex() + 1 && log.getTerm(firstIndex - 1) == log.getLastTerm()) {
            firstIndex--;
        }
        long discardedIndex = stateMachine.findDiscardedIndex(firstIndex);
        if (discardedIndex <= log.getLastIndex()) {
            stateMachine.notifyTruncation(discardedIndex);
            log.truncateFrom(discardedIndex);
        }
    }

    private Leader createLeader() {
        long term = state.getTerm();
        ReplicatorSet replicators = new ReplicatorSet(
                members.listRemoteReplicas(),
                (replica, probing) -> new Replicator(
                        replica, term, settings, clock, log, retainedLog, transport, admission, node, probing));
        replicators.getAll().forEach(replicator -> replicator.rewindToReplicatedIndex(follower.getReplicatedIndex()));
        Lease lease = new Lease(clock, settings.supportMillis());
        LeadershipTransfer transfer = new LeadershipTransfer(identity, clock, log, replicators, node, listener);
        return new Leader(
                identity,
                clock,
                state,
                committer,
                members,
                replicators,
                lease,
                transfer,
                node,
                capacity,
                transitions,
                listener);
    }

    private final class Transitions implements RoleTransitions {
        @Override
        public void observeTerm(long term) {
            RaftGroup.this.observeTerm(term);
        }

        @Override
        public void stepDown() {
            RaftGroup.this.stepDown();
        }

        @Override
        public void stepDownAndPostponeCampaign(long delayMillis) {
            stepDown();
            election.postponeCampaign(delayMillis);
        }

        @Override
        public void becomeLeader(boolean forced, boolean isTransfer) {
            state.recordLeader(getReplicaId());
            listener.notifyElection();
            follower.forgetLeader();
            if (forced) {
                truncateDiscardedEntries();
                if (!state.getMembership().getReconciling()) {
                    stateMachine.prepareForcedCommit();
                }
            }
            leader = createLeader();
            leader.startTerm(forced, isTransfer);
            // Only now: after a crash in between, two trusted replicas could elect a leader that does not reconcile.
            if (isRecovering()) {
                recovery.restoreTrust();
            }
        }
    }
}
