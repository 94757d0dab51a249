package io.domicile.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.Clock;
import io.domicile.protocol.Limits;
import io.domicile.protocol.codec.Slice;
import io.domicile.server.TestCluster;
import io.domicile.transport.Connection;
import io.domicile.transport.EmbeddedConnections;
import io.domicile.transport.TlsContexts;
import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs the production links of two nodes in simulated time. All connections share one unbounded FIFO queue in each
 * direction, and the round trip is 20 ms.
 */
class DeepQueueTest implements Clock {
    private static final long DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final int TICK_MILLIS = 10;
    private static final int HEARTBEAT_MILLIS = 50;

    /** It ends before the support that prevents elections. */
    private static final int LEASE_MILLIS = 360;

    private static TlsContexts tls;

    private record Packet(ByteBuf bytes, EmbeddedChannel target, long arrivalNanos) {}

    private record Route(Connection source, EmbeddedChannel target) {}

    private final Direction forward = new Direction();
    private final Direction backward = new Direction();
    private final List<Runnable> tickActions = new ArrayList<>();
    private final LinkCounters counters = new LinkCounters();
    private long nowMillis;
    private long confirmedMillis;
    private long nanosPerByte = 800;
    private int deliveredCount;
    private final OutboundLink replyLink = createLink(
            backward,
            forward,
            frame -> confirmedMillis = ByteBuffer.wrap(frame.toByteArray()).getLong());
    private final OutboundLink heartbeatLink =
            createLink(forward, backward, frame -> sendFrame(replyLink, frame.toByteArray()));

    @BeforeAll
    static void createCredentials(@TempDir Path directory) throws IOException {
        tls = new TestCluster(directory).createTls("eu-1-0").local();
    }

    @AfterEach
    void closeChannels() {
        for (Direction direction : List.of(forward, backward)) {
            direction.packets.forEach(packet -> packet.bytes().release());
            direction.routes.forEach(route -> route.target().finishAndReleaseAll());
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "4, 0", "2, 2"})
    void largeValuesAtTenMegabitsKeepTheLease(int forwardCount, int backwardCount) {
        List<OutboundLink> links = IntStream.range(0, forwardCount + backwardCount)
                .mapToObj(index -> index < forwardCount
                        ? createLink(forward, backward, this::countValue)
                        : createLink(backward, forward, this::countValue))
                .toList();
        long transmissionMillis = Math.max(forwardCount, backwardCount)
                * TimeUnit.NANOSECONDS.toMillis(Limits.MAX_VALUE_BYTES * nanosPerByte);

        for (int count = 0; count < 10; count++) {
            deliverValues(links, transmissionMillis * 3 / 2);
        }

        assertThat(counters.deliveryTimeouts).isZero();
    }

    @Test
    void largeValueAtOneGigabitTakesAtMostSixRoundTrips() {
        nanosPerByte = 8;

        deliverValues(List.of(createLink(forward, backward, this::countValue)), 120);
    }

    @Override
    public long getMonotonicNanos() {
        return TimeUnit.MILLISECONDS.toNanos(nowMillis);
    }

    @Override
    public long getWallMillis() {
        return nowMillis;
    }

    private void deliverValues(List<OutboundLink> links, long timeoutMillis) {
        long startMillis = nowMillis;
        deliveredCount = 0;
        links.forEach(link -> sendFrame(link, new byte[Limits.MAX_VALUE_BYTES]));
        while (deliveredCount < links.size()) {
            nowMillis++;
            if (nowMillis % HEARTBEAT_MILLIS == 0) {
                sendFrame(
                        heartbeatLink,
                        ByteBuffer.allocate(Long.BYTES).putLong(nowMillis).array());
            }
            if (nowMillis % TICK_MILLIS == 0) {
                List.copyOf(tickActions).forEach(Runnable::run);
            }
            forward.transmitPackets();
            backward.transmitPackets();
            assertThat(nowMillis - confirmedMillis)
                    .as("age of the last answered heartbeat")
                    .isLessThan(LEASE_MILLIS);
            assertThat(nowMillis - startMillis).as("delivery time").isLessThanOrEqualTo(timeoutMillis);
        }
    }

    private void countValue(Slice frame) {
        assertThat(frame.getLength()).isEqualTo(Limits.MAX_VALUE_BYTES);
        deliveredCount++;
    }

    private static void sendFrame(OutboundLink link, byte[] frame) {
        link.sendFrame(new Slice().wrap(frame));
        link.flush();
    }

    private OutboundLink createLink(Direction outbound, Direction inbound, Consumer<Slice> receiver) {
        OutboundLink.Dialer dialer = listenerFactory -> {
            EmbeddedConnections pair =
                    EmbeddedConnections.openPair(tls, listenerFactory, connection -> acceptLink(connection, receiver));
            outbound.routes.add(new Route(
                    pair.initiator(), (EmbeddedChannel) pair.acceptor().getChannel()));
            inbound.routes.add(new Route(
                    pair.acceptor(), (EmbeddedChannel) pair.initiator().getChannel()));
            return ImmediateEventExecutor.INSTANCE.newSucceededFuture(pair.initiator());
        };
        OutboundLink link = new OutboundLink("link", Long.MAX_VALUE, true, dialer, this, counters);
        tickActions.add(link::tick);
        return link;
    }

    private InboundLink acceptLink(Connection connection, Consumer<Slice> receiver) {
        InboundLink link = new InboundLink(
                connection,
                frame -> {
                    receiver.accept(frame);
                    return true;
                },
                counters);
        tickActions.add(link::tick);
        return link;
    }

    private final class Direction {
        final List<Route> routes = new ArrayList<>();
        final ArrayDeque<Packet> packets = new ArrayDeque<>();
        long idleNanos;

        void transmitPackets() {
            routes.forEach(this::enqueuePackets);
            while (!packets.isEmpty() && packets.element().arrivalNanos() <= getMonotonicNanos()) {
                Packet packet = packets.remove();
                packet.target().writeInbound(packet.bytes());
            }
        }

        private void enqueuePackets(Route route) {
            EmbeddedChannel channel = (EmbeddedChannel) route.source().getChannel();
            // The number of fragments in one turn depends on real time, so all turns run at once.
            while (route.source().hasQueuedFragments()) {
                for (Direction direction : List.of(forward, backward)) {
                    for (Route each : direction.routes) {
                        each.target().advanceTimeBy(1, TimeUnit.MILLISECONDS);
                        each.target().runPendingTasks();
                    }
                }
            }
            while (!channel.outboundMessages().isEmpty()) {
                ByteBuf bytes = channel.readOutbound();
                idleNanos = Math.max(idleNanos, getMonotonicNanos()) + bytes.readableBytes() * nanosPerByte;
                packets.add(new Packet(bytes, route.target(), idleNanos + DELAY_NANOS));
            }
        }
    }
}
