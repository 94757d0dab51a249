package io.domicile.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.ConnectionKind;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.RequestFrame;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.ResponseFrame;
import io.domicile.protocol.wire.Scan;
import io.domicile.protocol.wire.Transaction;
import io.domicile.server.TestCluster;
import io.domicile.transport.Connection;
import io.domicile.transport.ConnectionListener;
import io.domicile.transport.Connector;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class ClientSessionTest implements ConnectionListener {
    private static TestCluster cluster;

    private final TestNode server = new TestNode(cluster.getTopology(), cluster.createTls("eu-1-0"));
    private final TestNode client = new TestNode(cluster.getTopology(), cluster.createTls("eu-app"));
    private final BlockingQueue<ResponseFrame> frames = new LinkedBlockingQueue<>();
    private final CountDownLatch closed = new CountDownLatch(1);
    private Connection connection;

    @BeforeAll
    static void createCluster(@TempDir Path directory) throws IOException {
        cluster = new TestCluster(directory);
    }

    @BeforeEach
    void connectClient() {
        Topology topology = cluster.createTopologyWithPort("eu-1-0", server.bindPort(false));
        connection = new Connector(cluster.createTls("eu-app").local())
                .connectNode(
                        client.loop,
                        topology,
                        topology.getNode(0),
                        ConnectionKind.CONNECTION_KIND_CLIENT,
                        0,
                        0,
                        opened -> this)
                .syncUninterruptibly()
                .getNow();
    }

    @AfterEach
    void closeNodes() {
        client.close();
        server.close();
    }

    @Test
    void answersAPingWithAnEmptyFrame() throws InterruptedException {
        sendBytes(ByteString.EMPTY);

        assertThat(frames.take().getResponsesList()).isEmpty();
    }

    @Test
    void answersOneBatchInOneFrame() throws InterruptedException {
        sendScans(10, 1);

        assertThat(frames.take().getResponsesList()).hasSize(10);
    }

    @Test
    void suspendsRequestsWhileTheClientDoesNotRead() throws InterruptedException {
        connection.getChannel().config().setAutoRead(false);
        sendScans(64, 1024);
        assertThat(awaitSuspension()).isLessThan(64);

        connection.getChannel().config().setAutoRead(true);
        List<Response> responses = new ArrayList<>();
        while (responses.size() < 64) {
            ResponseFrame frame = frames.take();
            assertThat(frame.getSerializedSize()).isLessThan(Limits.MAX_FRAME_BYTES);
            responses.addAll(frame.getResponsesList());
        }

        assertThat(responses).allMatch(Response::hasScan);
        assertThat(responses.stream().map(Response::getCallId))
                .containsExactlyElementsOf(LongStream.range(0, 64).boxed().toList());
    }

    @Test
    void closesTheConnectionOfAClientThatNeverReads() throws InterruptedException {
        connection.getChannel().config().setAutoRead(false);
        sendScans(64, 1024);
        awaitSuspension();

        while (closed.getCount() > 0) {
            server.runOnLoop(() -> server.connections.tick(0));
        }

        assertThat(server.getCounter("client_requests")).isLessThan(64);
    }

    @Test
    void closesTheConnectionAfterAMalformedFrame() throws InterruptedException {
        sendBytes(createScans(1, 1).toByteString().concat(ByteString.copyFrom(new byte[] {10, 99})));

        closed.await();
        assertThat(server.getCounter("client_requests")).isZero();
    }

    @Test
    void closesTheConnectionAfterAMalformedRequest() throws InterruptedException {
        sendBytes(ByteString.copyFrom(new byte[] {10, 2, 90, 99}));

        closed.await();
        assertThat(server.getCounter("client_requests")).isZero();
    }

    @Test
    void refusesAFrameWithTooManyFields() throws InterruptedException {
        Transaction.Builder transaction = Transaction.newBuilder()
                .addAllOperations(
                        Collections.nCopies(RequestView.MAX_DECODED_OPERATIONS + 1, Operation.getDefaultInstance()));
        sendBytes(RequestFrame.newBuilder()
                .addRequests(Request.newBuilder().setTransaction(transaction))
                .build()
                .toByteString());

        closed.await();
        assertThat(server.getCounter("client_requests")).isZero();
    }

    @Override
    public void receiveFrame(Slice frame) throws IOException {
        frames.add(frame.parseMessage(ResponseFrame.parser()));
    }

    @Override
    public void handleClose(Throwable cause) {
        closed.countDown();
    }

    /** Returns the number of requests that ran, once 100 turns of the server's loop have run no more. */
    private long awaitSuspension() {
        long requestCount = 0;
        for (int idleTurns = 0; requestCount == 0 || idleTurns < 100; idleTurns++) {
            long current = server.getCounter("client_requests");
            idleTurns = current == requestCount ? idleTurns : 0;
            requestCount = current;
        }
        return requestCount;
    }

    private void sendScans(int count, int responseKib) {
        sendBytes(createScans(count, responseKib).toByteString());
    }

    private void sendBytes(ByteString frame) {
        client.runOnLoop(() -> {
            connection.send(Slice.copyOf(frame));
            connection.flush();
        });
    }

    private static RequestFrame createScans(int count, int responseKib) {
        RequestFrame.Builder frame = RequestFrame.newBuilder();
        for (int index = 0; index < count; index++) {
            frame.addRequests(Request.newBuilder()
                    .setCallId(index)
                    .setScan(Scan.newBuilder().setLimit(responseKib)));
        }
        return frame.build();
    }
}
