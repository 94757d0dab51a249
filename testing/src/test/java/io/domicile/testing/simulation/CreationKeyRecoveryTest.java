package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static io.domicile.testing.simulation.RegionRecoveryTest.restoreSnapshots;
import static io.domicile.testing.simulation.RegionRecoveryTest.takeSnapshots;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.storage.disk.SimulatedDisk;
import java.util.List;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CreationKeyRecoveryTest {
    private static final Topology TOPOLOGY = ScaleSimulation.createTopology(1, FaultScript.PARTITION_COUNT);

    @Test
    void creationIsReplayedAfterRecoveredDeparture() {
        FaultScript.runWithoutCustomer(script -> {
            Request creation = createKeyedCreation(script);
            Response first = script.call(EU, creation);
            assertThat(first.hasPlacement()).isTrue();
            List<SimulatedDisk.Snapshot> snapshots = takeSnapshots(script, EU);
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);

            script.recoverJurisdiction(EU, restoreSnapshots(script, snapshots, true));

            assertThat(script.call(EU, creation).getPlacement()).isEqualTo(first.getPlacement());
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void creationIsReplayedIfOnlyOneRestoredCopyIsIntact(int intactRegion) {
        FaultScript.runWithoutCustomer(TOPOLOGY, createSettingsWithoutScrubbing(), script -> {
            Request creation = createKeyedCreation(script);
            Response first = script.call(EU, creation);
            assertThat(first.hasPlacement()).isTrue();

            moveAndRecoverWithDamage(script, region -> region != intactRegion);

            assertThat(script.call(EU, creation).getPlacement()).isEqualTo(first.getPlacement());
        });
    }

    @Test
    void departureIsRecoveredIfAllRestoredCopiesAreDamaged() {
        FaultScript.runWithoutCustomer(TOPOLOGY, createSettingsWithoutScrubbing(), script -> {
            assertThat(script.call(EU, createKeyedCreation(script)).hasPlacement())
                    .isTrue();

            moveAndRecoverWithDamage(script, _ -> true);

            assertThat(LostArrivalRecoveryTest.getHint(script, EU)).isEqualTo("us");
        });
    }

    /** The scrubber would find the damage first, which it need not in a large store. */
    private static ShardSettings createSettingsWithoutScrubbing() {
        ShardSettings settings = FaultScript.createCheckpointingSettings();
        return new ShardSettings(
                settings.supportMillis(),
                settings.checkpointBytes(),
                settings.retainedLogBytes(),
                settings.chunkBytes(),
                settings.maxPendingRequests(),
                settings.maxTransfers(),
                settings.idempotencyRetentionMillis(),
                settings.homeFollowMillis(),
                3_600_000,
                settings.busyRequestRate(),
                settings.maxBacklogBytes());
    }

    private static Request createKeyedCreation(FaultScript script) {
        return new KeyedRequests(Markers.createContentsMarker(0), () -> 0).addKey(script.createCustomer(0));
    }

    private static void moveAndRecoverWithDamage(FaultScript script, IntPredicate isDamagedRegion) {
        for (int index = 0; index < 3; index++) {
            // These writes start checkpoints, so that no log replays the creation.
            script.write(EU, "key", "x".repeat(3_000));
            script.runForMillis(2_000);
        }
        List<SimulatedDisk.Snapshot> snapshots = takeSnapshots(script, EU);
        script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
        Runnable endLoss = restoreSnapshots(script, snapshots, true);
        RecoveryOperator operator = script.cluster.getRecoveryOperator(EU);
        operator.start();
        script.waitUntil(() -> operator.listReports().stream()
                .anyMatch(report -> report.status().getRecovery().getStarted()));
        // The damage follows the first scrubbing pass, and precedes the inventory.
        script.cutLinks((from, to) -> from.jurisdiction == US && to.jurisdiction == EU);
        script.runForMillis(10_000);
        for (SimulatedNode node : script.cluster.listNodes(EU)) {
            if (isDamagedRegion.test(node.machine.region)) {
                corruptCustomerId(node.getDevice(), script.customer.id());
            }
        }
        script.healLinks();
        script.recoverJurisdiction(EU, endLoss);
        assertThat(script.sumCounters(EU, "departures_reconciled")).isOne();
    }

    private static void corruptCustomerId(Device device, String customerId) {
        int corruptedCount = 0;
        for (String path : device.disk.listPaths()) {
            String bytes = path.startsWith("store-") ? device.readFile(path) : "";
            for (int offset = bytes.indexOf(customerId); offset >= 0; offset = bytes.indexOf(customerId, offset + 1)) {
                device.disk.corruptBit(path, offset);
                corruptedCount++;
            }
        }
        assertThat(corruptedCount).isPositive();
    }
}
