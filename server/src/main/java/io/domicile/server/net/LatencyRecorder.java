package io.domicile.server.net;

import io.domicile.server.metrics.NodeMetrics;
import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.model.snapshots.Unit;
import java.util.Arrays;
import java.util.List;

/**
 * Records a shard's latencies for Prometheus and for its status. It keeps its own counts, because reading the
 * Prometheus histogram could block the shard's thread during a scrape.
 */
final class LatencyRecorder {
    private final DistributionDataPoint histogram;
    private final long[] bucketCounts = new long[NodeMetrics.listLatencyBounds().size() + 1];

    LatencyRecorder(DistributionDataPoint histogram) {
        this.histogram = histogram;
    }

    void recordDuration(long durationNanos) {
        double seconds = Unit.nanosToSeconds(durationNanos);
        histogram.observe(seconds);
        bucketCounts[NodeMetrics.findLatencyBucket(seconds)]++;
    }

    List<Long> listCounts() {
        return Arrays.stream(bucketCounts).boxed().toList();
    }
}
