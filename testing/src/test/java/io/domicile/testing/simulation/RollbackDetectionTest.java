package io.domicile.testing.simulation;

import static io.domicile.testing.KnownBugException.checkPromise;
import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.Response;
import io.domicile.storage.disk.SimulatedDisk;
import io.domicile.testing.KnownBugException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** {@code eu-1} is rolled back without a flag. It must not form a quorum with {@code eu-3}, which lacks the same write. */
class RollbackDetectionTest {
    private static final int ANSWER_DELAY_MILLIS = 1_800;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void startWaitsForLateAnswer(boolean isFromWitness) {
        FaultScript.run(script -> {
            SimulatedNode node = script.getNode(EU, 0);
            SimulatedNode intact = script.getNode(EU, 1);
            script.getNode(EU, 2).holdDown(true);
            if (!isFromWitness) {
                script.cutLinks((from, to) -> from.jurisdiction != to.jurisdiction);
            }
            writeAndRollBack(script, node.getDevice().disk.takeSnapshot());
            script.healLinks();
            script.cutLinks((from, to) -> isFromWitness
                    ? from.jurisdiction != to.jurisdiction
                    : from == intact.machine || to == intact.machine);
            if (!isFromWitness) {
                intact.release();
            }

            node.release();
            // The host opens its ports late too.
            script.runForMillis(ANSWER_DELAY_MILLIS);
            node.getShards().forEach(each -> each.shard.notifyListening());
            script.runForMillis(ANSWER_DELAY_MILLIS);
            script.healLinks();
            script.runForMillis(5_000);

            if (isFromWitness) {
                intact.release();
            }
            assertWriteSurvives(script);
        });
    }

    @Test
    void restartedPeerRemembersLaterState() {
        FaultScript.run(script -> {
            SimulatedNode node = script.getNode(EU, 0);
            script.cutLinks((from, to) -> from.jurisdiction != to.jurisdiction);
            SimulatedDisk.Snapshot snapshot = node.getDevice().disk.takeSnapshot();
            script.write(EU, "key", "seen by all");
            script.runForMillis(200);
            script.getNode(EU, 2).holdDown(true);
            writeAndRollBack(script, snapshot);

            node.release();
            script.runForMillis(8_000);

            script.getNode(EU, 1).release();
            assertWriteSurvives(script);
        });
    }

    /** No running node has seen the write, so only the log's own manifest shows that its last blocks are missing. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostTailOfLogIsDetectedLocally(boolean shutsDown) {
        FaultScript.run(script -> {
            SimulatedNode node = script.getNode(EU, 0);
            SimulatedDisk disk = node.getDevice().disk;
            script.cutLinks((from, to) -> from.jurisdiction != to.jurisdiction);
            script.getNode(EU, 2).holdDown(true);
            script.runForMillis(2_000);
            SimulatedDisk.Snapshot unwritten = disk.takeSnapshot();
            List<String> segments = disk.listPaths().stream()
                    .filter(path -> path.startsWith("log/segment-"))
                    .toList();
            script.write(EU, "key", "new");
            script.getNode(EU, 1).holdDown(true);
            if (shutsDown) {
                node.getShards().forEach(SimulatedShard::beginShutdown);
            }
            script.runForMillis(shutsDown ? 50 : 1_100);
            node.holdDown(true);
            disk.restoreSnapshot(disk.takeSnapshot().replaceFiles(segments::contains, unwritten));

            node.release();
            script.getNode(EU, 2).release();
            script.runForMillis(8_000);

            script.getNode(EU, 1).release();
            assertWriteSurvives(script);
        });
    }

    @Test
    @ExpectedToFail(
            value = "A start does not wait for a node that may have seen a later state",
            withExceptions = KnownBugException.class)
    void rolledBackNodeFormsNoQuorumWhileNoWitnessAnswers() {
        FaultScript.run(script -> {
            SimulatedNode node = script.getNode(EU, 0);
            script.getNode(EU, 2).holdDown(true);
            script.cutLinks((from, to) -> from.jurisdiction != to.jurisdiction);
            writeAndRollBack(script, node.getDevice().disk.takeSnapshot());
            // Keeps the simulator's own checks from reporting the loss first.
            script.cluster.monitor.acceptDataLoss(EU);

            node.release();
            script.runForMillis(10_000);

            Response read = script.call(EU, script.createGet("key"));
            checkPromise(() -> assertThat(read.getTransaction().getResultsList())
                    .map(result -> result.getValue().toStringUtf8())
                    .doesNotContain("old"));
        });
    }

    @Test
    @ExpectedToFail(
            value = "A start does not wait for a node that may have seen a later state",
            withExceptions = KnownBugException.class)
    void twoRolledBackNodesServeNoDepartedCustomerWhileNoWitnessAnswers() {
        FaultScript.run(script -> {
            List<SimulatedDisk.Snapshot> snapshots = RegionRecoveryTest.takeSnapshots(script);
            script.waitForMove(script.startMove(EU, FaultScript.US), MoveState.MOVE_STATE_DONE);
            script.cutLinks((from, to) -> from.jurisdiction != to.jurisdiction);
            script.getNode(EU, 2).holdDown(true);

            RegionRecoveryTest.restoreSnapshots(script, snapshots, /* isFlagged= */ false);
            script.runForMillis(10_000);

            Response read = script.call(EU, script.createGet("key"));
            checkPromise(() -> assertThat(read).as("a read in the source").matches(Response::hasFailure));
        });
    }

    /** Leaves {@code eu-1} and {@code eu-2} down, and {@code eu-3} running. */
    private static void writeAndRollBack(FaultScript script, SimulatedDisk.Snapshot snapshot) {
        script.write(EU, "key", "new");
        script.runForMillis(1_500);
        script.getNode(EU, 0).holdDown(true);
        script.getNode(EU, 1).holdDown(true);
        script.getNode(EU, 0).getDevice().disk.restoreSnapshot(snapshot);
        script.getNode(EU, 2).release();
        script.runForMillis(5_000);
    }

    private static void assertWriteSurvives(FaultScript script) {
        script.waitUntilSettled();
        assertThat(script.read(EU, "key")).isEqualTo("new");
    }
}
