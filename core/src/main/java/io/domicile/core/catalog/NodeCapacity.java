package io.domicile.core.catalog;

import java.util.Map;

/**
 * The load that the balancer gives a node, relative to that of a node with {@link #MAX_PERCENT}.
 *
 * @param manual an operator has set it, so the balancer does not change it
 * @param recordVersion the version of its record in the catalog, or 0 if it has none
 */
public record NodeCapacity(int nodeId, int percent, boolean manual, long recordVersion) {
    public static final int MIN_PERCENT = 10;
    public static final int MAX_PERCENT = 100;

    public NodeCapacity {
        if (percent < MIN_PERCENT || percent > MAX_PERCENT) {
            throw new IllegalArgumentException(
                    "a capacity must be from %d to %d percent, not %d".formatted(MIN_PERCENT, MAX_PERCENT, percent));
        }
    }

    public static NodeCapacity getOrDefault(Map<Integer, NodeCapacity> capacities, int nodeId) {
        return capacities.getOrDefault(nodeId, new NodeCapacity(nodeId, MAX_PERCENT, false, 0));
    }

    boolean isReducedAutomatically() {
        return !manual && percent < MAX_PERCENT;
    }

    NodeCapacity withClampedPercent(int newPercent) {
        return new NodeCapacity(nodeId, Math.clamp(newPercent, MIN_PERCENT, MAX_PERCENT), manual, recordVersion);
    }
}
