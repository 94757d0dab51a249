package io.domicile.core.lease;

import io.domicile.core.peer.Peer;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.runtime.ShardHealth;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.HeartbeatReply;
import java.util.Collection;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Measures the {@link ShardLoad} of this shard, reports it in heartbeat replies, and reads those of its peers. */
final class LoadMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(LoadMonitor.class);

    // Between these utilizations, requests and backlogs together take 85% of the loop.
    private static final double MIN_DEBT_PERCENT = 75;
    private static final double MAX_DEBT_PERCENT = 35;

    private static final long OVERLOAD_MILLIS = 1_500;
    private static final long OVERLOAD_HYSTERESIS_MILLIS = 500;

    private final LocalShard localShard;
    private final LocalClock clock;
    private final Counters counters;
    private final ShardHealth health;
    private final HostedGroups groups;
    private final QueueMeter queue = new QueueMeter();
    private final SlownessMeter slowness = new SlownessMeter();
    private long exemptUntilMillis = Long.MAX_VALUE;
    private double ledWeight;
    private int groupRequestRate;

    LoadMonitor(LocalShard localShard, LocalClock clock, Counters counters, ShardHealth health, HostedGroups groups) {
        this.localShard = localShard;
        this.clock = clock;
        this.counters = counters;
        this.health = health;
        this.groups = groups;
    }

    /** A new process is not slow for the delays that it has while it compiles its code and catches up. */
    void recordTick(boolean isNewProcess) {
        long nowMillis = clock.getNowMillis();
        if (isNewProcess) {
            exemptUntilMillis = nowMillis + SlownessMeter.WINDOW_SECONDS * 1_000L;
        }
        slowness.recordTick(nowMillis, health.getFinishedSyncMillis());
        queue.recordTick(nowMillis, health.getQueueDelayMillis());
    }

    /** Updates the local load. A shard without a healthy peer does not become slow. */
    void updateLoad(Collection<Peer> sharingPeers, GroupLoads groupLoads) {
        ledWeight = groupLoads.computeMeasuredWeight();
        groupRequestRate = groupLoads.getMeanRequestRate();
        int latePercent = Integer.MAX_VALUE;
        int syncMillis = Integer.MAX_VALUE;
        for (Peer peer : sharingPeers) {
            if (peer.isHealthy() && clock.getNowMillis() >= exemptUntilMillis) {
                latePercent = Math.min(latePercent, peer.getLastReply().getLatePercent());
                syncMillis = Math.min(syncMillis, peer.getLastReply().getMeanSyncMillis());
            }
        }
        boolean wasSlow = slowness.isSlow();
        slowness.compareWithPeers(clock.getNowMillis(), latePercent, syncMillis);
        health.setSlow(slowness.isSlow());
        if (slowness.isSlow() && !wasSlow) {
            counters.count(Counter.SLOW_PERIODS);
            LOG.warn(
                    "{}: is slow, and hands its groups over: its loop was late for {}% of the time, and a sync took {} ms",
                    localShard, slowness.getLatePercent(), slowness.getMeanSyncMillis());
        } else if (wasSlow && !slowness.isSlow()) {
            LOG.info("{}: is no longer slow", localShard);
        }
    }

    long getQueuedMillis() {
        return queue.getQueuedMillis();
    }

    /**
     * Returns the urgency of backlogs, from 0 to 1. They take the loop's spare time. They also precede a queue that no handover has
     * ended, because only the replica that receives them can relieve this shard.
     */
    double computeBacklogDebt() {
        return getQueuedMillis() >= QueueMeter.MAX_QUEUED_MILLIS - OVERLOAD_HYSTERESIS_MILLIS
                ? 1
                : Math.clamp(
                        (MIN_DEBT_PERCENT - health.getUtilizationPercent()) / (MIN_DEBT_PERCENT - MAX_DEBT_PERCENT),
                        0,
                        1);
    }

    boolean hasSlowLoop() {
        return slowness.hasSlowLoop();
    }

    ShardLoad getLocalLoad() {
        int percent = getQueuedMillis() >= LeaderPolicy.LASTING_QUEUE_MILLIS
                ? ShardLoad.SATURATED_PERCENT
                : health.getUtilizationPercent();
        return new ShardLoad(
                localShard.getNodeId(),
                localShard.getRegion(),
                health.isHealthy(),
                percent,
                ShardLoad.estimateGroupCost(
                        percent, ledWeight, groups.getGroups().size()),
                groupRequestRate,
                queue.getMeanDelayMillis(),
                getQueuedMillis() >= OVERLOAD_MILLIS,
                slowness.isSlow(),
                health.hasSlowCheckpoints(),
                health.hasCheckpointHeadroom());
    }

    ShardLoad getPeerLoad(Peer peer) {
        HeartbeatReply reply = peer.getLastReply();
        int groupCount = groups.getGroups().size();
        double defaultCostPercent = ShardLoad.estimateGroupCost(
                reply.getUtilizationPercent(), (double) groupCount / Topology.REGION_COUNT, groupCount);
        return ShardLoad.fromReply(peer.getNodeId(), peer.getRegion(), peer.isHealthy(), reply, defaultCostPercent);
    }

    void writeLoad(HeartbeatReply.Builder reply) {
        ShardLoad load = getLocalLoad();
        reply.setUtilizationPercent(load.utilizationPercent())
                .setGroupCostPercent((float) load.groupCostPercent())
                .setGroupRequestRate(load.groupRequestRate())
                .setQueueDelayMillis((int) load.queueDelayMillis())
                .setOverloaded(load.isOverloaded())
                .setSlow(load.isSlow())
                .setHasSlowCheckpoints(load.hasSlowCheckpoints())
                .setHasCheckpointHeadroom(load.hasCheckpointHeadroom())
                .setLatePercent(slowness.getLatePercent())
                .setMeanSyncMillis(slowness.getMeanSyncMillis());
    }
}
