package io.domicile.testing.simulation;

import static io.domicile.testing.KnownBugException.checkPromise;
import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.RegionRecoveryTest.startErasure;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.wire.MoveState;
import io.domicile.testing.KnownBugException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

    @Test
    @ExpectedToFail(value = "Only a recovery lists the original of a copy", withExceptions = KnownBugException.class)
    void erasureWaitsForOriginalOfSingleCopy() {
        FaultScript.run(script -> {
            SimulatedNode node = script.getNode(EU, 2);
            node.holdDown(true);
            node.getDevice().hasLiveOriginal = true;
            node.markUntrusted();
            node.release();
            script.waitUntilSettled();

            int attempt = startErasure(script, EU);
            script.runForMillis(OBSERVATION_MILLIS);

            MoveState state = script.getMove(EU, attempt).getState();
            assertThat(state).isIn(MoveState.MOVE_STATE_ERASING, MoveState.MOVE_STATE_DONE);
            checkPromise(() -> assertThat(state).isEqualTo(MoveState.MOVE_STATE_ERASING));
        });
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
