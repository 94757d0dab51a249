package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.state.Export;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AppendingWriterTest {
    private static final int CHUNK_BYTES = 4_096;
    private static final int BORDER_BYTES_PER_SECOND = 10 * CHUNK_BYTES;
    private static final String VALUE = "v".repeat(CHUNK_BYTES);

    @Test
    void movesCustomerWhoseWriterAppendsAscendingKeysFasterThanTheBorder() {
        FaultScript.run(FaultScript.createSettings(CHUNK_BYTES), script -> {
            List<String> writtenKeys = new ArrayList<>();
            while (writtenKeys.size() < 50) {
                appendRecord(script, writtenKeys);
            }
            script.cluster.network.addBandwidthLimit(new SimulatedNetwork.BandwidthLimit(
                    BORDER_BYTES_PER_SECOND, (from, to) -> from.jurisdiction != to.jurisdiction));
            int attempt = script.startMove(EU, US);
            long startMillis = script.getNowMillis();
            while (script.cluster.monitor.getTracker(script.customer).getOwner() == EU) {
                assertThat(script.getNowMillis() - startMillis)
                        .as("time until the cutover")
                        .isLessThan(120_000);
                appendRecord(script, writtenKeys);
            }
            script.waitForMove(attempt, MoveState.MOVE_STATE_DONE);

            assertThat(writtenKeys).allMatch(key -> script.read(US, key).equals(VALUE));
        });
    }

    @Test
    void boundsMemoryOfKeysThatAreWrittenDuringScan() {
        long checkpointBytes = 500_000;
        FaultScript.run(FaultScript.createSettings(CHUNK_BYTES, checkpointBytes), script -> {
            IntStream.range(0, 200).forEach(index -> script.write(EU, "document/" + index, VALUE));
            script.cluster.network.addBandwidthLimit(new SimulatedNetwork.BandwidthLimit(
                    CHUNK_BYTES, (from, to) -> from.jurisdiction != to.jurisdiction));
            int attempt = script.startMove(EU, US);
            script.runForMillis(2_000);
            List<String> writtenKeys = new ArrayList<>();

            for (int batch = 0; batch < 40; batch++) {
                Request.Builder write = script.customer.createRequest();
                List<String> keys = new ArrayList<>();
                for (int index = 0; index < 50; index++) {
                    String key = batch + "/" + index + "k".repeat(450);
                    keys.add(key);
                    write.getTransactionBuilder()
                            .addOperations(script.createOperation(OperationType.OPERATION_TYPE_PUT, key));
                }
                if (ExpirySteps.sendRequest(script, write.build()).hasTransaction()) {
                    writtenKeys.addAll(keys);
                }
            }

            long memoryBytes = HeapSearch.findInstance(script.getNode(EU, 0).findShard(0).shard, Export.class)
                    .map(Export::getMemoryBytes)
                    .orElse(0L);
            // The exports of clients get only a fraction of checkpointBytes.
            assertThat(memoryBytes).isPositive().isLessThan(checkpointBytes);
            script.runForMillis(300_000);
            script.waitForMove(attempt, MoveState.MOVE_STATE_DONE);
            assertThat(writtenKeys)
                    .isNotEmpty()
                    .allMatch(key -> script.await(script.startUnrecordedCall(US, script.createGet(key)))
                                    .getTransaction()
                                    .getResults(0)
                                    .getVersion()
                            > 0);
        });
    }

    @Test
    void acceptsNewKeysWhileDestinationIsUnreachable() {
        FaultScript.run(FaultScript.createSettings(CHUNK_BYTES, 500_000), script -> {
            script.cutLinks((from, to) ->
                    from.jurisdiction != to.jurisdiction && (from.jurisdiction == US || to.jurisdiction == US));
            int attempt = script.startMove(EU, US);

            for (int batch = 0; batch < 20; batch++) {
                Request.Builder write = script.customer.createRequest();
                for (int index = 0; index < 50; index++) {
                    write.getTransactionBuilder()
                            .addOperations(script.createOperation(
                                    OperationType.OPERATION_TYPE_PUT, batch + "/" + index + "k".repeat(450)));
                }
                assertThat(ExpirySteps.sendRequest(script, write.build())).matches(Response::hasTransaction);
            }

            script.healLinks();
            script.waitForMove(attempt, MoveState.MOVE_STATE_DONE);
        });
    }

    private static void appendRecord(FaultScript script, List<String> writtenKeys) {
        String key = "ledger/%09d".formatted(script.getNowMillis());
        if (script.call(EU, script.createPut(key, VALUE)).hasTransaction()) {
            writtenKeys.add(key);
        }
        script.runForMillis(40);
    }
}
