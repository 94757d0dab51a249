package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static io.domicile.testing.simulation.RegionRecoveryTest.restoreSnapshots;
import static io.domicile.testing.simulation.RegionRecoveryTest.takeSnapshots;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.storage.disk.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

class CreationKeyRecoveryTest {
    @Test
    void creationIsReplayedAfterRecoveredDeparture() {
        FaultScript.runWithoutCustomer(script -> {
            Request creation =
                    new KeyedRequests(Markers.createContentsMarker(0), () -> 0).addKey(script.createCustomer(0));
            Response first = script.call(EU, creation);
            assertThat(first.hasPlacement()).isTrue();
            List<SimulatedDisk.Snapshot> snapshots = takeSnapshots(script, EU);
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);

            script.recoverJurisdiction(EU, restoreSnapshots(script, snapshots, true));

            assertThat(script.call(EU, creation).getPlacement()).isEqualTo(first.getPlacement());
        });
    }
}
