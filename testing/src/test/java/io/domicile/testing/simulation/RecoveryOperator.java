package io.domicile.testing.simulation;

import io.domicile.client.internal.TransactionAuditor;
import io.domicile.core.raft.Quorums;
import io.domicile.core.recovery.Attestation;
import io.domicile.core.recovery.AttestationCheck;
import io.domicile.core.recovery.RecoveryProcedure;
import io.domicile.core.recovery.SearchPlanner;
import io.domicile.protocol.Digest;
import io.domicile.protocol.MapRanges;
import io.domicile.protocol.MoveId;
import io.domicile.protocol.Quarantine;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.ForcedRebuild;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.HoldState;
import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.QuarantineReason;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.SearchState;
import io.domicile.testing.simulation.Environment.TraceLevel;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs {@code region recover} in one jurisdiction whenever it is needed, and repeats a run that fails. */
final class RecoveryOperator {
    private record NodeProcess(int nodeId, int startCount) {}

    private record SearchRun(
            SearchState state, SimulatedClient client, CompletableFuture<TransactionAuditor.Result> result) {}

    static final int POLL_MILLIS = 200;
    private static final int MAX_ORDER_DELAY_MILLIS = 150;

    /** For so many polls a recovery may wait for a destroyed node, before that node gets an empty disk. */
    private static final int MAX_BLOCKED_POLL_COUNT = 15;

    /** The erasures that the operator's receipts and audit logs show. */
    final List<MoveId> erasures = new ArrayList<>();

    final List<MoveId> foreignErasures = new ArrayList<>();
    final List<MoveId> movesAbroad = new ArrayList<>();
    final List<MoveId> purges = new ArrayList<>();
    final Map<Digest, HoldState> holdStates = new TreeMap<>();

    /** The customers that were lost while the jurisdiction served, including those who were found afterwards. */
    final Set<String> reportedLostCustomers = new HashSet<>();

    /** The results of the searches for partial transactions that have ended. */
    final List<TransactionAuditor.Result> searchResults = new ArrayList<>();

    /** Receives each of those results. */
    Consumer<TransactionAuditor.Result> searchListener = _ -> {};

    /** While set, each run is interrupted before its search. */
    boolean skipsSearch;

    private final Cluster cluster;
    private final int jurisdiction;
    private final SplittableRandom random;
    private RecoveryProcedure procedure;

    /** The running search, or null. */
    private SearchRun searchRun;

    /** The newest maps of {@code cluster.json} and of the nodes that have answered. */
    private Topology topology;

    /** The last incarnation whose order has named a former host, or 0. */
    private int formerHostIncarnation;

    /** The processes that have received the map of {@link #formerHostIncarnation}. */
    private final Set<NodeProcess> updatedProcesses = new HashSet<>();

    /** The highest incarnation that this operator has ordered to start. No restore erases this record. */
    private int highestStartedIncarnation;

    private int blockedPollCount;
    private boolean isStarted;
    private boolean isStopped;
    private Runnable recoveryListener = () -> {};

    /** The disks outside the map that an order has added to the holder sets. */
    private final Set<Device> unlistedDevices = new HashSet<>();

    RecoveryOperator(Cluster cluster, int jurisdiction) {
        this.cluster = cluster;
        this.jurisdiction = jurisdiction;
        topology = cluster.scenario.topology();
        random = cluster.environment.createRandom("recovery operator " + jurisdiction);
    }

    /** Until this call the jurisdiction has no operator, so a recovery that no fault explains fails the run. */
    void start() {
        if (!isStarted) {
            isStarted = true;
            poll();
        }
    }

    /** Returns the maps that every node has after a recovery, and so the node that executes an edit. */
    Topology getTopology() {
        return topology;
    }

    /** Interrupts the run. The next poll starts another one, which knows nothing of it. */
    void interruptRun() {
        procedure = null;
        stopSearch();
    }

    void stop() {
        isStopped = true;
    }

    /** {@code listener} runs once, when the jurisdiction next needs no recovery. */
    void setRecoveryListener(Runnable listener) {
        recoveryListener = listener;
    }

    /** Returns a run with a true {@code --highest-recovery}, which surveys no other jurisdiction. */
    RecoveryProcedure createAttestedRun(long wallMillis) {
        RecoveryProcedure run = new RecoveryProcedure(List.of(), wallMillis);
        run.setAttestation(createAttestation());
        return run;
    }

    /** Returns the true upper bound, from the records of all operators. */
    Attestation createAttestation() {
        return new Attestation(
                IntStream.range(0, Scenario.JURISDICTIONS.size())
                        .map(each -> cluster.getRecoveryOperator(each).highestStartedIncarnation)
                        .max(),
                true,
                false);
    }

    List<RecoveryProcedure.Report> listReports() {
        return cluster.listNodes(jurisdiction).stream()
                .flatMap(node -> node.getShards().stream()
                        .map(shard -> new RecoveryProcedure.Report(
                                node.nodeId, node.machine.name, node.machine.region, shard.getStatus())))
                .toList();
    }

    /** Names the customers that are quarantined for {@code reason}, as {@code region recover} does. */
    List<String> listQuarantined(QuarantineReason reason) {
        return Quarantine.listNames(
                listReports().stream()
                        .flatMap(report -> report.status().getQuarantinedCustomersList().stream())
                        .toList(),
                reason);
    }

    List<String> listLostCustomers() {
        return listQuarantined(QuarantineReason.QUARANTINE_REASON_LOST);
    }

    /** Includes the customers that were lost at the end of a run, and no longer are. */
    Set<String> collectReportedLostCustomers() {
        reportedLostCustomers.addAll(listLostCustomers());
        return reportedLostCustomers;
    }

    /** Hands {@code order} to the node's shards, each after its own delay. */
    void sendOrder(SimulatedNode node, ForcedRebuild order) {
        if (order.getStart()) {
            if (highestStartedIncarnation == 0) {
                cluster.environment.events.scheduleMillis(POLL_MILLIS, this::pollSearch);
            }
            highestStartedIncarnation = Math.max(highestStartedIncarnation, order.getIncarnation());
        }
        if (!order.getMapJson().isEmpty()) {
            node.getAgent().installMap(RecoveryProcedure.decodeMap(order));
        }
        Request request = Request.newBuilder().setForceRebuild(order).build();
        for (SimulatedShard shard : node.getShards()) {
            cluster.environment.events.scheduleMillis(
                    random.nextInt(MAX_ORDER_DELAY_MILLIS),
                    () -> shard.execute(() -> shard.receiveRequest(request, _ -> {})));
        }
    }

    /** Attests each destroyed disk that a shard of {@code node} lists as a holder. */
    void retireDestroyedDisks(SimulatedNode node) {
        for (SimulatedShard shard : List.copyOf(node.getShards())) {
            for (Holder holder : shard.getStatus().getHoldersList()) {
                if (!holder.getRetired() && tryAttestDestruction(holder)) {
                    Request request = Request.newBuilder()
                            .setRetireDisk(holder.toBuilder().setRetired(true))
                            .build();
                    cluster.environment.events.scheduleMillis(
                            1, () -> shard.execute(() -> shard.receiveRequest(request, _ -> {})));
                }
            }
        }
    }

    private boolean tryAttestDestruction(Holder holder) {
        SimulatedNode owner = cluster.getNode(holder.getNodeId());
        if ((cluster.monitor.allowsSequenceGaps(jurisdiction) || owner.wasDestroyed)
                && !cluster.nodes.contains(owner)) {
            // A removed node cannot sign a lost release again, so the operator destroys its disks. A recovery can also
            // commit the removal of a dead node that was started for it.
            owner.listDevices().forEach(device -> device.retired = true);
        }
        if (!cluster.nodes.contains(owner)) {
            // The runbook retires these after any recovery, also one that has lost no write.
            owner.listDevices().stream().filter(unlistedDevices::contains).forEach(device -> device.retired = true);
        }
        if (holder.getDiskId() > 0) {
            return owner.listDevices().stream()
                    .anyMatch(device -> device.retired && device.diskId == holder.getDiskId());
        }
        boolean areAllDestroyed = !owner.getDevice().hasLiveOriginal
                && owner.listDevices().stream()
                        .allMatch(device -> device.retired
                                || device.heldCustomerMask == 0
                                || (device == owner.getDevice() && cluster.nodes.contains(owner)));
        if (areAllDestroyed) {
            for (Device device : owner.listDevices()) {
                device.retiredPlaceholderIds.add(holder.getDiskId());
                if (device.retired) {
                    device.coveringPlaceholderIds.add(holder.getDiskId());
                }
            }
        }
        return areAllDestroyed;
    }

    private void recordUnlistedDevices(ForcedRebuild order) {
        int unlistedId = MapRanges.getUnlistedReplicaId(order.getIncarnation());
        List<Holder> formerHosts = order.getPlansList().stream()
                .flatMap(plan -> plan.getHoldersList().stream())
                .filter(holder -> holder.getReplicaId() == unlistedId)
                .toList();
        if (!formerHosts.isEmpty() && order.getIncarnation() != formerHostIncarnation) {
            formerHostIncarnation = order.getIncarnation();
            updatedProcesses.clear();
        }
        Stream.concat(order.getLostDisksList().stream(), formerHosts.stream())
                .flatMap(holder -> cluster.getNode(holder.getNodeId()).listDevices().stream()
                        .filter(device -> device.diskId == holder.getDiskId()))
                .forEach(unlistedDevices::add);
    }

    /**
     * Stands in for the catalog agents of a run without any. A former host signs its release only under a map of the new incarnation.
     * Like an agent, it installs and confirms that map once per process.
     */
    private void raiseMapVersion(List<SimulatedNode> nodes) {
        Topology.Jurisdiction map = cluster.maps.getMap(jurisdiction);
        cluster.maps.observeMap(new Topology.Jurisdiction(
                map.name(),
                map.regions(),
                MapRanges.getFirstVersion(formerHostIncarnation),
                map.replicas(),
                map.revokedUsers(),
                map.feedRetentionSeconds(),
                map.backups(),
                map.features()));
        for (SimulatedNode node : nodes) {
            if (!updatedProcesses.add(new NodeProcess(node.nodeId, node.getStartCount()))) {
                continue;
            }
            Topology raised = node.getDevice().topology.withJurisdiction(cluster.maps.getMap(jurisdiction));
            node.getDevice().topology = raised;
            for (SimulatedShard shard : List.copyOf(node.getShards())) {
                shard.updateTopology(raised);
                shard.confirmMap();
            }
        }
    }

    /** A learner must recover without the destroyed node. */
    private static boolean hasDistrustedVoter(List<RecoveryProcedure.Report> reports) {
        record VoterNode(int partition, int nodeId) {}
        List<VoterNode> voters = reports.stream()
                .flatMap(report -> report.status().getGroupsList().stream())
                .flatMap(group -> Quorums.listVoters(group.getMembership()).stream()
                        .map(voter -> new VoterNode(group.getPartition(), voter.getNodeId())))
                .toList();
        return reports.stream()
                .anyMatch(report -> report.status().getGroupsList().stream()
                        .anyMatch(group -> group.getRecovering()
                                && voters.contains(new VoterNode(group.getPartition(), report.nodeId()))));
    }

    /** Runs beside {@link #poll}, so that it also finishes a recovery whose orders a script has sent. */
    private void pollSearch() {
        cluster.environment.events.scheduleMillis(POLL_MILLIS, this::pollSearch);
        List<RecoveryProcedure.Report> reports = listReports();
        SearchState pending = SearchPlanner.findPendingSearch(reports).orElse(null);
        Topology newest = topology.withJurisdiction(cluster.maps.getMap(jurisdiction));
        if (pending == null
                || skipsSearch
                || RecoveryProcedure.isNeeded(newest, reports)
                || (searchRun != null && !searchRun.state().equals(pending))) {
            stopSearch();
        } else if (searchRun == null) {
            SimulatedClient client = new SimulatedClient(
                    cluster, cluster.listClients(jurisdiction).getFirst().machine, newest, random.split());
            searchRun =
                    new SearchRun(pending, client, SimulatedAudit.startSearch(cluster, client, pending.getStartTime()));
            searchRun.result().thenAccept(result -> {
                searchResults.add(result);
                searchListener.accept(result);
                cluster.environment.addCount(
                        "partial_transactions_found",
                        result.partialTransactions().size());
            });
        } else if (searchRun.result().isDone()) {
            searchRun.result().join();
            sendEndOrder();
        } else {
            searchRun.client().updateTopology(newest);
        }
    }

    /** Ends the pending search, if there is one. */
    void sendEndOrder() {
        SearchPlanner.findPendingSearch(listReports())
                .map(SearchPlanner::createEndOrder)
                .ifPresent(order -> cluster.listNodes(jurisdiction).forEach(node -> sendOrder(node, order)));
    }

    private void stopSearch() {
        if (searchRun != null) {
            searchRun.client().stop();
            searchRun = null;
        }
    }

    boolean isSearchPending() {
        return SearchPlanner.findPendingSearch(listReports()).isPresent();
    }

    private void poll() {
        if (isStopped) {
            return;
        }
        cluster.environment.events.scheduleMillis(POLL_MILLIS, this::poll);
        List<SimulatedNode> nodes = cluster.listNodes(jurisdiction);
        if (!nodes.stream().allMatch(node -> node.isRunning() && !node.machine.isPaused())) {
            return;
        }
        nodes.forEach(this::retireDestroyedDisks);
        if (formerHostIncarnation > 0
                && !cluster.scenario.membership().runsAgents()
                && listReports().stream()
                        .allMatch(report -> report.status().getRecovery().getIncarnation() >= formerHostIncarnation)) {
            raiseMapVersion(nodes);
        }
        topology = topology.withJurisdiction(cluster.maps.getOperatorMap(jurisdiction));
        nodes.forEach(node -> topology = topology.withJurisdiction(
                node.getDevice().topology.jurisdictions().get(jurisdiction)));
        List<RecoveryProcedure.Report> reports = listReports();
        boolean isReconciling = reports.stream()
                .flatMap(report -> report.status().getGroupsList().stream())
                .anyMatch(GroupStatus::getReconciling);
        if (!RecoveryProcedure.listSilentNodes(
                        topology, topology.jurisdictions().get(jurisdiction), reports)
                .isEmpty()) {
            // A distrusted voter needs an answer from both peers, and the command needs every node.
            boolean isBlocked = isReconciling || hasDistrustedVoter(reports);
            blockedPollCount = isBlocked ? blockedPollCount + 1 : 0;
            if (blockedPollCount >= MAX_BLOCKED_POLL_COUNT) {
                blockedPollCount = 0;
                cluster.restartDestroyedNodes(jurisdiction);
            }
            return;
        }
        if (!RecoveryProcedure.isNeeded(topology, reports)) {
            if (isReconciling || SearchPlanner.findPendingSearch(reports).isPresent()) {
                return;
            }
            reportedLostCustomers.addAll(listLostCustomers());
            cluster.environment.addCount("recoveries_finished", procedure == null ? 0 : 1);
            procedure = null;
            recoveryListener.run();
            recoveryListener = () -> {};
            return;
        }
        if (procedure == null) {
            List<String> others = new ArrayList<>(Scenario.JURISDICTIONS);
            others.remove(jurisdiction);
            procedure = new RecoveryProcedure(others, cluster.environment.events.getNowMillis());
            // An operator who recovers all jurisdictions knows that the command will need the bound.
            boolean recoversAll = IntStream.range(0, Scenario.JURISDICTIONS.size())
                    .allMatch(each -> cluster.getRecoveryOperator(each).isStarted);
            procedure.setAttestation(
                    recoversAll ? createAttestation() : new Attestation(OptionalInt.empty(), true, false));
            procedure.addMovesAbroad(movesAbroad);
            procedure.addPurges(purges);
            procedure.addHoldStates(holdStates);
            procedure.addErasures(erasures, foreignErasures);
        }
        try {
            ForcedRebuild order = procedure.planOrder(topology, reports);
            if (order != null) {
                cluster.environment.trace(
                        TraceLevel.EVENTS,
                        () -> "RECOVER " + Scenario.JURISDICTIONS.get(jurisdiction) + ": "
                                + TraceText.describeMessage(order));
                recordUnlistedDevices(order);
                nodes.forEach(node -> sendOrder(node, order));
            }
        } catch (AttestationCheck.RefusedException e) {
            cluster.environment.trace(TraceLevel.EVENTS, () -> "RECOVER is refused: " + e.getMessage());
            cluster.environment.addCount("recoveries_attested", 1);
            procedure.setAttestation(createAttestation());
            if (e.getMessage().contains("--accept-partial-transactions")) {
                cluster.environment.addCount("recoveries_with_expired_links", 1);
                procedure.acceptPartialTransactions();
            }
        } catch (RecoveryProcedure.BlockedException e) {
            cluster.environment.trace(TraceLevel.EVENTS, () -> "RECOVER fails: " + e.getMessage());
            procedure = null;
        }
    }
}
