package io.domicile.server.metrics;

import io.domicile.core.runtime.Incarnations;
import io.domicile.protocol.HybridTimes;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.BackupReport;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.NodeCosts;
import io.domicile.protocol.wire.ShardStatus;
import io.prometheus.metrics.core.datapoints.DistributionDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.prometheus.metrics.model.snapshots.Unit;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** The Prometheus metrics of one node. Labels never hold contents. Thread-safe. */
public final class NodeMetrics {
    public static final String RELEASE =
            Objects.toString(NodeMetrics.class.getPackage().getImplementationVersion(), "unknown");

    public static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

    /** Room for a few segment files. */
    public static final long MIN_FREE_DISK_BYTES = 64 << 20;

    private static final double[] LATENCY_BUCKETS_SECONDS = {
        0.0001, 0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5
    };

    private final int regionIndex;
    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final Histogram httpLatency = createHistogram(
                    "domicile_http_request_duration_seconds", "Time from an HTTP request's headers to its response")
            .labelNames("endpoint", "status")
            .register(registry);
    private final Histogram shardLatency = createHistogram(
                    "domicile_request_duration_seconds", "Time that a sample of requests spent in a shard")
            .labelNames("shard", "kind")
            .register(registry);
    private final Gauge certificateExpiry = createGauge(
                    "domicile_certificate_expiry_timestamp_seconds", "End of a certificate's validity")
            .labelNames("certificate")
            .register(registry);
    private final Gauge certificateRejection = createGauge(
                    "domicile_certificate_files_rejected", "1 if the certificate files are invalid and not in use")
            .register(registry);
    private final Gauge mapVersion = createGauge("domicile_map_version", "Version of the node's map of a jurisdiction")
            .labelNames("map")
            .register(registry);
    private final Gauge diskFreeBytes = createGauge(
                    "domicile_disk_free_bytes", "Space that the node can still use on the data volume")
            .register(registry);
    private final Gauge diskSizeBytes =
            createGauge("domicile_disk_size_bytes", "Size of the data volume").register(registry);
    private final Gauge connections = createGauge("domicile_connections", "Open connections of a shard")
            .labelNames("shard", "kind")
            .register(registry);
    private final Histogram commitLatency = createHistogram(
                    "domicile_commit_duration_seconds", "Time to write and sync a batch of the log")
            .classicUpperBounds(Arrays.stream(ShardMeter.BUCKET_BOUNDS_MICROS)
                    .mapToDouble(micros -> micros / 1e6)
                    .toArray())
            .register(registry);
    private final Map<Integer, ShardMeter> shardMeters = new ConcurrentHashMap<>();
    private volatile NodeCosts nodeCosts = NodeCosts.getDefaultInstance();
    private volatile boolean diskFull;

    /**
     * Creates the metrics.
     *
     * @param regionIndex the index of the node's region in its jurisdiction
     */
    public NodeMetrics(int regionIndex) {
        this.regionIndex = regionIndex;
        createGauge("domicile_version", "Always 1, with the release as a label")
                .labelNames("version")
                .register(registry)
                .labelValues(RELEASE)
                .set(1);
        GaugeWithCallback.builder()
                .name("domicile_memory_bytes")
                .help("Memory of the process")
                .labelNames("kind")
                .callback(NodeMetrics::measureMemory)
                .register(registry);
    }

    /** Returns the inclusive upper bounds, in seconds, of the latency buckets. One more bucket is unbounded. */
    public static List<Double> listLatencyBounds() {
        return Arrays.stream(LATENCY_BUCKETS_SECONDS).boxed().toList();
    }

    /** Returns the index of the latency bucket that counts a duration of {@code seconds}. */
    public static int findLatencyBucket(double seconds) {
        int index = Arrays.binarySearch(LATENCY_BUCKETS_SECONDS, seconds);
        return index < 0 ? -index - 1 : index;
    }

    public void setCertificateState(Map<String, Instant> expiries, boolean hasRejectedFiles) {
        expiries.forEach((name, expiry) -> certificateExpiry.labelValues(name).set((double) expiry.getEpochSecond()));
        certificateRejection.set(hasRejectedFiles ? 1 : 0);
    }

    public void registerAuditFailures(LongSupplier failureCount) {
        CounterWithCallback.builder()
                .name("domicile_audit_write_failures_total")
                .help("Lines that the audit log could not write")
                .callback(callback -> callback.call((double) failureCount.getAsLong()))
                .register(registry);
    }

    /** Exports the space of the file system that holds the data directory. */
    public void setDiskSpace(long freeBytes, long sizeBytes) {
        diskFreeBytes.set((double) freeBytes);
        diskSizeBytes.set((double) sizeBytes);
        diskFull = freeBytes < MIN_FREE_DISK_BYTES;
    }

    /** Returns whether the last {@link #setDiskSpace} left less than {@link #MIN_FREE_DISK_BYTES}. */
    public boolean isDiskFull() {
        return diskFull;
    }

    public void setMapVersions(Topology topology) {
        topology.jurisdictions()
                .forEach(map -> mapVersion.labelValues(map.name()).set((double) map.version()));
    }

    public void setConnectionCounts(int shardIndex, Map<String, Integer> countsByKind) {
        countsByKind.forEach((kind, count) ->
                connections.labelValues(Integer.toString(shardIndex), kind).set(count));
    }

    public void recordHttpRequest(String endpoint, int status, long durationNanos) {
        httpLatency.labelValues(endpoint, Integer.toString(status)).observe(Unit.nanosToSeconds(durationNanos));
    }

    /** Returns the histogram, in seconds, of a shard's reads or writes. */
    public DistributionDataPoint getRequestLatency(int shardIndex, boolean write) {
        return shardLatency.labelValues(Integer.toString(shardIndex), write ? "write" : "read");
    }

    public ShardMeter getShardMeter(int shardIndex) {
        return shardMeters.computeIfAbsent(shardIndex, _ -> new ShardMeter());
    }

    public void recordCommit(int shardIndex, long durationNanos) {
        getShardMeter(shardIndex).recordCommit(durationNanos);
        commitLatency.observe(Unit.nanosToSeconds(durationNanos));
    }

    public void setNodeCosts(NodeCosts costs) {
        nodeCosts = costs;
    }

    /** Adds the costs of a shard and of the node. It must be called on the shard's thread. */
    public ShardStatus.Builder addCosts(int shardIndex, ShardStatus.Builder status) {
        return status.setCosts(getShardMeter(shardIndex).computeCosts(status)).setNodeCosts(nodeCosts);
    }

    /** Renders all metrics in the text format, given the result of {@link NodeMonitor#collectStatuses}. */
    public byte[] renderText(List<Optional<ShardStatus>> statuses) {
        MetricSnapshots snapshots =
                new MetricSnapshots(Stream.concat(registry.scrape().stream(), convertStatuses(statuses).stream())
                        .toList());
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(text, snapshots);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return text.toByteArray();
    }

    private MetricSnapshots convertStatuses(List<Optional<ShardStatus>> statuses) {
        PrometheusRegistry current = new PrometheusRegistry();
        Gauge up = createGauge("domicile_shard_up", "1 if the shard's thread responded within 1 s")
                .labelNames("shard")
                .register(current);
        Gauge groups = createGauge("domicile_groups", "Raft groups by the state of the local replica")
                .labelNames("shard", "state")
                .register(current);
        Gauge moves = createGauge("domicile_unfinished_moves", "Unfinished moves that the shard drives")
                .labelNames("shard")
                .register(current);
        Gauge moveAge = createGauge(
                        "domicile_oldest_move_age_seconds",
                        "Time for which the shard has driven its oldest unfinished move")
                .labelNames("shard")
                .register(current);
        Gauge damaged = createGauge("domicile_damaged_customers", "Customers whose records the shard has yet to repair")
                .labelNames("shard")
                .register(current);
        Gauge quarantined = createGauge(
                        "domicile_quarantined_customers", "Quarantined customers of the groups that the shard leads")
                .labelNames("shard")
                .register(current);
        Gauge customers = createGauge("domicile_customers", "Customers and tombstones in the shard's replicas")
                .labelNames("shard")
                .register(current);
        Gauge storage = createGauge("domicile_storage_bytes", "Sizes of the shard's store, log and unsaved changes")
                .labelNames("shard", "kind")
                .register(current);
        Gauge indexMemory = createGauge("domicile_index_bytes", "Memory of the shard's customer index, and its limit")
                .labelNames("shard", "kind")
                .register(current);
        Gauge debt = createGauge("domicile_background_debt", "0 if the work is on time, and 1 if it no longer pauses")
                .labelNames("shard", "work")
                .register(current);
        Gauge slow = createGauge("domicile_shard_slow", "1 while the shard avoids leading groups because it is slow")
                .labelNames("shard")
                .register(current);
        Gauge utilization = createGauge(
                        "domicile_shard_utilization", "Share of the shard's capacity that its load takes")
                .labelNames("shard")
                .register(current);
        Gauge queueDelay = createGauge(
                        "domicile_shard_queue_delay_seconds", "Longest wait of a request for the shard's loop")
                .labelNames("shard")
                .register(current);
        Gauge backupLag = createGauge(
                        "domicile_backup_lag_seconds", "Age of the oldest restore point of the backup agents")
                .labelNames("shard")
                .register(current);
        Counter events = Counter.builder()
                .name("domicile_shard_events_total")
                .help("Events since the process started")
                .labelNames("shard", "event")
                .withoutExemplars()
                .register(current);
        CostMetrics costs = new CostMetrics(current, nodeCosts);
        for (int index = 0; index < statuses.size(); index++) {
            String shard = Integer.toString(index);
            up.labelValues(shard).set(statuses.get(index).isPresent() ? 1 : 0);
            statuses.get(index).ifPresent(status -> {
                costs.addShard(shard, status.getCosts());
                groups.initLabelValues(shard, "leading");
                groups.initLabelValues(shard, "following");
                groups.initLabelValues(shard, "behind");
                groups.initLabelValues(shard, "leaderless");
                groups.initLabelValues(shard, "recovering");
                status.getGroupsList()
                        .forEach(group -> groups.labelValues(shard, classifyGroup(group, status))
                                .inc());
                customers.labelValues(shard).set((double) status.getCustomerCount());
                moves.labelValues(shard).set(status.getMovingCustomerCount());
                moveAge.labelValues(shard).set((double) status.getOldestMoveAgeMillis() / 1e3);
                quarantined.labelValues(shard).set(status.getQuarantinedCustomerCount());
                damaged.labelValues(shard).set(status.getDamagedCustomerCount());
                storage.labelValues(shard, "store").set((double) status.getStoredBytes());
                storage.labelValues(shard, "live").set((double) status.getLiveBytes());
                storage.labelValues(shard, "log").set((double) status.getLogBytes());
                storage.labelValues(shard, "unsaved").set((double) status.getUnsavedBytes());
                indexMemory.labelValues(shard, "used").set((double) status.getIndexBytes());
                indexMemory.labelValues(shard, "limit").set((double) status.getIndexLimitBytes());
                backupLag
                        .labelValues(shard)
                        .set(status.getBackupsList().stream()
                                .mapToDouble(NodeMetrics::measureLag)
                                .max()
                                .orElse(0));
                slow.labelValues(shard).set(status.getSlow() ? 1 : 0);
                utilization.labelValues(shard).set(status.getUtilizationPercent() / 100.0);
                queueDelay.labelValues(shard).set((double) status.getQueueDelayMillis() / 1e3);
                debt.labelValues(shard, "checkpoint").set(status.getCheckpointDebt());
                debt.labelValues(shard, "cleaning").set(status.getCleaningDebt());
                status.getCountersMap()
                        .forEach(
                                (name, count) -> events.labelValues(shard, name).inc(count));
            });
        }
        return current.scrape();
    }

    private static double measureLag(BackupReport report) {
        return report.getRestorePoint() == 0
                ? Double.POSITIVE_INFINITY
                : HybridTimes.measureAgeSeconds(report.getRestorePoint(), Instant.now());
    }

    private static void measureMemory(GaugeWithCallback.Callback callback) {
        MemoryUsage heap = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage();
        callback.call((double) heap.getUsed(), "heap_used");
        callback.call((double) heap.getCommitted(), "heap_committed");
        callback.call((double) heap.getMax(), "heap_max");
        try (Stream<String> lines = Files.lines(Path.of("/proc/self/status"), StandardCharsets.ISO_8859_1)) {
            lines.filter(line -> line.startsWith("VmRSS:"))
                    .forEach(line -> callback.call(1024 * Double.parseDouble(line.replaceAll("\\D", "")), "resident"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private String classifyGroup(GroupStatus group, ShardStatus status) {
        if (group.getRecovering()
                || group.getReconciling()
                || Incarnations.isPending(status.getRecovery().getSearch())) {
            return "recovering";
        } else if (!group.hasLeaderRegion()) {
            return "leaderless";
        } else if (group.getLeaderRegion() == regionIndex) {
            return "leading";
        }
        return group.getCaughtUp() ? "following" : "behind";
    }

    private static Gauge.Builder createGauge(String name, String help) {
        return Gauge.builder().name(name).help(help).withoutExemplars();
    }

    private static Histogram.Builder createHistogram(String name, String help) {
        return Histogram.builder()
                .name(name)
                .help(help)
                .classicOnly()
                .classicUpperBounds(LATENCY_BUCKETS_SECONDS)
                .withoutExemplars();
    }
}
