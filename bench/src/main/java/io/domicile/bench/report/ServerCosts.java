package io.domicile.bench.report;

import io.domicile.client.ShardReport;
import io.domicile.protocol.wire.NodeCosts;
import io.domicile.protocol.wire.ShardCosts;
import io.domicile.protocol.wire.ShardStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What the measured time cost the nodes, by their own metrics. docs/benchmark.md describes the fields.
 *
 * @param jurisdictions those whose nodes all ran throughout; a restart loses a node's counters
 */
public record ServerCosts(
        List<String> jurisdictions,
        double readMicros,
        double writeMicros,
        double cycleMicros,
        double cyclesPerSecond,
        double allocatedBytesPerOperation,
        double commitP50Millis,
        double commitP99Millis,
        double deviceWritesPerSecond,
        double readBytesPerSecond,
        double shardWaitCores,
        double waitCores) {

    /** The reports of all shards at one time, by jurisdiction. */
    public record Snapshot(long nanos, Map<String, List<ShardReport>> reports) {}

    private record Interval(int shardIndex, ShardStatus start, ShardStatus end) {}

    /** Returns null if every jurisdiction has a node that restarted or did not answer. */
    public static @Nullable ServerCosts computeCosts(Snapshot start, Snapshot end) {
        List<String> jurisdictions = new ArrayList<>();
        List<Interval> shards = new ArrayList<>();
        end.reports().forEach((name, reports) -> {
            List<Interval> intervals = pairReports(start.reports().getOrDefault(name, List.of()), reports);
            if (intervals.size() == reports.size()) {
                jurisdictions.add(name);
                shards.addAll(intervals);
            }
        });
        if (shards.isEmpty()) {
            return null;
        }
        double nanos = (double) Math.max(1, end.nanos() - start.nanos());
        double seconds = nanos / 1e9;
        double readCount = Math.max(1, sumShards(shards, ShardCosts::getReadCount));
        double writeCount = Math.max(1, sumShards(shards, ShardCosts::getWriteCount));
        double cycleCount = Math.max(1, sumShards(shards, ShardCosts::getCycleCount));
        double readNanos = sumShards(shards, ShardCosts::getReadCpuNanos);
        double writeNanos = sumShards(shards, ShardCosts::getWriteCpuNanos);
        return new ServerCosts(
                jurisdictions,
                readNanos / 1e3 / readCount,
                writeNanos / 1e3 / writeCount,
                Math.max(0, sumShards(shards, ShardCosts::getTotalCpuNanos) - readNanos - writeNanos)
                        / 1e3
                        / cycleCount,
                cycleCount / shards.size() / seconds,
                streamNodes(shards, NodeCosts::getAllocatedBytes).sum() / (readCount + writeCount),
                findCommitMillis(shards, 0.5),
                findCommitMillis(shards, 0.99),
                streamNodes(shards, NodeCosts::getDeviceWriteCount).max().orElse(0) / seconds,
                streamNodes(shards, NodeCosts::getReadBytes).sum() / seconds,
                sumShards(shards, ShardCosts::getCoreWaitNanos) / nanos,
                streamNodes(shards, NodeCosts::getCoreWaitNanos).sum() / nanos);
    }

    String formatText() {
        return String.format(
                Locale.ROOT,
                "Shard time in %s: %.1f µs per read, %.1f µs per write, %.0f µs per cycle, %,.0f cycles/s%n"
                        + "Their nodes: %,.0f bytes allocated per operation; commit p50 %s ms, p99 %s ms; %,.0f device writes/s; %.1f MB/s read%n"
                        + "Waiting for a core: %.2f cores, of which shards %.2f",
                String.join(", ", jurisdictions),
                readMicros,
                writeMicros,
                cycleMicros,
                cyclesPerSecond,
                allocatedBytesPerOperation,
                commitP50Millis,
                commitP99Millis,
                deviceWritesPerSecond,
                readBytesPerSecond / 1e6,
                waitCores,
                shardWaitCores);
    }

    private static List<Interval> pairReports(List<ShardReport> starts, List<ShardReport> ends) {
        List<Interval> intervals = new ArrayList<>();
        for (int index = 0; index < Math.min(starts.size(), ends.size()); index++) {
            ShardStatus start = starts.get(index).status().orElse(null);
            ShardStatus end = ends.get(index).status().orElse(null);
            if (start != null
                    && end != null
                    && start.getNodeCosts().getStartedAtMillis()
                            == end.getNodeCosts().getStartedAtMillis()) {
                intervals.add(new Interval(ends.get(index).shardIndex(), start, end));
            }
        }
        return intervals;
    }

    private static double sumShards(List<Interval> shards, ToLongFunction<ShardCosts> counter) {
        return (double) shards.stream()
                .mapToLong(shard ->
                        counter.applyAsLong(shard.end.getCosts()) - counter.applyAsLong(shard.start.getCosts()))
                .sum();
    }

    private static DoubleStream streamNodes(List<Interval> shards, ToLongFunction<NodeCosts> counter) {
        return shards.stream()
                .filter(shard -> shard.shardIndex == 0)
                .mapToLong(shard ->
                        counter.applyAsLong(shard.end.getNodeCosts()) - counter.applyAsLong(shard.start.getNodeCosts()))
                .asDoubleStream();
    }

    /** Returns the upper bound of the bucket that holds {@code quantile}. */
    private static double findCommitMillis(List<Interval> shards, double quantile) {
        List<Long> boundsMicros = shards.getFirst().end.getCosts().getCommitBoundsMicrosList();
        double[] counts = IntStream.range(0, boundsMicros.size())
                .mapToDouble(index -> sumShards(shards, costs -> costs.getCommitCounts(index)))
                .toArray();
        double remainingCount = DoubleStream.of(counts).sum() * quantile;
        long boundMicros = 0;
        for (int index = 0; remainingCount > 0; index++) {
            remainingCount -= counts[index];
            boundMicros = boundsMicros.get(index);
        }
        return boundMicros / 1e3;
    }
}
