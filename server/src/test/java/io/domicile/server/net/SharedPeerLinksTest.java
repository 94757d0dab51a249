package io.domicile.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Clock;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.FeatureState;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.Slice;
import io.domicile.server.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Node eu-2-0 (id 1) receives. It acknowledges only when the test ticks it, and the sender's clock is manual. */
@Timeout(60)
class SharedPeerLinksTest implements Clock {
    private static final int RECEIVER_ID = 1;
    private static TestCluster cluster;

    private final TestNode receiver =
            new TestNode(activateFeatures(cluster.getTopology()), cluster.createTls("eu-2-0"));
    private final Topology topology =
            activateFeatures(cluster.createTopologyWithPort("eu-2-0", receiver.bindPort(false)));
    private final TestNode sender = new TestNode(topology, cluster.createTls("eu-1-0"));
    private final SharedPeerLinks links = new SharedPeerLinks(sender.context, topology, sender, _ -> this.isSlow, this);
    private volatile boolean isSlow;
    private volatile long nowNanos;

    @BeforeAll
    static void createCluster(@TempDir Path directory) throws IOException {
        cluster = new TestCluster(directory);
    }

    @BeforeEach
    void sendFirstFrame() throws InterruptedException {
        sender.io
                .getRings(0)
                .setReceiver(
                        sender.loop,
                        (source, header, body) -> links.receiveSection((SharedPeerConnection) source, header, body),
                        (_, _) -> {});
        waitUntil(() -> trySendFrame("a"));
        assertThat(receiver.takeFrame()).isEqualTo("peer 0 a");
    }

    @AfterEach
    void closeNodes() {
        sender.close();
        receiver.close();
    }

    @Test
    void countsAFrameAsPendingUntilTheReceivingShardHasAcknowledgedIt() {
        advanceMillis(100);
        assertThat(getPendingMillis()).isEqualTo(100);

        acknowledgeFrames();

        assertThat(trySendFrame("b")).isTrue();
    }

    @Test
    void leavesLaterFramesToTheOwnConnectionAfterALateAcknowledgement() {
        advanceMillis(OutboundLink.BACKLOG_THRESHOLD_MILLIS);
        assertThat(trySendFrame("b")).isFalse();
        acknowledgeFrames();
        assertThat(trySendFrame("c")).isFalse();

        advanceMillis(TimeUnit.NANOSECONDS.toMillis(SharedPeerLink.SUSPENSION_NANOS));

        assertThat(trySendFrame("d")).isTrue();
    }

    @Test
    void limitsTheUnacknowledgedBytes() {
        String text = "b".repeat(32 << 10);
        int frameCount = 0;
        while (trySendFrame(text)) {
            frameCount++;
        }

        assertThat(frameCount).isEqualTo(SharedPeerLink.MAX_PENDING_BYTES / text.length());
    }

    @Test
    void sendsNothingWhileTheOwnConnectionIsSlow() {
        isSlow = true;
        advanceMillis(1);

        assertThat(trySendFrame("b")).isFalse();
    }

    @Test
    void resetsASilentConnectionAndCountsItsFramesAsPendingWhileTheyMayArrive() {
        advanceMillis(OutboundLink.PROGRESS_TIMEOUT_MILLIS);
        waitUntil(() -> sender.io.findPeerConnection(RECEIVER_ID) == null);
        advanceMillis(0);

        advanceMillis(OutboundLink.RESET_DRAIN_MILLIS - 1);
        assertThat(getPendingMillis()).isGreaterThan(OutboundLink.PROGRESS_TIMEOUT_MILLIS);
        advanceMillis(1);
        assertThat(getPendingMillis()).isZero();
    }

    @Test
    void redialsAfterAMalformedFrameHasClosedTheConnection() {
        SharedPeerConnection first = sender.io.findPeerConnection(RECEIVER_ID);
        assertThat(trySendFrame(TestNode.MALFORMED.toStringUtf8())).isTrue();
        waitUntil(() -> sender.io.findPeerConnection(RECEIVER_ID) == null);

        waitUntil(() -> trySendFrame("b"));

        assertThat(sender.io.findPeerConnection(RECEIVER_ID)).isNotEqualTo(first);
    }

    @Test
    void closesTheConnectionToARemovedNode() {
        Topology.Jurisdiction map = TestCluster.removeNode(topology, "eu-2-0");
        sender.runOnLoop(() -> links.updateTopology(activateFeatures(topology.withJurisdiction(map))));

        waitUntil(() -> sender.io.findPeerConnection(RECEIVER_ID) == null);
        assertThat(trySendFrame("b")).isFalse();
    }

    @Test
    void sendsNothingBelowItsFeatureLevel() {
        sender.runOnLoop(() -> links.updateTopology(cluster.getTopology()));

        assertThat(trySendFrame("b")).isFalse();
    }

    @Override
    public long getMonotonicNanos() {
        return nowNanos;
    }

    @Override
    public long getWallMillis() {
        return TimeUnit.NANOSECONDS.toMillis(nowNanos);
    }

    private boolean trySendFrame(String text) {
        return sender.callOnLoop(() -> {
            boolean isSent = links.trySendFrame(RECEIVER_ID, Slice.copyOf(ByteString.copyFromUtf8(text)));
            sender.io.requestCycle();
            return isSent;
        });
    }

    private void advanceMillis(long millis) {
        nowNanos += TimeUnit.MILLISECONDS.toNanos(millis);
        sender.runOnLoop(links::tick);
    }

    private long getPendingMillis() {
        return sender.callOnLoop(links::getPendingMillis);
    }

    private void acknowledgeFrames() {
        receiver.runOnLoop(() -> {
            receiver.connections.tick(0);
            receiver.connections.flush();
        });
        waitUntil(() -> getPendingMillis() == 0);
    }

    private static void waitUntil(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            assertThat(Thread.currentThread().isInterrupted())
                    .as("the test has timed out")
                    .isFalse();
            LockSupport.parkNanos(1_000_000);
        }
    }

    private static Topology activateFeatures(Topology topology) {
        Topology.Jurisdiction map = topology.findJurisdiction("eu").orElseThrow();
        return topology.withJurisdiction(map.withFeatures(new FeatureState(FeatureSet.HIGHEST, FeatureSet.HIGHEST)));
    }
}
