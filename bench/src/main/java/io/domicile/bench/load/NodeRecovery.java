package io.domicile.bench.load;

import io.domicile.bench.report.BenchReport;
import io.domicile.client.ShardReport;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.GroupStatus;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The nodes of one resume or restart. They first catch up, and are live once they lead their regions' groups again. */
final class NodeRecovery {
    private final FaultRunner.Target target;
    private final long startNanos;
    private final double limitSeconds;
    private final int catalogPartition;
    private @Nullable Double catchUpSeconds;
    private @Nullable Double liveSeconds;
    private boolean isCaughtUp;

    private record GroupId(int partition, int home) {}

    NodeRecovery(FaultRunner.Target target, long startNanos, double limitSeconds, int catalogPartition) {
        this.target = target;
        this.startNanos = startNanos;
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
        return catchUpSeconds == null
                ? null
                : new BenchReport.CatchUp(target.name(), catchUpSeconds, isCaughtUp, liveSeconds);
    }

    /** Advances by the {@code reports} of all shards of the jurisdiction, which arrived at {@code nowNanos}. */
    void addReports(List<ShardReport> reports, long nowNanos) {
        double seconds = (nowNanos - startNanos) / 1e9;
        List<ShardReport> ownReports = reports.stream()
                .filter(report -> target.nodeRegions().containsKey(report.nodeName()))
                .toList();
        if (!isCaughtUp) {
            isCaughtUp = !ownReports.isEmpty() && ownReports.stream().allMatch(NodeRecovery::hasCaughtUp);
            if (isCaughtUp || seconds > limitSeconds) {
                catchUpSeconds = seconds;
            }
        }
        if (isCaughtUp && ownReports.stream().allMatch(report -> isLedFromHome(report, reports))) {
            liveSeconds = seconds;
        }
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
