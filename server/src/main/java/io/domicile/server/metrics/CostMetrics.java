package io.domicile.server.metrics;

import io.domicile.protocol.wire.NodeCosts;
import io.domicile.protocol.wire.ShardCosts;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.Unit;
import java.util.List;

/** Converts the costs of a node and its shards for one scrape. */
final class CostMetrics {
    private final PrometheusRegistry registry;
    private final Counter cpuSeconds;
    private final Counter requestCpuSeconds;
    private final Counter requests;
    private final Counter cycles;
    private final Counter coreWaitSeconds;
    private final HistogramSnapshot.Builder stepSeconds;
    private final HistogramSnapshot.Builder stepCpuSeconds;
    private final HistogramSnapshot.Builder writeStageSeconds;

    CostMetrics(PrometheusRegistry registry, NodeCosts node) {
        this.registry = registry;
        cpuSeconds = registerCounter("shard_cpu_seconds", "CPU time of the shard's thread", "shard");
        requestCpuSeconds = registerCounter(
                "shard_request_cpu_seconds",
                "Its part for reads, and for writes and their replication",
                "shard",
                "kind");
        requests = registerCounter("shard_requests", "Reads and writes that the shard has received", "shard", "kind");
        cycles = registerCounter("shard_cycles", "Batches of events that the shard has run", "shard");
        coreWaitSeconds =
                registerCounter("shard_core_wait_seconds", "Time that the shard's thread waited for a core", "shard");
        stepSeconds = registerHistogram("shard_step_duration_seconds", "Wall time of the steps of the shard's loop");
        stepCpuSeconds = registerHistogram("shard_step_cpu_seconds", "CPU time of the steps of the shard's loop");
        writeStageSeconds = registerHistogram("write_stage_duration_seconds", "Time that writes spent in each stage");
        registerCounter("core_wait_seconds", "Time that all threads waited for a core")
                .inc(Unit.nanosToSeconds(node.getCoreWaitNanos()));
        registerCounter("allocated_bytes", "Heap allocation of the process").inc(node.getAllocatedBytes());
        Counter bytes =
                registerCounter("device_bytes", "Bytes that the process read from and wrote to devices", "kind");
        bytes.labelValues("read").inc(node.getReadBytes());
        bytes.labelValues("write").inc(node.getWrittenBytes());
        Counter deviceRequests =
                registerCounter("device_requests", "Requests of all processes to the data directory's device", "kind");
        deviceRequests.labelValues("read").inc(node.getDeviceReadCount());
        deviceRequests.labelValues("write").inc(node.getDeviceWriteCount());
    }

    void addShard(String shard, ShardCosts costs) {
        cpuSeconds.labelValues(shard).inc(Unit.nanosToSeconds(costs.getTotalCpuNanos()));
        requestCpuSeconds.labelValues(shard, "read").inc(Unit.nanosToSeconds(costs.getReadCpuNanos()));
        requestCpuSeconds.labelValues(shard, "write").inc(Unit.nanosToSeconds(costs.getWriteCpuNanos()));
        requests.labelValues(shard, "read").inc(costs.getReadCount());
        requests.labelValues(shard, "write").inc(costs.getWriteCount());
        cycles.labelValues(shard).inc(costs.getCycleCount());
        coreWaitSeconds.labelValues(shard).inc(Unit.nanosToSeconds(costs.getCoreWaitNanos()));
        Labels labels = Labels.of("shard", shard);
        costs.getWriteStagesList()
                .forEach(stage -> writeStageSeconds.dataPoint(convertHistogram(
                        labels.add("stage", stage.getStage()),
                        costs.getCommitBoundsMicrosList(),
                        stage.getCountsList())));
        stepSeconds.dataPoint(convertHistogram(labels, costs.getStepBoundsMicrosList(), costs.getStepCountsList()));
        stepCpuSeconds.dataPoint(
                convertHistogram(labels, costs.getStepBoundsMicrosList(), costs.getStepCpuCountsList()));
    }

    private static HistogramDataPointSnapshot convertHistogram(
            Labels labels, List<Long> boundsMicros, List<Long> counts) {
        ClassicHistogramBuckets.Builder buckets =
                ClassicHistogramBuckets.builder().bucket(Double.POSITIVE_INFINITY, 0);
        for (int index = 0; index < counts.size(); index++) {
            buckets.bucket(boundsMicros.get(index) / 1e6, counts.get(index));
        }
        return HistogramDataPointSnapshot.builder()
                .labels(labels)
                .classicHistogramBuckets(buckets.build())
                .build();
    }

    private HistogramSnapshot.Builder registerHistogram(String name, String help) {
        HistogramSnapshot.Builder histogram =
                HistogramSnapshot.builder().name("domicile_" + name).help(help);
        registry.register((Collector) histogram::build);
        return histogram;
    }

    private Counter registerCounter(String name, String help, String... labelNames) {
        return Counter.builder()
                .name("domicile_" + name + "_total")
                .help(help)
                .labelNames(labelNames)
                .withoutExemplars()
                .register(registry);
    }
}
