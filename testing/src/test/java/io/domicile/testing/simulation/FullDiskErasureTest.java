package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;

import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.StartMove;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Erasures are admitted without any free space, and use up the log's reserve. */
class FullDiskErasureTest {
    private static final int CUSTOMER_COUNT = 100;

    @Test
    @ExpectedToFail(value = "Erasures use up the space that votes need", withExceptions = KnownBugException.class)
    void readsContinueAfterManyErasures() {
        FaultScript.runWithNeighbors(CUSTOMER_COUNT, ShardSettings.DEFAULT, script -> {
            eraseCustomersOnFullDisks(script);

            Response response = script.call(EU, script.createGet("key"));
            KnownBugException.throwIf(
                    response.hasFailure(),
                    "a read failed: " + response.getFailure().getDetail());
        });
    }

    @Test
    @ExpectedToFail(value = "Erasures use up the space that a start needs", withExceptions = KnownBugException.class)
    void nodeRestartsAfterManyErasures() {
        FaultScript.runWithNeighbors(CUSTOMER_COUNT, ShardSettings.DEFAULT, script -> {
            eraseCustomersOnFullDisks(script);
            SimulatedNode node = script.getNode(EU, 0);
            node.holdDown(false);
            node.release();
            script.runForMillis(10_000);

            KnownBugException.throwIf(
                    script.listGroups(node).stream().noneMatch(GroupStatus::hasLeaderRegion),
                    "the restarted node has joined no group");
        });
    }

    private static void eraseCustomersOnFullDisks(FaultScript script) {
        // These unsaved changes need more space than the store has reserved.
        script.write(EU, "large", "v".repeat(200_000));
        script.cluster.listNodes(EU).forEach(node -> node.getDevice().disk.setCapacityBytes(0));
        for (Customer neighbor : script.neighbors) {
            script.startUnrecordedCall(neighbor.createRequest()
                    .setStartMove(StartMove.getDefaultInstance())
                    .build());
            script.runForMillis(30);
        }
        script.runForMillis(5_000);
    }
}
