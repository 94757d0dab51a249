package io.domicile.core.raft;

import io.domicile.core.peer.Peer;
import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.peer.ReplicaSet;
import io.domicile.core.runtime.ShardContext;
import io.domicile.protocol.wire.LogBase;
import io.domicile.protocol.wire.Membership;
import io.domicile.protocol.wire.PeerMessage;
import io.domicile.protocol.wire.Trust;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica of one Raft group. It holds the state that the roles share, and makes the transitions between them:
 *
 * <pre>
 * follower -> pre-candidate    support for the leader is ending                    {@link Election}
 * pre-candidate -> candidate   a quorum would vote for it, and support lapsed
 * follower -> candidate        the leader handed over
 * candidate -> leader          a quorum voted for it                               {@link Leader}
 * any -> follower              a higher term, a leader, or a leader steps down     {@link Follower}
 * </pre>
 *
 * A replica leads at most once per term, so one that steps down never holds a lease in that term again.
 */
public final class RaftGroup {
    private static final Logger LOG = LoggerFactory.getLogger(RaftGroup.class);

    final ShardContext context;
    final StateMachine stateMachine;
    final PersistentState state;
    final RaftLog log;
    final ReplicaSet replicas;
    final Follower follower;
    final Election election;
    final Recovery recovery;
    private final int partition;
    private final int home;
    private @Nullable Leader leader;
    private long commitIndex;

    public RaftGroup(ShardContext context, ReplicaSet replicas, int home, StateMachine stateMachine) {
        this.context = context;
        partition = replicas.getPartition();
        this.home = home;
        this.replicas = replicas;
        this.stateMachine = stateMachine;
        state = new PersistentState(context.getDurability(), partition, replicas.getLocalId(), home);
        log = state.getLog();
        follower = new Follower(this);
        election = new Election(this);
        recovery = new Recovery(this);
    }

    public int getPartition() {
        return partition;
    }

    public int getReplicaId() {
        return replicas.getLocalId();
    }

    /** Returns the replica that sent a message from {@code peer}. */
    public RemoteReplica resolve(int replicaId, Peer peer) {
        return replicas.resolve(replicaId, peer, peer.getRegion());
    }

    public Membership getCommittedMembership() {
        return log.getMembership(commitIndex);
    }

    /** Lists the other voters and the other replicas that the topology names, which are learners or leaving. */
    public List<RemoteReplica> listRemoteReplicas() {
        Set<RemoteReplica> others = new LinkedHashSet<>(replicas.getListedOthers());
        others.addAll(listOtherVoters());
        return List.copyOf(others);
    }

    public List<RemoteReplica> listOtherVoters() {
        return Quorums.listVoters(state.getMembership()).stream()
                .filter(voter -> voter.getNodeId() != context.getIdentity().nodeId())
                .map(replicas::resolve)
                .toList();
    }

    public int getHome() {
        return home;
    }

    public PersistentState getState() {
        return state;
    }

    public long getCommitIndex() {
        return commitIndex;
    }

    /** Returns this replica's leadership, or null if it does not lead. */
    public @Nullable Leader getLeader() {
        return leader;
    }

    public Follower getFollower() {
        return follower;
    }

    /** Returns whether the membership in force includes this replica. */
    public boolean isVoter() {
        return Quorums.isVoter(state.getMembership(), getReplicaId());
    }

    public boolean isRecovering() {
        return state.getTrust() != Trust.TRUST_FULL;
    }

    /** Returns whether an operator has restarted the group, and the end of its reconciliation is not committed. */
    public boolean isReconciling() {
        return log.isReconciling(commitIndex);
    }

    /** Returns whether this replica has a state from which an operator can restart the group. */
    public boolean isElectable() {
        return state.getTrust() != Trust.TRUST_EMPTY || log.getLastIndex() > 0;
    }

    /** Returns whether this replica has processed every entry that its present leader inherited. */
    public boolean hasCommittedInTerm() {
        return (leader != null || follower.getLeader() != null) && log.getTerm(commitIndex) == state.getTerm();
    }

    /** Returns the base that a peer may adopt once it has copied this replica's customers. */
    public LogBase describeApplied() {
        return recovery.awaitsMerge()
                ? LogBase.getDefaultInstance()
                : state.describeBase(stateMachine.getAppliedIndex(this));
    }

    /**
     * Ends replay.
     *
     * @param incomplete the store may lack the effect of applied entries. The log is kept: it can be the last copy.
     */
    public void start(boolean untrusted, boolean incomplete) {

        if (!state.hasBase() || (incomplete && log.getLastIndex() == 0)) {
            state.setTrust(Trust.TRUST_EMPTY);
            state.resetLog(LogBase.getDefaultInstance());
        } else if (incomplete
                || isEmpty()
                || (log.getLastIndex() == 0 && context.getHost().log().isDamaged())) {
            state.setTrust(Trust.TRUST_EMPTY);
        } else if (untrusted) {
            distrust();
        } else {
            // Every start advances the durable position, by which peers recognize an old disk.
            state.persistHardState();
        }
        // The store may have saved a tombstone before the log was truncated. Applying it again scrubs nothing.
        log.filterEntries(stateMachine::filterErased);
        commitIndex = log.getBaseIndex();
        recovery.requireMerge(state.getTrust() == Trust.TRUST_EMPTY ? log.getBaseIndex() : 0);
    }

    /** Returns whether this replica has neither a membership nor an entry. */
    public boolean isEmpty() {
        return log.getLastIndex() == 0 && state.getMembership().getVersion() == 0;
    }

    /** Makes an empty replica a first voter of a new group. A crash between the two records leaves it empty. */
    public void bootstrap(LogBase base) {
        state.setTrust(Trust.TRUST_FULL);
        state.resetLog(base);
        recovery.reset();
    }

    /** Stops voting until this replica has recovered with both peers. */
    public void distrust() {
        stepDown();
        state.setTrust(isRecovering() ? state.getTrust() : Trust.TRUST_OLD);
        recovery.reset();
    }

    public void receive(RemoteReplica from, PeerMessage message, List<LogEntry> appendedEntries) {
        switch (message.getBodyCase()) {
            case APPEND -> follower.receiveAppend(from, message.getAppend(), appendedEntries);
            case APPEND_REPLY -> {
                observeTerm(message.getAppendReply().getTerm());
                if (leader != null && message.getAppendReply().getTerm() == state.getTerm()) {
                    leader.receiveAppendReply(from, message.getAppendReply());
                }
            }
            case VOTE_REQUEST -> election.receiveVoteRequest(from, message.getVoteRequest());
            case VOTE_REPLY -> election.receiveVoteReply(from, message.getVoteReply());
            case HANDOVER -> election.receiveHandover(message.getHandover());
            case TERM_QUERY -> recovery.receiveTermQuery(from);
            case TERM_REPLY -> recovery.receiveTermReply(from, message.getTermReply());
            default -> throw new IllegalArgumentException(message.getBodyCase() + " is not a Raft message");
        }
    }

    public void tick() {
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

    /** Forgets what {@code peer} acknowledged, because its new session may have lost it. */
    public void resetPeer(Peer peer) {
        if (leader != null) {
            leader.resetPeer(peer);
        }
        election.resetPeer(peer);
    }

    /** Adopts {@code term} if it is higher than this replica's. */
    public void observeTerm(long term) {
        if (term > state.getTerm()) {
            stepDown();
            state.setTermAndVote(term, PersistentState.NO_VOTE);
        }
    }

    /** Adopts a peer's applied index, once the store durably holds everything that the peer had applied. */
    public void raiseBase(LogBase base) {
        if (base.getIndex() > commitIndex && !log.contains(base.getIndex(), base.getTerm())) {
            stepDown();
            state.resetLog(base);
        }
        advanceCommitIndex(base.getIndex());
        recovery.observeMerge(base.getIndex());
    }

    /** Drops applied entries from memory, except up to {@code shareBytes}, or more for a follower that is catching up. */
    public void compactLog(long shareBytes) {
        long retainedBytes = Math.max(shareBytes, leader != null ? leader.getRetentionBytes() : 0);
        long appliedIndex = stateMachine.getAppliedIndex(this);
        long replicatedIndex = leader != null ? leader.getReplicatedIndex() : follower.getReplicatedIndex();
        long index = Math.max(log.getBaseIndex(), Math.min(appliedIndex, replicatedIndex));
        while (index < appliedIndex && log.countBytes(index, appliedIndex) > retainedBytes) {
            index++;
        }
        log.compactThrough(index);
    }

    void advanceCommitIndex(long index) {
        if (index > commitIndex) {
            commitIndex = index;
            stateMachine.applyCommitted(this);
        }
    }

    /** With {@code forced}, the log or the store may lack committed changes, so the group must reconcile. */
    void becomeLeader(boolean forced) {
        LOG.info("{}: leads group {} in term {}", context, this, state.getTerm());
        follower.forgetLeader();
        leader = new Leader(this);
        leader.start(forced);
    }

    /** Becomes a follower that knows no leader. Support that this replica has promised stays in force. */
    public void stepDown() {
        election.cancel();
        follower.forgetLeader();
        if (leader != null) {
            LOG.info("{}: stops leading group {} in term {}", context, this, state.getTerm());
            leader = null;
            follower.restartLeaderlessTime();
            stateMachine.notifyStepDown(this);
        }
    }

    PeerMessage.Builder createMessage() {
        return PeerMessage.newBuilder().setHome(home);
    }

    @Override
    public String toString() {
        return partition + "/" + context.getJurisdiction().regions().get(home).name();
    }
}
