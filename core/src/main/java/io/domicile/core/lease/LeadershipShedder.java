package io.domicile.core.lease;

import io.domicile.core.peer.Peer;
import io.domicile.core.peer.Peers;
import io.domicile.core.raft.Leader;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.runtime.ShardHealth;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Topology.Replica;
import io.domicile.protocol.wire.HeartbeatReply;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Hands a shard's leaderships to other voters, and keeps them there, while it is slow or has slow checkpoints. */
final class LeadershipShedder {
    private static final Logger LOG = LoggerFactory.getLogger(LeadershipShedder.class);
    private static final int MAX_TARGET_UTILIZATION_PERCENT = 60;

    /** Without a third voter, the target needs no reserve for a takeover from it. */
    private static final int MAX_SURVIVOR_UTILIZATION_PERCENT = 80;

    /** A step hands over this fraction of the hosted groups, so that a target's utilization can show their load. */
    private static final int STEP_DIVISOR = 18;

    private static final long STEP_MILLIS = 600;

    private final LocalShard localShard;
    private final LocalClock clock;
    private final Counters counters;
    private final ShardHealth health;
    private final Peers peers;
    private final SlownessDetector detector = new SlownessDetector();
    private long exemptUntilMillis = Long.MAX_VALUE;
    private long nextStepMillis = Long.MIN_VALUE;

    LeadershipShedder(LocalShard localShard, LocalClock clock, Counters counters, ShardHealth health, Peers peers) {
        this.localShard = localShard;
        this.clock = clock;
        this.counters = counters;
        this.health = health;
        this.peers = peers;
    }

    /** A new process has delays until it {@code isWarm}: it has compiled its code and caught up. */
    void recordTick(boolean isWarm) {
        if (!isWarm) {
            exemptUntilMillis = clock.getNowMillis() + SlownessDetector.WINDOW_SECONDS * 1_000L;
        }
        detector.recordTick(clock.getNowMillis(), health.getFinishedSyncMillis());
    }

    /** Updates {@link #isSlow}. A shard without a healthy peer does not become slow. */
    void compareWithPeers(Collection<Peer> sharingPeers) {
        int latePercent = Integer.MAX_VALUE;
        int syncMillis = Integer.MAX_VALUE;
        for (Peer peer : sharingPeers) {
            if (peer.isHealthy() && clock.getNowMillis() >= exemptUntilMillis) {
                latePercent = Math.min(latePercent, peer.getLastReply().getLatePercent());
                syncMillis = Math.min(syncMillis, peer.getLastReply().getMeanSyncMillis());
            }
        }
        boolean wasSlow = isSlow();
        detector.compareWithPeers(clock.getNowMillis(), latePercent, syncMillis);
        health.setSlow(isSlow());
        if (isSlow() && !wasSlow) {
            counters.count(Counter.SLOW_PERIODS);
            LOG.warn(
                    "{}: is slow, and hands its groups over: its loop was late for {}% of the time, and a sync took {} ms",
                    localShard, detector.getLatePercent(), detector.getMeanSyncMillis());
        } else if (wasSlow && !isSlow()) {
            LOG.info("{}: is no longer slow", localShard);
        }
    }

    private boolean isSlow() {
        return detector.isSlow();
    }

    boolean isShedding() {
        return isSlow() || health.hasSlowCheckpoints();
    }

    void writeDelays(HeartbeatReply.Builder reply) {
        reply.setSlow(isSlow())
                .setLatePercent(detector.getLatePercent())
                .setMeanSyncMillis(detector.getMeanSyncMillis());
    }

    /** Returns whether {@code leader} should keep its groups. */
    boolean defersTo(Peer leader) {
        return (health.hasSlowCheckpoints() && !leader.hasSlowCheckpoints())
                || (isSlow() && hasSpareTime(leader, Utilization.SATURATED_PERCENT));
    }

    void shedGroups(HostedGroups groups) {
        if (health.hasSlowCheckpoints()) {
            // This shard refuses contents as a follower too, so a transfer helps only if both other voters keep up.
            groups.getGroups().stream()
                    .filter(group -> matchAllVoters(group, peer -> peer.isHealthy() && peer.hasCheckpointHeadroom()))
                    .forEach(group -> tryTransfer(group, _ -> true));
        }
        if (!isSlow() || clock.getNowMillis() < nextStepMillis) {
            return;
        }
        int remainingCount = Math.ceilDiv(groups.getGroups().size(), STEP_DIVISOR);
        for (RaftGroup group : groups.getGroups()) {
            if (remainingCount > 0 && group.getLeader() != null && tryTransferToIdleVoter(group)) {
                remainingCount--;
                nextStepMillis = clock.getNowMillis() + STEP_MILLIS;
            }
        }
    }

    private boolean tryTransferToIdleVoter(RaftGroup group) {
        int maxPercent = matchAllVoters(group, Peer::isHealthy)
                ? MAX_TARGET_UTILIZATION_PERCENT
                : MAX_SURVIVOR_UTILIZATION_PERCENT;
        return tryTransfer(group, peer -> hasSpareTime(peer, maxPercent));
    }

    /** The partition selects the voter that is tried first. */
    private boolean tryTransfer(RaftGroup group, Predicate<Peer> isTarget) {
        Leader leader = group.getLeader();
        List<Replica> voters = group.listOtherVoters();
        for (Replica voter : group.getPartition() % 2 == 0 ? voters : voters.reversed()) {
            if (leader != null && isTarget.test(peers.get(voter.nodeId())) && leader.tryTransferTo(voter.id())) {
                counters.count(Counter.HANDOVERS_FOR_LOAD);
                return true;
            }
        }
        return false;
    }

    private boolean matchAllVoters(RaftGroup group, Predicate<Peer> condition) {
        return group.listOtherVoters().stream().allMatch(voter -> condition.test(peers.get(voter.nodeId())));
    }

    private static boolean hasSpareTime(Peer peer, int maxUtilizationPercent) {
        return !peer.getLastReply().getSlow() && peer.getLastReply().getUtilizationPercent() < maxUtilizationPercent;
    }
}
