package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.BR;
import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static io.domicile.testing.simulation.RegionRecoveryTest.eraseCustomer;
import static io.domicile.testing.simulation.RegionRecoveryTest.getFailureCode;
import static io.domicile.testing.simulation.RegionRecoveryTest.restoreSnapshots;
import static io.domicile.testing.simulation.RegionRecoveryTest.startErasure;
import static io.domicile.testing.simulation.RegionRecoveryTest.takeSnapshots;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.Digest;
import io.domicile.protocol.MoveId;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.StartMove;
import io.domicile.storage.disk.SimulatedDisk;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a recovered jurisdiction knows and confirms about the erasures and unfinished moves of the others. */
class ErasureAfterRecoveryTest {
    @Test
    void issuerRefusesIdWhoseErasureOnlyThirdJurisdictionKnows() {
        FaultScript.runWithoutCustomer(script -> {
            List<SimulatedDisk.Snapshot> issuerSnapshots = takeSnapshots(script, EU);
            List<SimulatedDisk.Snapshot> destinationSnapshots = takeSnapshots(script, US);
            script.call(EU, script.createCustomer(0));
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            eraseCustomer(script, US);
            script.runForMillis(2_000);
            Runnable endIssuerLoss = restoreSnapshots(script, EU, issuerSnapshots, true);
            Runnable endDestinationLoss = restoreSnapshots(script, US, destinationSnapshots, true);
            script.cluster.getRecoveryOperator(US).start();
            script.recoverJurisdiction(EU, endIssuerLoss);
            endDestinationLoss.run();
            script.runForMillis(10_000);

            script.recoverJurisdiction(EU, restoreSnapshots(script, EU, issuerSnapshots, true));

            assertThat(script.call(EU, script.createCustomer(0)).getFailure().getCode())
                    .isEqualTo(FailureCode.FAILURE_CODE_CUSTOMER_EXISTS);
        });
    }

    @Test
    void erasureSurvivesConsecutiveRecoveriesOfAllJurisdictions() {
        FaultScript.run(script -> {
            List<List<SimulatedDisk.Snapshot>> snapshots =
                    List.of(takeSnapshots(script, EU), takeSnapshots(script, US), takeSnapshots(script, BR));
            eraseCustomer(script, EU);
            script.runForMillis(2_000);

            for (int jurisdiction : List.of(US, BR, EU)) {
                script.recoverJurisdiction(
                        jurisdiction, restoreSnapshots(script, jurisdiction, snapshots.get(jurisdiction), true));
            }

            assertThat(script.call(EU, script.createGet("key")).hasFailure()).isTrue();
            assertThat(getFailureCode(script, EU)).isEqualTo(FailureCode.FAILURE_CODE_CUSTOMER_NOT_FOUND);
        });
    }

    @Test
    void erasureWaitsForAbortedMoveThatSourceHasLost() {
        FaultScript.run(script -> {
            List<SimulatedDisk.Snapshot> snapshots = takeSnapshots(script, EU);
            script.cutLinks((from, to) -> from.jurisdiction != to.jurisdiction);
            int abortedAttempt = script.startMove(EU, US);
            script.abortMove(EU, abortedAttempt);
            script.getNode(US, 2).holdDown(true);
            script.healLinks();
            script.runForMillis(10_000);
            Runnable endLoss = restoreSnapshots(script, EU, snapshots, true);
            script.cluster.getRecoveryOperator(EU).start();
            script.runForMillis(15_000);
            endLoss.run();

            int attempt = startErasure(script, EU);
            script.runForMillis(15_000);

            assertThat(script.getMove(EU, attempt).getWaitingForList())
                    .containsExactly(new MoveId(script.customer.digest(), abortedAttempt).toString());
            script.getNode(US, 2).release();
            script.waitForMoveReport(EU, attempt, MoveState.MOVE_STATE_DONE);
        });
    }

    @Test
    void givenForeignErasureOfUnknownCustomerStartsNoMove() {
        FaultScript.runWithoutCustomer(script -> {
            script.cluster.getRecoveryOperator(BR).foreignErasures.add(new MoveId(script.customer.digest(), 1));

            script.recoverJurisdiction(BR, restoreSnapshots(script, BR, takeSnapshots(script, BR), true));

            Response erasure = script.call(
                    BR,
                    script.customer
                            .createRequest()
                            .setStartMove(StartMove.getDefaultInstance())
                            .build());
            assertThat(erasure.getFailure().getHintJurisdiction()).isEqualTo("eu");
        });
    }

    @Test
    void onlySourceFinishesMoveThatTwoRecoveringJurisdictionsLack() {
        FaultScript.run(script -> {
            List<SimulatedDisk.Snapshot> sourceSnapshots = takeSnapshots(script, EU);
            List<SimulatedDisk.Snapshot> otherSnapshots = takeSnapshots(script, BR);
            script.getNode(EU, 2).holdDown(true);
            int attempt = script.startMove(EU, US);
            script.waitForMove(attempt, MoveState.MOVE_STATE_ERASING);
            script.write(US, "key", "new");
            Runnable endSourceLoss = restoreSnapshots(script, EU, sourceSnapshots, true);
            script.getNode(EU, 2).release();
            Runnable endOtherLoss = restoreSnapshots(script, BR, otherSnapshots, true);
            script.cluster.getRecoveryOperator(EU).start();
            script.runForMillis(10_000);
            // The source answers inventory queries, and cannot complete its own.
            script.cutLinks((from, to) -> from.jurisdiction == US && to.jurisdiction == EU);
            script.cluster.getRecoveryOperator(BR).start();
            script.runForMillis(20_000);
            script.healLinks();
            script.recoverJurisdiction(EU, endSourceLoss);
            endOtherLoss.run();

            assertThat(script.getMove(BR, attempt).getMoveId()).isEmpty();
            script.waitForMoveReport(EU, attempt, MoveState.MOVE_STATE_DONE);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void reportsFinishedMoveOnlyIfBothEndsHaveLostIt(boolean isLost) {
        FaultScript.run(script -> {
            List<SimulatedDisk.Snapshot> sourceSnapshots = takeSnapshots(script, EU);
            List<SimulatedDisk.Snapshot> destinationSnapshots = takeSnapshots(script, US);
            MoveId moveId = new MoveId(script.customer.digest(), script.startMove(EU, US));
            script.waitForMove(moveId.attempt(), MoveState.MOVE_STATE_DONE);
            if (!isLost) {
                script.waitForMove(script.startMove(US, EU), MoveState.MOVE_STATE_DONE);
                destinationSnapshots = takeSnapshots(script, US);
            }
            Runnable endSourceLoss = restoreSnapshots(script, EU, sourceSnapshots, true);
            Runnable endDestinationLoss = restoreSnapshots(script, US, destinationSnapshots, true);
            RecoveryOperator operator = script.cluster.getRecoveryOperator(EU);
            operator.movesAbroad.add(moveId);

            script.cluster.getRecoveryOperator(US).start();
            script.recoverJurisdiction(EU, endSourceLoss);
            endDestinationLoss.run();

            assertThat(LostArrivalRecoveryTest.listUndoneMoves(script, EU))
                    .isEqualTo(isLost ? List.of(moveId.toString()) : List.of());
            if (isLost) {
                QuarantineSteps.releaseUndoneMove(script, EU);
            }
            assertThat(script.read(EU, "key")).isEqualTo("old");
        });
    }

    @Test
    void givenErasuresAreProposedInPages() {
        int pageSize = 32;
        int erasureCount = 10 * pageSize;
        FaultScript.run(FaultScript.createSettings(128 * pageSize), script -> {
            RecoveryOperator operator = script.cluster.getRecoveryOperator(EU);
            for (int low = 0; operator.foreignErasures.size() < erasureCount; low++) {
                Digest digest = new Digest(script.customer.digest().high(), low);
                if (digest.getInitialHome() == 0) {
                    operator.foreignErasures.add(new MoveId(digest, 1));
                    script.cluster.monitor.digestsWithoutCustomer.add(digest);
                }
            }
            Runnable endLoss = restoreSnapshots(script, EU, takeSnapshots(script, EU), true);
            AtomicLong maxUnappliedCount = new AtomicLong();

            operator.start();
            script.waitUntil(() -> {
                List<GroupStatus> groups = script.cluster.listNodes(EU).stream()
                        .flatMap(node -> script.listGroups(node).stream())
                        .filter(GroupStatus::getLeading)
                        .toList();
                groups.forEach(group ->
                        maxUnappliedCount.accumulateAndGet(group.getLastIndex() - group.getAppliedIndex(), Math::max));
                return groups.stream().anyMatch(group -> group.getAppliedIndex() > erasureCount);
            });

            assertThat(maxUnappliedCount).hasValueBetween(1, 2L * pageSize);
            script.recoverJurisdiction(EU, endLoss);
        });
    }
}
