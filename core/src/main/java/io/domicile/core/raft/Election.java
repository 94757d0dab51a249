package io.domicile.core.raft;

import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Topology.Replica;
import io.domicile.protocol.wire.PeerMessage;
import io.domicile.protocol.wire.TimeoutNow;
import io.domicile.protocol.wire.Trust;
import io.domicile.protocol.wire.VoteReply;
import io.domicile.protocol.wire.VoteRequest;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Campaigns and votes, with pre-vote.
 *
 * <p>A candidate wins with the trusted votes of a quorum. If two regions may have lost state, there is no such quorum, and
 * no log need hold every committed entry. Only an operator can accept that: with a {@link GroupRestart}, a
 * candidate wins with the votes of all participants. Its log is then the newest that exists, and it reconciles before it serves.
 *
 * <p>A candidate also wins with the votes of all voters, if each is trusted or unverified. Whichever of them was restored, the other
 * two are a quorum.
 */
final class Election {
    private static final long RESEND_MILLIS = 30;
    private static final long TIMEOUT_MILLIS = 250;
    private static final long NON_VOTER_DELAY_MILLIS = 500;
    private static final long STALLED_DELAY_MILLIS = 2_000;
    private static final long YIELD_INTERVAL_MILLIS = 1_000;

    private enum Phase {
        IDLE,
        PRE_VOTE,
        VOTE
    }

    private final GroupIdentity identity;
    private final LocalClock clock;
    private final PersistentState state;
    private final RaftLog log;
    private final Members members;
    private final LeaderSupport support;
    private final Transport transport;
    private final LocalNode node;
    private final RoleTransitions transitions;
    private final RaftListener listener;
    private final Set<Integer> votes = new HashSet<>();
    private final Set<Integer> trustedVotes = new HashSet<>();
    private final Set<Integer> commandedVotes = new HashSet<>();
    private final Set<Integer> unverifiedVotes = new HashSet<>();
    private Phase phase = Phase.IDLE;
    private boolean leadershipTransfer;

    /** The end of the running phase; when idle, the earliest start of the next campaign. */
    private long deadlineMillis;

    private long postponedUntilMillis = Long.MIN_VALUE;
    private long nextSendMillis;
    private long nextYieldMillis;

    Election(
            GroupIdentity identity,
            LocalClock clock,
            PersistentState state,
            Members members,
            LeaderSupport support,
            Transport transport,
            LocalNode node,
            RoleTransitions transitions,
            RaftListener listener) {
        this.identity = identity;
        this.clock = clock;
        this.state = state;
        this.members = members;
        this.support = support;
        this.transport = transport;
        this.node = node;
        this.transitions = transitions;
        this.listener = listener;
        log = state.getLog();
    }

    void tick() {
        long nowMillis = clock.getNowMillis();
        if ((!leadershipTransfer && !support.isEnding()) || !mayCampaign()) {
            cancelCampaign();
        } else if (isDeadlineExpired()) {
            startPhase(Phase.PRE_VOTE, false);
        } else if (phase == Phase.PRE_VOTE && hasWonPhase()) {
            startVoteIfSupportLapsed();
        } else if (phase != Phase.IDLE && nowMillis >= nextSendMillis) {
            sendRequests();
        }
    }

    boolean isCampaigning() {
        return phase != Phase.IDLE;
    }

    void cancelCampaign() {
        phase = Phase.IDLE;
        leadershipTransfer = false;
    }

    /** Leaves the next election to the other replicas for at least {@code delayMillis}. */
    void postponeCampaign(long delayMillis) {
        postponedUntilMillis = clock.getNowMillis() + delayMillis;
        yieldToCandidate(delayMillis);
    }

    private void yieldToCandidate(long delayMillis) {
        cancelCampaign();
        deadlineMillis = Math.max(postponedUntilMillis, clock.drawDeadline(delayMillis));
    }

    void resetSession(int nodeId) {
        for (Replica voter : members.listRemoteReplicas()) {
            if (voter.nodeId() == nodeId) {
                votes.remove(voter.id());
                trustedVotes.remove(voter.id());
                commandedVotes.remove(voter.id());
                unverifiedVotes.remove(voter.id());
            }
        }
    }

    void receiveTimeoutNow(TimeoutNow message) {
        if (message.getTerm() == state.getTerm() && !state.isRecovering() && mayCampaign()) {
            startPhase(Phase.VOTE, true);
        }
    }

    /** A leader or its supporter does not even adopt the term, unless the leader has given up its lease in a transfer. */
    void receiveVoteRequest(Replica from, VoteRequest request, boolean leading) {
        boolean committedToLeader = leading || support.isActive();
        boolean granted = false;
        boolean allowsEarlyPreVote = request.getPreVote() && !leading && support.isEnding();
        if (request.getLeadershipTransfer() || !committedToLeader || allowsEarlyPreVote) {
            granted = request.getPreVote() ? decidePreVote(from, request) : decideVote(from, request);
        }
        VoteReply.Builder reply = VoteReply.newBuilder()
                .setTerm(granted ? request.getTerm() : state.getTerm())
                .setPreVote(request.getPreVote())
                .setGranted(granted)
                .setRecovering(state.isRecovering())
                .setUnverified(state.isUnverified())
                .setCommanded(node.isRecoveryCommanded());
        listener.countEvent(RaftEvent.VOTE_MESSAGE_SENT);
        transport.sendWhenDurable(from, PeerMessage.newBuilder().setVoteReply(reply));
    }

    void receiveVoteReply(Replica from, VoteReply reply) {
        if (!reply.getGranted()) {
            transitions.observeTerm(reply.getTerm());
            return;
        }
        if (phase != (reply.getPreVote() ? Phase.PRE_VOTE : Phase.VOTE)
                || reply.getTerm() != getCampaignTerm()
                || isDeadlineExpired()) {
            return;
        }
        recordVote(from.id(), reply.getRecovering(), reply.getCommanded(), reply.getUnverified());
        if (!hasWonPhase()) {
            return;
        }
        if (phase == Phase.PRE_VOTE) {
            startVoteIfSupportLapsed();
            return;
        }
        listener.countEvent(leadershipTransfer ? RaftEvent.TRANSFER_WON : RaftEvent.ELECTION_WON);
        if (!hasTrustedQuorum()) {
            listener.countEvent(RaftEvent.UNANIMOUS_ELECTION_WON);
        }
        boolean isTransfer = leadershipTransfer;
        cancelCampaign();
        transitions.becomeLeader(!hasTrustedQuorum() || state.getTrust() == Trust.TRUST_EMPTY, isTransfer);
    }

    /** Every vote waits for syncs, so with slow disks no election would end within a fixed timeout. */
    private boolean isDeadlineExpired() {
        if (clock.getNowMillis() < deadlineMillis) {
            return false;
        }
        long slowSyncMillis = members.listOtherVoters().stream()
                .mapToLong(transport::getSlowSyncMillis)
                .max()
                .orElse(0);
        // A voter that loses its disk may recover without the term of any other candidate, so those votes must expire
        // first.
        boolean isEstablishedVoter = members.isLocalVoter()
                && !state.getMembership().hasIncoming()
                && log.getMembership(log.getCommitIndex()).getVersion()
                        == state.getMembership().getVersion();
        return clock.getNowMillis()
                >= deadlineMillis + (phase != Phase.VOTE || isEstablishedVoter ? slowSyncMillis : 0);
    }

    private boolean hasWonPhase() {
        GroupRestart restart = findRestart();
        return hasTrustedQuorum()
                || (restart != null
                        && restart.participants().stream()
                                .allMatch(participant -> trustedVotes.contains(participant.id())
                                        || commandedVotes.contains(participant.id())));
    }

    /** Returns the restart by which this replica may be elected without a trusted quorum, or null. */
    private @Nullable GroupRestart findRestart() {
        GroupRestart restart = members.findRestart();
        return restart != null && restart.isUnfinished(state.getMembership()) ? restart : null;
    }

    private boolean hasTrustedQuorum() {
        return Quorums.computeQuorumValue(state.getMembership(), id -> trustedVotes.contains(id) ? 1 : 0) == 1
                || Quorums.listVoters(state.getMembership()).stream()
                        .allMatch(voter -> trustedVotes.contains(voter.getReplicaId())
                                || unverifiedVotes.contains(voter.getReplicaId()));
    }

    /** A candidate's own vote would break the support that it has promised. */
    private void startVoteIfSupportLapsed() {
        if (!support.isActive()) {
            startPhase(Phase.VOTE, false);
        }
    }

    private boolean decidePreVote(Replica from, VoteRequest request) {
        if (request.getTerm() <= state.getTerm() || yieldsToHealthyReplicas()) {
            return false;
        }
        // Both survivors notice a lapse together. The tie-break lets exactly one of them go on to a vote.
        int comparison = compareLog(request);
        boolean outranks = phase == Phase.PRE_VOTE
                && !state.isRecovering()
                && identity.getRank(identity.getRegion()) < identity.getRank(from.region());
        if (comparison < 0 || (comparison == 0 && outranks)) {
            nextSendMillis = 0;
            return false;
        }
        long nowMillis = clock.getNowMillis();
        if (phase != Phase.VOTE && nowMillis >= nextYieldMillis) {
            // Yielding is rate-limited, so that a candidate that never wins cannot block the others.
            nextYieldMillis = nowMillis + YIELD_INTERVAL_MILLIS;
            yieldToCandidate(TIMEOUT_MILLIS / 2);
        }
        return true;
    }

    private boolean decideVote(Replica from, VoteRequest request) {
        transitions.observeTerm(request.getTerm());
        int votedReplicaId = state.getVotedReplicaId();
        if (request.getTerm() < state.getTerm()
                || (votedReplicaId != PersistentState.NO_VOTE && votedReplicaId != from.id())
                || compareLog(request) < 0) {
            return false;
        }
        if (votedReplicaId == PersistentState.NO_VOTE) {
            state.setTermAndVote(request.getTerm(), from.id());
            yieldToCandidate(TIMEOUT_MILLIS);
        }
        return true;
    }

    /** Compares the candidate's log with this replica's; positive if the candidate's is newer. */
    private int compareLog(VoteRequest request) {
        int comparison = Long.compare(request.getLastTerm(), log.getLastTerm());
        return comparison != 0 ? comparison : Long.compare(request.getLastIndex(), log.getLastIndex());
    }

    /**
     * A learner, or a voter that is being removed, campaigns once the voters have failed to elect one of their own,
     * because its log may be the only one that can win. Its own vote does not count, and it hands over at once.
     */
    private boolean mayCampaign() {
        return (state.getTrust() != Trust.TRUST_EMPTY
                        || (state.isElectable() && node.isRecoveryCommanded() && findRestart() != null))
                && (members.isLocalVoter()
                        || phase == Phase.VOTE
                        || (support.getLeaderlessMillis() > NON_VOTER_DELAY_MILLIS && members.isLocalListed()))
                && !node.isShuttingDown()
                && !yieldsToHealthyReplicas();
    }

    /** A replica with a stalled log takes part in elections only after the other replicas have failed to elect a leader. */
    private boolean yieldsToHealthyReplicas() {
        return state.isStorageStalled() && phase != Phase.VOTE && support.getLeaderlessMillis() < STALLED_DELAY_MILLIS;
    }

    private long getCampaignTerm() {
        return state.getTerm() + (phase == Phase.PRE_VOTE ? 1 : 0);
    }

    private void startPhase(Phase newPhase, boolean byTransfer) {
        if (newPhase == Phase.VOTE) {
            transitions.stepDown();
            state.setTermAndVote(state.getTerm() + 1, identity.getReplicaId());
        }
        phase = newPhase;
        leadershipTransfer = byTransfer;
        // A vote waits for two syncs, so a slow disk needs more time than a pre-vote.
        deadlineMillis = clock.drawDeadline(newPhase == Phase.VOTE ? 2 * TIMEOUT_MILLIS : TIMEOUT_MILLIS);
        votes.clear();
        trustedVotes.clear();
        commandedVotes.clear();
        unverifiedVotes.clear();
        recordVote(identity.getReplicaId(), state.isRecovering(), node.isRecoveryCommanded(), state.isUnverified());
        sendRequests();
    }

    private void recordVote(int replicaId, boolean recovering, boolean commanded, boolean unverified) {
        votes.add(replicaId);
        if (unverified) {
            unverifiedVotes.add(replicaId);
        }
        if (commanded) {
            commandedVotes.add(replicaId);
        }
        if (!recovering) {
            trustedVotes.add(replicaId);
        }
    }

    private void sendRequests() {
        nextSendMillis = clock.getNowMillis() + RESEND_MILLIS;
        VoteRequest request = VoteRequest.newBuilder()
                .setTerm(getCampaignTerm())
                .setLastIndex(log.getLastIndex())
                .setLastTerm(log.getLastTerm())
                .setPreVote(phase == Phase.PRE_VOTE)
                .setLeadershipTransfer(leadershipTransfer)
                .build();
        for (Replica voter : findRestart() == null ? members.listOtherVoters() : members.listRemoteReplicas()) {
            if (transport.isReachable(voter) && !votes.contains(voter.id())) {
                listener.countEvent(RaftEvent.VOTE_MESSAGE_SENT);
                transport.sendWhenDurable(voter, PeerMessage.newBuilder().setVoteRequest(request));
            }
        }
    }
}
