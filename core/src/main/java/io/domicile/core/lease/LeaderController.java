package io.domicile.core.lease;

import static java.util.Objects.requireNonNull;

import io.domicile.core.lease.LeaderPolicy.Handover;
import io.domicile.core.lease.LeaderPolicy.Reason;
import io.domicile.core.lease.LeaderPolicy.ReturnHistory;
import io.domicile.core.lease.LoadSnapshot.AwayGroup;
import io.domicile.core.lease.LoadSnapshot.GroupId;
import io.domicile.core.lease.LoadSnapshot.LedGroup;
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
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Places a shard's leaderships by load: it paces the steps of {@link LeaderPolicy}, and carries them out. Its only means are
 * a leadership transfer and the {@code warming_up} flag of a claim's answer, so load never affects a vote, a quorum or a lease.
 */
final class LeaderController {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderController.class);
    private static final long RUN_MILLIS = 50;

    /** A step moves this fraction of the hosted groups, which is one group for up to seven partitions. */
    private static final int STEP_DIVISOR = 24;

    private static final long SHED_STEP_MILLIS = 300;
    private static final long RETURN_STEP_MILLIS = 850;

    /** A leader that has not handed a group over within this time does not delay the next step. */
    private static final long RETURN_TIMEOUT_MILLIS = 2_000;

    /** A group can saturate a new process for this long, until its records are cached. */
    private static final long COLD_GROUP_MILLIS = 1_500;

    /** Utilization is noisy, so an imbalance must last this long. */
    private static final long MIN_IMBALANCE_MILLIS = 1_000;

    /** A queue within this time after the return of a group doubles the backoff. */
    private static final long RELAPSE_MILLIS = 30_000;

    private static final long MAX_BACKOFF_MILLIS = 32 * LeaderPolicy.MIN_BACKOFF_MILLIS;

    /** The elections of one takeover end within this time. */
    private static final long TAKEOVER_MILLIS = 300;

    /** A voter that refuses an unclaimed transfer causes another election, so the next one within this time waits for a claim. */
    private static final long UNCLAIMED_INTERVAL_MILLIS = 5_000;

    private static final long NEVER_MILLIS = Long.MIN_VALUE / 2;

    private final LocalShard localShard;
    private final LocalClock clock;
    private final Counters counters;
    private final Peers peers;
    private final HostedGroups groups;
    private final RequestLoad requestLoad;
    private final LoadMonitor monitor;
    private final GroupLoads groupLoads;
    private final ReturnReadiness readiness;

    /** The groups that their leaders may hand to this shard. */
    private final Set<RaftGroup> requestedGroups = new HashSet<>();

    private long nextRunMillis = NEVER_MILLIS;
    private long nextShedMillis = NEVER_MILLIS;
    private long lastShedMillis = NEVER_MILLIS;
    private long lastRequestMillis = NEVER_MILLIS;
    private long lastReturnMillis = NEVER_MILLIS;
    private long lastBalancedMillis = NEVER_MILLIS;
    private long unclaimedTransferMillis = NEVER_MILLIS;
    private long backoffMillis = LeaderPolicy.MIN_BACKOFF_MILLIS;

    LeaderController(
            LocalShard localShard,
            LocalClock clock,
            Counters counters,
            ShardHealth health,
            Peers peers,
            HostedGroups groups,
            RequestLoad requestLoad,
            ReturnReadiness readiness) {
        this.localShard = localShard;
        this.clock = clock;
        this.counters = counters;
        this.peers = peers;
        this.groups = groups;
        this.requestLoad = requestLoad;
        this.readiness = readiness;
        monitor = new LoadMonitor(localShard, clock, counters, health, groups);
        groupLoads = new GroupLoads(localShard, clock, groups);
    }

    void recordTick() {
        monitor.recordTick(readiness.isNewProcess());
    }

    double computeBacklogDebt() {
        return monitor.computeBacklogDebt();
    }

    void writeLoad(HeartbeatReply.Builder reply) {
        monitor.writeLoad(reply);
    }

    /** Precedes each round of heartbeats, so that a group can be handed over before its new leader has claimed it. */
    void placeLeaders(Collection<Peer> sharingPeers) {
        long nowMillis = clock.getNowMillis();
        if (!groupLoads.observeGroups() && nowMillis < nextRunMillis) {
            return;
        }
        nextRunMillis = nowMillis + RUN_MILLIS;
        readiness.observeGroups(nowMillis - lastReturnMillis);
        monitor.updateLoad(sharingPeers, groupLoads);
        handGroupsOver(nowMillis);
        requestGroups(nowMillis);
    }

    /** Returns whether {@link #isPostponed} may hold for a group of another region whose whole partition has caught up. */
    boolean mayPostponeGroups() {
        ShardLoad local = monitor.getLocalLoad();
        return local.isSlow()
                || local.hasSlowCheckpoints()
                || readiness.postponesAllPartitions()
                || (readiness.isNewProcess() && requestLoad.isLoaded());
    }

    /** Returns whether this shard prefers not to take {@code group} from {@code leader} yet, although it has caught up. */
    boolean isPostponed(RaftGroup group, Peer leader) {
        if (readiness.awaitsCatchUp(group)
                || LeaderPolicy.defersTo(monitor.getLocalLoad(), monitor.getPeerLoad(leader))) {
            return true;
        }
        return needsRequest(group, leader.getRegion()) && !requestedGroups.contains(group);
    }

    /** Without load, a home takes all its groups at once. So does a warm successor of a replica in the same region. */
    private boolean needsRequest(RaftGroup group, int leaderRegion) {
        if (readiness.isNewProcess() && requestLoad.isLoaded()) {
            return true;
        }
        return group.getHome() == localShard.getRegion()
                && leaderRegion != localShard.getRegion()
                && (requestLoad.isLoaded() || clock.getNowMillis() - lastShedMillis < backoffMillis);
    }

    private void handGroupsOver(long nowMillis) {
        ShardLoad local = monitor.getLocalLoad();
        boolean mayHaveReason = local.utilizationPercent() >= LeaderPolicy.MIN_BALANCE_PERCENT
                || groupLoads.hasShifts()
                || local.isSlow()
                || local.hasSlowCheckpoints();
        Set<Reason> reasons = nowMillis >= nextShedMillis
                ? EnumSet.allOf(Reason.class)
                : EnumSet.of(Reason.CHECKPOINTS, Reason.TAKEOVER);
        List<Handover> handovers = List.of();
        if (mayHaveReason) {
            List<LedGroup> ledGroups = groupLoads.getLedGroups().stream()
                    .map(this::describeLedGroup)
                    .toList();
            handovers = LeaderPolicy.planHandovers(createSnapshot(), ledGroups, reasons);
        }
        if (handovers.isEmpty() || handovers.getFirst().reason() != Reason.BALANCE) {
            lastBalancedMillis = nowMillis;
        } else if (nowMillis - lastBalancedMillis < MIN_IMBALANCE_MILLIS) {
            return;
        }
        handovers.forEach(handover -> startHandover(handover, local, nowMillis));
    }

    private void startHandover(Handover handover, ShardLoad local, long nowMillis) {
        RaftGroup group = getGroup(handover.group().id());
        Leader leader = requireNonNull(group.getLeader());
        Replica voter = group.listOtherVoters().stream()
                .filter(replica -> replica.nodeId() == handover.target().nodeId())
                .findFirst()
                .orElseThrow();
        if (leader.isUnclaimed() && nowMillis - unclaimedTransferMillis >= UNCLAIMED_INTERVAL_MILLIS) {
            unclaimedTransferMillis = nowMillis;
        }
        leader.startTransfer(voter.id());
        groupLoads.observeGroup(group);
        nextShedMillis = nowMillis + SHED_STEP_MILLIS;
        if (group.getHome() == localShard.getRegion()) {
            if (nowMillis - lastShedMillis >= backoffMillis + RELAPSE_MILLIS
                    && nowMillis - lastReturnMillis >= RELAPSE_MILLIS) {
                backoffMillis = LeaderPolicy.MIN_BACKOFF_MILLIS;
            } else if (lastShedMillis != NEVER_MILLIS && lastReturnMillis > lastShedMillis) {
                backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
            }
            lastShedMillis = nowMillis;
        }
        counters.count(Counter.HANDOVERS_FOR_LOAD);
        counters.count(
                switch (handover.reason()) {
                    case CHECKPOINTS -> Counter.HANDOVERS_FOR_CHECKPOINTS;
                    case TAKEOVER -> Counter.HANDOVERS_FOR_TAKEOVER;
                    case QUEUE -> Counter.HANDOVERS_FOR_QUEUE;
                    case SLOWNESS -> Counter.HANDOVERS_FOR_SLOWNESS;
                    case BALANCE -> Counter.HANDOVERS_FOR_BALANCE;
                });
        LOG.info(
                "{}: hands group {} of weight {}% over for reason {}, from {} to {}, which will be at {}%",
                localShard,
                group,
                Math.round(100 * handover.group().weight()),
                handover.reason(),
                local.describeLoad(),
                handover.target().describeLoad(),
                Math.round(handover.predictedPercent()));
    }

    private void requestGroups(long nowMillis) {
        if (requestedGroups.stream().anyMatch(group -> group.getLeader() != null && groupLoads.getWeight(group) > 0)) {
            readiness.startPrefill();
        }
        if (requestedGroups.removeIf(group -> group.getLeader() != null)) {
            lastReturnMillis = nowMillis;
            nextShedMillis = readiness.isNewProcess() ? nowMillis + COLD_GROUP_MILLIS : nextShedMillis;
        }
        requestedGroups.removeIf(group -> monitor.getLocalLoad().hasQueue()
                || isCold(group, nowMillis)
                || !group.equals(groups.findGroup(group.getPartition(), group.getHome())));
        if ((!requestedGroups.isEmpty() && nowMillis - lastRequestMillis < RETURN_TIMEOUT_MILLIS)
                || nowMillis - lastReturnMillis < RETURN_STEP_MILLIS) {
            return;
        }
        List<AwayGroup> awayGroups = listAwayGroups(nowMillis);
        if (awayGroups.isEmpty()) {
            return;
        }
        LoadSnapshot snapshot = createSnapshot();
        ReturnHistory history = new ReturnHistory(
                nowMillis - lastShedMillis,
                backoffMillis,
                nowMillis - lastReturnMillis,
                groupLoads.getLedGroups().stream()
                        .anyMatch(
                                group -> group.getHome() != localShard.getRegion() && groupLoads.getWeight(group) > 0));
        for (AwayGroup away : LeaderPolicy.planReturns(snapshot, awayGroups, history)) {
            RaftGroup group = getGroup(away.id());
            requestedGroups.add(group);
            lastRequestMillis = nowMillis;
            counters.count(Counter.FAILBACKS_REQUESTED);
            LOG.info(
                    "{}: takes group {} of weight {}% back, from {} to {}",
                    localShard,
                    group,
                    Math.round(100 * away.weight()),
                    monitor.getPeerLoad(peers.get(away.leaderNodeId())).describeLoad(),
                    snapshot.local().describeLoad());
        }
    }

    private List<AwayGroup> listAwayGroups(long nowMillis) {
        List<AwayGroup> awayGroups = new ArrayList<>();
        for (RaftGroup group : groups.getActiveGroups()) {
            Replica leader = group.getRemoteLeader();
            if (leader != null
                    && group.getHome() == localShard.getRegion()
                    && needsRequest(group, leader.region())
                    && !requestedGroups.contains(group)
                    && group.isCaughtUpFollower()
                    && !readiness.awaitsCatchUp(group)
                    && !isCold(group, nowMillis)) {
                awayGroups.add(new AwayGroup(getGroupId(group), groupLoads.getWeight(group), leader.nodeId()));
            }
        }
        return awayGroups;
    }

    /** A cold shard is still better than an overloaded leader. */
    private boolean isCold(RaftGroup group, long nowMillis) {
        Replica leader = group.getRemoteLeader();
        return leader != null
                && readiness.isCold(group, nowMillis - lastReturnMillis)
                && !monitor.getPeerLoad(peers.get(leader.nodeId())).isOverloaded();
    }

    private LedGroup describeLedGroup(RaftGroup group) {
        Leader leader = requireNonNull(group.getLeader());
        int previousNodeId = groupLoads.findPreviousLeader(group);
        boolean isTakenOver = !leader.wasTransferred()
                && previousNodeId != GroupLoads.NO_NODE
                && !peers.get(previousNodeId).isHealthy();
        long sinceUnclaimedMillis = clock.getNowMillis() - unclaimedTransferMillis;
        boolean skipsClaim = isTakenOver
                && (sinceUnclaimedMillis < TAKEOVER_MILLIS || sinceUnclaimedMillis >= UNCLAIMED_INTERVAL_MILLIS);
        List<Replica> voters = group.listOtherVoters();
        return new LedGroup(
                getGroupId(group),
                groupLoads.getWeight(group),
                isTakenOver,
                voters.stream()
                        .map(voter -> peers.get(voter.nodeId()).getNodeId())
                        .toList(),
                voters.stream()
                        .filter(voter -> !leader.wasTransferred() || !groupLoads.isRecentDonor(group, voter.nodeId()))
                        .filter(voter -> leader.mayTransferTo(voter.id())
                                || (skipsClaim && leader.mayTransferUnclaimed(voter.id()) && isProbablyReady(voter)))
                        .map(Replica::nodeId)
                        .toList());
    }

    /** A healthy node that leads a group of this shard has caught up and warmed up. */
    private boolean isProbablyReady(Replica voter) {
        Peer peer = peers.get(voter.nodeId());
        return peer.isHealthy()
                && !peer.getLastReply().getReceivesBacklog()
                && groupLoads.leadsAnyGroup(voter.nodeId());
    }

    private LoadSnapshot createSnapshot() {
        Map<Integer, ShardLoad> peerLoads = new HashMap<>();
        peers.getAll().forEach(peer -> peerLoads.put(peer.getNodeId(), monitor.getPeerLoad(peer)));
        return new LoadSnapshot(
                monitor.getLocalLoad(),
                peerLoads,
                groupLoads.listShifts(),
                monitor.getQueuedMillis(),
                monitor.hasSlowLoop(),
                Math.ceilDiv(groups.getGroups().size(), STEP_DIVISOR));
    }

    private RaftGroup getGroup(GroupId id) {
        return requireNonNull(groups.findGroup(id.partition(), id.home()));
    }

    private static GroupId getGroupId(RaftGroup group) {
        return new GroupId(group.getPartition(), group.getHome());
    }
}
