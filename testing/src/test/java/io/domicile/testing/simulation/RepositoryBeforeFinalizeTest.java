package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.Digest;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.Placement;
import io.domicile.storage.RecordStore;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Before {@code upgrade finalize}, an agent stores no header that release 0.4.0 would misread after a rollback. */
class RepositoryBeforeFinalizeTest {
    private static final int PREVIOUS_LEVEL = FeatureSet.RELEASE_0_5_LEVEL - 1;
    private static final int OBSERVATION_MILLIS = 10_000;

    @Test
    void storesNoPendingPurgeForDeparture() {
        BackupScript.runAtLevel(PREVIOUS_LEVEL, backups -> {
            List<RecordStore> stores = restartAndListStores(backups);
            backups.waitForRestorePoint(US);
            backups.getAgent(US).stop(false);

            backups.script.waitForMove(backups.script.startMove(EU, US), MoveState.MOVE_STATE_ERASING);
            backups.script.runForMillis(OBSERVATION_MILLIS);

            assertThat(readHeader(backups, stores).getPlacement().hasPendingPurge())
                    .isFalse();
            assertThat(backups.getAgent(EU).device.containsMarker(backups.script.customer))
                    .isFalse();
        });
    }

    @Test
    void storesPendingPurgeAsEarlierHeaderWithRepairRequest() {
        BackupScript.runAtLevel(PREVIOUS_LEVEL, backups -> {
            FaultScript script = backups.script;
            SimulatedBackupAgent agent = backups.getAgent(EU);
            Digest digest = script.customer.digest();
            List<RecordStore> stores = restartAndListStores(backups);
            script.write(EU, "key", "purged value");
            script.write(EU, "key", "new");
            long time = backups.waitForRestorePoint(EU);
            agent.runsBackgroundSteps = false;

            int attempt = BackupTest.startPurge(script);
            script.runForMillis(OBSERVATION_MILLIS);

            Placement stored = readHeader(backups, stores).getPlacement();
            assertThat(stored.getMovesList()).isEmpty();
            assertThat(stored.getPurgeGeneration()).isZero();
            assertThat(Digest.joinHalves(
                            agent.getShard(digest).getDurableProgress(digest).getRepairDigestsList()))
                    .containsExactly(digest);
            assertThat(backups.readExactValues(EU, time)).containsExactly("new");
            agent.stop(/* losesPower= */ true);
            agent.runsBackgroundSteps = true;
            agent.start();
            script.waitForMoveReport(EU, attempt, MoveState.MOVE_STATE_DONE);
            assertThat(agent.device.disk.containsBytes("purged value".getBytes(StandardCharsets.UTF_8)))
                    .isFalse();
            assertThat(backups.readExactValues(EU, backups.waitForRestorePoint(EU)))
                    .containsExactly("new");
        });
    }

    private static List<RecordStore> restartAndListStores(BackupScript backups) {
        List<RecordStore> stores = new ArrayList<>();
        SimulatedBackupAgent agent = backups.getAgent(EU);
        agent.storeEditor = stores::add;
        agent.stop(false);
        agent.start();
        return stores;
    }

    private static CustomerHeader readHeader(BackupScript backups, List<RecordStore> stores) {
        return stores.stream()
                .map(store -> store.getHeader(backups.script.customer.digest()))
                .filter(Objects::nonNull)
                .findFirst()
                .orElseThrow();
    }
}
