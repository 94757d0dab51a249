package io.domicile.testing.simulation;

import static io.domicile.testing.KnownBugException.checkPromise;
import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.testing.KnownBugException;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A backup agent that cannot store changes says so, and does not prevent erasures. */
class FullAgentErasureTest {
    private static final ShardSettings SETTINGS =
            ShardSettings.DEFAULT.withBufferBytes(ShardSettings.DEFAULT.checkpointBytes(), 1 << 20);
    private static final int OBSERVATION_MILLIS = 30_000;

    @Test
    @ExpectedToFail(value = "Purges and erasures share one limit", withExceptions = KnownBugException.class)
    void acceptsErasureWhilePurgesWait() {
        runWithAgent(Math.toIntExact(SETTINGS.getUnfinishedMoveLimit()), (script, agent) -> {
            agent.device.disk.setCapacityBytes(agent.device.disk.getUsedBytes());
            writeRecords(script);
            assertThat(agent.createReport().getProblem()).isNotEmpty();
            for (Customer neighbor : script.neighbors) {
                Request.Builder purge = TransferScript.createMove(neighbor, "eu");
                purge.getStartMoveBuilder().setPurge(true);
                ExpirySteps.sendRequest(script, purge.build());
            }
            script.runForMillis(5_000);

            Response erasure = script.await(FullDiskErasureTest.startErasure(script, script.customer));

            KnownBugException.throwIf(
                    erasure.getFailure().getCode() == FailureCode.FAILURE_CODE_OVERLOADED,
                    erasure.getFailure().getDetail());
            assertThat(erasure).matches(Response::hasMove);
        });
    }

    @Test
    @ExpectedToFail(value = "The store measures only free bytes", withExceptions = KnownBugException.class)
    void reportsProblemAndErasesWithoutFreeInode() {
        runWithAgent(0, (script, agent) -> {
            agent.device.disk.setMaxFileCount(agent.device.disk.listPaths().size());
            writeRecords(script);

            String problem = agent.createReport().getProblem();
            int attempt = RegionRecoveryTest.startErasure(script, EU);
            script.runForMillis(OBSERVATION_MILLIS);

            MoveState state = script.getMove(EU, attempt).getState();
            checkPromise(() -> assertThat(state).isEqualTo(MoveState.MOVE_STATE_DONE));
            checkPromise(() -> assertThat(problem).as("the agent's problem").isNotEmpty());
        });
    }

    private static void runWithAgent(int neighborCount, BiConsumer<FaultScript, SimulatedBackupAgent> steps) {
        Topology topology =
                SimulatedBackupAgent.addBackup(ScaleSimulation.createTopology(1, FaultScript.PARTITION_COUNT), EU);
        FaultScript.runWithOnlyNeighbors(topology, neighborCount, SETTINGS, script -> {
            SimulatedBackupAgent agent = new SimulatedBackupAgent(
                    script.cluster, EU, script.cluster.maps.getMap(EU).backups().getFirst());
            agent.start();
            script.initializeCustomer();
            agent.awaitRestorePoint(script);
            steps.accept(script, agent);
        });
    }

    /** Writes more than the spare segments of the agent hold. */
    private static void writeRecords(FaultScript script) {
        for (int index = 0; index < 100; index++) {
            script.write(EU, "key" + index, "v".repeat(10_000));
            script.runForMillis(100);
        }
    }
}
