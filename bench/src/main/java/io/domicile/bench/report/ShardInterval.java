package io.domicile.bench.report;

import io.domicile.bench.workload.ScaleFigure;
import io.domicile.client.ShardReport;
import io.domicile.protocol.wire.ShardStatus;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The statuses of a shard around the measured time. {@code start} is empty if its process is newer. */
public record ShardInterval(ShardStatus start, ShardStatus end) {
    /** Adds the figures that follow from the counters of the shards that answered at {@code end}. */
    public static void recordFigures(
            ServerCosts.Snapshot start, ServerCosts.Snapshot end, Map<ScaleFigure, Double> figures) {
        List<ShardInterval> shards = listIntervals(start, end);
        shards.forEach(shard -> ScaleFigure.LOOP_STEP_MILLIS.recordWorst(figures, shard.findLongestStepMillis()));
        double servedCount = sumIncreases(shards, "operations_served");
        ScaleFigure.EXTRA_REQUESTS_PER_OPERATION.recordWorst(
                figures, sumIncreases(shards, "requests") / servedCount - 1);
    }

    static List<ShardInterval> listIntervals(ServerCosts.Snapshot start, ServerCosts.Snapshot end) {
        return streamReports(end)
                .map(report -> new ShardInterval(
                        findStatusOfSameProcess(start, report), report.status().orElseThrow()))
                .toList();
    }

    private double findLongestStepMillis() {
        List<Long> startCounts = start.getCosts().getStepCpuCountsList();
        for (int index = end.getCosts().getStepCpuCountsCount() - 1; index >= 0; index--) {
            if (end.getCosts().getStepCpuCounts(index) > (startCounts.isEmpty() ? 0 : startCounts.get(index))) {
                return end.getCosts().getStepBoundsMicros(index) / 1e3;
            }
        }
        return 0;
    }

    private static double sumIncreases(List<ShardInterval> shards, String counter) {
        return (double) shards.stream()
                .mapToLong(shard ->
                        shard.end.getCountersOrDefault(counter, 0) - shard.start.getCountersOrDefault(counter, 0))
                .sum();
    }

    private static ShardStatus findStatusOfSameProcess(ServerCosts.Snapshot snapshot, ShardReport shard) {
        long startedAtMillis = shard.status().orElseThrow().getNodeCosts().getStartedAtMillis();
        return streamReports(snapshot)
                .filter(report ->
                        report.nodeName().equals(shard.nodeName()) && report.shardIndex() == shard.shardIndex())
                .map(report -> report.status().orElseThrow())
                .filter(status -> status.getNodeCosts().getStartedAtMillis() == startedAtMillis)
                .findFirst()
                .orElse(ShardStatus.getDefaultInstance());
    }

    private static Stream<ShardReport> streamReports(ServerCosts.Snapshot snapshot) {
        return snapshot.reports().values().stream()
                .flatMap(List::stream)
                .filter(report -> report.status().isPresent());
    }
}
