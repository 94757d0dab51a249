package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.testing.KnownBugException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One customer is damaged on {@code eu-1}, while {@code eu-2} is down and {@code eu-3} needs a copy of it. */
class DamagedPartitionTest {
    @Test
    void acceptsWritesOfAnotherCustomer() {
        FaultScript.runWithNeighbors(1, FaultScript.createCheckpointingSettings(), script -> {
            Response response = writeBesideDamagedCustomer(script);

            assertThat(response.hasTransaction())
                    .as(response.getFailure().getDetail())
                    .isTrue();
        });
    }

    @Test
    @ExpectedToFail(value = "A merge waits 4 s for an intact copy", withExceptions = KnownBugException.class)
    void damageDoesNotDelayWritesOfAnotherCustomer() {
        long delayMillis = measureWriteOutageMillis(true) - measureWriteOutageMillis(false);

        KnownBugException.checkPromise(() -> assertThat(delayMillis).isLessThan(1_000));
    }

    /** Returns the time from the restart of the two replicas to the first acknowledged write of the neighbor. */
    private static long measureWriteOutageMillis(boolean isDamaged) {
        AtomicLong outageMillis = new AtomicLong();
        FaultScript.runWithNeighbors(1, FaultScript.createCheckpointingSettings(), script -> {
            restartBesideLaggingReplica(script, () -> {}, isDamaged);
            long startMillis = script.getNowMillis();
            script.waitUntil(() -> script.await(script.startUnrecordedCall(createNeighborWrite(script, 0)))
                    .hasTransaction());
            outageMillis.set(script.getNowMillis() - startMillis);
        });
        return outageMillis.get();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void acceptsWritesOfAnotherCustomerBesideALearner(int learnerRegion) {
        FaultScript.runWithNeighbors(1, FaultScript.createCheckpointingSettings(), script -> {
            Response response = writeBesideDamagedCustomer(script, () -> {
                DrainTest.startDrain(script, learnerRegion);
                script.waitUntil(() -> {
                    Topology topology = script.cluster.maps.getTopology();
                    int partition = topology.getPartition(script.customer.digest());
                    return script.cluster.listNodes(EU).stream()
                                    .filter(node -> node.machine.region == learnerRegion && node.isRunning())
                                    .filter(node -> script.listGroups(node).stream()
                                            .anyMatch(group -> group.getPartition() == partition))
                                    .count()
                            == 2;
                });
            });

            assertThat(response.hasTransaction())
                    .as(response.getFailure().getDetail())
                    .isTrue();
        });
    }

    /** {@code eu-2} is reachable, but cannot vote before the others have committed its new disk as a holder. */
    @Test
    void acceptsWritesOfAnotherCustomerBesideARecoveringVoter() {
        FaultScript.runWithNeighbors(1, FaultScript.createCheckpointingSettings(), script -> {
            SimulatedNode damaged = script.getNode(EU, 0);
            SimulatedNode replaced = script.getNode(EU, 1);
            script.getNode(EU, 2).holdDown(true);
            for (int count = 0; count < 2; count++) {
                script.write(EU, "large", "v".repeat(2_600));
                script.runForMillis(3_000);
            }
            replaced.holdDown(true);
            replaced.replaceDevice(false);
            damaged.holdDown(true);
            damaged.getDevice().corruptRecords(script.customer);
            script.cluster.listNodes(EU).forEach(SimulatedNode::release);
            script.runForMillis(20_000);

            Response response = script.await(script.startUnrecordedCall(createNeighborWrite(script, 0)));

            assertThat(response.hasTransaction())
                    .as(response.getFailure().getDetail())
                    .isTrue();
        });
    }

    @Test
    void copyOfASkippedCustomerHoldsBoundedChanges() {
        int valueBytes = 420;
        ShardSettings settings = FaultScript.createSettings(valueBytes).withBufferBytes(50_000, 5_000);
        FaultScript.run(settings, script -> {
            SimulatedNode damaged = script.getNode(EU, 0);
            SimulatedNode lagging = script.getNode(EU, 2);
            Request.Builder rehome = script.createRehome(1).toBuilder();
            rehome.getRehomeBuilder().setPinned(true);
            script.call(EU, rehome.build());
            lagging.holdDown(true);
            for (int index = 0; index < 300; index++) {
                script.write(EU, "document/" + index, "v".repeat(10 * valueBytes));
            }
            script.runForMillis(3_000);
            script.getNode(EU, 1).holdDown(true);
            damaged.holdDown(true);
            damaged.getDevice().corruptRecords(script.customer);
            damaged.release();
            lagging.release();
            script.runForMillis(20_000);
            assertThat(script.getCounter(lagging, "merges_finished")).isPositive();
            long copiedCount = script.getCounter(lagging, "customers_copied");
            script.cluster.network.addBandwidthLimit(new SimulatedNetwork.BandwidthLimit(
                    60_000, (from, to) -> from.jurisdiction == EU && to == lagging.machine));
            script.getNode(EU, 1).release();
            script.runForMillis(5_000);
            damaged.holdDown(true);

            int writeCount = 0;
            while (writeCount < 50
                    && script.call(EU, script.createPut("key", "v".repeat(valueBytes)))
                            .hasTransaction()) {
                writeCount++;
            }

            assertThat(script.getCounter(lagging, "customers_copied")).isEqualTo(copiedCount);
            assertThat(script.getCounter(lagging, "entries_held") * valueBytes)
                    .isBetween(1L, 2 * settings.retainedLogBytes());
            script.waitUntil(
                    () -> script.call(EU, script.createPut("key", "last")).hasTransaction());
        });
    }

    @Test
    void statusAgreesWithTheWrites() {
        FaultScript.runWithNeighbors(1, FaultScript.createCheckpointingSettings(), script -> {
            boolean acceptsWrites = !writeBesideDamagedCustomer(script).hasFailure();

            for (int count = 0; count < 100; count++) {
                script.runForMillis(100);
                assertThat(script.getHealth().acceptsWrites()).isEqualTo(acceptsWrites);
            }
        });
    }

    /** The last writes of the damaged customer are only in the log of {@code eu-2}, which the others have left behind. */
    @Test
    void returningReplicaRepairsTheCustomerFromItsLog() {
        FaultScript.runWithNeighbors(1, FaultScript.createCheckpointingSettings(), script -> {
            SimulatedNode damaged = script.getNode(EU, 0);
            SimulatedNode lagging = script.getNode(EU, 2);
            lagging.holdDown(true);
            script.write(EU, "large", "v".repeat(2_600));
            script.runForMillis(3_000);
            script.write(EU, "key", "acknowledged");
            script.getNode(EU, 1).holdDown(true);
            // This entry is not committed, and causes a checkpoint.
            script.askNode(damaged, createNeighborWrite(script, 2_600));
            script.runForMillis(3_000);
            damaged.holdDown(true);
            damaged.getDevice().corruptRecords(script.customer);
            damaged.release();
            lagging.release();
            script.runForMillis(20_000);

            for (SimulatedNode node : List.of(lagging, damaged, lagging, damaged)) {
                assertThat(script.await(script.startUnrecordedCall(createNeighborWrite(script, 2_600)))
                                .hasTransaction())
                        .isTrue();
                script.runForMillis(3_000);
                node.holdDown(true);
                node.release();
                script.runForMillis(3_000);
                assertThat(script.call(EU, script.createGet("key")).hasFailure())
                        .isTrue();
            }
            script.getNode(EU, 1).release();
            script.waitUntilSettled();

            assertThat(script.read(EU, "key")).isEqualTo("acknowledged");
            script.call(EU, script.createRehome(2));
            assertThat(script.read(EU, "key")).isEqualTo("acknowledged");
        });
    }

    private static Request createNeighborWrite(FaultScript script, int valueBytes) {
        Request.Builder write = script.neighbors.getFirst().createRequest();
        write.getTransactionBuilder()
                .addOperationsBuilder()
                .setType(OperationType.OPERATION_TYPE_PUT)
                .setKey(ByteString.copyFromUtf8("key"))
                .setValue(ByteString.copyFromUtf8("n".repeat(valueBytes)));
        return write.build();
    }

    private static Response writeBesideDamagedCustomer(FaultScript script) {
        return writeBesideDamagedCustomer(script, () -> {});
    }

    private static Response writeBesideDamagedCustomer(FaultScript script, Runnable beforeDamage) {
        restartBesideLaggingReplica(script, beforeDamage, true);
        script.runForMillis(20_000);
        return script.await(script.startUnrecordedCall(createNeighborWrite(script, 0)));
    }

    private static void restartBesideLaggingReplica(FaultScript script, Runnable beforeDamage, boolean isDamaged) {
        Request write = createNeighborWrite(script, 0);
        assertThat(script.await(script.startUnrecordedCall(write)).hasTransaction())
                .isTrue();
        SimulatedNode damaged = script.getNode(EU, 0);
        script.getNode(EU, 2).holdDown(true);
        for (int count = 0; count < 2; count++) {
            script.write(EU, "large", "v".repeat(2_600));
            script.runForMillis(3_000);
        }
        beforeDamage.run();
        script.getNode(EU, 1).holdDown(true);
        damaged.holdDown(true);
        if (isDamaged) {
            damaged.getDevice().corruptRecords(script.customer);
        }
        damaged.release();
        script.getNode(EU, 2).release();
    }
}
