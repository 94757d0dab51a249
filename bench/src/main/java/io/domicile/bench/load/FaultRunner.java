package io.domicile.bench.load;

import io.domicile.bench.BenchCluster;
import io.domicile.bench.FaultAction;
import io.domicile.bench.ProgressListener;
import io.domicile.bench.report.BenchReport;
import io.domicile.bench.workload.ScaleFigure;
import io.domicile.bench.workload.Workload;
import io.domicile.client.ShardReport;
import io.domicile.protocol.Topology;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Plays the fault timeline on one thread, and records its effects on the clients, the floor and the pass rules. */
final class FaultRunner {
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** For this long, a loss suspends the latency limits. It explains elections as long, as does a returning quorum. */
    private static final long LOSS_GRACE_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** How long a second fault waits for the counters of the running nodes. A silent node never sends its own. */
    private static final long SNAPSHOT_TIMEOUT_MILLIS = 250;

    /** The time within which the operator applies an external step. Clients must not learn of it earlier. */
    private static final long EXTERNAL_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** An external fault does not wait for the counters that precede it, so they are requested this much earlier. */
    private static final long EXTERNAL_SNAPSHOT_LEAD_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long NEVER = Long.MAX_VALUE;

    private final BenchCluster cluster;
    private final RunContext context;
    private final RunClock clock;
    private final FaultHistory history;
    private final ProgressListener progress;
    private final ElectionAudit elections = new ElectionAudit();

    /** The action that brings back each paused or killed node. */
    private final Map<String, FaultAction> stoppedNodes = new LinkedHashMap<>();

    /** The region of each node that is stopped or has not caught up. */
    private final Map<String, Integer> laggingNodes = new HashMap<>();

    /** The region of each node that has not led its groups since its fault. */
    private final Map<String, Integer> downNodes = new HashMap<>();

    /** The nodes that are paused periodically. */
    private final Set<String> throttledNodes = new HashSet<>();

    /** The region of each node that is throttled, or has not led its groups since. */
    private final Map<String, Integer> slowNodes = new HashMap<>();

    /** The nodes that have not restarted since they lost their disks. */
    private final Set<String> wipedNodes = new HashSet<>();

    /** The latest addition or drain of each region. */
    private final Map<Integer, Rebalance> latestRebalances = new HashMap<>();

    /** For each jurisdiction in which a fault explains elections, the time at which that ends. */
    private final Map<Integer, Long> electionGraceEndNanos = new HashMap<>();

    /** The outstanding status query of each recovery whose nodes are not live yet. */
    private final Map<NodeRecovery, CompletableFuture<List<ShardReport>>> recoveryQueries = new LinkedHashMap<>();

    private final List<NodeRecovery> recoveries = new ArrayList<>();
    private final List<Rebalance> rebalances = new ArrayList<>();
    private final List<BenchReport.FaultStep> steps = new ArrayList<>();

    /** The statuses before each jurisdiction's latest loss. */
    private final Map<Integer, CompletableFuture<List<ShardReport>>> lossSnapshots = new HashMap<>();

    /** The scheduled time of the current step. */
    private long stepNanos;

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

        /** Throws {@link IllegalArgumentException} unless the target of {@code fault} exists and suits its action. */
        static void requireValidTarget(Topology topology, Workload.Fault fault) {
            String name = resolve(topology, fault.target()).name();
            if (fault.action() == FaultAction.ADD_NODE
                    && topology.findRegion(name).isEmpty()) {
                throw new IllegalArgumentException("the target of add_node must be a region, not '" + name + "'");
            }
            if (fault.action() == FaultAction.DRAIN && topology.findNode(name).isEmpty()) {
                throw new IllegalArgumentException("the target of drain must be a node, not '" + name + "'");
            }
        }
    }

    FaultRunner(BenchCluster cluster, RunContext context, ProgressListener progress) {
        this.cluster = cluster;
        this.context = context;
        this.progress = progress;
        clock = context.clock();
        history = context.faults();
    }

    /** Plays the timeline, brings back what it left stopped, and returns once every catch-up has ended. */
    void playTimeline() throws IOException, InterruptedException {
        // The first status loads protobuf descriptors on the I/O threads for about 100 ms, which belongs in the
        // warm-up.
        listJurisdictions().mapToObj(this::requestReports).toList().forEach(CompletableFuture::join);
        clock.sleepUntil(0);
        listJurisdictions().forEach(this::beginElectionInterval);
        for (Workload.Fault fault : context.workload().faults()) {
            stepNanos = RunClock.toNanos(fault.atSeconds());
            Target target = Target.resolve(cluster.getTopology(), fault.target());
            if (cluster.hasExternalFaults() && isLoss(fault.action(), target)) {
                pollUntil(stepNanos - EXTERNAL_SNAPSHOT_LEAD_NANOS);
                var _ = requestLossSnapshot(target.jurisdiction());
                electionGraceEndNanos.put(target.jurisdiction(), NEVER);
            }
            pollUntil(stepNanos);
            applyFault(fault.action(), fault.target());
        }
        pollUntil(RunClock.toNanos(context.workload().durationSeconds()));
        stepNanos = clock.getNanos();
        for (Map.Entry<String, FaultAction> node : collectUndoActions().entrySet()) {
            applyFault(node.getValue(), node.getKey());
        }
        while (recoveryQueries.keySet().stream().anyMatch(recovery -> recovery.getResult() == null)) {
            pollUntil(clock.getNanos() + POLL_NANOS);
        }
    }

    /** Brings back the nodes that an interrupted timeline left stopped. Call it after the thread has ended. */
    void restoreNodes() throws IOException, InterruptedException {
        for (Map.Entry<String, FaultAction> node : collectUndoActions().entrySet()) {
            cluster.injectFault(node.getValue(), node.getKey());
        }
        stoppedNodes.clear();
        throttledNodes.clear();
    }

    /** Adds the figures of the recoveries and rebalances. Call it after the thread has ended. */
    void recordFigures(Map<ScaleFigure, Double> figures) {
        recoveries.forEach(recovery -> recovery.recordFigures(figures));
        rebalances.forEach(rebalance -> rebalance.recordFigure(figures));
    }

    /** Ends the count of elections. Call it after the thread has ended. */
    BenchReport.Faults summarizeFaults() {
        listJurisdictions().forEach(this::endElectionInterval);
        return new BenchReport.Faults(
                List.copyOf(steps),
                recoveries.stream()
                        .flatMap(recovery -> Stream.ofNullable(recovery.getResult()))
                        .toList(),
                elections.countElections());
    }

    private Map<String, FaultAction> collectUndoActions() {
        Map<String, FaultAction> actions = new LinkedHashMap<>(stoppedNodes);
        throttledNodes.forEach(node -> actions.putIfAbsent(node, FaultAction.RESUME));
        return actions;
    }

    private void applyFault(FaultAction action, String targetName) throws IOException, InterruptedException {
        Target target = Target.resolve(cluster.getTopology(), targetName);
        switch (action) {
            case SLOW -> throttleNodes(target);
            case ADD_NODE, DRAIN -> changeMembership(action, target);
            case PAUSE, RESUME, KILL, WIPE, RESTART -> stopOrStartNodes(action, target);
        }
    }

    private void injectStep(FaultAction action, Target target) throws IOException, InterruptedException {
        steps.add(new BenchReport.FaultStep(getStepStartNanos() / 1e9, action, target.name()));
        progress.reportProgress("fault: " + action.name().toLowerCase(Locale.ROOT) + " " + target.name());
        cluster.injectFault(action, target.name());
        if (cluster.hasExternalFaults()) {
            clock.sleepUntil(stepNanos + EXTERNAL_DELAY_NANOS);
        }
    }

    /** An external step does not wait for an earlier one of the same time. */
    private long getStepStartNanos() {
        return cluster.hasExternalFaults() ? stepNanos : clock.getNanos();
    }

    private boolean isLoss(FaultAction action, Target target) {
        return switch (action) {
            case PAUSE, KILL, WIPE, RESTART ->
                !stoppedNodes.keySet().containsAll(target.nodeRegions().keySet());
            case RESUME, SLOW, ADD_NODE, DRAIN -> false;
        };
    }

    /** A slow node is no loss: it suspends no limit, and explains no election. */
    private void throttleNodes(Target target) throws IOException, InterruptedException {
        if (!Collections.disjoint(stoppedNodes.keySet(), target.nodeRegions().keySet())) {
            throw new IOException("fault target '" + target.name() + "' has a stopped node, which cannot be slow");
        }
        throttledNodes.addAll(target.nodeRegions().keySet());
        slowNodes.putAll(target.nodeRegions());
        injectStep(FaultAction.SLOW, target);
        publishDownRegions();
    }

    private void changeMembership(FaultAction action, Target target) throws IOException, InterruptedException {
        int region = target.nodeRegions().values().iterator().next();
        rebalances.add(new Rebalance(action, region, clock.getNanos()));
        latestRebalances.put(region, rebalances.getLast());
        injectStep(action, target);
    }

    private void stopOrStartNodes(FaultAction action, Target target) throws IOException, InterruptedException {
        int jurisdiction = target.jurisdiction();
        Set<String> nodes = target.nodeRegions().keySet();
        boolean isReturn = action == FaultAction.RESTART || action == FaultAction.RESUME;
        if (isLoss(action, target)) {
            beginLoss(target);
        }
        if (action != FaultAction.RESUME) {
            // Recorded first, so that a node is restored even if the injection is interrupted.
            FaultAction undo = action == FaultAction.PAUSE ? FaultAction.RESUME : FaultAction.RESTART;
            nodes.forEach(
                    node -> stoppedNodes.merge(node, undo, (old, next) -> old == FaultAction.RESTART ? old : next));
        }
        long startNanos = getStepStartNanos();
        updatePossibleQuorumLoss(jurisdiction);
        if (isReturn) {
            history.certainQuorumLosses().setOpen(jurisdiction, false, startNanos);
            // A restart of running nodes is planned, so their clients leave first. They learn of other faults
            // afterwards.
            publishDownRegions();
        }
        injectStep(action, target);
        if (isReturn) {
            beginRecovery(action, target, startNanos);
        } else if (action == FaultAction.WIPE) {
            wipedNodes.addAll(nodes);
        }
        throttledNodes.removeAll(nodes);
        publishDownRegions();
        updatePossibleQuorumLoss(jurisdiction);
        history.certainQuorumLosses().setOpen(jurisdiction, countSilentRegions(jurisdiction) >= 2, clock.getNanos());
    }

    private void beginLoss(Target target) {
        int jurisdiction = target.jurisdiction();
        if (!cluster.hasExternalFaults()) {
            endElectionInterval(jurisdiction);
        }
        // A catch-up that a new fault interrupts is not judged. The next one covers its nodes.
        recoveryQueries
                .keySet()
                .removeIf(recovery -> target.nodeRegions()
                        .keySet()
                        .containsAll(recovery.getTarget().nodeRegions().keySet()));
        laggingNodes.putAll(target.nodeRegions());
        downNodes.putAll(target.nodeRegions());
        long nowNanos = clock.getNanos();
        history.regionLosses().addInterval(jurisdiction, nowNanos, nowNanos + LOSS_GRACE_NANOS);
        history.missingHolders().setOpen(jurisdiction, true, nowNanos);
        electionGraceEndNanos.put(jurisdiction, nowNanos + LOSS_GRACE_NANOS);
    }

    private void beginRecovery(FaultAction action, Target target, long startNanos) {
        Map<String, Integer> returnedNodes = new HashMap<>(target.nodeRegions());
        // A resume has no effect on a node that runs at full speed or was killed.
        Map<String, FaultAction> undoActions = collectUndoActions();
        returnedNodes.keySet().removeIf(node -> action == FaultAction.RESUME && undoActions.get(node) != action);
        boolean lackedQuorum = countSilentRegions(target.jurisdiction()) >= 2;
        stoppedNodes.keySet().removeAll(returnedNodes.keySet());
        if (action == FaultAction.RESTART) {
            elections.addRestart(Set.copyOf(returnedNodes.keySet()));
        }
        if (!returnedNodes.isEmpty()) {
            NodeRecovery recovery = new NodeRecovery(
                    new Target(target.name(), target.jurisdiction(), returnedNodes),
                    new NodeRecovery.Start(
                            startNanos,
                            clock.getNanos(),
                            wipedNodes.containsAll(returnedNodes.keySet()),
                            lackedQuorum && countSilentRegions(target.jurisdiction()) < 2,
                            action == FaultAction.RESUME ? findReportsBeforeLoss(target) : List.of()),
                    context.workload().limits().catchUpSeconds(),
                    cluster.getTopology().getCatalogPartition());
            wipedNodes.removeAll(returnedNodes.keySet());
            recoveries.add(recovery);
            recoveryQueries.put(recovery, requestReports(target.jurisdiction()));
        }
    }

    private List<ShardReport> findReportsBeforeLoss(Target target) {
        CompletableFuture<List<ShardReport>> reports = lossSnapshots.get(target.jurisdiction());
        return reports == null ? List.of() : reports.getNow(List.of());
    }

    private void updatePossibleQuorumLoss(int jurisdiction) {
        long nowNanos = clock.getNanos();
        boolean isLost = listStoppedRegions().stream()
                        .filter(region -> RegionMap.getJurisdiction(region) == jurisdiction)
                        .count()
                >= 2;
        if (isLost || history.possibleQuorumLosses().isOpen(jurisdiction)) {
            electionGraceEndNanos.put(jurisdiction, isLost ? NEVER : nowNanos + LOSS_GRACE_NANOS);
        }
        history.possibleQuorumLosses().setOpen(jurisdiction, isLost, nowNanos);
    }

    /** Returns the number of the jurisdiction's regions in which every node is stopped. */
    private long countSilentRegions(int jurisdiction) {
        return cluster.getTopology().jurisdictions().get(jurisdiction).regions().stream()
                .filter(region -> region.nodes().stream()
                        .filter(node -> node.state() != Topology.NodeState.REMOVED)
                        .allMatch(node -> stoppedNodes.containsKey(node.name())))
                .count();
    }

    private Set<Integer> listStoppedRegions() {
        return downNodes.entrySet().stream()
                .filter(node -> stoppedNodes.containsKey(node.getKey()))
                .map(Map.Entry::getValue)
                .collect(Collectors.toSet());
    }

    private void publishDownRegions() {
        context.regions().setDownRegions(downNodes.values(), listStoppedRegions(), slowNodes.values());
    }

    private void pollUntil(long endNanos) throws InterruptedException {
        while (clock.getNanos() < endNanos) {
            clock.sleepUntil(Math.min(endNanos, clock.getNanos() + POLL_NANOS));
            for (Map.Entry<Integer, Long> grace :
                    Map.copyOf(electionGraceEndNanos).entrySet()) {
                if (clock.getNanos() >= grace.getValue()) {
                    electionGraceEndNanos.remove(grace.getKey());
                    beginElectionInterval(grace.getKey());
                }
            }
            new LinkedHashMap<>(recoveryQueries).forEach(this::pollRecovery);
            latestRebalances
                    .values()
                    .forEach(rebalance -> rebalance.observeTopology(cluster.getTopology(), clock.getNanos()));
        }
    }

    private void pollRecovery(NodeRecovery recovery, CompletableFuture<List<ShardReport>> query) {
        if (!query.isDone()) {
            return;
        }
        Target target = recovery.getTarget();
        int jurisdiction = target.jurisdiction();
        boolean wasCaughtUp = recovery.isCaughtUp();
        recovery.addReports(query.join(), clock.getNanos());
        List<String> runningNodes = target.nodeRegions().keySet().stream()
                .filter(node -> !stoppedNodes.containsKey(node))
                .toList();
        if (recovery.isCaughtUp() && !wasCaughtUp) {
            progress.reportProgress(target.name() + " has caught up");
            runningNodes.forEach(laggingNodes::remove);
            boolean isLagging = laggingNodes.values().stream()
                    .anyMatch(region -> RegionMap.getJurisdiction(region) == jurisdiction);
            history.missingHolders().setOpen(jurisdiction, isLagging, clock.getNanos());
        }
        if (recovery.isLive()) {
            progress.reportProgress(target.name() + " leads its groups again");
            runningNodes.forEach(downNodes::remove);
            runningNodes.stream().filter(node -> !throttledNodes.contains(node)).forEach(slowNodes::remove);
            publishDownRegions();
            recoveryQueries.remove(recovery);
        } else {
            recoveryQueries.put(recovery, requestReports(jurisdiction));
        }
    }

    private void endElectionInterval(int jurisdiction) {
        CompletableFuture<List<ShardReport>> reports = requestLossSnapshot(jurisdiction);
        if (listStoppedRegions().stream().anyMatch(region -> RegionMap.getJurisdiction(region) == jurisdiction)) {
            reports = reports.copy().completeOnTimeout(List.of(), SNAPSHOT_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        }
        reports.join();
    }

    private CompletableFuture<List<ShardReport>> requestLossSnapshot(int jurisdiction) {
        CompletableFuture<List<ShardReport>> reports = requestReports(jurisdiction);
        addSnapshot(reports, !electionGraceEndNanos.containsKey(jurisdiction));
        lossSnapshots.put(jurisdiction, reports);
        return reports;
    }

    private void beginElectionInterval(int jurisdiction) {
        addSnapshot(requestReports(jurisdiction), false);
    }

    private void addSnapshot(CompletableFuture<List<ShardReport>> reports, boolean isCounted) {
        elections.addSnapshot(reports, isCounted, Set.copyOf(stoppedNodes.keySet()), Set.copyOf(laggingNodes.keySet()));
    }

    private CompletableFuture<List<ShardReport>> requestReports(int jurisdiction) {
        return context.clients()
                .getShardReports(context.regions().findLiveRegion(jurisdiction, 0), cluster.getTopology());
    }

    private IntStream listJurisdictions() {
        return IntStream.range(0, context.regions().getJurisdictionNames().size());
    }
}
