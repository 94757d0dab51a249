package io.domicile.testing.acceptance;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.client.Contents;
import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Limits;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.RequestFrame;
import io.domicile.protocol.wire.Transaction;
import io.netty.channel.Channel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Clients that stall cannot stop a node, whose heap is 768 MiB here, or keep it from serving others. */
@Timeout(180)
class ClientLimitsIT {
    private static final String REGION = "eu-1";
    private static final String LARGE_VALUE = "v".repeat(Limits.MAX_VALUE_BYTES);
    private static final int CONNECTION_COUNT = 200;

    /** More than the socket buffers of one connection hold. */
    private static final int READS_PER_CONNECTION = 4;

    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension();

    private final Curl curl = new Curl(CLUSTER, REGION, "app");
    private String customerId;
    private Path valueFile;
    private StalledConnections connections;

    @BeforeEach
    void storeLargeValue(TestInfo test, @TempDir Path directory) throws Exception {
        customerId = "eu:" + test.getTestMethod().orElseThrow().getName();
        valueFile = Files.writeString(directory.resolve("value"), LARGE_VALUE);
        curl.createCustomer(customerId);
        curl.putRecord(customerId, "large", "@" + valueFile);
        connections = new StalledConnections(CLUSTER, REGION, "app");
    }

    @AfterEach
    void closeConnections() {
        connections.close();
    }

    @Test
    void survivesHttpCallersThatDoNotRead() throws IOException {
        repeatAction(CONNECTION_COUNT, connections::openHttpConnection);

        connections.sendToAll(("GET /v1/customers/" + customerId + "/records/large HTTP/1.1\r\nHost: node\r\n\r\n")
                .repeat(READS_PER_CONNECTION)
                .getBytes(US_ASCII));

        assertNodeServes();
    }

    @Test
    void survivesPipelinedProbesWhoseResponsesAreNotRead() throws IOException {
        repeatAction(CONNECTION_COUNT, connections::openHttpConnection);

        connections.sendToAll("GET /healthz HTTP/1.1\r\nHost: node\r\n\r\nGET /metrics HTTP/1.1\r\nHost: node\r\n\r\n"
                .repeat(1000)
                .getBytes(US_ASCII));

        assertNodeServes();
    }

    @Test
    void survivesClientsThatDoNotRead() throws IOException {
        Digest digest = connections.computeDigest(customerId);
        Request read = Request.newBuilder()
                .setDigestHigh(digest.high())
                .setDigestLow(digest.low())
                .setIssuer("eu")
                .setTransaction(Transaction.newBuilder()
                        .addOperations(Operation.newBuilder()
                                .setType(OperationType.OPERATION_TYPE_GET)
                                .setKey(ByteString.copyFromUtf8("large"))))
                .build();
        byte[] frame = RequestFrame.newBuilder()
                .addAllRequests(Collections.nCopies(READS_PER_CONNECTION, read))
                .build()
                .toByteArray();
        repeatAction(CONNECTION_COUNT, () -> connections.openClientConnection(digest));

        connections.sendToAll(ByteBuffer.allocate(Integer.BYTES + frame.length)
                .putInt(frame.length)
                .put(frame)
                .array());

        assertNodeServes();
    }

    @Test
    void survivesUnfinishedFrames() throws IOException {
        Digest digest = connections.computeDigest(customerId);
        repeatAction(CONNECTION_COUNT, () -> connections.openClientConnection(digest));

        connections.sendToAll(ByteBuffer.allocate(Limits.MAX_TRANSACTION_BYTES)
                .putInt(Limits.MAX_TRANSACTION_BYTES)
                .array());

        assertNodeServes();
    }

    /** Each reset frees the memory for which the next connection's frame waits. */
    @Test
    void survivesSimultaneousResetsOfUnfinishedFrames() throws IOException {
        Digest digest = connections.computeDigest(customerId);
        for (int round = 0; round < 3; round++) {
            repeatAction(CONNECTION_COUNT, () -> connections.openClientConnection(digest));
            connections.sendToAll(ByteBuffer.allocate(Integer.BYTES)
                    .putInt(Limits.MAX_TRANSACTION_BYTES)
                    .array());
            connections.resetAll();
        }

        assertNodeServes();
    }

    @Test
    void closesTheOldestOfTooManyUnfinishedHandshakes() throws IOException {
        for (int port :
                List.of(connections.getNode().port(), connections.getNode().httpPort())) {
            List<Channel> channels = Stream.generate(() -> connections.openTcpConnection(port))
                    .limit(1100)
                    .toList();

            // The timeout of a handshake is 10 s.
            assertThat(channels.getFirst().closeFuture().awaitUninterruptibly(5, TimeUnit.SECONDS))
                    .isTrue();
        }

        assertNodeServes();
    }

    /** The stalled connections use the same certificate, so only their eviction makes room for the large value. */
    private void assertNodeServes() throws IOException {
        curl.putRecord(customerId, "small", "value");
        assertThat(curl.getRecord(customerId, "large").equals(LARGE_VALUE)).isTrue();
        curl.putRecord(customerId, "copy", "@" + valueFile);
        try (DomicileClient client = CLUSTER.openClient(REGION)) {
            ClusterExtension.waitUntil("the Java client copies the large value", () -> tryCopyValue(client));
        }
        String pid = CLUSTER.getNodeField(REGION, "pid");
        assertThat(CLUSTER.readStatus().findValuesAsText("pid")).contains(pid);
    }

    private boolean tryCopyValue(DomicileClient client) {
        try {
            Contents value = client.asBlocking().get(customerId, "copy").value();
            assertThat(value.decodeUtf8().equals(LARGE_VALUE)).isTrue();
            client.asBlocking().put(customerId, "large", value);
            return true;
        } catch (DomicileException e) {
            assertThat(e.isRetryable()).as(e.getMessage()).isTrue();
            return false;
        }
    }

    private static void repeatAction(int count, Runnable action) {
        for (int index = 0; index < count; index++) {
            action.run();
        }
    }
}
