package io.domicile.server.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.ConnectionKind;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.RequestFrame;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.ResponseFrame;
import io.domicile.protocol.wire.Scan;
import io.domicile.server.TestCluster;
import io.domicile.transport.Connection;
import io.domicile.transport.ConnectionListener;
import io.domicile.transport.Connector;
import io.domicile.transport.Sections;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class SharedClientConnectionTest {
    private static TestCluster cluster;

    private final TestNode server = new TestNode(cluster.getTopology(), cluster.createTls("eu-1-0"));
    private final TestNode client = new TestNode(cluster.getTopology(), cluster.createTls("eu-app"));
    private final Topology topology = cluster.createTopologyWithPort("eu-1-0", server.bindPort(false));
    private final Endpoint own = new Endpoint("eu-app", /* isShared= */ false);
    private final Endpoint shared = new Endpoint("eu-app", /* isShared= */ true);

    @BeforeAll
    static void createCluster(@TempDir Path directory) throws IOException {
        cluster = new TestCluster(directory);
    }

    @AfterEach
    void closeNodes() {
        client.close();
        server.close();
    }

    @Test
    void answersOnTheConnectionOfTheLastRequest() throws InterruptedException {
        shared.sendFrame(createScan(1, 1));
        assertThat(shared.takeCallIds()).containsExactly(1L);

        own.sendFrame(createScan(2, 1));
        assertThat(own.takeCallIds()).containsExactly(2L);
    }

    @Test
    void sendsALargeResponseOnTheConnectionOfTheShard() throws InterruptedException {
        shared.sendFrame(createScan(1, 100));

        assertThat(own.takeCallIds()).containsExactly(1L);
    }

    @Test
    void dropsASectionForTheSessionOfAnotherUser() throws InterruptedException {
        Endpoint other = new Endpoint("eu-admin", /* isShared= */ true);
        other.sendFrame(createScan(1, 1));
        other.exchangePing();
        shared.sendFrame(createScan(2, 1));

        assertThat(shared.takeCallIds()).containsExactly(2L);
        assertThat(server.getCounter("client_requests")).isEqualTo(1);
    }

    @Test
    void dropsASectionForAnEarlierConnection() throws InterruptedException {
        client.runOnLoop(own.connection::close);
        while (server.callOnLoop(this::countSessions) > 0) {
            Thread.onSpinWait();
        }
        Endpoint successor = new Endpoint("eu-app", /* isShared= */ false);

        shared.sendFrame(createScan(1, 1));
        shared.sendSection(Sections.encodeHeader(0, successor.connection.getNumber()), createScan(2, 1));

        assertThat(shared.takeCallIds()).containsExactly(2L);
    }

    @Test
    void closesOnlyTheSessionAfterAMalformedFrame() throws InterruptedException {
        shared.sendFrame(Slice.copyOf(TestNode.MALFORMED));

        own.closed.await();
        shared.exchangePing();
    }

    @Test
    void closesAfterASectionForAnUnknownShard() throws InterruptedException {
        shared.sendSection(Sections.encodeHeader(1, own.connection.getNumber()), createScan(1, 1));

        shared.closed.await();
        own.exchangePing();
    }

    @Test
    void continuesToReadWhileAShardStallsAndReportsItsLostSections() throws InterruptedException {
        Semaphore resumption = new Semaphore(0);
        server.loop.execute(resumption::acquireUninterruptibly);
        try {
            for (int count = 0; count <= SectionRing.SLOT_COUNT; count++) {
                shared.sendFrame(new Slice());
            }
            shared.exchangePing();
        } finally {
            resumption.release();
        }

        own.closed.await();
    }

    @Test
    void countsUnconsumedResponsesAsPending() throws InterruptedException {
        shared.sendFrame(createScan(1, 1));
        shared.takeCallIds();
        Semaphore resumption = new Semaphore(0);
        server.io.getLoop().execute(resumption::acquireUninterruptibly);
        try {
            server.runOnLoop(server::repeatLastResponse);
            server.runOnLoop(server.connections::flush);
            TimeUnit.MILLISECONDS.sleep(20);

            assertThat(server.callOnLoop(server.connections::getPendingMillis)).isGreaterThanOrEqualTo(20);
        } finally {
            resumption.release();
        }
        shared.takeCallIds();
        assertThat(server.callOnLoop(server.connections::getPendingMillis)).isZero();
    }

    @Test
    void answersOnTheConnectionOfTheShardWhileTheSharedOneIsNotRead() throws InterruptedException {
        shared.connection.getChannel().config().setAutoRead(false);
        for (int callId = 0; own.frames.isEmpty(); callId++) {
            shared.sendFrame(createScan(callId, 15));
            server.runOnLoop(() -> {});
        }

        assertThat(own.takeCallIds()).isNotEmpty();
    }

    @Test
    void isRefusedOnTheBorderPort() {
        Topology borderTopology = cluster.createTopologyWithPort("eu-1-0", server.bindPort(true));

        assertThatThrownBy(() -> new Connector(cluster.createTls("us-1-0").border(), TestNode.SECRET_FINGERPRINT)
                        .connectShared(
                                client.loop,
                                borderTopology,
                                borderTopology.getNode(0),
                                ConnectionKind.CONNECTION_KIND_BORDER,
                                _ -> shared)
                        .sync())
                .hasMessageContaining("this port accepts no shared connection");
    }

    private int countSessions() {
        server.connections.tick(0);
        return server.connections.countConnections().get("client");
    }

    private static Slice createScan(long callId, int responseKib) {
        return Slice.copyOf(RequestFrame.newBuilder()
                .addRequests(Request.newBuilder()
                        .setCallId(callId)
                        .setScan(Scan.newBuilder().setLimit(responseKib)))
                .build()
                .toByteString());
    }

    private final class Endpoint implements ConnectionListener {
        final BlockingQueue<ResponseFrame> frames = new LinkedBlockingQueue<>();
        final Semaphore pongs = new Semaphore(0);
        final CountDownLatch closed = new CountDownLatch(1);
        final boolean isShared;
        final Connection connection;

        Endpoint(String user, boolean isShared) {
            this.isShared = isShared;
            Connector connector = new Connector(cluster.createTls(user).local());
            ConnectionKind kind = ConnectionKind.CONNECTION_KIND_CLIENT;
            connection = (isShared
                            ? connector.connectShared(client.loop, topology, topology.getNode(0), kind, _ -> this)
                            : connector.connectNode(client.loop, topology, topology.getNode(0), kind, 0, 0, _ -> this))
                    .syncUninterruptibly()
                    .getNow();
        }

        void sendFrame(Slice frame) {
            if (isShared) {
                sendSection(Sections.encodeHeader(0, own.connection.getNumber()), frame);
            } else {
                sendOutput(() -> connection.send(frame));
            }
        }

        void sendSection(long header, Slice body) {
            sendOutput(() -> connection.sendSection(header, body));
        }

        void exchangePing() throws InterruptedException {
            sendOutput(() -> connection.send(new Slice()));
            pongs.acquire();
        }

        List<Long> takeCallIds() throws InterruptedException {
            return frames.take().getResponsesList().stream()
                    .map(Response::getCallId)
                    .toList();
        }

        @Override
        public void receiveFrame(Slice frame) {
            if (frame.isEmpty()) {
                pongs.release();
                return;
            }
            Slice body = new Slice().wrap(frame);
            if (isShared) {
                Sections.splitSection(frame, 1, body);
            }
            frames.add(body.parseMessage(ResponseFrame.parser()));
        }

        @Override
        public void handleClose(Throwable cause) {
            closed.countDown();
        }

        private void sendOutput(Runnable writer) {
            client.runOnLoop(() -> {
                writer.run();
                connection.flush();
            });
        }
    }
}
