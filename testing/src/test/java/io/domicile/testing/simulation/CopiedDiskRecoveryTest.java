package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.RegionRecoveryTest.startErasure;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.wire.MoveState;
import io.domicile.testing.KnownBugException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The original of a copy has the same disk id, and still holds the records. */
class CopiedDiskRecoveryTest {
    private static final int OBSERVATION_MILLIS = 10_000;

    @ParameterizedTest
    @CsvSource({"2,false", "2,true", "3,false"})
    void erasureWaitsUntilEachOriginalIsRetired(int copyCount, boolean hasEarlierRecovery) {
        FaultScript.run(script -> {
            List<SimulatedNode> nodes = script.cluster.listNodes(EU).subList(0, copyCount);
            if (hasEarlierRecovery) {
                recoverFromCopies(script, nodes);
                nodes.forEach(node -> node.getDevice().hasLiveOriginal = false);
                script.runForMillis(OBSERVATION_MILLIS);
            }
            recoverFromCopies(script, nodes);

            int attempt = startErasure(script, EU);

            for (SimulatedNode node : nodes) {
                script.runForMillis(OBSERVATION_MILLIS);
                assertThat(script.getMove(EU, attempt).getWaitingForList())
                        .anyMatch(awaited -> awaited.startsWith(node.machine.name + " disk "));
                node.getDevice().hasLiveOriginal = false;
            }
            script.waitForMoveReport(EU, attempt, MoveState.MOVE_STATE_DONE);
        });
    }

    /** After the restart, the retirements of the first recovery's placeholders are above the stored commit index. */
    @Test
    void secondRecoveryReusesNoPlaceholderThatWasJustRetired() {
        FaultScript.run(script -> {
            List<SimulatedNode> nodes = script.cluster.listNodes(EU);
            recoverFromCopies(script, nodes);
            nodes.forEach(node -> node.getDevice().hasLiveOriginal = false);
            script.runForMillis(1_000);
            recoverFromCopies(script, nodes);

            int attempt = startErasure(script, EU);
            script.runForMillis(OBSERVATION_MILLIS);

            assertThat(script.getMove(EU, attempt).getState()).isEqualTo(MoveState.MOVE_STATE_ERASING);
            nodes.forEach(node -> node.getDevice().hasLiveOriginal = false);
            script.waitForMoveReport(EU, attempt, MoveState.MOVE_STATE_DONE);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void erasureWaitsForOriginalOfSingleCopy(boolean startsDuringCopy) {
        FaultScript.run(script -> {
            SimulatedNode node = script.getNode(EU, 2);
            restartAtLocation(script, node, 1, false);
            node.getDevice().hasLiveOriginal = true;
            node.holdDown(true);
            int earlyAttempt = startsDuringCopy ? startErasure(script, EU) : 0;
            node.getDevice().locationId = 2;
            node.markUntrusted();
            node.release();
            script.waitUntilSettled();
            script.cluster.getRecoveryOperator(EU).start();

            int attempt = startsDuringCopy ? earlyAttempt : startErasure(script, EU);
            script.runForMillis(OBSERVATION_MILLIS);

            assertThat(script.getMove(EU, attempt).getState()).isEqualTo(MoveState.MOVE_STATE_ERASING);
            node.getDevice().hasLiveOriginal = false;
            script.waitForMoveReport(EU, attempt, MoveState.MOVE_STATE_DONE);
        });
    }

    @Test
    @ExpectedToFail(
            value = "A copy is recognized only by another location of its files",
            withExceptions = KnownBugException.class)
    void erasureWaitsForOriginalOfCopyAtSameLocation() {
        checkErasureAfterCopy(1, true);
    }

    @Test
    @ExpectedToFail(
            value = "A block-level copy starts as its trusted original",
            withExceptions = KnownBugException.class)
    void erasureWaitsForOriginalOfCopyThatStartsTrusted() {
        checkErasureAfterCopy(2, false);
    }

    @Test
    @ExpectedToFail(value = "Release 0.4.0 stores no location", withExceptions = KnownBugException.class)
    void erasureWaitsForOriginalFromPreviousRelease() {
        checkErasureAfterCopy(0, true);
    }

    /** The cases are an upgrade, a rename of the directory, and a copy that has replaced its original. */
    @ParameterizedTest
    @CsvSource({"0,true", "1,false", "2,true"})
    void erasureWaitsForNoOriginalWithoutCopyAtOtherLocation(long firstLocationId, boolean isUntrusted) {
        FaultScript.run(script -> {
            SimulatedNode node = script.getNode(EU, 2);
            restartAtLocation(script, node, firstLocationId, false);
            restartAtLocation(script, node, 2, isUntrusted);

            script.waitForMoveReport(EU, startErasure(script, EU), MoveState.MOVE_STATE_DONE);
        });
    }

    /** The copy has location 1. */
    private static void checkErasureAfterCopy(long originalLocationId, boolean isUntrusted) {
        FaultScript.run(script -> {
            SimulatedNode node = script.getNode(EU, 2);
            restartAtLocation(script, node, originalLocationId, false);
            restartAtLocation(script, node, 1, isUntrusted);

            int attempt = startErasure(script, EU);
            script.runForMillis(OBSERVATION_MILLIS);

            MoveState state = script.getMove(EU, attempt).getState();
            KnownBugException.checkPromise(() -> assertThat(state).isEqualTo(MoveState.MOVE_STATE_ERASING));
        });
    }

    private static void restartAtLocation(
            FaultScript script, SimulatedNode node, long locationId, boolean isUntrusted) {
        node.holdDown(true);
        node.getDevice().locationId = locationId;
        if (isUntrusted) {
            node.markUntrusted();
        }
        node.release();
        script.waitUntilSettled();
    }

    private static void recoverFromCopies(FaultScript script, List<SimulatedNode> nodes) {
        for (SimulatedNode node : nodes) {
            node.holdDown(true);
            node.getDevice().hasLiveOriginal = true;
            node.markUntrusted();
        }
        Runnable endLoss = script.cluster.monitor.acceptDataLoss(EU);
        nodes.forEach(SimulatedNode::release);
        script.recoverJurisdiction(EU, endLoss);
    }
}
