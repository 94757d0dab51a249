package io.domicile.client;

import io.domicile.client.internal.Call;
import io.domicile.client.internal.ClientCore;
import io.domicile.client.internal.ClientNetwork;
import io.domicile.client.internal.ClientSettings;
import io.domicile.client.internal.ShardAddress;
import io.domicile.client.internal.SharedTopology;
import io.domicile.protocol.Clock;
import io.domicile.protocol.Requests;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.ConnectionKind;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.transport.Connection;
import io.domicile.transport.ConnectionListener;
import io.domicile.transport.Connector;
import io.domicile.transport.TlsContexts;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jctools.queues.atomic.MpscChunkedAtomicArrayQueue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one {@link ClientCore} on one event loop, with real connections. */
final class IoWorker implements ClientNetwork {
    private static final Logger LOG = LoggerFactory.getLogger(IoWorker.class);

    /** Bounds the work between two polls of the sockets. */
    private static final int MAX_CALLS_PER_TASK = 1024;

    /**
     * With this many calls outstanding, flushes are {@link #BATCH_INTERVAL_MICROS} apart. A wake-up and a frame cost
     * both ends more CPU time than several requests do. With fewer calls, each is sent at once.
     */
    private static final int MIN_CALLS_FOR_BATCH_INTERVAL = 32;

    private static final long BATCH_INTERVAL_MICROS = 250;

    /** The largest capacity that the queue supports. */
    private static final int MAX_INBOX_SIZE = 1 << 29;

    private static final Failure INBOX_FULL = Requests.createFailure(
            FailureCode.FAILURE_CODE_OVERLOADED, "the client's I/O thread has too many requests to start");

    private final EventLoop loop;
    private final SharedTopology topology;
    private final TlsContexts tls;
    private final Connector connector;
    private final SharedConnections sharedConnections;

    private final BooleanSupplier isolationCheck;
    private final ClientCore core;
    private final Future<?> ticker;
    private final Queue<Call> inbox;
    private final int maxOutstandingCount;
    private final Runnable localFlush = this::flushLocalCalls;

    /** While it is set, {@link #flushBatch} will run, so new calls and responses need not wake the loop. */
    private final AtomicBoolean isFlushScheduled = new AtomicBoolean();

    /** The loop's own calls that did not fit into the inbox. */
    private final Queue<Call> excessCalls = new ArrayDeque<>();

    private final Map<ShardAddress, Connection> connections = new HashMap<>();
    private final Set<Integer> nodesReportedDown = new HashSet<>();

    /** The core has handled an event since the last flush. */
    private boolean hasEvents;

    private boolean isLocalFlushQueued;
    private boolean isDelayedFlushScheduled;
    private boolean isClosed;

    IoWorker(
            EventLoop loop,
            SharedTopology topology,
            String region,
            ClientSettings settings,
            TlsContexts tls,
            String secretFingerprint,
            BooleanSupplier isolationCheck) {
        this.isolationCheck = isolationCheck;
        this.loop = loop;
        this.topology = topology;
        this.tls = tls;
        this.connector = new Connector(tls, secretFingerprint);
        this.sharedConnections = new SharedConnections(loop, topology, connector, new SectionListener());
        this.maxOutstandingCount = settings.maxOutstandingRequests();
        this.inbox = new MpscChunkedAtomicArrayQueue<>(
                MAX_CALLS_PER_TASK,
                Math.max(2 * MAX_CALLS_PER_TASK, Math.min(MAX_INBOX_SIZE, settings.maxOutstandingRequests())));
        SplittableRandom random = new SplittableRandom(new SecureRandom().nextLong());
        this.core = new ClientCore(topology, region, settings, Clock.SYSTEM, random, this);
        this.ticker = loop.scheduleWithFixedDelay(this::tick, 0, ClientCore.TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    boolean isCurrentThread() {
        return loop.inEventLoop();
    }

    /** Starts {@code call}. Any thread may call this. The loop's own calls need no wake-up, so they go out in its current cycle. */
    void submitCall(Call call) {
        if (loop.inEventLoop() && !isClosed && core.getOutstandingCount() < maxOutstandingCount) {
            core.submit(call);
            queueLocalFlush();
            return;
        }
        if (!inbox.offer(call)) {
            rejectExcessCall(call);
            return;
        }

        scheduleFlush(loop.inEventLoop());
    }

    int getMaxOutstandingCount() {
        return maxOutstandingCount;
    }

    /** On the loop, a callback that repeats the call would recurse without end, because only the loop drains the inbox. */
    private void rejectExcessCall(Call call) {
        if (loop.inEventLoop() && !isClosed) {
            excessCalls.add(call);
        } else {
            call.reject(INBOX_FULL);
        }
    }

    /** Calls that the callbacks add wait for the next tick. */
    private void rejectDeferredCalls() {
        for (int count = excessCalls.size(); count > 0; count--) {
            excessCalls.remove().reject(INBOX_FULL);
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
            sharedConnections.close();
            // A flush that waits for its interval would be canceled when the loop shuts down.
            flushBatch();
            rejectDeferredCalls();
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
        sharedConnections.resetConnection(address);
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
    public boolean isUploading(ShardAddress address) {
        Connection connection = connections.get(address);
        return connection != null && connection.hasQueuedFragments();
    }

    @Override
    public void sendFrame(ShardAddress address, Slice frame) {
        Connection connection = connections.get(address);
        if (connection != null) {
            connection.send(frame);
            connection.flush();
        }
    }

    @Override
    public void sendSharedFrame(ShardAddress address, Slice frame) {
        Connection connection = connections.get(address);
        if (connection != null && !sharedConnections.trySendFrame(address, connection.getNumber(), frame)) {
            sendFrame(address, frame);
        }
    }

    @Override
    public void flushSharedFrames() {
        sharedConnections.flush();
    }

    @Override
    public void startUpload(ShardAddress address, Slice frame) {
        Connection connection = connections.get(address);
        if (connection != null) {
            connection.sendGuarded(frame);
            connection.flush();
        }
    }

    @Override
    public @Nullable String findCertificateError() {
        return tls.findValidityError();
    }

    private void tick() {
        try {
            sharedConnections.tick();
            core.tick();
            rejectDeferredCalls();
            core.setHostIsolated(isolationCheck.getAsBoolean());
        } catch (Throwable e) {
            // The loop would cancel a periodic task that throws. The message may quote contents.
            LOG.warn("The client's timer threw {}", e.getClass().getName());
        }
        queueLocalFlush();
    }

    /** Flushes after the loop's queued tasks, so that the calls that they start share the frames. */
    private void queueLocalFlush() {
        if (isClosed || loop.isShuttingDown()) {
            core.flush();
        } else if (!isLocalFlushQueued) {
            isLocalFlushQueued = true;
            loop.execute(localFlush);
        }
    }

    private void flushLocalCalls() {
        try {
            takeCalls(MAX_CALLS_PER_TASK, core::submit);
            core.flush();
        } finally {
            isLocalFlushQueued = false;
        }
        if (core.hasSubmittedCalls()) {
            scheduleFlush(true);
        } else if (core.getFlushDelayNanos() > 0 && !isDelayedFlushScheduled && !loop.isShuttingDown()) {
            scheduleDelayedFlush();
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The task has no result.
    private void scheduleDelayedFlush() {
        isDelayedFlushScheduled = true;
        loop.schedule(
                () -> {
                    isDelayedFlushScheduled = false;
                    queueLocalFlush();
                },
                core.getFlushDelayNanos(),
                TimeUnit.NANOSECONDS);
    }

    /** Flushes after the loop has handled all ready sockets, so that their follow-up requests share frames. */
    private void flushAfterEvent() {
        hasEvents = true;
        scheduleFlush(false);
    }

    /** The loop runs a chain of ordinary tasks without a pause. With {@code afterPoll}, sockets and timers come first. */
    @SuppressWarnings("FutureReturnValueIgnored") // The task has no result.
    private void scheduleFlush(boolean afterPoll) {
        if (isFlushScheduled.get() || isFlushScheduled.getAndSet(true)) {
            return;
        }
        try {
            // A loop that shuts down cancels its scheduled tasks.
            if (afterPoll && !isClosed) {
                loop.schedule(this::flushBatch, 0, TimeUnit.MICROSECONDS);
            } else {
                loop.execute(this::flushBatch);
            }
        } catch (RejectedExecutionException loopIsShutDown) {
            isFlushScheduled.set(false);
            takeCalls(Integer.MAX_VALUE, call -> call.reject(ClientCore.CLOSED));
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The task is this method, which has no result.
    private void flushBatch() {
        int callCount = takeCalls(MAX_CALLS_PER_TASK, core::submit);
        boolean isPartialBatch = (callCount > 0 || hasEvents) && callCount < MAX_CALLS_PER_TASK;
        hasEvents = false;
        queueLocalFlush();
        if (isPartialBatch && core.getOutstandingCount() >= MIN_CALLS_FOR_BATCH_INTERVAL) {
            loop.schedule(this::flushBatch, BATCH_INTERVAL_MICROS, TimeUnit.MICROSECONDS);
            return;
        }
        isFlushScheduled.set(false);
        if (hasEvents || !inbox.isEmpty()) {
            scheduleFlush(true);
        }
    }

    /** Passes at most {@code maxCount} calls from the inbox to {@code consumer}, and returns their number. The inbox allows one consumer at a time, and after the loop has shut down every submitter is one. */
    private synchronized int takeCalls(int maxCount, Consumer<Call> consumer) {
        int count = 0;
        for (; count < maxCount; count++) {
            Call call = inbox.poll();
            if (call == null) {
                break;
            }
            consumer.accept(call);
        }

        return count;
    }

    private ConnectionListener openConnection(ShardAddress address, Connection connection) {
        if (isClosed) {
            connection.close();
        } else {
            connections.put(address, connection);
            connection.setFragmentGuard(() -> core.mayContinueUpload(address));
            nodesReportedDown.remove(address.nodeId());
            core.handleConnect(address);
            flushAfterEvent();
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
        flushAfterEvent();
    }

    private final class SectionListener implements SharedConnections.Listener {
        @Override
        public void receiveSection(ShardAddress address, long connectionNumber, Slice frame) {
            Connection connection = connections.get(address);
            if (connection != null && connection.getNumber() == connectionNumber) {
                core.receiveFrame(address, frame);
                core.handleReceivedBytes(address);
            }
        }

        @Override
        public void finishRead() {
            flushAfterEvent();
        }

        @Override
        public void handleLoss(ShardAddress address) {
            Connection connection = connections.get(address);
            if (connection != null) {
                connection.close();
            }
        }
    }

    private final class ResponseListener implements ConnectionListener {
        private final ShardAddress address;
        private final Connection connection;

        ResponseListener(ShardAddress address, Connection connection) {
            this.address = address;
            this.connection = connection;
        }

        @Override
        public void receiveFrame(Slice frame) {
            if (isCurrent()) {
                core.receiveFrame(address, frame);
            }
        }

        @Override
        public void finishRead() {
            if (isCurrent()) {
                core.handleReceivedBytes(address);
                flushAfterEvent();
            }
        }

        @Override
        public void resumeWriting() {
            flushAfterEvent();
        }

        @Override
        public void handleClose(@Nullable Throwable cause) {
            if (connections.remove(address, connection)) {
                sharedConnections.resetConnection(address);
                handleFailure(address, cause);
            }
        }

        private boolean isCurrent() {
            return connection.equals(connections.get(address));
        }
    }
}
