package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.BR;
import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.RegionRecoveryTest.restoreSnapshots;
import static io.domicile.testing.simulation.RegionRecoveryTest.takeSnapshots;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.MoveSource;
import io.domicile.protocol.wire.Placement;
import io.domicile.storage.disk.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A recovering jurisdiction adopts every unfinished abort that has no source, so a destination must keep the source. */
class ForeignAbortRecoveryTest {
    @Test
    void destinationKeepsSourceOfAbortThatArrivesAfterItsRecovery() {
        FaultScript.run(script -> {
            List<SimulatedDisk.Snapshot> snapshots = takeSnapshots(script, BR);
            script.cutLinks((from, to) -> from.jurisdiction != to.jurisdiction);
            int attempt = script.startMove(EU, BR);
            script.abortMove(EU, attempt);
            Runnable endLoss = restoreSnapshots(script, BR, snapshots, true);
            script.healLinks();
            script.cluster.getRecoveryOperator(BR).start();

            script.waitUntil(() -> getDestinationPlacement(script).getMovesCount() > 0);

            Placement placement = getDestinationPlacement(script);
            assertThat(placement.getSettledAttempt()).isGreaterThanOrEqualTo(attempt);
            assertThat(placement.getMoveSourcesList())
                    .containsExactly(MoveSource.newBuilder()
                            .setAttempt(attempt)
                            .setJurisdiction("eu")
                            .build());
            script.waitUntilSettled();
            endLoss.run();
        });
    }

    private static Placement getDestinationPlacement(FaultScript script) {
        SimulatedNode node = script.getNode(BR, 0);
        CustomerHeader header = node.isRunning() ? node.findShard(0).store.getHeader(script.customer.digest()) : null;
        return header == null ? Placement.getDefaultInstance() : header.getPlacement();
    }
}
