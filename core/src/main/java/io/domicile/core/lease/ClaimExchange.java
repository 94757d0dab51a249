package io.domicile.core.lease;

import io.domicile.core.peer.Peer;
import io.domicile.core.raft.Leader;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.Claim;
import io.domicile.protocol.wire.ClaimReply;
import io.domicile.protocol.wire.Heartbeat;
import io.domicile.protocol.wire.HeartbeatReply;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The claims and answers that this shard and one peer exchange, in both directions.
 *
 * <p>Each heartbeat claims every group that its sender leads, with the term, and each reply answers every claim. Only the
 * changes are transmitted, and the receiver keeps the rest in a table. A group that is not suspended processes its row in each
 * round. A suspended one is resumed before a change of its row takes effect, so every round that it has missed repeated the
 * row that it last processed.
 */
final class ClaimExchange {
    private final Peer peer;
    private final HostedGroups groups;
    private final LocalClock clock;

    private final SentTable<Claim> sentClaims = new SentTable<>();
    private final ReceivedTable<ClaimReply> receivedAnswers =
            new ReceivedTable<>(answer -> computeKey(answer.getPartition(), answer.getHome()), this::wakeGroup);
    private long claimedLayoutVersion;

    /** The round of {@link #receivedAnswers}, or 0 if the peer may lack the claims of that round. */
    private long baseRound;

    private long peerSupportEpoch;

    private final ReceivedTable<Claim> receivedClaims =
            new ReceivedTable<>(claim -> computeKey(claim.getPartition(), claim.getHome()), this::wakeGroup);
    private SentTable<ClaimReply> sentAnswers = new SentTable<>();
    private long answeredLayoutVersion;

    /** The round of {@link #receivedClaims}. */
    private long receivedRound;

    private long supportEpoch;

    /** The peer's heartbeats have stopped, so {@link #sentAnswers} is empty. */
    private boolean hasLapsed;

    ClaimExchange(Peer peer, HostedGroups groups, LocalClock clock) {
        this.peer = peer;
        this.groups = groups;
        this.clock = clock;
    }

    /** Makes both directions start with a complete message, because the peer's session has ended. */
    void resetTables() {
        baseRound = 0;
        receivedClaims.applyChanges(List.of(), List.of(), /* isComplete= */ true);
        sentAnswers = new SentTable<>();
        receivedRound = 0;
        supportEpoch++;
    }

    /** Retracts the answers once the peer has been silent for {@code supportMillis}, so that no group waits to correct one. */
    void expireAnswers(long supportMillis) {
        if (!hasLapsed && clock.getNowMillis() - peer.getRenewals().getHeartbeatMillis() > supportMillis) {
            hasLapsed = true;
            sentAnswers.removeRows(_ -> true, receivedRound + 1);
        }
    }

    boolean hasSentClaims() {
        return !sentClaims.isEmpty();
    }

    boolean hasReceivedClaims() {
        return !receivedClaims.isEmpty();
    }

    /** Determines the claims of {@code round}. */
    void updateClaims(long round) {
        if (claimedLayoutVersion != groups.getLayoutVersion()) {
            claimedLayoutVersion = groups.getLayoutVersion();
            sentClaims.removeRows(key -> findGroup(key) == null, round);
        }
        for (RaftGroup group : groups.getActiveGroups()) {
            Leader leader = group.getLeader();
            sentClaims.setRow(
                    computeKey(group), leader == null ? List.of() : leader.prepareClaims(peer.getNodeId()), round);
        }
    }

    void writeClaims(Heartbeat.Builder heartbeat) {
        heartbeat.setBaseRound(baseRound).setBaseSupportEpoch(peerSupportEpoch);
        sentClaims.writeChanges(baseRound, heartbeat::addAllClaims, heartbeat::addWithdrawnGroups);
    }

    /** Passes the claims to the groups. Returns false if {@code heartbeat} is outdated, or refers to discarded claims. */
    boolean tryReceiveClaims(Heartbeat heartbeat) {
        boolean isComplete = heartbeat.getBaseRound() == 0;
        if (heartbeat.getRound() <= receivedRound || !(isComplete || heartbeat.getBaseSupportEpoch() == supportEpoch)) {
            return false;
        }
        receivedRound = heartbeat.getRound();
        if (hasLapsed) {
            hasLapsed = false;
            groups.getGroups().forEach(RaftGroup::wake);
        }
        receivedClaims.applyChanges(heartbeat.getClaimsList(), heartbeat.getWithdrawnGroupsList(), isComplete);
        // It precedes the loop: a group that another one resumes there is not visited, but its answer is repeated.
        peer.getRenewals().recordHeartbeat(receivedRound, clock.getNowMillis());
        for (RaftGroup group : groups.getActiveGroups()) {
            Claim claim = findClaim(group);
            if (claim != null) {
                group.receiveClaim(peer.describeReplica(claim.getFromReplicaId()), claim, receivedRound);
            }
            group.checkWithdrawal(peer.getNodeId(), receivedRound);
        }
        return true;
    }

    /** Follows a successful {@link #tryReceiveClaims}. {@code isPostponed} selects the ready groups that should not lead yet. */
    void writeAnswers(Heartbeat heartbeat, HeartbeatReply.Builder reply, BiPredicate<RaftGroup, Claim> isPostponed) {
        if (answeredLayoutVersion != groups.getLayoutVersion()) {
            answeredLayoutVersion = groups.getLayoutVersion();
            sentAnswers.removeRows(key -> findGroup(key) == null, receivedRound);
        }
        for (RaftGroup group : groups.getActiveGroups()) {
            sentAnswers.setRow(computeKey(group), listAnswers(group, isPostponed), receivedRound);
        }
        reply.setAnswersClaims(true).setListsAllAnswers(heartbeat.getBaseRound() == 0);
        sentAnswers.writeChanges(heartbeat.getBaseRound(), reply::addAllClaims, reply::addUnansweredGroups);
    }

    long getSupportEpoch() {
        return supportEpoch;
    }

    /** Passes the answers of {@code reply} to the groups, unless a later reply has overtaken it. */
    void receiveAnswers(HeartbeatReply reply) {
        if (reply.getRound() <= peer.getRenewals().getReply().getRound()) {
            return;
        }
        if (reply.getSupportEpoch() != peerSupportEpoch) {
            baseRound = 0;
        }
        if (!reply.getAnswersClaims() || (baseRound == 0 && !reply.getListsAllAnswers())) {
            return;
        }
        baseRound = reply.getRound();
        peerSupportEpoch = reply.getSupportEpoch();
        receivedAnswers.applyChanges(
                reply.getClaimsList(), reply.getUnansweredGroupsList(), reply.getListsAllAnswers());
        peer.getRenewals().recordReply(reply, clock.getNowMillis());
        for (RaftGroup group : groups.getActiveGroups()) {
            for (ClaimReply answer : receivedAnswers.getRow(computeKey(group))) {
                group.receiveClaimReply(answer, reply);
            }
        }
    }

    /** Returns whether the next messages would repeat the group's claims and answers, unless it is postponed. */
    boolean isUnchanged(RaftGroup group) {
        Leader leader = group.getLeader();
        int key = computeKey(group);
        return sentClaims.getRow(key).equals(leader == null ? List.of() : leader.listClaims(peer.getNodeId()))
                && (hasLapsed || sentAnswers.getRow(key).equals(listAnswers(group, (_, _) -> false)));
    }

    private List<ClaimReply> listAnswers(RaftGroup group, BiPredicate<RaftGroup, Claim> isPostponed) {
        Claim claim = findClaim(group);
        if (claim == null) {
            return List.of();
        }
        ClaimReply.Builder answer = group.answerClaim(peer.describeReplica(claim.getFromReplicaId()), claim);
        return List.of(answer.setWarmingUp(answer.getReady() && isPostponed.test(group, claim))
                .build());
    }

    private @Nullable Claim findClaim(RaftGroup group) {
        for (Claim claim : receivedClaims.getRow(computeKey(group))) {
            if (claim.getToReplicaId() == group.getReplicaId()
                    && claim.getPartition() == group.getPartition()
                    && claim.getHome() == group.getHome()) {
                return claim;
            }
        }
        return null;
    }

    private void wakeGroup(int key) {
        RaftGroup group = findGroup(key);
        if (group != null) {
            group.wake();
        }
    }

    private @Nullable RaftGroup findGroup(int key) {
        return groups.findGroup(key / Topology.REGION_COUNT, key % Topology.REGION_COUNT);
    }

    private static int computeKey(RaftGroup group) {
        return computeKey(group.getPartition(), group.getHome());
    }

    private static int computeKey(int partition, int home) {
        return partition * Topology.REGION_COUNT + home;
    }
}
