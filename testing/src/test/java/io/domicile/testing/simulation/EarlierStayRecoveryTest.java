package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.BR;
import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static io.domicile.testing.simulation.RegionRecoveryTest.restoreSnapshots;
import static io.domicile.testing.simulation.RegionRecoveryTest.takeSnapshots;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.wire.MoveState;
import io.domicile.storage.disk.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A customer's last home is restored to an earlier stay of that customer. */
class EarlierStayRecoveryTest {
    @Test
    @ExpectedToFail("the last home serves any complete copy, also if another jurisdiction has a newer one")
    void newerRestoredCopyIsServedAfterReturnThroughThirdJurisdiction() {
        FaultScript.run(script -> {
            script.write(EU, "key", "old");
            List<SimulatedDisk.Snapshot> olderSnapshots = takeSnapshots(script, EU);
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            script.write(US, "key", "new");
            List<SimulatedDisk.Snapshot> newerSnapshots = takeSnapshots(script, US);
            script.waitForMove(script.startMove(US, BR), MoveState.MOVE_STATE_DONE);
            script.waitForMove(script.startMove(BR, EU), MoveState.MOVE_STATE_DONE);
            Runnable endOlderLoss = restoreSnapshots(script, EU, olderSnapshots, true);
            Runnable endNewerLoss = restoreSnapshots(script, US, newerSnapshots, true);

            script.cluster.getRecoveryOperator(US).start();
            script.recoverJurisdiction(EU, endOlderLoss);
            script.runForMillis(10_000);
            endNewerLoss.run();

            int home = script.call(EU, script.createGet("key")).hasFailure() ? US : EU;
            assertThat(script.read(home, "key")).isEqualTo("new");
        });
    }
}
