package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.BackupTest.HOUR_SECONDS;
import static io.domicile.testing.simulation.BackupTest.awaitBackup;
import static io.domicile.testing.simulation.BackupTest.listValues;
import static io.domicile.testing.simulation.BackupTest.readNewest;
import static io.domicile.testing.simulation.BackupTest.runWithBackups;
import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.wire.MoveState;
import org.junit.jupiter.api.Test;

/** What a backup agent drops and keeps while a partition is stalled, or its volume is full. */
class BackupRetentionTest {
    private static final int RETENTION_SECONDS = 4;

    @Test
    void keepsRestorePointOfStalledPartitionInAllOthers() {
        runWithBackups(RETENTION_SECONDS, (script, checkers) -> {
            SimulatedBackupAgent agent = checkers.get(EU).agent;
            agent.stalledPartition = 1 - script.cluster.maps.getTopology().getPartition(script.customer.digest());
            script.runForMillis(2_000);
            script.write(EU, "key", "new");

            script.runForMillis(3_000 * RETENTION_SECONDS);

            assertThat(agent.createReport().getRestorePoint()).isPositive();
            assertThat(listValues(readNewest(script, agent))).containsExactly("old");
        });
    }

    @Test
    void dropsExpiredHistoryOnFullVolume() {
        runWithBackups(3 * RETENTION_SECONDS, (script, checkers) -> {
            SimulatedBackupAgent agent = checkers.get(EU).agent;
            agent.device.disk.setCapacityBytes(agent.device.disk.getUsedBytes() + 500_000);
            for (int index = 0; index < 300; index++) {
                script.write(EU, "document", index + "v".repeat(2_000));
            }
            script.runForMillis(3_000);
            assertThat(agent.createReport().getProblem()).isEqualTo("the repository's volume is full");
            script.write(EU, "key", "new");

            awaitBackup(script, checkers.get(EU));
        });
    }

    /** The tombstones and the commits of each round trip take a part of the spare segments. */
    @Test
    void keepsErasingOnFullVolume() {
        runWithBackups(HOUR_SECONDS, (script, checkers) -> {
            SimulatedBackupAgent agent = checkers.get(EU).agent;
            script.runForMillis(3_000);
            agent.device.disk.setCapacityBytes(agent.device.disk.getUsedBytes());

            for (int round = 0; round < 15; round++) {
                script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
                BackupTest.moveUntilServed(script, US, EU);
            }

            assertThat(agent.createReport().getProblem()).isEqualTo("the repository's volume is full");
        });
    }
}
