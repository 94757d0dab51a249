package io.domicile.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.client.BlockingClient;
import io.domicile.client.Contents;
import io.domicile.client.DomicileException;
import io.domicile.protocol.Limits;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Prepare;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.Transaction;
import io.domicile.protocol.wire.TransactionId;
import io.domicile.protocol.wire.TransactionPart;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.platform.commons.support.ReflectionSupport;

/** A renewal of the trust marker that never returns, as on a hung data volume, stops no other periodic work. */
class HungVolumeTest extends ClusterFixture {
    @Test
    void resolvesAnAbandonedTransaction() throws Exception {
        nodes.startJurisdictions("eu");
        BlockingClient client = nodes.openClient("eu-app").asBlocking();
        client.createCustomer("eu:payer", "eu-1");
        client.createCustomer("eu:payee", "eu-2");
        client.put("eu:payer", "balance", Contents.ofUtf8("1"));

        // The renewal needs these monitors.
        synchronized (getDataDirectory("eu-1-0")) {
            synchronized (getDataDirectory("eu-2-0")) {
                synchronized (getDataDirectory("eu-3-0")) {
                    Thread.sleep(Duration.ofMillis(1_500));
                    prepareDeletion();

                    assertThat(readBalanceOnceUnlocked(client)).isEqualTo("1");
                }
            }
        }
    }

    private Object getDataDirectory(String node) throws Exception {
        return ReflectionSupport.tryToReadFieldValue(
                        DomicileServer.class.getDeclaredField("directory"), nodes.getServer(node))
                .get();
    }

    private void prepareDeletion() throws IOException {
        try (ProtocolConnection connection = new ProtocolConnection(nodes, "eu-app")) {
            Request.Builder decider = connection.createRequest("eu:payee");
            Request.Builder request = connection
                    .createRequest("eu:payer")
                    .setTransaction(Transaction.newBuilder()
                            .addOperations(Operation.newBuilder()
                                    .setType(OperationType.OPERATION_TYPE_DELETE)
                                    .setKey(ByteString.copyFromUtf8("balance"))))
                    .setPart(TransactionPart.newBuilder()
                            .setId(TransactionId.newBuilder()
                                    .setStartTime(System.currentTimeMillis() * 1_000)
                                    .setNonce(1))
                            .setPartCount(2)
                            .setPrepare(Prepare.newBuilder()
                                    .setDeciderDigestHigh(decider.getDigestHigh())
                                    .setDeciderDigestLow(decider.getDigestLow())
                                    .setTimeoutMillis(Limits.MIN_INTENT_TIMEOUT_MILLIS)));
            Response response = connection.sendRequest(request);
            assertThat(response.hasFailure()).as("%s", response).isFalse();
        }
    }

    private static String readBalanceOnceUnlocked(BlockingClient client) {
        Instant deadline = Instant.now().plusSeconds(30);
        while (true) {
            try {
                return client.get("eu:payer", "balance").value().decodeUtf8();
            } catch (DomicileException e) {
                assertThat(Instant.now()).as("%s", e).isBefore(deadline);
            }
        }
    }
}
