package io.domicile.core.catalog;

import io.domicile.core.catalog.ClusterView.Slot;
import io.domicile.protocol.Topology;
import java.util.Collection;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.stream.IntStream;

/**
 * The smoothed measurements of a {@link LoadMeter}. A unit of work is an executed request or an applied entry.
 *
 * @param workRates units of work per second
 * @param workCostNanos by node id, the time of a shard's thread per unit of work; absent if the node has too little work
 * @param replicaGrowthBytesPerSecond the mean growth of a replica's files, or 0 if they shrink
 */
public record LoadRates(
        Map<Slot, Double> workRates, Map<Integer, Double> workCostNanos, double replicaGrowthBytesPerSecond) {
    public static final LoadRates NONE = new LoadRates(Map.of(), Map.of(), 0);

    double getWorkRate(int partition, int region) {
        return workRates.getOrDefault(new Slot(partition, region), 0.0);
    }

    /** Returns the mean work rate of the regions, which does not depend on which of them lead the groups. */
    double computeMeanWorkRate(int partition) {
        return IntStream.range(0, Topology.REGION_COUNT)
                .mapToDouble(region -> getWorkRate(partition, region))
                .average()
                .orElseThrow();
    }

    /** Returns the lower median of the known costs of {@code nodeIds}. */
    OptionalDouble findMedianCostNanos(Collection<Integer> nodeIds) {
        double[] costs = nodeIds.stream()
                .filter(workCostNanos::containsKey)
                .mapToDouble(workCostNanos::get)
                .sorted()
                .toArray();
        return costs.length == 0 ? OptionalDouble.empty() : OptionalDouble.of(costs[(costs.length - 1) / 2]);
    }
}
