package io.domicile.server.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.domicile.core.host.Network.BorderLane;
import io.domicile.core.host.Network.Lane;
import io.domicile.protocol.Clock;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.ConnectionKind;
import io.domicile.server.TestCluster;
import io.domicile.transport.Connection;
import io.domicile.transport.ConnectionListener;
import io.domicile.transport.Connector;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Node eu-1-0 (id 0) receives. It acknowledges only when the test ticks it, and the sender's clock is manual. */
@Timeout(60)
class LinkTest implements Clock {
    private static TestCluster cluster;

    private final TestNode receiver = new TestNode(cluster.getTopology(), cluster.createTls("eu-1-0"));
    private final Topology topology = cluster.createTopologyWithPort("eu-1-0", receiver.bindPort(false));
    private final TestNode sender = new TestNode(topology, cluster.createTls("eu-2-0"));
    private final LinkCounters counters = new LinkCounters();
    private final List<Future<Connection>> dials = new ArrayList<>();
    private final OutboundLink link = new OutboundLink("link", 8, true, this::dialReceiver, this, counters);
    private volatile boolean isNetworkSilent;
    private long nowNanos;

    @BeforeAll
    static void createCluster(@TempDir Path directory) throws IOException {
        cluster = new TestCluster(directory);
    }

    @AfterEach
    void closeNodes() {
        sender.close();
        receiver.close();
    }

    @Test
    void identifiesTheSenderByItsCertificate() throws InterruptedException {
        sender.runOnLoop(
                () -> sender.connections.sendPeerFrame(0, Lane.BULK, Slice.copyOf(ByteString.copyFromUtf8("a"))));
        assertThat(receiver.takeFrame()).isEqualTo("peer 1 a");

        Topology borderTopology = cluster.createTopologyWithPort("eu-1-0", receiver.bindPort(true));
        try (TestNode foreign = new TestNode(borderTopology, cluster.createTls("us-1-0"))) {
            foreign.runOnLoop(
                    () -> foreign.connections.sendBorderFrame(0, BorderLane.CONTROL, ByteString.copyFromUtf8("b")));
            assertThat(receiver.takeFrame()).isEqualTo("border 3 b");
        }
    }

    @Test
    void refusesADestinationOfTheOtherKind() {
        assertThatThrownBy(() -> sender.connections.sendPeerFrame(3, Lane.REPLICATION, Slice.copyOf(ByteString.EMPTY)))
                .hasMessage("a peer frame must not be sent to node us-1-0");
        assertThatThrownBy(() -> sender.connections.sendBorderFrame(0, BorderLane.CONTROL, ByteString.EMPTY))
                .hasMessage("a border frame must not be sent to node eu-1-0");
    }

    @Test
    void dropsFramesToUnknownAndRemovedNodesAndClosesTheirLinks() throws InterruptedException {
        sender.runOnLoop(
                () -> sender.connections.sendPeerFrame(0, Lane.BULK, Slice.copyOf(ByteString.copyFromUtf8("a"))));
        assertThat(receiver.takeFrame()).isEqualTo("peer 1 a");

        sender.runOnLoop(() -> {
            sender.connections.updateTopology(topology.withJurisdiction(TestCluster.removeNode(topology, "eu-1-0")));
            sender.connections.sendPeerFrame(0, Lane.BULK, Slice.copyOf(ByteString.EMPTY));
            sender.connections.sendPeerFrame(77, Lane.BULK, Slice.copyOf(ByteString.EMPTY));
        });

        assertThat(sender.getCounter("peer_link_dropped_frames")).isEqualTo(2);
        assertThat(sender.callOnLoop(sender.connections::countConnections)).containsEntry("peer", 0);
    }

    @Test
    void closesIdleLinksAndRedialsOnDemand() throws InterruptedException {
        sender.runOnLoop(
                () -> sender.connections.sendPeerFrame(0, Lane.BULK, Slice.copyOf(ByteString.copyFromUtf8("a"))));
        assertThat(receiver.takeFrame()).isEqualTo("peer 1 a");

        List<Integer> connectionCounts = sender.callOnLoop(() -> {
            List<Integer> counts = new ArrayList<>();
            for (int tick = 0; tick < LinkSet.MAX_IDLE_TICKS; tick++) {
                sender.connections.tick(0);
                counts.add(sender.connections.countConnections().get("peer"));
            }
            sender.connections.sendPeerFrame(0, Lane.BULK, Slice.copyOf(ByteString.copyFromUtf8("b")));
            return counts;
        });

        assertThat(connectionCounts).startsWith(1).endsWith(0);
        assertThat(receiver.takeFrame()).isEqualTo("peer 1 b");
    }

    @Test
    void reportsANodeThatDoesNotKnowTheSender() throws IOException, InterruptedException {
        cluster.issueNodeCertificate("eu-2-1", Duration.ofDays(1));
        try (TestNode unknown = new TestNode(topology, cluster.createTls("eu-2-1"))) {
            unknown.runOnLoop(() -> unknown.connections.sendPeerFrame(0, Lane.BULK, Slice.copyOf(ByteString.EMPTY)));

            assertThat(unknown.refusingNodeIds.take()).isZero();
        }
    }

    @Test
    void dropsFramesBeyondTheLimitUntilAcknowledged() throws InterruptedException {
        sendFrame("12345678");
        sendFrame("dropped");
        assertThat(receiver.takeFrame()).isEqualTo("peer 1 12345678");
        assertThat(sender.callOnLoop(() -> counters.droppedFrames)).isEqualTo(1);

        while (sender.callOnLoop(() -> counters.sentFrames) < 2) {
            receiver.runOnLoop(() -> receiver.connections.tick(0));
            sendFrame("next");
        }

        assertThat(receiver.takeFrame()).isEqualTo("peer 1 next");
        assertThat(dials).hasSize(1);
    }

    @Test
    void resetsAnUnacknowledgedConnectionAndRedials() throws InterruptedException {
        sendFrame("a");
        assertThat(receiver.takeFrame()).isEqualTo("peer 1 a");
        advanceMillis(OutboundLink.PROGRESS_TIMEOUT_MILLIS - 1);
        assertThat(dials.getFirst().getNow().getChannel().isActive()).isTrue();

        advanceMillis(1);
        dials.getFirst().getNow().getChannel().closeFuture().sync();
        sendFrame("b");
        advanceMillis(20);

        assertThat(receiver.takeFrame()).isEqualTo("peer 1 b");
    }

    @Test
    void reportsAFrameAsPendingUntilItCanNoLongerArrive() throws InterruptedException {
        sendFrame("a");
        assertThat(receiver.takeFrame()).isEqualTo("peer 1 a");
        advanceMillis(1_000);
        assertThat(sender.callOnLoop(link::getPendingMillis)).isEqualTo(1_000);
        assertThat(sender.callOnLoop(link::getBacklogMillis))
                .as("backlog of a silent link")
                .isZero();

        advanceMillis(OutboundLink.PROGRESS_TIMEOUT_MILLIS - 1_000);
        advanceMillis(OutboundLink.RESET_DRAIN_MILLIS - 1);
        assertThat(sender.callOnLoop(link::isConnected)).isFalse();
        assertThat(sender.callOnLoop(link::getPendingMillis)).isEqualTo(2_199);
        advanceMillis(1);
        assertThat(sender.callOnLoop(link::getPendingMillis)).isZero();
    }

    @Test
    void forgetsDiscardedFrameWhileLaterConnectionsAreReset() throws InterruptedException {
        for (int count = 0; count < 5; count++) {
            sendFrame("a");
            assertThat(receiver.takeFrame()).isEqualTo("peer 1 a");
            sender.runOnLoop(() -> dials.getLast().getNow().close());
            while (sender.callOnLoop(link::isConnected)) {
                Thread.onSpinWait();
            }
            advanceMillis(400);

            assertThat(sender.callOnLoop(link::getPendingMillis)).isEqualTo(400);
        }
    }

    @Test
    void dialsBesideAStuckAttemptAndDiscardsOldFrames() throws InterruptedException {
        isNetworkSilent = true;
        sendFrame("old");
        advanceMillis(OutboundLink.PARALLEL_DIAL_MILLIS);
        isNetworkSilent = false;

        sendFrame("new");

        assertThat(receiver.takeFrame()).isEqualTo("peer 1 new");
        assertThat(dials).hasSize(2);
    }

    @Test
    void keepsTheOldestAndTheNewestDialsUntilOneSucceeds() throws InterruptedException {
        isNetworkSilent = true;
        for (int count = 0; count < 8; count++) {
            sendFrame("old");
            advanceMillis(OutboundLink.PARALLEL_DIAL_MILLIS);
        }
        assertThat(dials).filteredOn(dial -> !dial.isDone()).containsExactly(dials.get(0), dials.get(6), dials.get(7));
        isNetworkSilent = false;

        sendFrame("new");

        assertThat(receiver.takeFrame()).isEqualTo("peer 1 new");
        assertThat(dials).allMatch(Future::isDone);
    }

    @Test
    void backsOffAfterAFailedDial() throws InterruptedException {
        isNetworkSilent = true;
        sendFrame("a");
        sender.runOnLoop(() -> ((Promise<Connection>) dials.getFirst()).setFailure(new IOException("refused")));
        isNetworkSilent = false;

        advanceMillis(19);
        assertThat(dials).hasSize(1);
        advanceMillis(1);

        assertThat(receiver.takeFrame()).isEqualTo("peer 1 a");
    }

    @Test
    void closesTheConnectionAfterAMalformedFrame() throws InterruptedException {
        sendFrame(TestNode.MALFORMED.toStringUtf8());
        receiver.takeFrame();

        dials.getFirst().getNow().getChannel().closeFuture().sync();
        assertThat(receiver.getCounter("peer_link_malformed_frames")).isEqualTo(1);
    }

    @Override
    public long getMonotonicNanos() {
        return nowNanos;
    }

    @Override
    public long getWallMillis() {
        return TimeUnit.NANOSECONDS.toMillis(nowNanos);
    }

    private Future<Connection> dialReceiver(Function<Connection, ConnectionListener> listenerFactory) {
        dials.add(
                isNetworkSilent
                        ? sender.loop.newPromise()
                        : new Connector(cluster.createTls("eu-2-0").local(), TestNode.SECRET_FINGERPRINT)
                                .connectNode(
                                        sender.loop,
                                        topology,
                                        topology.getNode(0),
                                        ConnectionKind.CONNECTION_KIND_PEER,
                                        0,
                                        0,
                                        listenerFactory));
        return dials.getLast();
    }

    private void sendFrame(String text) {
        sender.runOnLoop(() -> {
            link.sendFrame(Slice.copyOf(ByteString.copyFromUtf8(text)));
            link.flush();
        });
    }

    private void advanceMillis(long millis) {
        sender.runOnLoop(() -> {
            nowNanos += TimeUnit.MILLISECONDS.toNanos(millis);
            link.tick();
        });
    }
}
