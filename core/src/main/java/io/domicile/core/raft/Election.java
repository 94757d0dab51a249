package io.domicile.core.raft;

import io.domicile.core.peer.Peer;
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
 * <p>A candidate wins with two trusted votes, or with all three. The second rule lets a group whose disks were all
 * copied start again: the winner's log is then at least as new as every log that exists.
 */
final class Election {
    private static final long RESEND_MILLIS = 30;
    private static final long TIMEOUT_MILLIS = 250;
    private static final long YIELD_INTERVAL_MILLIS = 1_000;

    private enum Phase {
        IDLE,
        PRE_VOTE,
        VOTE
    }

    private final RaftGroup group;
    private final BitSet votes = new BitSet();
    private final BitSet trustedVotes = new BitSet();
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
        if (!mayCampaign() || (!handover && group.follower.isSupporting())) {
            cancel();
        } else if (nowMillis >= deadlineMillis) {
            startPhase(Phase.PRE_VOTE, false);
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
        votes.clear(peer.getRegion());
        trustedVotes.clear(peer.getRegion());
    }

    void receiveHandover(Handover message) {
        if (message.getTerm() == group.state.getTerm() && !group.isRecovering() && mayCampaign()) {
            startPhase(Phase.VOTE, true);
        }
    }

    void receiveVoteRequest(Peer from, VoteRequest request) {
        boolean committedToLeader = group.getLeader() != null || group.follower.isSupporting();
        boolean granted = false;
        if (request.getHandover() || !committedToLeader) {
            granted = request.getPreVote() ? decidePreVote(from, request) : decideVote(from, request);
        }
        VoteReply.Builder reply = VoteReply.newBuilder()
                .setTerm(granted ? request.getTerm() : group.state.getTerm())
                .setPreVote(request.getPreVote())
                .setGranted(granted)
                .setRecovering(group.isRecovering());
        group.context.count(Counter.VOTE_MESSAGES_SENT);
        from.sendWhenDurable(group.createMessage().setVoteReply(reply));
    }

    void receiveVoteReply(Peer from, VoteReply reply) {
        if (!reply.getGranted()) {
            group.observeTerm(reply.getTerm());
            return;
        }
        if (phase != (reply.getPreVote() ? Phase.PRE_VOTE : Phase.VOTE) || reply.getTerm() != getCampaignTerm()) {
            return;
        }
        recordVote(from.getRegion(), reply.getRecovering());
        boolean trustedQuorum = trustedVotes.cardinality() >= 2;
        if (!trustedQuorum && votes.cardinality() < Topology.REGION_COUNT) {
            return;
        }
        if (phase == Phase.PRE_VOTE) {
            startPhase(Phase.VOTE, false);
            return;
        }
        group.context.count(handover ? Counter.HANDOVERS_WON : Counter.ELECTIONS_WON);
        group.context.count(Counter.UNANIMOUS_ELECTIONS_WON, trustedQuorum ? 0 : 1);
        cancel();
        if (group.isRecovering()) {
            group.recovery.finish();
        }
        group.becomeLeader();
    }

    private boolean decidePreVote(Peer from, VoteRequest request) {
        if (request.getTerm() <= group.state.getTerm()
                || group.context.getDurability().isStalled()) {
            return false;
        }
        // Both survivors notice a lapse together. The tie-break lets exactly one of them go on to a vote.
        int comparison = compareLog(request);
        boolean outranks = phase == Phase.PRE_VOTE
                && !group.isRecovering()
                && getRank(group.context.getRegion()) < getRank(from.getRegion());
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

    private boolean decideVote(Peer from, VoteRequest request) {
        group.observeTerm(request.getTerm());
        int votedRegion = group.state.getVotedRegion();
        if (request.getTerm() < group.state.getTerm()
                || (votedRegion != PersistentState.NO_REGION && votedRegion != from.getRegion())
                || compareLog(request) < 0) {
            return false;
        }
        if (votedRegion == PersistentState.NO_REGION) {
            group.state.setTermAndVote(request.getTerm(), from.getRegion());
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

    private boolean mayCampaign() {
        return group.state.getTrust() != Trust.TRUST_EMPTY
                && !group.context.isShuttingDown()
                && !group.context.getDurability().isStalled();
    }

    private long getCampaignTerm() {
        return group.state.getTerm() + (phase == Phase.PRE_VOTE ? 1 : 0);
    }

    private void startPhase(Phase newPhase, boolean byHandover) {
        if (newPhase == Phase.VOTE) {
            group.stepDown();
            group.state.setTermAndVote(group.state.getTerm() + 1, group.context.getRegion());
        }
        phase = newPhase;
        handover = byHandover;
        // A vote waits for two syncs, so a slow disk needs more time than a pre-vote.
        deadlineMillis = group.context.drawDeadline(newPhase == Phase.VOTE ? 2 * TIMEOUT_MILLIS : TIMEOUT_MILLIS);
        votes.clear();
        trustedVotes.clear();
        recordVote(group.context.getRegion(), group.isRecovering());
        sendRequests();
    }

    private void recordVote(int region, boolean recovering) {
        votes.set(region);
        trustedVotes.set(region, !recovering);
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
        for (Peer peer : group.peers) {
            if (peer.isReachable() && !votes.get(peer.getRegion())) {
                group.context.count(Counter.VOTE_MESSAGES_SENT);
                peer.sendWhenDurable(group.createMessage().setVoteRequest(request));
            }
        }
    }
}
