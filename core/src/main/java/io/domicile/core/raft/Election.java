package io.domicile.core.raft;

import io.domicile.core.peer.Peer;
import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.runtime.Counter;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.Handover;
import io.domicile.protocol.wire.Trust;
import io.domicile.protocol.wire.VoteReply;
import io.domicile.protocol.wire.VoteRequest;
import java.util.BitSet;

/**
 * Campaigns and votes, with pre-vote.
 *
 * <p>A candidate wins with the trusted votes of a quorum. If two regions may have lost state, there is no such quorum, and
 * no log need hold every committed entry. Only an operator can accept that: with an order at every untrusted voter, a
 * candidate wins with the votes of all voters. Its log is then the newest that exists, and it reconciles before it serves.
 */
final class Election {
    private static final long RESEND_MILLIS = 30;
    private static final long TIMEOUT_MILLIS = 250;
    private static final long NON_VOTER_DELAY_MILLIS = 500;
    private static final long YIELD_INTERVAL_MILLIS = 1_000;

    private enum Phase {
        IDLE,
        PRE_VOTE,
        VOTE
    }

    private final RaftGroup group;
    private final BitSet votes = new BitSet();
    private final BitSet trustedVotes = new BitSet();
    private final BitSet orderedVotes = new BitSet();
    private Phase phase = Phase.IDLE;
    private boolean handover;

    /** The end of the running phase; when idle, the earliest start of the next campaign. */
    private long deadlineMillis;

    private long nextSendMillis;
    private long nextYieldMillis;

    Election(RaftGroup group) {
        this.group = group;
    }

    void tick() {
        long nowMillis = group.context.getNowMillis();
        if ((!handover && !group.follower.isSupportEnding()) || !mayCampaign()) {
            cancel();
        } else if (nowMillis >= deadlineMillis) {
            startPhase(Phase.PRE_VOTE, false);
        } else if (phase == Phase.PRE_VOTE && hasWonPhase()) {
            startVoteIfSupportLapsed();
        } else if (phase != Phase.IDLE && nowMillis >= nextSendMillis) {
            sendRequests();
        }
    }

    void cancel() {
        phase = Phase.IDLE;
        handover = false;
    }

    /** Leaves the next election to the other replicas for at least {@code delayMillis}. */
    void postpone(long delayMillis) {
        cancel();
        deadlineMillis = group.context.drawDeadline(delayMillis);
    }

    void resetPeer(Peer peer) {
        for (RemoteReplica voter : group.listOtherVoters()) {
            if (voter.peer().equals(peer)) {
                votes.clear(voter.id());
                trustedVotes.clear(voter.id());
                orderedVotes.clear(voter.id());
            }
        }
    }

    void receiveHandover(Handover message) {
        if (message.getTerm() == group.state.getTerm() && !group.isRecovering() && mayCampaign()) {
            startPhase(Phase.VOTE, true);
        }
    }

    void receiveVoteRequest(RemoteReplica from, VoteRequest request) {
        boolean committedToLeader = group.getLeader() != null || group.follower.isSupporting();
        boolean granted = false;
        boolean allowsEarlyPreVote =
                request.getPreVote() && group.getLeader() == null && group.follower.isSupportEnding();
        if (request.getHandover() || !committedToLeader || allowsEarlyPreVote) {
            granted = request.getPreVote() ? decidePreVote(from, request) : decideVote(from, request);
        }
        VoteReply.Builder reply = VoteReply.newBuilder()
                .setTerm(granted ? request.getTerm() : group.state.getTerm())
                .setPreVote(request.getPreVote())
                .setGranted(granted)
                .setRecovering(group.isRecovering())
                .setOrdered(group.stateMachine.isRecoveryOrdered());
        group.context.count(Counter.VOTE_MESSAGES_SENT);
        from.sendWhenDurable(group.createMessage().setVoteReply(reply));
    }

    void receiveVoteReply(RemoteReplica from, VoteReply reply) {
        if (!reply.getGranted()) {
            group.observeTerm(reply.getTerm());
            return;
        }
        if (phase != (reply.getPreVote() ? Phase.PRE_VOTE : Phase.VOTE)
                || reply.getTerm() != getCampaignTerm()
                || group.context.getNowMillis() >= deadlineMillis) {
            return;
        }
        recordVote(from.id(), reply.getRecovering(), reply.getOrdered());
        if (!hasWonPhase()) {
            return;
        }
        if (phase == Phase.PRE_VOTE) {
            startVoteIfSupportLapsed();
            return;
        }
        group.context.count(handover ? Counter.HANDOVERS_WON : Counter.ELECTIONS_WON);
        group.context.count(Counter.UNANIMOUS_ELECTIONS_WON, hasTrustedQuorum() ? 0 : 1);
        cancel();
        group.becomeLeader(!hasTrustedQuorum() || group.state.getTrust() == Trust.TRUST_EMPTY);
        // Only now: after a crash in between, two trusted replicas could elect a leader that does not reconcile.
        if (group.isRecovering()) {
            group.recovery.finish();
        }
    }

    private boolean hasWonPhase() {
        return hasTrustedQuorum()
                || Quorums.listVoters(group.state.getMembership()).stream()
                        .allMatch(voter ->
                                trustedVotes.get(voter.getReplicaId()) || orderedVotes.get(voter.getReplicaId()));
    }

    private boolean hasTrustedQuorum() {
        return Quorums.computeQuorumValue(group.state.getMembership(), id -> trustedVotes.get(id) ? 1 : 0) == 1;
    }

    /** A candidate's own vote would break the support that it has promised. */
    private void startVoteIfSupportLapsed() {
        if (!group.follower.isSupporting()) {
            startPhase(Phase.VOTE, false);
        }
    }

    private boolean decidePreVote(RemoteReplica from, VoteRequest request) {
        if (request.getTerm() <= group.state.getTerm()
                || group.context.getDurability().isStalled()) {
            return false;
        }
        // Both survivors notice a lapse together. The tie-break lets exactly one of them go on to a vote.
        int comparison = compareLog(request);
        boolean outranks = phase == Phase.PRE_VOTE
                && !group.isRecovering()
                && getRank(group.context.getRegion()) < getRank(from.region());
        if (comparison < 0 || (comparison == 0 && outranks)) {
            nextSendMillis = 0;
            return false;
        }
        long nowMillis = group.context.getNowMillis();
        if (phase != Phase.VOTE && nowMillis >= nextYieldMillis) {
            // Yielding is rate-limited, so that a candidate that never wins cannot block the others.
            nextYieldMillis = nowMillis + YIELD_INTERVAL_MILLIS;
            postpone(TIMEOUT_MILLIS / 2);
        }
        return true;
    }

    private boolean decideVote(RemoteReplica from, VoteRequest request) {
        group.observeTerm(request.getTerm());
        int votedReplicaId = group.state.getVotedReplicaId();
        if (request.getTerm() < group.state.getTerm()
                || (votedReplicaId != PersistentState.NO_VOTE && votedReplicaId != from.id())
                || compareLog(request) < 0) {
            return false;
        }
        if (votedReplicaId == PersistentState.NO_VOTE) {
            group.state.setTermAndVote(request.getTerm(), from.id());
            postpone(TIMEOUT_MILLIS);
        }
        return true;
    }

    /** Compares the candidate's log with this replica's; positive if the candidate's is newer. */
    private int compareLog(VoteRequest request) {
        int comparison = Long.compare(request.getLastTerm(), group.log.getLastTerm());
        return comparison != 0 ? comparison : Long.compare(request.getLastIndex(), group.log.getLastIndex());
    }

    /** The home ranks first. The other two alternate by partition, so that a takeover splits the load. */
    private int getRank(int region) {
        int distance = region - group.getHome();
        int direction = group.getPartition() / group.context.getTopology().shardCount() % 2 == 0 ? 1 : -1;
        return Math.floorMod(distance * direction, Topology.REGION_COUNT);
    }

    /**
     * A learner, or a voter that is being removed, campaigns once the voters have failed to elect one of their own,
     * because its log may be the only one that can win. Its own vote does not count, and it hands over at once.
     */
    private boolean mayCampaign() {
        return (group.state.getTrust() != Trust.TRUST_EMPTY
                        || (group.isElectable() && group.stateMachine.isRecoveryOrdered()))
                && (group.isVoter()
                        || phase == Phase.VOTE
                        || group.follower.getLeaderlessMillis() > NON_VOTER_DELAY_MILLIS)
                && !group.context.isShuttingDown()
                && !group.context.getDurability().isStalled();
    }

    private long getCampaignTerm() {
        return group.state.getTerm() + (phase == Phase.PRE_VOTE ? 1 : 0);
    }

    private void startPhase(Phase newPhase, boolean byHandover) {
        if (newPhase == Phase.VOTE) {
            group.stepDown();
            group.state.setTermAndVote(group.state.getTerm() + 1, group.getReplicaId());
        }
        phase = newPhase;
        handover = byHandover;
        // A vote waits for two syncs, so a slow disk needs more time than a pre-vote.
        deadlineMillis = group.context.drawDeadline(newPhase == Phase.VOTE ? 2 * TIMEOUT_MILLIS : TIMEOUT_MILLIS);
        votes.clear();
        trustedVotes.clear();
        orderedVotes.clear();
        recordVote(group.getReplicaId(), group.isRecovering(), group.stateMachine.isRecoveryOrdered());
        sendRequests();
    }

    private void recordVote(int replicaId, boolean recovering, boolean ordered) {
        votes.set(replicaId);
        orderedVotes.set(replicaId, ordered);
        trustedVotes.set(replicaId, !recovering);
    }

    private void sendRequests() {
        nextSendMillis = group.context.getNowMillis() + RESEND_MILLIS;
        VoteRequest request = VoteRequest.newBuilder()
                .setTerm(getCampaignTerm())
                .setLastIndex(group.log.getLastIndex())
                .setLastTerm(group.log.getLastTerm())
                .setPreVote(phase == Phase.PRE_VOTE)
                .setHandover(handover)
                .build();
        for (RemoteReplica voter : group.listOtherVoters()) {
            if (voter.isReachable() && !votes.get(voter.id())) {
                group.context.count(Counter.VOTE_MESSAGES_SENT);
                voter.sendWhenDurable(group.createMessage().setVoteRequest(request));
            }
        }
    }
}
