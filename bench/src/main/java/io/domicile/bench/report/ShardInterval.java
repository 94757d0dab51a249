package io.domicile.bench.report;

import io.domicile.bench.workload.ScaleFigure;
import io.domicile.client.ShardReport;
import io.domicile.protocol.wire.ShardStatus;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The statuses of a shard around the measured time. {@code start} is empty if its process is newer. */
public record ShardInterval(String name, ShardStatus start, ShardStatus end) {
    /** Adds the figures that follow from the counters of the shards that answered in the last of {@code snapshots}. */
    public static void recordFigures(List<ServerCosts.Snapshot> snapshots, Map<ScaleFigure, Double> figures) {
        listObservedIntervals(snapshots)
                .forEach(shard -> ScaleFigure.LOOP_STEP_MILLIS.recordWorst(figures, shard.findLongestStepMillis()));
        List<ShardInterval> shards = listIntervals(snapshots.getFirst(), snapshots.getLast());
        double servedCount = sumIncreases(shards, "operations_served");
        ScaleFigure.EXTRA_REQUESTS_PER_OPERATION.recordWorst(
                figures, sumIncreases(shards, "requests") / servedCount - 1);
    }

    /** Returns a note that names the step of {@link ScaleFigure#LOOP_STEP_MILLIS}, if its node reports names. */
    public static Optional<String> describeLongestStep(List<ServerCosts.Snapshot> snapshots) {
        return listObservedIntervals(snapshots)
                .max(Comparator.comparingDouble(ShardInterval::findLongestStepMillis))
                .flatMap(ShardInterval::describeLongestStep);
    }

    /** Each interval starts at the first snapshot of the shard's last process, so it omits the steps of a start. */
    private static Stream<ShardInterval> listObservedIntervals(List<ServerCosts.Snapshot> snapshots) {
        Map<String, ShardInterval> intervals = new LinkedHashMap<>();
        snapshots.stream()
                .flatMap(snapshot -> listIntervals(snapshot, snapshots.getLast()).stream())
                .filter(interval -> interval.start.hasNodeCosts())
                .forEach(interval -> intervals.putIfAbsent(interval.name, interval));
        return intervals.values().stream();
    }

    static List<ShardInterval> listIntervals(ServerCosts.Snapshot start, ServerCosts.Snapshot end) {
        return streamReports(end)
                .map(report -> new ShardInterval(
                        "shard " + report.shardIndex() + " of " + report.nodeName(),
                        findStatusOfSameProcess(start, report),
                        report.status().orElseThrow()))
                .toList();
    }

    private Optional<String> describeLongestStep() {
        int bucket = findLongestStepBucket();
        return bucket < 0 || bucket >= end.getCosts().getLastStepNamesCount()
                ? Optional.empty()
                : Optional.of(
                        "The longest step of a loop was '" + end.getCosts().getLastStepNames(bucket) + "' on " + name
                                + ", with at most " + findLongestStepMillis() + " ms of CPU time.");
    }

    private double findLongestStepMillis() {
        int bucket = findLongestStepBucket();
        return bucket < 0 ? 0 : end.getCosts().getStepBoundsMicros(bucket) / 1e3;
    }

    /** Returns -1 if no step has ended in the interval. */
    private int findLongestStepBucket() {
        List<Long> startCounts = start.getCosts().getStepCpuCountsList();
        for (int index = end.getCosts().getStepCpuCountsCount() - 1; index >= 0; index--) {
            if (end.getCosts().getStepCpuCounts(index) > (startCounts.isEmpty() ? 0 : startCounts.get(index))) {
                return index;
            }
        }
        return -1;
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
