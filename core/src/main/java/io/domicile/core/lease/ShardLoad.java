package io.domicile.core.lease;

import io.domicile.protocol.wire.HeartbeatReply;

/**
 * The load and condition of a shard, as its heartbeat replies report them.
 *
 * @param utilizationPercent the share of its capacity that it has recently needed, or 100 while it has a lasting queue
 * @param groupCostPercent the utilization that leading one more group of average weight would add
 * @param groupRequestRate the requests per second of such a group, or 0 if they are unknown
 * @param queueDelayMillis the recent mean of the time for which requests wait for its loop
 * @param isOverloaded its queue has outlasted its own attempts to hand groups over
 * @param isSlow its loop or log has delays that fewer groups would not end
 */
record ShardLoad(
        int nodeId,
        int region,
        boolean isHealthy,
        int utilizationPercent,
        double groupCostPercent,
        int groupRequestRate,
        long queueDelayMillis,
        boolean isOverloaded,
        boolean isSlow,
        boolean hasSlowCheckpoints,
        boolean hasCheckpointHeadroom) {
    static final int SATURATED_PERCENT = 100;

    /** A shorter delay is normal batching, and costs less than a leader in another region. */
    static final long MIN_QUEUE_DELAY_MILLIS = 20;

    /** The cost of replicating a group in any role, relative to the additional cost of leading it. */
    private static final double REPLICA_COST_FACTOR = 1.0 / 6;

    /** Releases before 0.6.0 report no queue and no cost, so their cost is estimated as {@code defaultCostPercent}. */
    static ShardLoad fromReply(
            int nodeId, int region, boolean isHealthy, HeartbeatReply reply, double defaultCostPercent) {
        return new ShardLoad(
                nodeId,
                region,
                isHealthy,
                reply.getUtilizationPercent(),
                reply.hasGroupCostPercent() ? reply.getGroupCostPercent() : defaultCostPercent,
                reply.getGroupRequestRate(),
                reply.getQueueDelayMillis(),
                reply.getOverloaded(),
                reply.getSlow(),
                reply.getHasSlowCheckpoints(),
                reply.getHasCheckpointHeadroom());
    }

    static double estimateGroupCost(int utilizationPercent, double ledGroupCount, int hostedGroupCount) {
        return utilizationPercent / Math.max(1, ledGroupCount + REPLICA_COST_FACTOR * hostedGroupCount);
    }

    boolean hasQueue() {
        return queueDelayMillis >= MIN_QUEUE_DELAY_MILLIS;
    }

    String describeLoad() {
        return "node id " + nodeId + " (utilization " + utilizationPercent + "%, " + Math.round(groupCostPercent)
                + "% per group of " + groupRequestRate + " requests/s, queueing delay " + queueDelayMillis + " ms"
                + (isSlow ? ", slow)" : ")");
    }
}
