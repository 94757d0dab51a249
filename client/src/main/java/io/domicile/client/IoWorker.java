package io.domicile.client;

import io.domicile.client.internal.Call;
import io.domicile.client.internal.ClientCore;
import io.domicile.client.internal.ClientNetwork;
import io.domicile.client.internal.ClientSettings;
import io.domicile.client.internal.ShardAddress;
import io.domicile.client.internal.SharedTopology;
import io.domicile.protocol.Clock;
import io.domicile.protocol.Requests;
import io.domicile.protocol.wire.ConnectionKind;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.RequestFrame;
import io.domicile.protocol.wire.ResponseFrame;
import io.domicile.transport.Connection;
import io.domicile.transport.ConnectionListener;
import io.domicile.transport.Connector;
import io.domicile.transport.Frames;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one {@link ClientCore} on one event loop, with real connections. */
final class IoWorker implements ClientNetwork {
    private static final Logger LOG = LoggerFactory.getLogger(IoWorker.class);

    /** Bounds the work between two polls of the sockets. */
    private static final int MAX_CALLS_PER_TASK = 1024;

    private final EventLoop loop;
    private final SharedTopology topology;
    private final Connector connector;
    private final int maxInboxSize;
    private final ClientCore core;
    private final Future<?> ticker;
    private final Queue<Call> inbox = new ConcurrentLinkedQueue<>();

    /** Whoever raises it from 0 must drain the inbox until it is 0 again. */
    private final AtomicInteger inboxSize = new AtomicInteger();

    private final Map<ShardAddress, Connection> connections = new HashMap<>();
    private final Set<Integer> nodesReportedDown = new HashSet<>();
    private boolean isFlushScheduled;
    private boolean isClosed;

    IoWorker(EventLoop loop, SharedTopology topology, String region, ClientSettings settings, Connector connector) {
        this.loop = loop;
        this.topology = topology;
        this.connector = connector;
        this.maxInboxSize = settings.maxOutstandingRequests();
        SplittableRandom random = new SplittableRandom(new SecureRandom().nextLong());
        this.core = new ClientCore(topology, region, settings, Clock.SYSTEM, random, this);
        this.ticker = loop.scheduleWithFixedDelay(this::tick, 0, ClientCore.TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    boolean isCurrentThread() {
        return loop.inEventLoop();
    }

    /** Starts {@code call}. Any thread may call this. */
    void submitCall(Call call) {
        if (inboxSize.get() >= maxInboxSize) {
            call.reject(Requests.createFailure(
                    FailureCode.FAILURE_CODE_OVERLOADED,
                    "the client's I/O thread has " + maxInboxSize + " requests to start"));
            return;
        }
        inbox.add(call);
        if (inboxSize.getAndIncrement() == 0) {
            scheduleDrain();
        }
    }

    /** Fails all calls and closes all connections. Any thread may call this. */
    Future<?> close() {
        return loop.submit(() -> {
            isClosed = true;
            ticker.cancel(false);
            core.close();
            connections.values().forEach(Connection::close);
            connections.clear();
        });
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // addListener returns the same future.
    public void connect(ShardAddress address) {
        Future<Connection> connecting = connector.connectNode(
                loop,
                topology.getTopology(),
                topology.getTopology().getNode(address.nodeId()),
                ConnectionKind.CONNECTION_KIND_CLIENT,
                address.shardIndex(),
                0,
                connection -> openConnection(address, connection));
        connecting.addListener(done -> {
            if (!done.isSuccess()) {
                handleFailure(address, done.cause());
            }
        });
    }

    @Override
    public void disconnect(ShardAddress address) {
        Connection connection = connections.remove(address);
        if (connection != null) {
            connection.close();
        }
    }

    @Override
    public boolean isWritable(ShardAddress address) {
        Connection connection = connections.get(address);
        return connection != null && connection.isWritable();
    }

    @Override
    public void sendFrame(ShardAddress address, RequestFrame frame) {
        Connection connection = connections.get(address);
        if (connection != null) {
            connection.send(frame);
            connection.flush();
        }
    }

    private void tick() {
        core.tick();
        core.flush();
    }

    private void scheduleDrain() {
        try {
            loop.execute(this::drainInbox);
        } catch (RejectedExecutionException loopIsShutDown) {
            while (takeCalls(call -> call.reject(ClientCore.CLOSED))) {
                Thread.onSpinWait();
            }
        }
    }

    private void drainInbox() {
        boolean hasMore = takeCalls(core::submit);
        core.flush();
        if (hasMore) {
            scheduleDrain();
        }
    }

    /** Returns whether the inbox has further calls, which the caller must take too. */
    private boolean takeCalls(Consumer<Call> consumer) {
        int count = Math.min(inboxSize.get(), MAX_CALLS_PER_TASK);
        for (int index = 0; index < count; index++) {
            consumer.accept(inbox.remove());
        }
        return inboxSize.addAndGet(-count) > 0;
    }

    /** Flushes after the loop has handled all ready sockets, so that their follow-up requests share frames. */
    private void scheduleFlush() {
        if (!isFlushScheduled && !isClosed) {
            isFlushScheduled = true;
            loop.execute(() -> {
                isFlushScheduled = false;
                core.flush();
            });
        }
    }

    private ConnectionListener openConnection(ShardAddress address, Connection connection) {
        if (isClosed) {
            connection.close();
        } else {
            connections.put(address, connection);
            nodesReportedDown.remove(address.nodeId());
            core.handleConnect(address);
            scheduleFlush();
        }
        return new ResponseListener(address, connection);
    }

    private void handleFailure(ShardAddress address, @Nullable Throwable cause) {
        if (isClosed) {
            return;
        }
        if (cause != null && nodesReportedDown.add(address.nodeId())) {
            LOG.warn(
                    "The connection to node {} failed: {}",
                    topology.getTopology().getNode(address.nodeId()).name(),
                    cause.toString());
        }
        core.handleDisconnect(address);
        scheduleFlush();
    }

    private final class ResponseListener implements ConnectionListener {
        private final ShardAddress address;
        private final Connection connection;

        ResponseListener(ShardAddress address, Connection connection) {
            this.address = address;
            this.connection = connection;
        }

        @Override
        public void receiveFrame(ByteBuf frame) throws IOException {
            if (isCurrent()) {
                core.receiveFrame(address, Frames.parseMessage(ResponseFrame.parser(), frame));
            }
        }

        @Override
        public void finishRead() {
            if (isCurrent()) {
                core.handleReceivedBytes(address);
                scheduleFlush();
            }
        }

        @Override
        public void resumeWriting() {
            scheduleFlush();
        }

        @Override
        public void handleClose(@Nullable Throwable cause) {
            if (connections.remove(address, connection)) {
                handleFailure(address, cause);
            }
        }

        private boolean isCurrent() {
            return connection.equals(connections.get(address));
        }
    }
}
