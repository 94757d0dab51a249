package io.domicile.core.lease;

import io.domicile.core.peer.Peer;
import io.domicile.core.peer.Peers;
import io.domicile.core.raft.Leader;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Topology.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Shares the groups of a lost region between its two survivors. The nearer survivor has the newer logs, so it wins every
 * election, and it is also the better leader for the lost region's clients. It therefore hands groups over only while its
 * thread is short of time. It stops when both lead equally many, so no group moves back and forth.
 */
final class TakeoverBalancer {
    private static final int MIN_UTILIZATION_PERCENT = 60;

    private static final int MIN_DIFFERENCE_PERCENT = 5;
    private static final int MIN_PREDICTED_PERCENT = 80;

    /** After this time, the utilization includes the requests of a new group. */
    private static final long UTILIZATION_DELAY_MILLIS = 1_000;

    /** Longer than a handover, so that the next decision counts the group at its new leader. */
    private static final long INTERVAL_MILLIS = 400;

    private static final long UNCLAIMED_INTERVAL_MILLIS = 5_000;

    private final LocalShard localShard;
    private final LocalClock clock;
    private final Counters counters;
    private final Peers peers;
    private int measuredGroupCount;
    private long measuredMillis;
    private int growthPercent;
    private long nextTransferMillis;
    private long nextUnclaimedTransferMillis;

    TakeoverBalancer(LocalShard localShard, LocalClock clock, Counters counters, Peers peers) {
        this.peers = peers;
        this.localShard = localShard;
        this.clock = clock;
        this.counters = counters;
    }

    /** Notes by how much this shard's leaderships have grown since its utilization was measured, and returns whether one is new. */
    boolean observeGroups(HostedGroups groups) {
        int ledCount = groups.getSuspendedLeaderCount();
        boolean hasNewLeader = false;
        for (RaftGroup group : groups.getActiveGroups()) {
            Leader leader = group.getLeader();
            ledCount += leader != null ? 1 : 0;
            hasNewLeader |= leader != null && leader.isUnclaimed();
        }
        if (ledCount <= measuredGroupCount || clock.getNowMillis() - measuredMillis >= UTILIZATION_DELAY_MILLIS) {
            measuredGroupCount = ledCount;
            measuredMillis = clock.getNowMillis();
        }
        growthPercent = 100 * ledCount / Math.max(1, measuredGroupCount);
        return hasNewLeader;
    }

    /** Starts transfers to {@code peer} of groups whose home is the third region, and is down. */
    void balanceGroups(List<RaftGroup> groups, Peer peer, int localPercent, int peerPercent) {
        // Just after a takeover, the groups should move before the requests that have waited for it arrive.
        int predictedPercent = localPercent * growthPercent / 100;
        int percent = predictedPercent >= MIN_PREDICTED_PERCENT ? predictedPercent : localPercent;
        if (percent < Math.max(MIN_UTILIZATION_PERCENT, peerPercent + MIN_DIFFERENCE_PERCENT)
                || peer.getRegion() == localShard.getRegion()
                || clock.getNowMillis() < nextTransferMillis) {
            return;
        }
        List<RaftGroup> ledGroups = new ArrayList<>();
        int peerGroupCount = 0;
        for (RaftGroup group : groups) {
            Replica voter = isHomedElsewhere(group, peer) ? findVoter(group, peer) : null;
            if (voter != null && group.getLeader() != null && !isHomeHealthy(group)) {
                ledGroups.add(group);
            } else if (voter != null && voter.equals(group.getRemoteLeader())) {
                peerGroupCount++;
            }
        }
        // A peer that leads is probably ready. If it refuses, the group needs another election, after which it is
        // asked.
        boolean skipsClaim = clock.getNowMillis() >= nextUnclaimedTransferMillis
                && peer.isHealthy()
                && countLedGroups(groups, peer) > 0;
        // The failback takes the groups in order, so handing over every second one keeps it balanced too.
        for (int index = 1; index < ledGroups.size() - peerGroupCount; index += 2) {
            tryTransfer(ledGroups.get(index), peer, skipsClaim);
        }
    }

    private boolean isHomeHealthy(RaftGroup group) {
        return group.listOtherVoters().stream()
                .anyMatch(voter -> voter.region() == group.getHome()
                        && peers.get(voter.nodeId()).isHealthy());
    }

    /** Starts to transfer the last of this region's own groups, if this shard is saturated, and {@code peer} neither is nor leads most other groups. */
    Optional<RaftGroup> tryReturnGroup(List<RaftGroup> groups, Peer peer, int localPercent, int peerPercent) {
        if (localPercent < Utilization.SATURATED_PERCENT
                || peerPercent > localPercent - MIN_DIFFERENCE_PERCENT
                || clock.getNowMillis() < nextTransferMillis
                || 2 * countLedGroups(groups, peer)
                        > streamRemoteLeaders(groups).count()) {
            return Optional.empty();
        }
        for (RaftGroup group : groups.reversed()) {
            if (group.getHome() == localShard.getRegion() && !isCatalog(group) && tryTransfer(group, peer, false)) {
                return Optional.of(group);
            }
        }
        return Optional.empty();
    }

    private static long countLedGroups(List<RaftGroup> groups, Peer peer) {
        return streamRemoteLeaders(groups)
                .filter(leader -> leader.nodeId() == peer.getNodeId())
                .count();
    }

    private static Stream<Replica> streamRemoteLeaders(List<RaftGroup> groups) {
        return groups.stream().flatMap(group -> Stream.ofNullable(group.getRemoteLeader()));
    }

    private boolean isCatalog(RaftGroup group) {
        return group.getPartition() == localShard.getTopology().getCatalogPartition();
    }

    private boolean tryTransfer(RaftGroup group, Peer peer, boolean skipsClaim) {
        Leader leader = group.getLeader();
        Replica voter = findVoter(group, peer);
        if (leader == null
                || voter == null
                || !((skipsClaim && leader.tryTransferUnclaimed(voter.id())) || leader.tryTransferTo(voter.id()))) {
            return false;
        }
        counters.count(Counter.HANDOVERS_FOR_LOAD);
        nextTransferMillis = clock.getNowMillis() + INTERVAL_MILLIS;
        nextUnclaimedTransferMillis = clock.getNowMillis() + UNCLAIMED_INTERVAL_MILLIS;
        return true;
    }

    private boolean isHomedElsewhere(RaftGroup group, Peer peer) {
        return group.getHome() != localShard.getRegion() && group.getHome() != peer.getRegion() && !isCatalog(group);
    }

    private static @Nullable Replica findVoter(RaftGroup group, Peer peer) {
        return group.listOtherVoters().stream()
                .filter(voter -> voter.nodeId() == peer.getNodeId())
                .findFirst()
                .orElse(null);
    }
}
