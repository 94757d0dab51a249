package io.domicile.bench.load;

import io.domicile.bench.report.BenchReport;
import io.domicile.bench.workload.ScaleFigure;
import io.domicile.client.ShardReport;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.ShardStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The nodes of one resume or restart. They first catch up, and are live once they lead their regions' groups again. */
final class NodeRecovery {
    private static final String MERGE_COUNTER = "merges_finished";
    private static final String COPY_COUNTER = "copy_bytes_received";

    private final FaultRunner.Target target;
    private final Start start;
    private final double limitSeconds;
    private final int catalogPartition;
    private @Nullable Double catchUpSeconds;
    private @Nullable Double liveSeconds;
    private final Map<String, Double> answerSecondsByNode = new HashMap<>();
    private final Map<String, Double> caughtUpSecondsByNode = new HashMap<>();
    private final Map<String, Double> liveSecondsByNode = new HashMap<>();
    private boolean isCaughtUp;
    private double quorumSeconds = Double.NaN;
    private double rebuildSeconds = Double.NaN;
    private List<ShardStatus> caughtUpStatuses = List.of();

    /**
     * How the recovery began.
     *
     * @param stepNanos when the resume or restart was requested
     * @param runningNanos when the nodes ran and listened
     * @param isRebuild all nodes have empty disks
     * @param earlierReports statuses from before the fault, if the processes have survived it
     */
    record Start(
            long stepNanos,
            long runningNanos,
            boolean isRebuild,
            boolean restoresQuorum,
            List<ShardReport> earlierReports) {}

    private record GroupId(int partition, int home) {}

    NodeRecovery(FaultRunner.Target target, Start start, double limitSeconds, int catalogPartition) {
        this.target = target;
        this.start = start;
        this.limitSeconds = limitSeconds;
        this.catalogPartition = catalogPartition;
    }

    FaultRunner.Target getTarget() {
        return target;
    }

    boolean isCaughtUp() {
        return isCaughtUp;
    }

    boolean isLive() {
        return liveSeconds != null;
    }

    /** Returns null until the nodes have caught up or have exceeded the limit. */
    BenchReport.@Nullable CatchUp getResult() {
        if (catchUpSeconds == null) {
            return null;
        }
        Map<String, BenchReport.NodeReturn> nodes = new TreeMap<>();
        for (String node : target.nodeRegions().keySet()) {
            nodes.put(
                    node,
                    new BenchReport.NodeReturn(
                            answerSecondsByNode.get(node),
                            caughtUpSecondsByNode.get(node),
                            liveSecondsByNode.get(node)));
        }
        return new BenchReport.CatchUp(target.name(), catchUpSeconds, isCaughtUp, liveSeconds, nodes);
    }

    /** Advances by the {@code reports} of all shards of the jurisdiction, which arrived at {@code nowNanos}. */
    void addReports(List<ShardReport> reports, long nowNanos) {
        double seconds = (nowNanos - start.stepNanos()) / 1e9;
        List<ShardReport> ownReports = reports.stream()
                .filter(report -> target.nodeRegions().containsKey(report.nodeName()))
                .toList();
        recordNodeTimes(
                answerSecondsByNode, ownReports, report -> report.status().isPresent(), seconds);
        recordNodeTimes(caughtUpSecondsByNode, ownReports, NodeRecovery::hasCaughtUp, seconds);
        recordNodeTimes(liveSecondsByNode, ownReports, report -> isLedFromHome(report, reports), seconds);
        if (!isCaughtUp) {
            isCaughtUp = !ownReports.isEmpty() && ownReports.stream().allMatch(NodeRecovery::hasCaughtUp);
            if (isCaughtUp || seconds > limitSeconds) {
                catchUpSeconds = seconds;
            }
            if (isCaughtUp) {
                rebuildSeconds = (nowNanos - start.runningNanos()) / 1e9;
                caughtUpStatuses = ownReports.stream()
                        .flatMap(report -> report.status().stream())
                        .toList();
            }
        }
        if (awaitsQuorum() && hasLeadersForAllGroups(reports)) {
            quorumSeconds = seconds;
        }
        if (isCaughtUp && !awaitsQuorum() && ownReports.stream().allMatch(report -> isLedFromHome(report, reports))) {
            liveSeconds = seconds;
        }
    }

    void recordFigures(Map<ScaleFigure, Double> figures) {
        if (start.restoresQuorum()) {
            ScaleFigure.QUORUM_RECOVERY_SECONDS.recordWorst(figures, quorumSeconds);
        }
        if (start.isRebuild()) {
            ScaleFigure.REBUILD_CUSTOMERS_PER_SECOND.recordWorst(
                    figures, sumStatuses(ShardStatus::getCustomerCount) / rebuildSeconds);
            ScaleFigure.REBUILD_MEGABYTES_PER_SECOND.recordWorst(
                    figures,
                    sumStatuses(status -> status.getCountersOrDefault(COPY_COUNTER, 0)) / 1e6 / rebuildSeconds);
        }
        long earlierMergeCount = start.earlierReports().stream()
                .filter(report -> target.nodeRegions().containsKey(report.nodeName()))
                .flatMap(report -> report.status().stream())
                .mapToLong(status -> status.getCountersOrDefault(MERGE_COUNTER, 0))
                .sum();
        double mergeCount = sumStatuses(status -> status.getCountersOrDefault(MERGE_COUNTER, 0)) - earlierMergeCount;
        figures.merge(ScaleFigure.MERGES, Math.max(0, mergeCount), Math::max);
    }

    /** Keeps the first time at which all shards of a node met {@code condition}. */
    private static void recordNodeTimes(
            Map<String, Double> secondsByNode,
            List<ShardReport> reports,
            Predicate<ShardReport> condition,
            double seconds) {
        reports.stream().collect(Collectors.groupingBy(ShardReport::nodeName)).forEach((node, shards) -> {
            if (shards.stream().allMatch(condition)) {
                secondsByNode.putIfAbsent(node, seconds);
            }
        });
    }

    private double sumStatuses(ToDoubleFunction<ShardStatus> figure) {
        return caughtUpStatuses.stream().mapToDouble(figure).sum();
    }

    private boolean awaitsQuorum() {
        return start.restoresQuorum() && Double.isNaN(quorumSeconds);
    }

    private boolean hasLeadersForAllGroups(List<ShardReport> reports) {
        long ledGroupCount = reports.stream()
                .flatMap(NodeRecovery::listGroups)
                .filter(group -> group.getLeading() && group.getCaughtUp() && group.getPartition() != catalogPartition)
                .map(group -> new GroupId(group.getPartition(), group.getHome()))
                .distinct()
                .count();
        return ledGroupCount == (long) catalogPartition * Topology.REGION_COUNT;
    }

    private static boolean hasCaughtUp(ShardReport report) {
        return report.status().isPresent()
                && listGroups(report).allMatch(group -> group.getCaughtUp() && !group.getRecovering());
    }

    /** While a replica moves, another node of the region can be the one that leads. */
    private boolean isLedFromHome(ShardReport report, List<ShardReport> allReports) {
        int home = Objects.requireNonNull(target.nodeRegions().get(report.nodeName())) % Topology.REGION_COUNT;
        Set<GroupId> ledGroups = allReports.stream()
                .filter(other -> other.region().equals(report.region()))
                .flatMap(NodeRecovery::listGroups)
                .filter(GroupStatus::getLeading)
                .map(group -> new GroupId(group.getPartition(), group.getHome()))
                .collect(Collectors.toSet());
        return report.status().isPresent()
                && listGroups(report)
                        .filter(group -> group.getPartition() != catalogPartition)
                        .allMatch(group -> ledGroups.contains(new GroupId(group.getPartition(), home)));
    }

    private static Stream<GroupStatus> listGroups(ShardReport report) {
        return report.status().stream().flatMap(status -> status.getGroupsList().stream());
    }
}
