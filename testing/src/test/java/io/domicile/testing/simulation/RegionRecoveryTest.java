package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.BR;
import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.host.ShardSettings;
import io.domicile.core.recovery.RecoveryProcedure;
import io.domicile.protocol.MoveId;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.Empty;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.ForcedRebuild;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.MoveStatus;
import io.domicile.protocol.wire.Receipt;
import io.domicile.protocol.wire.Residence;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.StartMove;
import io.domicile.storage.disk.SimulatedDisk;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All three regions of {@code eu} get old disks back, and an operator reconciles it with the other jurisdictions. */
class RegionRecoveryTest {
    private static final int OBSERVATION_MILLIS = 15_000;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void fencesAndErasesCustomerWhoHadLeft(boolean isFlagged) {
        FaultScript.run(script -> {
            List<SimulatedDisk.Snapshot> snapshots = takeSnapshots(script);
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            script.write(US, "key", "spent");

            Runnable endLoss = restoreSnapshots(script, snapshots, isFlagged);
            script.runForMillis(OBSERVATION_MILLIS);
            assertThat(getFailureCode(script, EU)).isEqualTo(FailureCode.FAILURE_CODE_UNAVAILABLE);
            script.recoverJurisdiction(EU, endLoss);

            assertThat(script.call(EU, script.createGet("key")).getFailure().getHintJurisdiction())
                    .isEqualTo("us");
            assertThat(script.read(US, "key")).isEqualTo("spent");
            script.waitUntil(() -> script.cluster.monitor.residency.findForbiddenCopy() == null);
        });
    }

    @Test
    void receiptOmitsWhatWasLostWithTheStartOfTheMove() {
        FaultScript.run(script -> {
            List<SimulatedDisk.Snapshot> snapshots = takeSnapshots(script);
            script.getNode(EU, 2).holdDown(true);
            int attempt = script.startMove(EU, US);
            script.waitForMove(attempt, MoveState.MOVE_STATE_ERASING);
            script.write(US, "key", "spent");
            Runnable endLoss = restoreSnapshots(script, snapshots, true);
            script.getNode(EU, 2).release();

            script.recoverJurisdiction(EU, endLoss);

            script.waitForMoveReport(EU, attempt, MoveState.MOVE_STATE_DONE);
            MoveStatus status = script.getMove(EU, attempt);
            assertThat(status.getStartedAtMillis()).isZero();
            assertThat(status.getReceipt()).satisfies(signed -> {
                Receipt receipt = Receipt.parseFrom(signed.getBody());
                assertThat(receipt.getStartedAtMillis()).isZero();
                assertThat(receipt.getDestinationHome()).isEmpty();
                assertThat(receipt.getDestinationJurisdiction()).isEqualTo("us");
                assertThat(receipt.getFinishedAtMillis()).isPositive();
            });
        });
    }

    /** The second move waits until {@code eu} has settled the first, of which {@code eu} then knows nothing. */
    @Test
    void settlesFirstMoveOfChain() {
        FaultScript.run(script -> {
            List<SimulatedDisk.Snapshot> snapshots = takeSnapshots(script);
            script.getNode(EU, 2).holdDown(true);
            int first = script.startMove(EU, US);
            script.waitForMove(first, MoveState.MOVE_STATE_ERASING);
            script.write(US, "key", "spent");
            int second = script.startMove(US, BR);
            script.waitForMove(second, MoveState.MOVE_STATE_ERASING);

            Runnable endLoss = restoreSnapshots(script, snapshots, true);
            script.getNode(EU, 2).release();
            script.recoverJurisdiction(EU, endLoss);

            script.waitForMoveReport(EU, first, MoveState.MOVE_STATE_DONE);
            script.waitForMoveReport(US, second, MoveState.MOVE_STATE_DONE);
            assertThat(script.cluster.monitor.residency.findForbiddenCopy()).isNull();
            assertThat(script.read(BR, "key")).isEqualTo("spent");
        });
    }

    @Test
    void activatesPreparedCopyThatHasLostWrites() {
        FaultScript.run(script -> {
            List<SimulatedDisk.Snapshot> snapshots = takeSnapshots(script);
            script.write(EU, "key", "newer");
            int attempt = script.startMove(EU, US);
            PlacementTracker tracker = script.cluster.monitor.getTracker(script.customer);
            script.waitUntil(() -> tracker.getLatestHeader(US) != null
                    && tracker.getLatestHeader(US).getPlacement().getResidence() == Residence.RESIDENCE_PREPARED);

            script.recoverJurisdiction(EU, restoreSnapshots(script, snapshots, true));

            script.waitForMoveReport(EU, attempt, MoveState.MOVE_STATE_DONE);
            assertThat(script.read(US, "key")).isEqualTo("newer");
            assertThat(writeForVersion(script, US)).isGreaterThan(10_000_000_000_000L);
        });
    }

    /** The two runs stand for two recoveries from the same copies, with no record of the first one. */
    @Test
    void repeatedIncarnationActivatesPreparedCopyAboveVersionsOfItsFirstUse() {
        List<Long> versions = new ArrayList<>();
        for (int outageMillis : List.of(0, OBSERVATION_MILLIS)) {
            FaultScript.run(script -> {
                List<SimulatedDisk.Snapshot> snapshots = takeSnapshots(script);
                script.write(EU, "key", "newer");
                int attempt = script.startMove(EU, US);
                waitUntilPrepared(script, US);
                Runnable endLoss = restoreSnapshots(script, snapshots, true);
                script.runForMillis(outageMillis);

                script.recoverJurisdiction(EU, endLoss);

                script.waitForMoveReport(EU, attempt, MoveState.MOVE_STATE_DONE);
                versions.add(writeForVersion(script, US));
            });
        }

        assertThat(versions.getLast()).isGreaterThan(versions.getFirst());
    }

    @Test
    void reconstructedMoveAnswersNoMoveWithAnEarlierOrLaterEpoch() {
        FaultScript.run(script -> {
            script.call(EU, script.createRehome(1));
            List<SimulatedDisk.Snapshot> snapshots = takeSnapshots(script);
            script.getNode(EU, 2).holdDown(true);
            int attempt = script.startMove(EU, US);
            script.waitForMove(attempt, MoveState.MOVE_STATE_ERASING);
            script.write(US, "key", "spent");
            assertThat(script.call(US, script.createRehome(1)).getPlacement().getEpoch())
                    .isEqualTo(4);
            Runnable endLoss = restoreSnapshots(script, snapshots, true);
            script.getNode(EU, 2).release();
            script.recoverJurisdiction(EU, endLoss);
            script.waitForMoveReport(EU, attempt, MoveState.MOVE_STATE_DONE);

            for (long epoch : List.of(1L, 3L, 4L)) {
                StartMove.Builder move =
                        StartMove.newBuilder().setDestinationJurisdiction("us").setExpectedEpoch(epoch);
                Response response = script.call(
                        EU, script.customer.createRequest().setStartMove(move).build());
                assertThat(response.getFailure().getCode())
                        .as("the answer for epoch %d, of type %s", epoch, response.getResultCase())
                        .isEqualTo(FailureCode.FAILURE_CODE_WRONG_JURISDICTION);
            }
        });
    }

    @Test
    void reportsLostArrivalAndErasesItOnRequest() {
        FaultScript.run(script -> {
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            List<SimulatedDisk.Snapshot> snapshots = takeSnapshots(script);
            int attempt = script.startMove(US, EU);
            script.waitForMove(attempt, MoveState.MOVE_STATE_DONE);

            script.recoverJurisdiction(EU, restoreSnapshots(script, snapshots, true));

            assertThat(script.cluster.getRecoveryOperator(EU).listLostCustomers())
                    .containsExactly(new MoveId(script.customer.digest(), attempt).toString());
            assertThat(script.call(EU, script.createGet("key")).getFailure().getDetail())
                    .contains("records were lost");
            assertThat(script.call(
                                    US,
                                    script.customer
                                            .createRequest()
                                            .setLocate(Empty.getDefaultInstance())
                                            .build())
                            .getFailure()
                            .getDetail())
                    .contains("records were lost when eu");
            Response erasure = script.call(
                    EU,
                    script.customer
                            .createRequest()
                            .setStartMove(StartMove.getDefaultInstance())
                            .build());
            script.waitForMoveReport(
                    EU, MoveId.parse(erasure.getMove().getMoveId()).attempt(), MoveState.MOVE_STATE_DONE);
            assertThat(script.call(EU, script.createGet("key")).getFailure().getDetail())
                    .contains("does not exist");
        });
    }

    /** The source's restored state has the move as undecided, or not at all. Only the destination knows its outcome. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void restoredSourceFinishesMoveWhoseDestinationErasedTheLostCustomer(boolean sourceKnowsMove) {
        FaultScript.run(script -> {
            AtomicInteger erasureAttempt = new AtomicInteger();

            int attempt = loseUnfinishedMoveAtBothEnds(
                    script, sourceKnowsMove, () -> erasureAttempt.set(startErasure(script, US)));

            script.waitForMoveReport(US, erasureAttempt.get(), MoveState.MOVE_STATE_DONE);
            assertThat(script.cluster.nodes).noneMatch(node -> node.getDevice().containsMarker(script.customer));
            script.waitForMoveReport(EU, attempt, MoveState.MOVE_STATE_DONE);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void restoredSourceServesCustomerWhoseUnfinishedMoveBothEndsLost(boolean sourceKnowsMove) {
        FaultScript.run(script -> {
            loseUnfinishedMoveAtBothEnds(script, sourceKnowsMove, () -> {});

            QuarantineSteps.releaseUndoneMove(script, EU);
            assertThat(script.read(EU, "key")).isEqualTo("old");
            script.waitForMoveReport(EU, script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            script.waitForMoveReport(US, startErasure(script, US), MoveState.MOVE_STATE_DONE);
            assertThat(script.cluster.nodes).noneMatch(node -> node.getDevice().containsMarker(script.customer));
        });
    }

    /** Recovers the destination and then the source. Returns the attempt of the move. */
    private static int loseUnfinishedMoveAtBothEnds(
            FaultScript script, boolean sourceKnowsMove, Runnable betweenRecoveries) {
        List<SimulatedDisk.Snapshot> destinationSnapshots = takeSnapshots(script, US);
        List<SimulatedDisk.Snapshot> snapshotsBeforeMove = takeSnapshots(script);
        script.cutLinks((from, to) -> from.jurisdiction != to.jurisdiction);
        int attempt = script.startMove(EU, US);
        List<SimulatedDisk.Snapshot> snapshots = sourceKnowsMove ? takeSnapshots(script) : snapshotsBeforeMove;
        script.getNode(EU, 2).holdDown(true);
        script.healLinks();
        script.waitForMove(attempt, MoveState.MOVE_STATE_ERASING);

        Runnable endDestinationLoss = restoreSnapshots(script, US, destinationSnapshots, true);
        RecoveryOperator operator = script.cluster.getRecoveryOperator(US);
        operator.start();
        script.runForMillis(OBSERVATION_MILLIS);
        assertThat(operator.listLostCustomers())
                .containsExactly(new MoveId(script.customer.digest(), attempt).toString());
        betweenRecoveries.run();
        Runnable endSourceLoss = restoreSnapshots(script, snapshots, true);
        script.getNode(EU, 2).release();
        script.recoverJurisdiction(EU, endSourceLoss);
        endDestinationLoss.run();
        return attempt;
    }

    @Test
    void refusesIdOfCustomerWhoWasCreatedAndMovedAfterSnapshot() {
        FaultScript.runWithoutCustomer(script -> {
            List<SimulatedDisk.Snapshot> snapshots = takeSnapshots(script);
            script.call(EU, script.createCustomer(0));
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);

            script.recoverJurisdiction(EU, restoreSnapshots(script, snapshots, true));

            assertThat(script.call(EU, script.createCustomer(0)).getFailure().getCode())
                    .isEqualTo(FailureCode.FAILURE_CODE_CUSTOMER_EXISTS);
        });
    }

    @Test
    void issuesNoVersionTwiceToCustomerWhoseCreationWasLost() {
        FaultScript.runWithoutCustomer(script -> {
            List<SimulatedDisk.Snapshot> snapshots = takeSnapshots(script);
            script.call(EU, script.createCustomer(0));
            long lostVersion = writeForVersion(script, EU);

            script.recoverJurisdiction(EU, restoreSnapshots(script, snapshots, true));

            assertThat(script.call(EU, script.createCustomer(0)).hasPlacement()).isTrue();
            assertThat(writeForVersion(script, EU)).isGreaterThan(lostVersion);
        });
    }

    @Test
    void repeatsErasureBeforeItServes() {
        FaultScript.run(script -> {
            Runnable endLoss = restoreSnapshots(script, takeSnapshots(script), true);
            script.cluster.getRecoveryOperator(EU).erasures.add(new MoveId(script.customer.digest(), 1));
            script.cluster.getRecoveryOperator(EU).start();

            script.waitUntil(() -> {
                FailureCode code = getFailureCode(script, EU);
                assertThat(code)
                        .isIn(FailureCode.FAILURE_CODE_UNAVAILABLE, FailureCode.FAILURE_CODE_CUSTOMER_NOT_FOUND);
                return code == FailureCode.FAILURE_CODE_CUSTOMER_NOT_FOUND;
            });

            script.recoverJurisdiction(EU, endLoss);

            script.waitUntil(() -> script.cluster.monitor.residency.findForbiddenCopy() == null);
        });
    }

    @Test
    void repeatsWitnessedErasureWithoutOperatorFiles() {
        FaultScript.run(script -> {
            List<SimulatedDisk.Snapshot> snapshots = takeSnapshots(script);
            eraseCustomer(script, EU);

            script.recoverJurisdiction(EU, restoreSnapshots(script, snapshots, true));

            assertThat(getFailureCode(script, EU)).isEqualTo(FailureCode.FAILURE_CODE_CUSTOMER_NOT_FOUND);
            script.waitUntil(() -> script.cluster.nodes.stream()
                    .noneMatch(node -> node.getDevice().containsMarker(script.customer)));
        });
    }

    @Test
    void erasureOverwritesWithoutWitnessAndIsDoneOnlyWithOne() {
        FaultScript.run(script -> {
            List<SimulatedDisk.Snapshot> snapshots = takeSnapshots(script);
            script.cutLinks((from, to) -> from.jurisdiction != to.jurisdiction);
            int attempt = startErasure(script, EU);
            script.waitUntil(() -> script.cluster.nodes.stream()
                    .noneMatch(node -> node.getDevice().containsMarker(script.customer)));
            script.runForMillis(10_000);
            assertThat(script.getMove(EU, attempt).getState()).isEqualTo(MoveState.MOVE_STATE_ERASING);
            assertThat(script.getMove(EU, attempt).getWaitingForList()).containsExactly("br", "us");
            restartNodes(script);
            script.healLinks();
            script.waitForMoveReport(EU, attempt, MoveState.MOVE_STATE_DONE);

            script.recoverJurisdiction(EU, restoreSnapshots(script, snapshots, true));

            assertThat(getFailureCode(script, EU)).isEqualTo(FailureCode.FAILURE_CODE_CUSTOMER_NOT_FOUND);
        });
    }

    @Test
    void reportsFinishedErasureToJurisdictionThatWasUnreachable() {
        FaultScript.run(script -> {
            script.cutLinks((from, to) -> (from.jurisdiction == US) != (to.jurisdiction == US));
            eraseCustomer(script, EU);
            restartNodes(script);
            script.runForMillis(20_000);
            assertThat(script.sumCounters(US, "erasures_witnessed")).isZero();

            script.healLinks();
            script.runForMillis(10_000);

            assertThat(script.sumCounters(US, "erasures_witnessed")).isOne();
        });
    }

    /** Only {@code br} knows that {@code us} erased the customer, who is back in the restored data of {@code eu}. */
    @Test
    void repeatsWitnessedErasureInEarlierHome() {
        FaultScript.run(script -> {
            List<SimulatedDisk.Snapshot> sourceSnapshots = takeSnapshots(script);
            List<SimulatedDisk.Snapshot> destinationSnapshots = takeSnapshots(script, US);
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            eraseCustomer(script, US);
            Runnable endSourceLoss = restoreSnapshots(script, sourceSnapshots, true);
            Runnable endDestinationLoss = restoreSnapshots(script, US, destinationSnapshots, true);

            script.cluster.getRecoveryOperator(US).start();
            script.recoverJurisdiction(EU, endSourceLoss);
            endDestinationLoss.run();

            assertThat(getFailureCode(script, EU)).isEqualTo(FailureCode.FAILURE_CODE_CUSTOMER_NOT_FOUND);
        });
    }

    @Test
    void restoredDisksStateTimeOfTheirNewestWrite() {
        FaultScript.run(script -> {
            script.runForMillis(5_000);
            script.write(EU, "key", "surviving");
            Instant writeTime =
                    Instant.ofEpochMilli(script.getNode(EU, 0).machine.clock.getWallMillis());
            script.runForMillis(5_000);
            List<SimulatedDisk.Snapshot> snapshots = takeSnapshots(script);
            script.write(EU, "key", "lost");

            restoreSnapshots(script, snapshots, true);
            script.runForMillis(5_000);

            assertThat(RecoveryProcedure.findNewestWriteTime(
                                    script.cluster.scenario.topology(),
                                    script.cluster.getRecoveryOperator(EU).listReports())
                            .orElseThrow())
                    .isBetween(writeTime.minusMillis(100), writeTime.plusMillis(1_100));
        });
    }

    @Test
    void timeOfNewestWriteIgnoresPartitionsThatLostNothing() {
        Topology topology = ScaleSimulation.createTopology(2, FaultScript.PARTITION_COUNT);
        FaultScript.runWithoutCustomer(topology, ShardSettings.DEFAULT, script -> {
            script.call(EU, script.createCustomer(0));
            script.runForMillis(2_000);
            List<Integer> intactNodeIds =
                    script.cluster.maps.listReplicas(EU, topology.getPartition(script.customer.digest())).stream()
                            .map(Topology.Replica::nodeId)
                            .toList();
            Map<SimulatedNode, SimulatedDisk.Snapshot> snapshots = new LinkedHashMap<>();
            script.cluster.listNodes(EU).stream()
                    .filter(node -> !intactNodeIds.contains(node.nodeId))
                    .forEach(node -> snapshots.put(node, node.getDevice().disk.takeSnapshot()));
            Instant snapshotTime =
                    Instant.ofEpochMilli(script.getNode(EU, 0).machine.clock.getWallMillis());
            script.runForMillis(OBSERVATION_MILLIS);
            script.write(EU, "key", "later");

            snapshots.forEach((node, snapshot) -> {
                node.holdDown(true);
                node.getDevice().disk.restoreSnapshot(snapshot);
                node.markUntrusted();
            });
            script.cluster.monitor.acceptDataLoss(EU);
            snapshots.keySet().forEach(SimulatedNode::release);
            script.runForMillis(5_000);

            assertThat(RecoveryProcedure.findNewestWriteTime(
                                    topology,
                                    script.cluster.getRecoveryOperator(EU).listReports())
                            .orElseThrow())
                    .isBefore(snapshotTime.plusMillis(100));
        });
    }

    @Test
    void restartAfterRecoveryNeverLooksLikeUnfinishedRecovery() {
        FaultScript.run(script -> {
            script.recoverJurisdiction(EU, restoreSnapshots(script, takeSnapshots(script), true));
            RecoveryOperator operator = script.cluster.getRecoveryOperator(EU);
            operator.stop();

            restartNodes(script);

            for (int elapsedMillis = 0; elapsedMillis < 4_000; elapsedMillis += 2) {
                script.runForMillis(2);
                assertThat(RecoveryProcedure.isNeeded(script.cluster.maps.getTopology(), operator.listReports()))
                        .as("%d ms after the restart", elapsedMillis)
                        .isFalse();
            }
            assertThat(script.read(EU, "key")).isEqualTo("old");
        });
    }

    @Test
    void reportsErasureOfCustomerWhomAnotherJurisdictionRestored() {
        FaultScript.run(script -> {
            restoreErasedCustomerAbroad(script);

            assertThat(script.cluster.getRecoveryOperator(US).listReports())
                    .flatMap(report -> report.status().getRecovery().getUnrepeatedErasuresList())
                    .containsOnly(script.customer.digest().toString());
        });
    }

    @Test
    void omitsErasureThatAnotherJurisdictionHasRepeated() {
        FaultScript.run(script -> {
            restoreErasedCustomerAbroad(script);
            ForgottenMoveRecoveryTest.checkErasureFinishes(script, BR);

            script.recoverJurisdiction(US, restoreSnapshots(script, US, takeSnapshots(script, US), true));

            assertThat(script.cluster.getRecoveryOperator(US).listReports())
                    .flatMap(report -> report.status().getRecovery().getUnrepeatedErasuresList())
                    .isEmpty();
        });
    }

    /** Recovers br and us to before the move to us, whose operator has evidence of an erasure there. */
    private static void restoreErasedCustomerAbroad(FaultScript script) {
        script.waitForMove(script.startMove(EU, BR), MoveState.MOVE_STATE_DONE);
        List<SimulatedDisk.Snapshot> sourceSnapshots = takeSnapshots(script, BR);
        List<SimulatedDisk.Snapshot> destinationSnapshots = takeSnapshots(script, US);
        script.waitForMove(script.startMove(BR, US), MoveState.MOVE_STATE_DONE);
        Runnable endSourceLoss = restoreSnapshots(script, BR, sourceSnapshots, true);
        Runnable endDestinationLoss = restoreSnapshots(script, US, destinationSnapshots, true);
        RecoveryOperator operator = script.cluster.getRecoveryOperator(US);
        operator.erasures.add(new MoveId(script.customer.digest(), 3));

        operator.start();
        script.recoverJurisdiction(BR, endSourceLoss);
        endDestinationLoss.run();
    }

    /** No other jurisdiction knows the customer, as after a restore of the one that erased it. */
    @Test
    void repeatsForeignErasureOfCustomerWhoWouldLiveHere() {
        FaultScript.run(script -> {
            script.cluster.getRecoveryOperator(EU).foreignErasures.add(new MoveId(script.customer.digest(), 1));

            script.recoverJurisdiction(EU, restoreSnapshots(script, takeSnapshots(script), true));

            assertThat(getFailureCode(script, EU)).isEqualTo(FailureCode.FAILURE_CODE_CUSTOMER_NOT_FOUND);
            script.waitUntil(() -> script.cluster.monitor.residency.findForbiddenCopy() == null);
        });
    }

    @Test
    void refusesIdThatWasCreatedAfterSnapshotAndErasedAbroad() {
        FaultScript.runWithoutCustomer(script -> {
            script.cluster.getRecoveryOperator(EU).foreignErasures.add(new MoveId(script.customer.digest(), 1));

            script.recoverJurisdiction(EU, restoreSnapshots(script, takeSnapshots(script), true));

            assertThat(script.call(EU, script.createCustomer(0)).hasFailure()).isTrue();
        });
    }

    @Test
    void waitsForJurisdictionThatIsDown() {
        FaultScript.run(script -> {
            Runnable endLoss = restoreSnapshots(script, takeSnapshots(script), true);
            // One node can say which incarnation comes next, but not which customers live there.
            List<SimulatedNode> stopped = List.of(script.getNode(BR, 0), script.getNode(BR, 1));
            stopped.forEach(node -> node.holdDown(true));

            script.cluster.getRecoveryOperator(EU).start();
            script.runForMillis(OBSERVATION_MILLIS);

            assertThat(getFailureCode(script, EU)).isEqualTo(FailureCode.FAILURE_CODE_UNAVAILABLE);
            assertThat(script.cluster.getRecoveryOperator(EU).listReports())
                    .flatMap(report -> report.status().getRecovery().getWaitingForList())
                    .containsOnly("br");
            stopped.forEach(SimulatedNode::release);
            script.recoverJurisdiction(EU, endLoss);
            assertThat(script.read(EU, "key")).isEqualTo("old");
        });
    }

    /** The groups of {@code eu} repeat more queries per second than a shard abroad answers. */
    @Test
    void finishesWithManyPartitionsPerShardAfterOutageAbroad() {
        FaultScript.runWithoutCustomer(ScaleSimulation.createTopology(1, 64), ShardSettings.DEFAULT, script -> {
            script.call(EU, script.createCustomer(0));
            script.write(EU, "key", "old");
            Runnable endLoss = restoreSnapshots(script, takeSnapshots(script), true);
            List<SimulatedNode> stopped = List.of(script.getNode(BR, 0), script.getNode(BR, 1));
            stopped.forEach(node -> node.holdDown(true));
            script.cluster.getRecoveryOperator(EU).start();
            script.runForMillis(OBSERVATION_MILLIS);
            stopped.forEach(SimulatedNode::release);

            script.recoverJurisdiction(EU, endLoss);

            assertThat(script.read(EU, "key")).isEqualTo("old");
        });
    }

    @Test
    void issuesNoVersionOrMoveIdTwiceAfterTwoRestoresOfOneSnapshot() {
        FaultScript.run(script -> {
            List<SimulatedDisk.Snapshot> snapshots = takeSnapshots(script);
            script.recoverJurisdiction(EU, restoreSnapshots(script, snapshots, true));
            long version = writeForVersion(script, EU);
            script.cutLinks((from, to) -> from.jurisdiction != to.jurisdiction);
            int attempt = script.startMove(EU, US);

            Runnable endLoss = restoreSnapshots(script, snapshots, true);
            script.runForMillis(2_000);
            script.healLinks();
            script.recoverJurisdiction(EU, endLoss);

            assertThat(writeForVersion(script, EU)).isGreaterThan(version);
            assertThat(script.startMove(EU, US)).isGreaterThan(attempt);
        });
    }

    /** No other node can reveal the old disks, so they form a quorum. */
    @Test
    void clientAndOtherJurisdictionsIgnoreEarlierIncarnation() {
        FaultScript.run(script -> {
            List<SimulatedDisk.Snapshot> snapshots = takeSnapshots(script);
            script.recoverJurisdiction(EU, restoreSnapshots(script, snapshots, true));
            script.write(EU, "key", "new");

            script.cutLinks((from, to) -> from.jurisdiction != EU && to.jurisdiction == EU);
            restoreSnapshots(script, snapshots, false);
            script.runForMillis(OBSERVATION_MILLIS);

            assertThat(script.countLedGroups(script.getNode(EU, 0))).isPositive();
            assertThat(script.call(EU, script.createGet("key")).getFailure().getDetail())
                    .contains("before the last recovery");
            SimulatedClient newClient = script.cluster.listClients(EU).getLast();
            script.await(script.startCall(
                    newClient,
                    script.customer
                            .createRequest()
                            .setStartMove(StartMove.newBuilder().setDestinationJurisdiction("us"))
                            .build()));
            script.runForMillis(OBSERVATION_MILLIS);
            assertThat(script.cluster.listNodes(US))
                    .noneMatch(node -> node.getDevice().containsMarker(script.customer));
        });
    }

    @Test
    void nodeWithDiskFromBeforeRecoveryExits() {
        FaultScript.run(script -> {
            List<SimulatedDisk.Snapshot> snapshots = takeSnapshots(script);
            script.recoverJurisdiction(EU, restoreSnapshots(script, snapshots, true));
            script.write(EU, "key", "new");
            SimulatedNode node = script.getNode(EU, 0);
            Device device = node.getDevice();

            node.holdDown(true);
            device.disk.restoreSnapshot(snapshots.getFirst());
            node.markUntrusted();
            node.release();

            // The simulated operator replaces a disk that its node refuses.
            script.waitUntil(() -> device.retired);
            script.waitUntilSettled();
            assertThat(script.read(EU, "key")).isEqualTo("new");
        });
    }

    @Test
    void delayedOrderDoesNotCoverLaterLoss() {
        FaultScript.run(script -> {
            script.recoverJurisdiction(EU, restoreSnapshots(script, takeSnapshots(script), true));
            RecoveryOperator operator = script.cluster.getRecoveryOperator(EU);
            operator.stop();

            restoreSnapshots(script, takeSnapshots(script), true);
            for (boolean starts : List.of(false, true)) {
                script.runForMillis(1_000);
                ForcedRebuild order = ForcedRebuild.newBuilder()
                        .setIncarnation(1)
                        .setStart(starts)
                        .build();
                script.cluster.listNodes(EU).forEach(node -> operator.sendOrder(node, order));
            }
            script.runForMillis(OBSERVATION_MILLIS);

            assertThat(getFailureCode(script, EU)).isEqualTo(FailureCode.FAILURE_CODE_UNAVAILABLE);
        });
    }

    /** {@code eu-2} remembers a lineage of {@code eu-1} that a second restore has replaced. */
    @Test
    void restoredNodeDoesNotDistrustPeerThatRecoveredSince() {
        FaultScript.run(script -> {
            SimulatedDisk.Snapshot first = takeSnapshots(script).getFirst();
            restoreNode(script, 0, first);
            SimulatedDisk.Snapshot second = takeSnapshots(script).get(1);
            restoreNode(script, 0, first);

            restoreNode(script, 1, second);

            assertThat(script.read(EU, "key")).isEqualTo("old");
        });
    }

    static void waitUntilPrepared(FaultScript script, int destination) {
        PlacementTracker tracker = script.cluster.monitor.getTracker(script.customer);
        script.waitUntil(() -> tracker.getLatestHeader(destination) != null
                && tracker.getLatestHeader(destination).getPlacement().getResidence() == Residence.RESIDENCE_PREPARED);
    }

    private static void restartNodes(FaultScript script) {
        script.cluster.listNodes(EU).forEach(node -> node.holdDown(true));
        script.cluster.listNodes(EU).forEach(SimulatedNode::release);
    }

    static void eraseCustomer(FaultScript script, int jurisdiction) {
        script.waitForMoveReport(jurisdiction, startErasure(script, jurisdiction), MoveState.MOVE_STATE_DONE);
    }

    static int startErasure(FaultScript script, int jurisdiction) {
        Response erasure = script.call(
                jurisdiction,
                script.customer
                        .createRequest()
                        .setStartMove(StartMove.getDefaultInstance())
                        .build());
        return MoveId.parse(erasure.getMove().getMoveId()).attempt();
    }

    private static void restoreNode(FaultScript script, int region, SimulatedDisk.Snapshot snapshot) {
        SimulatedNode node = script.getNode(EU, region);
        node.holdDown(true);
        node.getDevice().disk.restoreSnapshot(snapshot);
        node.markUntrusted();
        node.release();
        script.runForMillis(1_000);
        script.waitUntilSettled();
    }

    static List<SimulatedDisk.Snapshot> takeSnapshots(FaultScript script) {
        return takeSnapshots(script, EU);
    }

    static List<SimulatedDisk.Snapshot> takeSnapshots(FaultScript script, int jurisdiction) {
        script.runForMillis(300);
        return script.cluster.listNodes(jurisdiction).stream()
                .map(node -> node.getDevice().disk.takeSnapshot())
                .toList();
    }

    /** Without {@code isFlagged} it is a block-level rollback, which only the other jurisdictions can reveal. */
    static Runnable restoreSnapshots(FaultScript script, List<SimulatedDisk.Snapshot> snapshots, boolean isFlagged) {
        return restoreSnapshots(script, EU, snapshots, isFlagged);
    }

    static Runnable restoreSnapshots(
            FaultScript script, int jurisdiction, List<SimulatedDisk.Snapshot> snapshots, boolean isFlagged) {
        List<SimulatedNode> nodes = script.cluster.listNodes(jurisdiction);
        for (SimulatedNode node : nodes) {
            node.holdDown(true);
            node.getDevice().disk.restoreSnapshot(snapshots.get(nodes.indexOf(node)));
            if (isFlagged) {
                node.markUntrusted();
            }
        }
        Runnable endLoss = script.cluster.monitor.acceptDataLoss(jurisdiction);
        nodes.forEach(SimulatedNode::release);
        return endLoss;
    }

    private static long writeForVersion(FaultScript script, int jurisdiction) {
        return script.call(jurisdiction, script.createPut("key", "value"))
                .getTransaction()
                .getVersion();
    }

    static FailureCode getFailureCode(FaultScript script, int jurisdiction) {
        return script.call(jurisdiction, script.createGet("key")).getFailure().getCode();
    }
}
