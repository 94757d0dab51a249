package io.domicile.core.catalog;

/**
 * The balancer's limits.
 *
 * @param deadNodeDelayMillis how long a node may fail to report before its replicas are rebuilt elsewhere
 * @param maxMovesPerNode how many replicas may be moving to or from one node
 */
public record BalancerSettings(long deadNodeDelayMillis, int maxMovesPerNode) {
    public static final BalancerSettings DEFAULT = new BalancerSettings(300_000, 2);

    public BalancerSettings {
        if (deadNodeDelayMillis < NodeMonitor.LIVENESS_TIMEOUT_MILLIS) {
            throw new IllegalArgumentException("the dead node delay must be at least "
                    + NodeMonitor.LIVENESS_TIMEOUT_MILLIS + " ms, not " + deadNodeDelayMillis + " ms");
        }
        if (maxMovesPerNode < 1) {
            throw new IllegalArgumentException("maxMovesPerNode must be at least 1, not " + maxMovesPerNode);
        }
    }

    public BalancerSettings withDeadNodeDelayMillis(long delayMillis) {
        return new BalancerSettings(delayMillis, maxMovesPerNode);
    }
}
