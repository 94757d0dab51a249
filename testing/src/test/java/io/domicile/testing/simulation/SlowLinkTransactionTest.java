package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.client.internal.ClientSettings;
import io.domicile.client.internal.TransactionCoordinator.Outcome;
import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.TransactionResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** The largest transaction across customers, on the slowest supported link. */
class SlowLinkTransactionTest {
    private static final int PART_COUNT = 8;
    private static final int VALUE_BYTES = 1_000_000;
    private static final int LINK_BYTES_PER_SECOND = 10_000_000 / Byte.SIZE;

    /** Three times what the link needs for all values. */
    private static final int TIMEOUT_MILLIS = 20_000;

    @Test
    void commitsWithinRequestTimeout() {
        FaultScript.runWithOnlyNeighbors(
                PART_COUNT,
                ShardSettings.DEFAULT,
                script -> assertCommitOnSlowLink(script, SlowLinkTransactionTest::createPut));
    }

    @Test
    void commitsLargeReadsWithinRequestTimeout() {
        FaultScript.runWithOnlyNeighbors(PART_COUNT, ShardSettings.DEFAULT, script -> {
            script.neighbors.forEach(customer -> assertThat(ExpirySteps.sendRequest(script, createPut(customer)))
                    .matches(Response::hasTransaction));

            assertCommitOnSlowLink(script, SlowLinkTransactionTest::createGet);
        });
    }

    private static void assertCommitOnSlowLink(FaultScript script, Function<Customer, Request> partFactory) {
        script.cluster.network.addBandwidthLimit(new SimulatedNetwork.BandwidthLimit(
                LINK_BYTES_PER_SECOND, (from, to) -> from.jurisdiction == EU && to.jurisdiction == EU));
        List<Request> parts = script.neighbors.stream().map(partFactory).toList();

        CompletableFuture<Outcome<TransactionResult>> outcome = new CompletableFuture<>();
        startCoordinator(script.cluster).transactAcross(script.neighbors, parts, outcome::complete);
        script.waitUntil(outcome::isDone);

        assertThat(outcome.join().failure()).isNull();
    }

    /** Its calls are not in the checked history, which lacks the creation of the neighbors. */
    private static SimulatedCoordinator startCoordinator(Cluster cluster) {
        ClientSettings defaults = ClientSettings.DEFAULT;
        return new SimulatedCoordinator(
                cluster,
                new Recorder(cluster.environment),
                cluster.listClients(EU).getFirst().machine,
                cluster.environment.createRandom("coordinator"),
                new ClientSettings(
                        TIMEOUT_MILLIS,
                        defaults.maxOutstandingRequests(),
                        defaults.maxOutstandingBytes(),
                        defaults.maxCachedCustomers()),
                (_, sender) -> sender.run());
    }

    private static Request createGet(Customer customer) {
        Request.Builder get = createPut(customer).toBuilder();
        get.getTransactionBuilder()
                .getOperationsBuilder(0)
                .setType(OperationType.OPERATION_TYPE_GET)
                .clearValue();
        return get.build();
    }

    private static Request createPut(Customer customer) {
        Request.Builder put = customer.createRequest();
        put.getTransactionBuilder()
                .addOperationsBuilder()
                .setType(OperationType.OPERATION_TYPE_PUT)
                .setKey(ByteString.copyFromUtf8("document"))
                .setValue(ByteString.copyFromUtf8("v".repeat(VALUE_BYTES)));
        return put.build();
    }
}
