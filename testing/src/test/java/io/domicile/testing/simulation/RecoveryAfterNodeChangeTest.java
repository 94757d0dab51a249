package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.BR;
import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.core.catalog.Catalog;
import io.domicile.core.catalog.CatalogStore;
import io.domicile.core.catalog.ClusterView;
import io.domicile.core.catalog.LoadRates;
import io.domicile.core.catalog.MapEdits;
import io.domicile.core.catalog.NodeAddress;
import io.domicile.core.catalog.Obstacles;
import io.domicile.core.recovery.RecoveryProcedure;
import io.domicile.protocol.MapRanges;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.ForcedRebuild;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.NodeReport;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Scan;
import io.domicile.protocol.wire.ScanResult;
import io.domicile.protocol.wire.Transaction;
import io.domicile.protocol.wire.TransactionResult;
import io.domicile.storage.disk.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Losses of state while the map and the logs name different replicas. */
class RecoveryAfterNodeChangeTest {
    private static final int OBSERVATION_MILLIS = 15_000;
    private static final int LOG_SYNC_MILLIS = 6;

    /** The files and the maps of one disk. */
    private record Copy(SimulatedNode node, SimulatedDisk.Snapshot files, Topology topology) {}

    /** Sends writes only after {@code writePermit} has completed. */
    private record DelayingCatalogStore(CatalogStore delegate, CompletableFuture<Void> writePermit)
            implements CatalogStore {
        @Override
        public CompletableFuture<TransactionResult> execute(Transaction transaction) {
            return transaction.getOperations(0).getType() == OperationType.OPERATION_TYPE_PUT
                    ? writePermit.thenCompose(_ -> delegate.execute(transaction))
                    : delegate.execute(transaction);
        }

        @Override
        public CompletableFuture<ScanResult> scan(Scan scan) {
            return delegate.scan(scan);
        }
    }

    private FaultScript script;
    private MapEditor editor;
    private List<SimulatedNode> firstNodes;

    @Test
    void keepsRestoredCopiesThatNewerMapDoesNotList() {
        runScript(() -> {
            List<Copy> copies = takeCopies(firstNodes);
            firstNodes.forEach(this::replaceNode);

            Runnable endLoss = restoreCopies(copies, List.of());
            script.runForMillis(OBSERVATION_MILLIS);

            assertThat(firstNodes).allMatch(node -> node.getDevice().containsMarker(script.customer));
            recoverAndExpectValue(endLoss, "old");
        });
    }

    @Test
    void recoversCopiesOfNodesToWhichPartitionsHaveReturned() {
        runScript(() -> {
            List<Copy> copies = takeCopies(firstNodes);
            for (SimulatedNode node : firstNodes) {
                SimulatedNode successor = replaceNode(node);
                editMap((topology, _) -> MapEdits.resumeNode(topology, node.machine.name));
                drainNode(successor);
            }

            recoverAndExpectValue(restoreCopies(copies, List.of()), "old");
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void recoversCopiesAfterRemovalOfTheirVoters(int removedCount) {
        runScript(() -> {
            List<Copy> copies = takeCopies(firstNodes.subList(removedCount, Topology.REGION_COUNT));
            for (SimulatedNode node : firstNodes.subList(0, removedCount)) {
                replaceNode(node);
                editMap((topology, view) -> MapEdits.removeNode(topology, node.machine.name, view, false));
            }

            recoverAndExpectValue(restoreCopies(copies, List.of()), "old");
        });
    }

    @Test
    void recoversFromSecondLossDuringRegionReplacement() {
        runScript(() -> {
            destroyNode(firstNodes.get(0));
            Machine spare = findSpare(0);
            editMap((topology, view) ->
                    MapEdits.replaceRegion(topology, "eu-1", "eu-4", List.of(createAddress(spare)), view));
            script.cluster.getNode(spare).holdDown(true);
            firstNodes.get(1).holdDown(true);
            firstNodes.get(1).replaceDevice(true);
            Runnable endLoss = script.cluster.monitor.acceptDataLoss(EU);
            firstNodes.get(1).release();
            script.cluster.getNode(spare).release();

            recoverAndExpectValue(endLoss, "old");
        });
    }

    @Test
    void keepsNewerStateOfLearner() {
        runScript(() -> {
            SimulatedNode target = addNode(1);
            editMap((topology, _) -> MapEdits.drainNode(topology, firstNodes.get(1).machine.name));
            script.waitUntil(() -> !listCustomerGroups(target).isEmpty());
            target.holdDown(true);
            List<Copy> copies = takeCopies(firstNodes);
            script.write(EU, "key", "newer");
            target.release();
            script.waitUntil(() -> listCustomerGroups(target).stream()
                            .filter(GroupStatus::getCaughtUp)
                            .count()
                    == Topology.REGION_COUNT);

            Runnable endLoss = restoreCopies(copies, List.of(target));
            // The learner would otherwise win some elections by chance.
            script.cutLinks((from, to) -> from == target.machine || to == target.machine);
            script.cluster.getRecoveryOperator(EU).start();
            script.runForMillis(OBSERVATION_MILLIS);
            script.healLinks();

            recoverAndExpectValue(endLoss, "newer");
        });
    }

    @Test
    void moveWaitsForLostDiskOfNodeThatWasAddedAfterCopies() {
        runScript(() -> {
            List<Copy> copies = takeCopies(firstNodes);
            SimulatedNode added = replaceNode(firstNodes.getFirst());
            Device lostDevice = added.getDevice();
            Runnable endLoss = restoreCopies(copies, List.of());
            lostDevice.retired = false;
            script.recoverJurisdiction(EU, endLoss);

            int attempt = script.startMove(EU, US);
            script.runForMillis(OBSERVATION_MILLIS);

            assertThat(script.getMove(EU, attempt).getWaitingForList())
                    .singleElement()
                    .asString()
                    .contains(added.machine.name);
            lostDevice.retired = true;
            script.waitForMoveReport(EU, attempt, MoveState.MOVE_STATE_DONE);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void moveWaitsForEachLostDiskWithSharedId(int lostDiskCount) {
        runWithLegacyDiskIds(2, () -> {
            List<SimulatedNode> hosts = firstNodes.stream()
                    .filter(node -> !listCustomerGroups(node).isEmpty())
                    .toList();
            List<SimulatedNode> successors = firstNodes.stream()
                    .filter(node -> node.machine.region < lostDiskCount && !hosts.contains(node))
                    .toList();
            List<Device> lostDevices =
                    successors.stream().map(SimulatedNode::getDevice).toList();
            List<Copy> copies = takeCopies(firstNodes.stream()
                    .filter(node -> !successors.contains(node))
                    .toList());
            hosts.subList(0, lostDiskCount).forEach(this::drainNode);
            for (SimulatedNode successor : successors) {
                successor.holdDown(true);
                successor.replaceDevice(false);
            }
            Runnable endLoss = restoreCopies(copies, successors);
            successors.forEach(SimulatedNode::release);
            script.recoverJurisdiction(EU, endLoss);

            int attempt = script.startMove(EU, US);

            for (Device lostDevice : lostDevices) {
                script.runForMillis(OBSERVATION_MILLIS);
                assertThat(lostDevice.containsMarker(script.customer)).isTrue();
                assertThat(script.getMove(EU, attempt).getWaitingForList())
                        .contains(lostDevice.machine.name + " disk 1");
                lostDevice.retired = true;
            }
            script.waitForMoveReport(EU, attempt, MoveState.MOVE_STATE_DONE);
        });
    }

    @Test
    void nodeWhoseDiskIdEqualsItsNodeIdGetsPlaceholder() {
        runWithLegacyDiskIds(1, () -> {
            SimulatedNode node = script.cluster.getNode(1);
            List<Copy> copies = takeCopies(firstNodes);
            script.cutLinks((from, to) -> from == node.machine && to.jurisdiction != EU);
            restoreCopies(copies, List.of());
            RecoveryOperator operator = script.cluster.getRecoveryOperator(EU);

            operator.start();
            script.waitUntil(() -> node.findShard(0).getStatus().getRecovery().getPlansCount() > 0);

            assertThat(node.findShard(0).getStatus().getRecovery().getPlans(0).getLostDisksList())
                    .map(Holder::getNodeId)
                    .containsExactlyElementsOf(
                            firstNodes.stream().map(each -> each.nodeId).toList());
        });
    }

    @Test
    void moveWaitsForLostReplacementDiskThatWasInstalledAfterCopies() {
        runScript(() -> loseReplacementDiskAndRequireWait(firstNodes.subList(1, Topology.REGION_COUNT), () -> {}));
    }

    @Test
    void moveWaitsForLostReplacementDiskOfRestoredNode() {
        runScript(() -> loseReplacementDiskAndRequireWait(firstNodes, () -> {}));
    }

    @Test
    void moveWaitsForLostReplacementDiskWhoseWitnessesAreUnreachable() {
        runScript(() -> loseReplacementDiskAndRequireWait(
                firstNodes.subList(1, Topology.REGION_COUNT), this::cutLinksToWitnesses));
    }

    @Test
    void moveWaitsForLostReplacementDiskThatNoWitnessHasSeen() {
        runScript(this::loseUnwitnessedDiskAndRequireWait);
    }

    @Test
    void placeholderOfEarlierRecoveryDoesNotCoverLaterDisk() {
        runScript(() -> {
            script.recoverJurisdiction(EU, restoreCopies(takeCopies(firstNodes), List.of()));
            script.runForMillis(OBSERVATION_MILLIS);

            loseUnwitnessedDiskAndRequireWait();
        });
    }

    @Test
    void onlyCopiesGetPlaceholderBesideIntactRegion() {
        runScript(() -> {
            List<Copy> copies = takeCopies(firstNodes.subList(0, 1));
            cutLinksToWitnesses();
            Runnable endLoss = restoreCopies(copies, List.of(firstNodes.getLast()));
            RecoveryOperator operator = script.cluster.getRecoveryOperator(EU);
            operator.start();
            script.runForMillis(3_000);
            script.healLinks();

            script.recoverJurisdiction(EU, endLoss);

            assertThat(operator.listReports())
                    .flatMap(report -> report.status().getHoldersList())
                    .filteredOn(holder -> holder.getDiskId() == 0)
                    .map(Holder::getNodeId)
                    .containsOnly(firstNodes.getFirst().nodeId);
        });
    }

    @Test
    void lostDiskCausesNoRepeatedPurges() {
        runScript(() -> {
            List<Copy> copies = takeCopies(firstNodes);
            SimulatedNode added = replaceNode(firstNodes.getFirst());
            Device lostDevice = added.getDevice();
            Runnable endLoss = restoreCopies(copies, List.of());
            lostDevice.retired = false;
            script.recoverJurisdiction(EU, endLoss);
            script.waitUntil(() -> script.countLedGroups(added) > FaultScript.PARTITION_COUNT);
            script.runForMillis(OBSERVATION_MILLIS);
            long purgeCount = script.getCounter(added, "purges");

            script.runForMillis(OBSERVATION_MILLIS);

            assertThat(script.getCounter(added, "purges")).isEqualTo(purgeCount);
        });
    }

    @Test
    void repeatedRecoveryKeepsPlaceholderOfLostDisk() {
        runScript(() -> {
            List<Copy> copies = takeCopies(firstNodes);
            SimulatedNode added = replaceNode(firstNodes.getFirst());
            // This edit gives the operator a map with the replicas of the added node.
            editMap((topology, _) -> MapEdits.resumeNode(topology, firstNodes.getFirst().machine.name));
            Device lostDevice = added.getDevice();
            restoreCopies(copies, List.of());
            lostDevice.retired = false;
            RecoveryOperator operator = script.cluster.getRecoveryOperator(EU);
            operator.start();
            script.waitUntil(() -> operator.listReports().stream()
                    .flatMap(report -> report.status().getHoldersList().stream())
                    .anyMatch(holder -> holder.getNodeId() == added.nodeId));

            ForcedRebuild repeatedOrder =
                    operator.createAttestedRun(1).planOrder(operator.getTopology(), operator.listReports());

            assertThat(repeatedOrder.getIncarnation()).isEqualTo(2);
            assertThat(repeatedOrder.getLostDisksList())
                    .anyMatch(disk -> disk.getNodeId() == added.nodeId && disk.getDiskId() == 0);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void recoversFromNewerCopiesThatHaveReleasedVoters(int replacedCount) {
        runScript(() -> {
            List<SimulatedNode> drainedNodes = firstNodes.subList(0, replacedCount);
            drainedNodes.forEach(node -> addNode(node.machine.region));
            Topology.Jurisdiction grown = script.cluster.maps.getMap(EU);
            for (SimulatedNode node : drainedNodes) {
                editMap((topology, _) -> MapEdits.drainNode(topology, node.machine.name));
            }
            waitForChanges();
            List<Copy> copies = takeCopies(script.cluster.listNodes(EU));
            // An earlier recovery from older copies has published the initial replicas again.
            Topology.Jurisdiction recovered = new Topology.Jurisdiction(
                    grown.name(), grown.regions(), MapRanges.getFirstVersion(1), listInitialReplicas());
            Runnable endLoss = restoreCopies(copies, List.of());
            script.cluster.maps.observeMap(recovered);

            recoverAndExpectValue(endLoss, "old");
        });
    }

    @Test
    void refusesRemovalOfVoterWhoseMoveWasReverted() {
        runScript(() -> {
            SimulatedNode voter = replaceNode(firstNodes.get(1));
            List<NodeReport> reports = Stream.of(firstNodes.get(0), firstNodes.get(1))
                    .map(node -> NodeReport.newBuilder()
                            .setNodeId(node.nodeId)
                            .addHolderNodeIds(voter.nodeId)
                            .addAllReplicas(node.findShard(0).getStatus().getReplicasList())
                            .build())
                    .toList();
            Set<Integer> liveNodeIds = Set.of(firstNodes.get(0).nodeId, firstNodes.get(1).nodeId);
            ClusterView view = new ClusterView(
                    liveNodeIds, Set.of(), Set.of(), Set.of(), reports, LoadRates.NONE, false, OBSERVATION_MILLIS);
            Topology.Jurisdiction map = script.cluster.maps.getMap(EU);
            Topology reverted = script.cluster
                    .maps
                    .getTopology()
                    .withJurisdiction(new Topology.Jurisdiction(
                            map.name(), map.regions(), map.version() + 1, listInitialReplicas()));

            assertThatThrownBy(() -> MapEdits.removeNode(reverted, voter.machine.name, view, true))
                    .hasMessageContaining(firstNodes.get(2).machine.name + " is down too");
        });
    }

    @Test
    void moveWaitsForRestoredDiskThatWasReleased() {
        runScript(() -> {
            SimulatedNode drained = firstNodes.getFirst();
            List<Copy> copies = takeCopies(List.of(drained));
            replaceNode(drained);
            Runnable endLoss = restoreCopies(copies, List.of(firstNodes.getLast()));
            script.cluster.getRecoveryOperator(EU).start();
            script.waitUntil(() -> listCustomerGroups(firstNodes.getLast()).stream()
                            .filter(group -> group.getCaughtUp() && !group.getReconciling())
                            .count()
                    == Topology.REGION_COUNT);
            script.cutLinks((from, to) -> to == drained.machine);
            script.waitUntil(() -> !script.cluster.getRecoveryOperator(EU).isSearchPending());
            endLoss.run();

            int attempt = script.startMove(EU, US);
            script.runForMillis(OBSERVATION_MILLIS);

            assertThat(drained.getDevice().containsMarker(script.customer)).isTrue();
            assertThat(script.getMove(EU, attempt).getWaitingForList())
                    .anyMatch(obstacle -> obstacle.contains(drained.machine.name));
            script.healLinks();
            script.waitForMoveReport(EU, attempt, MoveState.MOVE_STATE_DONE);
        });
    }

    @Test
    void moveWaitsForReleasedDiskThatWasCopiedDuringErasure() {
        runScript(() -> {
            SimulatedNode drained = firstNodes.getFirst();
            addNode(0);
            Copy copy = drainAndCopyDuringErasure(drained);

            recoverAndRequireWait(restoreCopies(List.of(copy), List.of(firstNodes.getLast())), drained);
        });
    }

    @Test
    void moveWaitsForErasingDiskThatNoSurvivingLogNames() {
        runScript(() -> {
            List<Copy> copies = new ArrayList<>(takeCopies(firstNodes));
            SimulatedNode drained = replaceNode(firstNodes.getFirst());
            editMap((topology, _) -> MapEdits.resumeNode(topology, firstNodes.getFirst().machine.name));
            copies.add(drainAndCopyDuringErasure(drained));

            recoverAndRequireWait(restoreCopies(copies, List.of()), drained);
        });
    }

    @Test
    void moveWaitsForErasingDiskOfRevertedReplicaMove() {
        runScript(() -> {
            List<Copy> copies = new ArrayList<>(takeCopies(firstNodes));
            SimulatedNode target = addNode(0);
            editMap((topology, _) -> {
                Topology.Jurisdiction map = topology.jurisdictions().get(EU);
                Topology.Replica added = new Topology.Replica(MapRanges.getFirstReplicaId(map), target.nodeId, 0);
                return new Topology.Jurisdiction(
                        map.name(),
                        map.regions(),
                        map.version() + 1,
                        listInitialReplicas().stream()
                                .map(replicas -> Stream.concat(replicas.stream(), Stream.of(added))
                                        .toList())
                                .toList());
            });
            script.waitUntil(() -> target.getDevice().containsMarker(script.customer));
            editor.addEdit("revert the moves", false, (topology, _) -> {
                Topology.Jurisdiction map = MapEdits.drainNode(topology, target.machine.name);
                return new Topology.Jurisdiction(map.name(), map.regions(), map.version(), listInitialReplicas());
            });
            copies.add(copyDuringErasure(target));

            recoverAndRequireWait(restoreCopies(copies, List.of()), target);
        });
    }

    @Test
    void ordersNothingWhileAnotherJurisdictionKnowsAddedNode() {
        runScript(() -> {
            List<Copy> copies = takeCopies(firstNodes);
            SimulatedNode added = replaceNode(firstNodes.getFirst());
            script.runForMillis(OBSERVATION_MILLIS);
            script.cluster.decommissionNode(added, true);
            restoreCopies(copies, List.of());
            script.runForMillis(OBSERVATION_MILLIS);
            RecoveryOperator operator = script.cluster.getRecoveryOperator(EU);
            firstNodes.forEach(node -> operator.sendOrder(node, ForcedRebuild.getDefaultInstance()));
            script.runForMillis(1_000);

            RecoveryProcedure procedure = new RecoveryProcedure(List.of("us", "br"), 1);
            assertThatThrownBy(() -> procedure.planOrder(script.cluster.scenario.topology(), operator.listReports()))
                    .hasMessageContaining("ids [" + added.nodeId + "]");
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void revertsMoveWhoseTargetIsRemoved(boolean isTargetPromoted) {
        runScript(() -> {
            SimulatedNode source = firstNodes.get(1);
            SimulatedNode target = addNode(1);
            editMap((topology, _) -> MapEdits.drainNode(topology, source.machine.name));
            script.waitUntil(() -> listCustomerGroups(target).stream().anyMatch(GroupStatus::getElectable));
            if (isTargetPromoted) {
                // The group that the first node leads cannot promote the target.
                script.cutLinks((from, to) -> from == target.machine && to == firstNodes.getFirst().machine);
                script.waitUntil(() -> listCustomerGroups(target).stream()
                        .anyMatch(group -> group.getMembership().getVotersList().stream()
                                .anyMatch(voter -> voter.getNodeId() == target.nodeId)));
            }
            destroyNode(target);
            editMap((topology, _) -> MapEdits.resumeNode(topology, source.machine.name));
            editMap((topology, view) -> MapEdits.removeNode(topology, target.machine.name, view, true));
            waitForChanges();
            script.waitUntilSettled();

            firstNodes.get(2).holdDown(true);
            assertThat(script.call(EU, script.createRehome(1)).hasFailure()).isFalse();
            assertThat(script.read(EU, "key")).isEqualTo("old");
        });
    }

    @Test
    void leaderWithOlderMapDoesNotPromoteTargetOfRevertedMove() {
        runScript(() -> {
            SimulatedNode target = addNode(1);
            Topology.Jurisdiction grown = script.cluster.maps.getMap(EU);
            editMap((topology, _) -> MapEdits.drainNode(topology, firstNodes.get(1).machine.name));
            script.waitUntil(() -> listCustomerGroups(target).stream().anyMatch(GroupStatus::getCaughtUp));

            Topology.Jurisdiction reverted =
                    new Topology.Jurisdiction(grown.name(), grown.regions(), grown.version() + 100, grown.replicas());
            target.findShard(0).updateTopology(script.cluster.maps.getTopology().withJurisdiction(reverted));
            script.runForMillis(OBSERVATION_MILLIS);

            assertThat(listCustomerGroups(target)).isEmpty();
            assertThat(listCustomerGroups(firstNodes.getFirst()))
                    .flatMap(group -> group.getMembership().getVotersList())
                    .noneMatch(voter -> voter.getNodeId() == target.nodeId);
        });
    }

    @Test
    void editThatWaitsForRecoveryUsesNumbersOfNewIncarnation() {
        runScript(() -> {
            Runnable endLoss = restoreCopies(takeCopies(firstNodes), List.of());
            script.cluster.getRecoveryOperator(EU).start();

            SimulatedNode added = addNode(0);

            Topology.Jurisdiction map = script.cluster.maps.getMap(EU);
            assertThat(map.version()).isGreaterThan(MapRanges.getFirstVersion(1));
            assertThat(added.nodeId % 1_000_000).isEqualTo(MapRanges.getFirstNodeOffset(map));
            recoverAndExpectValue(endLoss, "old");
        });
    }

    @Test
    void refusesMapWriteThatWasPreparedBeforeRecovery() {
        runScript(() -> {
            SimulatedCatalogStore store = new SimulatedCatalogStore(
                    script.cluster.maps, script.cluster.listClients(EU).getFirst());
            DelayingCatalogStore delayingStore = new DelayingCatalogStore(store, new CompletableFuture<>());
            CompletableFuture<Topology> result = new Catalog(delayingStore)
                    .updateMap(
                            script.cluster.maps.getTopology(),
                            "eu",
                            topology -> MapEdits.addNode(topology, "eu-1", createAddress(findSpare(0))));
            Runnable endLoss = restoreCopies(takeCopies(firstNodes), List.of());
            // The write must arrive before the balancer's first map.
            Runnable endOutage = script.cluster.maps.beginCatalogOutage(EU);
            script.recoverJurisdiction(EU, endLoss);
            endOutage.run();
            delayingStore.writePermit().complete(null);
            endOutage = script.cluster.maps.beginCatalogOutage(EU);
            script.waitUntil(result::isDone);
            endOutage.run();

            assertThatThrownBy(result::join).hasMessageContaining("CONDITION_FAILED");
            addNode(0);
            assertThat(script.cluster.maps.getMap(EU).version()).isGreaterThan(MapRanges.getFirstVersion(1));
        });
    }

    @Test
    void drainNamesReplacedDisk() {
        runScript(() -> {
            SimulatedNode node = firstNodes.getFirst();
            long replacedDiskId = node.getDevice().diskId;
            node.holdDown(true);
            node.replaceDevice(false);
            node.release();
            addNode(0);
            editMap((topology, _) -> MapEdits.drainNode(topology, node.machine.name));
            script.waitUntil(() -> script.cluster
                    .maps
                    .getTopology()
                    .listPartitions(node.nodeId)
                    .isEmpty());

            List<String> obstacles = new ArrayList<>();
            editMap((topology, view) -> {
                if (view.liveNodeIds().size() < script.cluster.listNodes(EU).size()) {
                    throw new IllegalArgumentException("a node has not reported yet");
                }
                obstacles.addAll(Obstacles.listObstacles(topology, topology.getNode(node.nodeId), view));
                return topology.jurisdictions().get(EU);
            });

            assertThat(obstacles).containsOnly("its replaced disk %016x to be retired".formatted(replacedDiskId));
        });
    }

    private Copy drainAndCopyDuringErasure(SimulatedNode node) {
        editMap((topology, _) -> MapEdits.drainNode(topology, node.machine.name));
        return copyDuringErasure(node);
    }

    /** Returns a copy that holds the customer's records, and the log record that drops their replica. */
    private Copy copyDuringErasure(SimulatedNode node) {
        script.waitUntil(() -> listCustomerGroups(node).isEmpty());
        script.runForMillis(LOG_SYNC_MILLIS);
        assertThat(node.getDevice().containsMarker(script.customer)).isTrue();
        Copy copy = new Copy(node, node.getDevice().disk.takeSnapshot(), node.getDevice().topology);
        waitForChanges();
        return copy;
    }

    /** Recovers, cuts off {@code node}, which has opened no replica, and requires a move to wait for its disk. */
    private void recoverAndRequireWait(Runnable endLoss, SimulatedNode node) {
        script.waitUntil(node::isRunning);
        assertThat(listCustomerGroups(node)).isEmpty();
        script.cluster.getRecoveryOperator(EU).start();
        script.waitUntil(() -> node.findShard(0).getStatus().getRecovery().getOrderedIncarnation() > 0);
        script.cutLinks((from, to) -> to == node.machine);
        script.waitUntil(() -> listCustomerGroups(firstNodes.getLast()).stream()
                        .filter(group -> group.getCaughtUp() && !group.getReconciling())
                        .count()
                == Topology.REGION_COUNT);
        script.cluster.getRecoveryOperator(EU).sendEndOrder(); // No search can run while the node is cut off.
        script.runForMillis(OBSERVATION_MILLIS);
        endLoss.run();

        int attempt = script.startMove(EU, US);
        script.runForMillis(OBSERVATION_MILLIS);

        assertThat(script.getMove(EU, attempt).getState()).isEqualTo(MoveState.MOVE_STATE_ERASING);
        assertThat(script.getMove(EU, attempt).getWaitingForList())
                .singleElement()
                .asString()
                .contains(node.machine.name);
        script.healLinks();
        script.waitForMoveReport(EU, attempt, MoveState.MOVE_STATE_DONE);
    }

    private void cutLinksToWitnesses() {
        List<Machine> witnesses = List.of(script.getNode(US, 0).machine, script.getNode(BR, 1).machine);
        script.cutLinks((from, to) -> from == firstNodes.getFirst().machine && witnesses.contains(to));
    }

    private void loseUnwitnessedDiskAndRequireWait() {
        cutLinksToWitnesses();
        loseReplacementDiskAndRequireWait(firstNodes, () -> {
            // The network would retransmit the last reports of the lost disk.
            script.runForMillis(OBSERVATION_MILLIS);
            script.healLinks();
        });
    }

    /** Gives the first node a new disk after the copies, and loses that disk without destroying it. */
    private void loseReplacementDiskAndRequireWait(List<SimulatedNode> copiedNodes, Runnable beforeRestore) {
        List<Copy> copies = takeCopies(copiedNodes);
        SimulatedNode node = firstNodes.getFirst();
        Device firstDevice = node.getDevice();
        boolean restoresFirstDevice = copiedNodes.contains(node);
        node.holdDown(true);
        node.replaceDevice(!restoresFirstDevice);
        node.release();
        script.runForMillis(OBSERVATION_MILLIS);
        Device lostDevice = node.getDevice();
        node.holdDown(true);
        if (restoresFirstDevice) {
            node.reinstallDevice(firstDevice);
        } else {
            node.replaceDevice(false);
        }
        node.release();
        beforeRestore.run();
        Runnable endLoss = restoreCopies(copies, List.of());
        lostDevice.retired = false;
        script.recoverJurisdiction(EU, endLoss);

        int attempt = script.startMove(EU, US);
        script.runForMillis(OBSERVATION_MILLIS);

        assertThat(lostDevice.containsMarker(script.customer)).isTrue();
        assertThat(script.getMove(EU, attempt).getState()).isEqualTo(MoveState.MOVE_STATE_ERASING);
        lostDevice.retired = true;
        script.waitForMoveReport(EU, attempt, MoveState.MOVE_STATE_DONE);
    }

    private void runScript(Runnable steps) {
        FaultScript.run(running -> runSteps(running, steps));
    }

    private void runWithLegacyDiskIds(int nodesPerRegion, Runnable steps) {
        FaultScript.runWithLegacyDiskIds(nodesPerRegion, running -> runSteps(running, steps));
    }

    private void runSteps(FaultScript running, Runnable steps) {
        script = running;
        editor = new MapEditor(script.cluster, EU);
        firstNodes = script.cluster.listNodes(EU);
        steps.run();
    }

    private void editMap(BiFunction<Topology, ClusterView, Topology.Jurisdiction> edit) {
        editor.addEdit("edit the map", false, edit);
        script.waitUntil(() -> editor.findPendingEdit() == null);
    }

    private List<List<Topology.Replica>> listInitialReplicas() {
        Topology initial = script.cluster.scenario.topology();
        return IntStream.rangeClosed(0, initial.getCatalogPartition())
                .mapToObj(partition ->
                        initial.listReplicas(initial.jurisdictions().get(EU), partition))
                .toList();
    }

    private Machine findSpare(int region) {
        return script.cluster.listSpares(EU).stream()
                .filter(spare -> spare.region == region)
                .findFirst()
                .orElseThrow();
    }

    private static NodeAddress createAddress(Machine spare) {
        return new NodeAddress(spare.name, spare.name, 1, 2, 3);
    }

    private SimulatedNode addNode(int region) {
        Machine spare = findSpare(region);
        editMap((topology, _) -> MapEdits.addNode(topology, "eu-" + (region + 1), createAddress(spare)));
        return script.cluster.getNode(spare);
    }

    /** Moves all replicas of {@code node} to a new node, and returns that. */
    private SimulatedNode replaceNode(SimulatedNode node) {
        SimulatedNode successor = addNode(node.machine.region);
        drainNode(node);
        return successor;
    }

    private void drainNode(SimulatedNode node) {
        editMap((topology, _) -> MapEdits.drainNode(topology, node.machine.name));
        waitForChanges();
    }

    private void destroyNode(SimulatedNode node) {
        script.cluster.decommissionNode(node, true);
        node.getDevice().retired = true;
        script.runForMillis(OBSERVATION_MILLIS);
        script.cluster.listNodes(EU).forEach(script.cluster.getRecoveryOperator(EU)::retireDestroyedDisks);
    }

    private void waitForChanges() {
        long deadlineMillis = script.getNowMillis() + 120_000;
        while (script.cluster.maps.findUnfinishedChange(script.cluster.nodes) != null
                && script.getNowMillis() < deadlineMillis) {
            script.runForMillis(200);
        }
        assertThat(script.cluster.maps.findUnfinishedChange(script.cluster.nodes))
                .isNull();
    }

    private List<GroupStatus> listCustomerGroups(SimulatedNode node) {
        int partition = script.cluster.scenario.topology().getPartition(script.customer.digest());
        return script.listGroups(node).stream()
                .filter(group -> group.getPartition() == partition)
                .toList();
    }

    private List<Copy> takeCopies(List<SimulatedNode> nodes) {
        script.runForMillis(3_000);
        return nodes.stream()
                .map(node -> new Copy(node, node.getDevice().disk.takeSnapshot(), node.getDevice().topology))
                .toList();
    }

    /** Restarts all nodes: {@code intactNodes} on their disks, and the others on {@code copies} or on empty disks. */
    private Runnable restoreCopies(List<Copy> copies, List<SimulatedNode> intactNodes) {
        List<SimulatedNode> nodes = script.cluster.listNodes(EU);
        nodes.forEach(node -> node.holdDown(true));
        for (Copy copy : copies) {
            copy.node.getDevice().disk.restoreSnapshot(copy.files);
            copy.node.getDevice().topology = copy.topology;
            copy.node.markUntrusted();
        }
        nodes.stream()
                .filter(node -> !intactNodes.contains(node) && copies.stream().noneMatch(copy -> copy.node == node))
                .forEach(node -> node.replaceDevice(true));
        Runnable endLoss = script.cluster.monitor.acceptDataLoss(EU);
        nodes.forEach(SimulatedNode::release);
        return endLoss;
    }

    /** Recovers, and requires {@code expectedValue} and a later write to survive a restart and the loss of a region. */
    private void recoverAndExpectValue(Runnable endLoss, String expectedValue) {
        script.recoverJurisdiction(EU, endLoss);
        waitForChanges();
        assertThat(script.read(EU, "key")).isEqualTo(expectedValue);
        script.write(EU, "later", "acknowledged");

        List<SimulatedNode> nodes = script.cluster.listNodes(EU);
        nodes.forEach(node -> node.holdDown(true));
        nodes.stream().filter(node -> node.machine.region != 2).forEach(SimulatedNode::release);
        script.runForMillis(OBSERVATION_MILLIS);

        assertThat(script.read(EU, "key")).isEqualTo(expectedValue);
        assertThat(script.read(EU, "later")).isEqualTo("acknowledged");
    }
}
