package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.MoveId;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.storage.RecordStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** A backup agent that cannot store changes says so, and does not prevent erasures. */
class FullAgentErasureTest {
    private static final ShardSettings SETTINGS =
            ShardSettings.DEFAULT.withBufferBytes(ShardSettings.DEFAULT.checkpointBytes(), 1 << 20);
    private static final int OBSERVATION_MILLIS = 30_000;

    @Test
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

            assertThat(erasure).matches(Response::hasMove);
            script.waitForMoveReport(
                    EU, MoveId.parse(erasure.getMove().getMoveId()).attempt(), MoveState.MOVE_STATE_DONE);
        });
    }

    @Test
    void refusesOnlyMovesToDestinationWhoseAgentIsDown() {
        Topology topology = SimulatedBackupAgent.addBackup(
                SimulatedBackupAgent.addBackup(ScaleSimulation.createTopology(1, FaultScript.PARTITION_COUNT), EU), US);
        int waitLimit = Math.toIntExact(SETTINGS.getUnfinishedMoveLimit() / 4);
        FaultScript.runWithOnlyNeighbors(topology, waitLimit + 2, SETTINGS, script -> {
            script.initializeCustomer();
            List<Customer> neighbors = script.neighbors;
            for (Customer neighbor : neighbors.subList(0, waitLimit)) {
                assertThat(startMove(script, neighbor, "us")).matches(Response::hasMove);
            }
            script.runForMillis(5_000);

            Response refusal = startMove(script, neighbors.getLast(), "us");

            assertThat(refusal.getFailure().getCode()).isEqualTo(FailureCode.FAILURE_CODE_OVERLOADED);
            assertThat(startMove(script, neighbors.getLast(), "br")).matches(Response::hasMove);
            assertThat(startMove(script, neighbors.get(waitLimit), "")).matches(Response::hasMove);
        });
    }

    @Test
    void reportsProblemAndErasesWithoutFreeInode() {
        runWithAgent(0, (script, agent) -> {
            agent.device.disk.setMaxFileCount(agent.device.disk.listPaths().size());
            writeRecords(script);

            String problem = agent.createReport().getProblem();
            int attempt = RegionRecoveryTest.startErasure(script, EU);
            script.runForMillis(OBSERVATION_MILLIS);

            MoveState state = script.getMove(EU, attempt).getState();
            assertThat(state).isEqualTo(MoveState.MOVE_STATE_DONE);
            assertThat(problem).as("the agent's problem").isNotEmpty();
        });
    }

    @Test
    void erasesWhileUnsavedChangesExceedSpareSegments() {
        runWithAgent(0, (script, agent) -> {
            List<RecordStore> stores = new ArrayList<>();
            agent.storeEditor = stores::add;
            agent.stop(/* losesPower= */ false);
            agent.start();
            int valueBytes = 200_000;
            script.write(EU, "large", "v".repeat(valueBytes));
            script.waitUntil(() -> stores.getFirst().getDirtyBytes() > valueBytes);
            agent.device.disk.setCapacityBytes(0);
            script.runForMillis(3_000);

            int attempt = RegionRecoveryTest.startErasure(script, EU);
            script.runForMillis(OBSERVATION_MILLIS);

            assertThat(script.getMove(EU, attempt).getState()).isEqualTo(MoveState.MOVE_STATE_DONE);
        });
    }

    private static Response startMove(FaultScript script, Customer customer, String destination) {
        return script.await(script.startUnrecordedCall(
                TransferScript.createMove(customer, destination).build()));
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
