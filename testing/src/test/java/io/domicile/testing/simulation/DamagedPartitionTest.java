package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.client.ShardReport;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.server.admin.JurisdictionHealth;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One customer is damaged on {@code eu-1}, while {@code eu-2} is down and {@code eu-3} needs a copy of it. */
class DamagedPartitionTest {
    @Test
    @ExpectedToFail(
            value = "The lagging replica acknowledges nothing until it has every customer",
            withExceptions = KnownBugException.class)
    void acceptsWritesOfAnotherCustomer() {
        FaultScript.runWithNeighbors(1, FaultScript.createCheckpointingSettings(), script -> {
            Response response = writeBesideDamagedCustomer(script);

            KnownBugException.throwIf(
                    response.hasFailure(),
                    "a write failed: " + response.getFailure().getDetail());
        });
    }

    @Test
    @ExpectedToFail(
            value = "The verdict counts a replica that cannot acknowledge",
            withExceptions = KnownBugException.class)
    void statusAgreesWithTheWrites() {
        FaultScript.runWithNeighbors(1, FaultScript.createCheckpointingSettings(), script -> {
            boolean acceptsWrites = !writeBesideDamagedCustomer(script).hasFailure();

            for (int count = 0; count < 100; count++) {
                script.runForMillis(100);
                List<ShardReport> reports = script.cluster.listNodes(EU).stream()
                        .filter(SimulatedNode::isRunning)
                        .map(node -> new ShardReport(
                                node.machine.name,
                                "eu-" + (node.machine.region + 1),
                                0,
                                Optional.of(node.findShard(0).getStatus()),
                                List.of(),
                                Optional.empty()))
                        .toList();
                JurisdictionHealth health = JurisdictionHealth.create(script.cluster.maps.getTopology(), "eu", reports);
                KnownBugException.throwIf(
                        health.acceptsWrites() != acceptsWrites, "accepts_writes is " + health.acceptsWrites());
            }
        });
    }

    private static Response writeBesideDamagedCustomer(FaultScript script) {
        Request.Builder write = script.neighbors.getFirst().createRequest();
        write.getTransactionBuilder()
                .addOperationsBuilder()
                .setType(OperationType.OPERATION_TYPE_PUT)
                .setKey(ByteString.copyFromUtf8("key"));
        assertThat(script.await(script.startUnrecordedCall(write.build())).hasTransaction())
                .isTrue();
        SimulatedNode damaged = script.getNode(EU, 0);
        script.getNode(EU, 2).holdDown(true);
        for (int count = 0; count < 2; count++) {
            script.write(EU, "large", "v".repeat(2_600));
            script.runForMillis(3_000);
        }
        script.getNode(EU, 1).holdDown(true);
        damaged.holdDown(true);
        damaged.getDevice().corruptRecords(script.customer);
        damaged.release();
        script.getNode(EU, 2).release();
        script.runForMillis(20_000);
        return script.await(script.startUnrecordedCall(write.build()));
    }
}
