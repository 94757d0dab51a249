package io.domicile.bench.load;

import io.domicile.bench.BenchCluster;
import io.domicile.bench.FaultAction;
import io.domicile.bench.ProgressListener;
import io.domicile.bench.report.BenchReport;
import io.domicile.bench.workload.Workload;
import io.domicile.client.DomicileClient;
import io.domicile.client.ShardReport;
import io.domicile.protocol.Topology;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Plays the fault timeline on one thread. A region is down from a fault until all its nodes have caught up. */
final class FaultRunner {
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final BenchCluster cluster;
    private final RunContext context;
    private final RunClock clock;
    private final ElectionAudit elections;
    private final ProgressListener progress;

    /** The region of each node that is stopped or catching up. */
    private final Map<String, Integer> downNodes = new HashMap<>();

    /** The action that brings back each paused or killed node. */
    private final Map<String, FaultAction> stoppedNodes = new LinkedHashMap<>();

    private final List<Recovery> recoveries = new ArrayList<>();
    private final List<BenchReport.FaultStep> steps = new ArrayList<>();
    private final List<BenchReport.CatchUp> catchUps = new ArrayList<>();

    /** The nodes of one resume or restart, and the outstanding query of their status. */
    private static final class Recovery {
        private final Target target;
        private final long startNanos;
        private CompletableFuture<List<ShardReport>> reports;

        Recovery(Target target, long startNanos, CompletableFuture<List<ShardReport>> reports) {
            this.target = target;
            this.startNanos = startNanos;
            this.reports = reports;
        }
    }

    /** A node, region or jurisdiction, with the region of each of its nodes. */
    record Target(String name, int jurisdiction, Map<String, Integer> nodeRegions) {
        static Target resolve(Topology topology, String name) {
            Map<String, Integer> nodeRegions = new HashMap<>();
            List<Topology.Location> locations = topology.listRegions();
            for (int region = 0; region < locations.size(); region++) {
                Topology.Location location = locations.get(region);
                for (Topology.Node node : location.getRegion().nodes()) {
                    if (Set.of(
                                    node.name(),
                                    location.getRegion().name(),
                                    location.jurisdiction().name())
                            .contains(name)) {
                        nodeRegions.put(node.name(), region);
                    }
                }
            }
            if (nodeRegions.isEmpty()) {
                throw new IllegalArgumentException(
                        "fault target '" + name + "' is not a node, region or jurisdiction of the cluster");
            }
            return new Target(
                    name,
                    RegionMap.getJurisdiction(nodeRegions.values().iterator().next()),
                    nodeRegions);
        }
    }

    FaultRunner(BenchCluster cluster, RunContext context, ElectionAudit elections, ProgressListener progress) {
        this.cluster = cluster;
        this.context = context;
        this.elections = elections;
        this.progress = progress;
        clock = context.clock();
    }

    /** Plays the timeline, brings back what it left stopped, and returns once every catch-up has ended. */
    void playTimeline() throws IOException, InterruptedException {
        // The first status loads protobuf descriptors on the I/O threads for about 100 ms, which belongs in the
        // warm-up.
        requestAllReports().forEach(CompletableFuture::join);
        clock.sleepUntil(0);
        List<CompletableFuture<List<ShardReport>>> reports = requestAllReports();
        for (int jurisdiction = 0; jurisdiction < reports.size(); jurisdiction++) {
            elections.openInterval(jurisdiction, reports.get(jurisdiction).join());
        }
        for (Workload.Fault fault : context.workload().faults()) {
            pollRecoveriesUntil(RunClock.toNanos(fault.atSeconds()));
            applyFault(fault.action(), fault.target());
        }
        pollRecoveriesUntil(RunClock.toNanos(context.workload().durationSeconds()));
        for (Map.Entry<String, FaultAction> node : new LinkedHashMap<>(stoppedNodes).entrySet()) {
            applyFault(node.getValue(), node.getKey());
        }
        while (!recoveries.isEmpty()) {
            pollRecoveriesUntil(clock.getNanos() + POLL_NANOS);
        }
    }

    /** Ends the last fault-free interval of each jurisdiction. */
    void closeIntervals() {
        List<CompletableFuture<List<ShardReport>>> reports = requestAllReports();
        for (int jurisdiction = 0; jurisdiction < reports.size(); jurisdiction++) {
            elections.closeInterval(jurisdiction, reports.get(jurisdiction).join());
        }
    }

    /** Brings back the nodes that an interrupted timeline left stopped. Call it after the thread has ended. */
    void restoreNodes() throws IOException, InterruptedException {
        for (Map.Entry<String, FaultAction> node : stoppedNodes.entrySet()) {
            cluster.injectFault(node.getValue(), node.getKey());
        }
        stoppedNodes.clear();
    }

    List<BenchReport.FaultStep> getSteps() {
        return List.copyOf(steps);
    }

    List<BenchReport.CatchUp> getCatchUps() {
        return List.copyOf(catchUps);
    }

    private void applyFault(FaultAction action, String targetName) throws IOException, InterruptedException {
        Target target = Target.resolve(cluster.getTopology(), targetName);
        Set<String> nodes = target.nodeRegions().keySet();
        if (action != FaultAction.RESUME && !stoppedNodes.keySet().containsAll(nodes)) {
            beginLoss(target);
        }
        if (action != FaultAction.RESUME) {
            // Recorded first, so that a node is restored even if the injection is interrupted.
            FaultAction undo = action == FaultAction.PAUSE ? FaultAction.RESUME : FaultAction.RESTART;
            nodes.forEach(
                    node -> stoppedNodes.merge(node, undo, (old, next) -> old == FaultAction.RESTART ? old : next));
        }
        long startNanos = clock.getNanos();
        steps.add(new BenchReport.FaultStep(startNanos / 1e9, action, targetName));
        progress.reportProgress("fault: " + action.name().toLowerCase(Locale.ROOT) + " " + targetName);
        cluster.injectFault(action, targetName);
        if (action == FaultAction.RESTART || action == FaultAction.RESUME) {
            stoppedNodes
                    .entrySet()
                    .removeIf(node -> nodes.contains(node.getKey())
                            && (action == FaultAction.RESTART || node.getValue() == action));
            if (nodes.stream().anyMatch(downNodes::containsKey)) {
                recoveries.add(new Recovery(target, startNanos, requestReports(target.jurisdiction())));
            }
        }
    }

    private void beginLoss(Target target) {
        if (context.regions().isHealthySince(target.jurisdiction(), clock.getNanos())) {
            elections.closeInterval(
                    target.jurisdiction(), requestReports(target.jurisdiction()).join());
        }
        // A catch-up that a new fault interrupts is not judged. The next one covers its nodes.
        recoveries.removeIf(recovery -> target.nodeRegions()
                .keySet()
                .containsAll(recovery.target.nodeRegions().keySet()));
        downNodes.putAll(target.nodeRegions());
        context.regions().noteLoss(target.jurisdiction(), clock.getNanos());
        context.regions().setDownRegions(Set.copyOf(downNodes.values()));
    }

    private void pollRecoveriesUntil(long endNanos) throws InterruptedException {
        while (clock.getNanos() < endNanos) {
            clock.sleepUntil(Math.min(endNanos, clock.getNanos() + POLL_NANOS));
            recoveries.removeIf(this::pollRecovery);
        }
    }

    /** Returns whether the recovery has ended, by catching up or by exceeding its limit. */
    private boolean pollRecovery(Recovery recovery) {
        if (!recovery.reports.isDone()) {
            return false;
        }
        Target target = recovery.target;
        Set<String> nodes = target.nodeRegions().keySet().stream()
                .filter(node -> !stoppedNodes.containsKey(node))
                .collect(Collectors.toSet());
        List<ShardReport> reports = recovery.reports.join();
        double seconds = (clock.getNanos() - recovery.startNanos) / 1e9;
        boolean isCaughtUp = reports.stream()
                .filter(report -> nodes.contains(report.nodeName()))
                .allMatch(FaultRunner::isCaughtUp);
        if (!isCaughtUp && seconds <= context.workload().limits().catchUpSeconds()) {
            recovery.reports = requestReports(target.jurisdiction());
            return false;
        }
        catchUps.add(new BenchReport.CatchUp(target.name(), seconds, isCaughtUp));
        progress.reportProgress(String.format(
                Locale.ROOT, "%s has %scaught up after %.1f s", target.name(), isCaughtUp ? "" : "not ", seconds));
        if (isCaughtUp) {
            downNodes.keySet().removeAll(nodes);
            context.regions().setDownRegions(Set.copyOf(downNodes.values()));
            if (downNodes.values().stream()
                    .noneMatch(region -> RegionMap.getJurisdiction(region) == target.jurisdiction())) {
                context.regions().noteRecovery(target.jurisdiction(), clock.getNanos());
                elections.openInterval(target.jurisdiction(), reports);
            }
        }
        return true;
    }

    private static boolean isCaughtUp(ShardReport report) {
        return report.status()
                .filter(status -> status.getGroupsList().stream()
                        .allMatch(group -> group.getCaughtUp() && !group.getRecovering()))
                .isPresent();
    }

    private CompletableFuture<List<ShardReport>> requestReports(int jurisdiction) {
        DomicileClient client = context.clients().getLiveAdminClient(jurisdiction, 0);
        // A client learns of a removal only from a redirect, and would report the removed node as unreachable.
        client.updateTopology(cluster.getTopology());
        return client.getShardReports();
    }

    private List<CompletableFuture<List<ShardReport>>> requestAllReports() {
        return IntStream.range(0, context.regions().getJurisdictionNames().size())
                .mapToObj(this::requestReports)
                .toList();
    }
}
