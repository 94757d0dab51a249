package io.domicile.client.internal;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.domicile.client.internal.AttemptWriter.Delivery;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The connection to one shard: batching, attempts in flight, failure detection and reconnection.
 *
 * <p>A link is <em>reachable</em> until a ping or a connect takes too long, and again as soon as anything arrives. An
 * unreachable link holds no calls. It is also <em>down</em> once its connection has failed or was given up.
 */
final class Link {
    static final int LARGE_REQUEST_BYTES = 64 << 10;
    private static final int TARGET_FRAME_BYTES = 64 << 10;
    private static final long UNLIMITED = Long.MAX_VALUE;
    private static final int MAX_FRAME_CALLS = 4096;

    /** The cost of a frame is small beside that of this many requests. */
    private static final int MAX_DELAYED_CALLS = 16;

    private static final long MAX_FRAME_INTERVAL_MICROS = 5_000;
    private static final long PING_AFTER_NANOS = MILLISECONDS.toNanos(100);
    private static final long PING_TIMEOUT_NANOS = MILLISECONDS.toNanos(300);
    private static final long SLOW_CONNECT_NANOS = MILLISECONDS.toNanos(400);
    private static final long ATTEMPT_TIMEOUT_NANOS = MILLISECONDS.toNanos(2_500);

    /** TCP's retransmission backoff grows without limit, so a new connection notices a healed network sooner. */
    private static final long DISCONNECT_AFTER_NANOS = MILLISECONDS.toNanos(1_500);

    private static final long MIN_RECONNECT_NANOS = MILLISECONDS.toNanos(20);
    private static final long MAX_RECONNECT_NANOS = MILLISECONDS.toNanos(200);

    /** After this time without use, a link reconnects more slowly. Its next call still need not wait for a handshake. */
    private static final long IDLE_AFTER_NANOS = MILLISECONDS.toNanos(30_000);

    private static final long IDLE_RECONNECT_NANOS = MILLISECONDS.toNanos(2_000);

    /** Less than the time after which a node closes an idle connection. */
    private static final long UNUSED_AFTER_NANOS = MILLISECONDS.toNanos(240_000);

    private static final long CLOSE_AFTER_NANOS = MILLISECONDS.toNanos(5_000);

    /** A ping waits behind large requests, which get this long (10 MB/s) to upload. */
    private static final long UPLOAD_NANOS_PER_BYTE = 100;

    private static final long MAX_UPLOAD_NANOS = MILLISECONDS.toNanos(1_000);

    private enum State {
        /** Connects on first use. */
        UNUSED,
        CONNECTING,
        CONNECTED,
        AWAITING_RECONNECT
    }

    final ShardAddress address;
    final int region;
    final ResidenceLease lease;
    final RetryBudget retryBudget = new RetryBudget();

    /** The map lists this shard as a replica of a partition that the client uses. */
    boolean isReplica;

    /** The last reading of the shard's clock that a response carried, or 0. */
    long clockReading;

    private final ClientNetwork network;
    private final AttemptWriter attemptWriter;
    private final RandomGenerator random;
    private final Consumer<Call> residenceLoader;
    private final Consumer<Call> rerouter;

    /** The calls that address the shard itself, such as lease renewals. They do not wait for {@link #maxCallId}. */
    private final ArrayDeque<Call> controlCalls = new ArrayDeque<>(0);

    /** Small calls that precede those of {@link #smallCalls}, because they are older or release locks. */
    private final ArrayDeque<Call> olderCalls = new ArrayDeque<>(0);

    private final ArrayDeque<Call> smallCalls = new ArrayDeque<>();
    private final ArrayDeque<Call> largeCalls = new ArrayDeque<>();

    private final AttemptTable attempts = new AttemptTable();

    /** The last large request with contents, until its frame has been written. */
    private @Nullable Upload upload;

    private State state = State.UNUSED;
    private boolean isReachable = true;
    private boolean isDown;
    private boolean isPingPending;
    private boolean hasFrameInRead;

    private long unreachableSinceNanos;
    private long quietSinceNanos;
    private long lastFrameNanos;
    private long pingDeadlineNanos;
    private long uploadEndNanos;

    /** Until then, a response that is still arriving counts as progress of every attempt. */
    private long downloadEndNanos;

    private long reconnectNanos;
    private long reconnectDelayNanos = MIN_RECONNECT_NANOS;
    private long lastNeededNanos;
    private long minRoundTripNanos;

    /** The highest call id that a shard with a backlog accepts at present. */
    private long maxCallId = UNLIMITED;

    /** The minimum interval between frames that a busy shard has requested, or 0. */
    private long frameIntervalNanos;

    /** The same for a shared connection, which the shard requests with a positive value. */
    private long sharedIntervalNanos;

    private long lastSendNanos;

    /** The bytes of small requests that were sent while the first of {@link #largeCalls} waited. */
    private long overtakingByteCount;

    /** Creates a link that gives the calls that it cannot deliver to {@code rerouter}. */
    Link(
            ShardAddress address,
            int region,
            ClientNetwork network,
            AttemptWriter attemptWriter,
            RandomGenerator random,
            ResidenceLease lease,
            Consumer<Call> residenceLoader,
            Consumer<Call> rerouter) {
        this.residenceLoader = residenceLoader;
        this.lease = lease;
        this.address = address;
        this.region = region;
        this.network = network;
        this.attemptWriter = attemptWriter;
        this.random = random;
        this.rerouter = rerouter;
    }

    /** Returns whether calls may be queued. Asking keeps an unreachable link reconnecting. */
    boolean checkReachable(long nowNanos) {
        lastNeededNanos = nowNanos;
        return isReachable;
    }

    boolean isDown() {
        return isDown;
    }

    boolean isConnected() {
        return state == State.CONNECTED && isReachable;
    }

    void connectIfUnused(long nowNanos) {
        if (state == State.UNUSED) {
            lastNeededNanos = nowNanos;
            startConnecting(nowNanos);
        }
    }

    /** Makes a connection without recent frames unreachable until it answers a ping. */
    void suspendIfSilent(long nowNanos) {
        if (isConnected() && nowNanos - lastFrameNanos >= PING_AFTER_NANOS + PING_TIMEOUT_NANOS) {
            sendPing(nowNanos);
            markUnreachable(nowNanos);
        }
    }

    /** Skips the rest of the reconnect delay, because there is evidence that the node is up. */
    void reconnectNow(long nowNanos) {
        if (state == State.AWAITING_RECONNECT) {
            startConnecting(nowNanos);
        }
    }

    /** Closes the link if nothing has needed it for a while, and returns whether it did. It then stays unreachable. */
    boolean closeIfIdle(long nowNanos) {
        boolean isNeeded = state != State.UNUSED && nowNanos - lastNeededNanos < CLOSE_AFTER_NANOS;
        if (isNeeded
                || state == State.CONNECTING
                || !attempts.isEmpty()
                || hasQueuedCalls()
                || retryBudget.getIdleTickCount() == 0) {
            return false;
        }
        if (state == State.CONNECTED) {
            network.disconnect(address);
        }
        state = State.UNUSED;
        isReachable = false;
        return true;
    }

    long getUnreachableNanos(long nowNanos) {
        return isReachable ? 0 : nowNanos - unreachableSinceNanos;
    }

    /** Returns the shortest round trip seen, or 0 before the first response. */
    long getMinRoundTripNanos() {
        return minRoundTripNanos;
    }

    long getLastFrameNanos() {
        return lastFrameNanos;
    }

    boolean hasQueuedCalls() {
        return hasSmallCalls() || !largeCalls.isEmpty() || !controlCalls.isEmpty();
    }

    void enqueueCall(Call call, long nowNanos) {
        if (state == State.UNUSED) {
            startConnecting(nowNanos);
        } else if (state == State.CONNECTED && attempts.isEmpty() && !hasQueuedCalls()) {
            quietSinceNanos = nowNanos;
        }
        if (maxCallId != UNLIMITED) {
            call.lastFailure = OverloadControl.THROTTLED;
        }
        if (maxCallId != UNLIMITED && call.target != null) {
            controlCalls.add(call);
        } else if (maxCallId != UNLIMITED && mayOvertake(call, nowNanos)) {
            olderCalls.add(call);
        } else {
            (call.getRequestBytes() < LARGE_REQUEST_BYTES ? smallCalls : largeCalls).add(call);
        }
    }

    private boolean mayOvertake(Call call, long nowNanos) {
        return call.getRequestBytes() < LARGE_REQUEST_BYTES
                && !smallCalls.isEmpty()
                && (call.releasesLocks
                        || (call.startNanos - smallCalls.element().startNanos < 0 && !call.isOverdue(nowNanos)));
    }

    private boolean hasSmallCalls() {
        return !smallCalls.isEmpty() || !olderCalls.isEmpty();
    }

    void setMaxCallId(long newMaxCallId) {
        if (maxCallId == UNLIMITED) {
            smallCalls.stream().filter(call -> call.target != null).forEach(controlCalls::add);
            smallCalls.removeIf(call -> call.target != null);
        }
        maxCallId = newMaxCallId;
    }

    void setFrameInterval(long intervalMicros) {
        frameIntervalNanos = convertInterval(intervalMicros);
    }

    void setSharedInterval(long intervalMicros) {
        sharedIntervalNanos = convertInterval(intervalMicros);
    }

    private static long convertInterval(long intervalMicros) {
        return MICROSECONDS.toNanos(Math.max(0, Math.min(MAX_FRAME_INTERVAL_MICROS, intervalMicros)));
    }

    /**
     * Returns how long the queued calls should wait for further ones. They never wait while the link has no attempt in
     * flight, because their caller may then be the only one.
     */
    long getFrameDelayNanos(long nowNanos) {
        return !attempts.isEmpty() && mayDelayFrame()
                ? Math.max(0, frameIntervalNanos - (nowNanos - lastSendNanos))
                : 0;
    }

    /** Returns the interval between the shared frames of the node that applies to the queued calls, or 0. */
    long getSharedIntervalNanos() {
        return mayDelayFrame() ? Math.max(sharedIntervalNanos, frameIntervalNanos) : 0;
    }

    boolean hasSharingRequest() {
        return sharedIntervalNanos > 0;
    }

    private boolean mayDelayFrame() {
        return maxCallId == UNLIMITED && largeCalls.isEmpty() && smallCalls.size() < MAX_DELAYED_CALLS;
    }

    boolean canSendFrame() {
        boolean hasSendableCall = !controlCalls.isEmpty()
                || ((hasSmallCalls() || findSendableLargeCall() != null) && attempts.getNextCallId() <= maxCallId);
        return hasSendableCall && state == State.CONNECTED && network.isWritable(address);
    }

    /**
     * Sends a batch of small requests or one large request. Small ones overtake a large one by at most its own size, so
     * each kind gets half of a saturated connection. {@code nowNanos} must have been read just now: this is the last
     * check of residence, and the send time from which a confirmation counts.
     */
    void sendFrame(boolean isShared, long nowNanos) {
        Call largeCall = findSendableLargeCall();
        boolean sendsLarge =
                largeCall != null && (!hasSmallCalls() || overtakingByteCount >= largeCall.getRequestBytes());
        boolean sendsControl = !controlCalls.isEmpty();
        ArrayDeque<Call> smallQueue = olderCalls.isEmpty() ? smallCalls : olderCalls;
        ArrayDeque<Call> queue = sendsControl ? controlCalls : sendsLarge ? largeCalls : smallQueue;
        long maxCount =
                sendsControl ? MAX_FRAME_CALLS : Math.min(MAX_FRAME_CALLS, maxCallId - attempts.getNextCallId() + 1);
        int byteCount = 0;
        Delivery delivery = isShared ? Delivery.SHARED : Delivery.DIRECT;
        for (long remaining = Math.min(queue.size(), maxCount);
                remaining > 0 && byteCount < TARGET_FRAME_BYTES;
                remaining--) {
            Call call = maxCallId == UNLIMITED ? queue.remove() : CallQueues.removeNextCall(queue, nowNanos);
            if (call.isDone || !(call.maySendAt(nowNanos) || tryRenewResidence(call, nowNanos))) {
                rerouter.accept(call);
            } else {
                call.offerClockReading(clockReading, nowNanos);
                call.startAttempt(attempts.addCall(call), nowNanos);
                attemptWriter.addAttempt(call);
                byteCount += call.getRequestBytes();
                if (call.getRequestBytes() >= LARGE_REQUEST_BYTES && !network.isUploading(address)) {
                    upload = call.needsResidence ? new Upload(call) : null;
                    delivery = upload != null ? Delivery.UPLOAD : Delivery.DIRECT;
                }
            }
        }
        overtakingByteCount = sendsLarge || largeCall == null ? 0 : overtakingByteCount + byteCount;
        if (byteCount > 0) {
            long backlogNanos = Math.max(0, uploadEndNanos - nowNanos);
            if (byteCount >= LARGE_REQUEST_BYTES) {
                uploadEndNanos =
                        nowNanos + Math.min(MAX_UPLOAD_NANOS, backlogNanos + byteCount * UPLOAD_NANOS_PER_BYTE);
            }
            lastSendNanos = nowNanos;
            attemptWriter.sendFrame(network, address, delivery, nowNanos);
        }
    }

    boolean mayContinueUpload(long nowNanos) {
        return upload == null || upload.isConfirmed(nowNanos);
    }

    /** Returns the call that {@code callId} answers, or null if that attempt was given up. */
    @Nullable
    Call findAttempt(long callId) {
        return attempts.findCall(callId);
    }

    /** Like {@link #findAttempt}, and ends the attempt. */
    @Nullable
    Call finishAttempt(long callId, long nowNanos) {
        Call call = attempts.removeCall(callId);
        if (call != null) {
            call.isInFlight = false;
            long roundTripNanos = Math.max(1, nowNanos - call.sentNanos);
            if (minRoundTripNanos == 0 || roundTripNanos < minRoundTripNanos) {
                minRoundTripNanos = roundTripNanos;
            }
        }
        return call;
    }

    void handleConnect(long nowNanos) {
        state = State.CONNECTED;
        isDown = false;
        maxCallId = UNLIMITED;
        frameIntervalNanos = 0;
        sharedIntervalNanos = 0;
        lastSendNanos = nowNanos;
        uploadEndNanos = nowNanos;
        downloadEndNanos = nowNanos;
        markReachable(nowNanos);
    }

    /** Ends one read of the socket, after {@link #handleFrame} for each frame that it completed. */
    void handleReceivedBytes(long nowNanos) {
        if (!hasFrameInRead) {
            downloadEndNanos = nowNanos + PING_AFTER_NANOS + PING_TIMEOUT_NANOS;
        }
        handleFrame(nowNanos);
        hasFrameInRead = false;
    }

    void handleFrame(long nowNanos) {
        hasFrameInRead = true;
        lastFrameNanos = nowNanos;
        // Not reset on connect, so that a node that accepts and then closes connections is retried with backoff.
        reconnectDelayNanos = MIN_RECONNECT_NANOS;
        markReachable(nowNanos);
    }

    void handleDisconnect(long nowNanos) {
        state = State.AWAITING_RECONNECT;
        isDown = true;
        lease.dropConfirmations();
        reconnectNanos = nowNanos + random.nextLong(reconnectDelayNanos / 2, reconnectDelayNanos);
        reconnectDelayNanos = Math.min(MAX_RECONNECT_NANOS, reconnectDelayNanos * 2);
        markUnreachable(nowNanos);
    }

    /** Runs the timers. During {@code stalledNanos} this thread did not run, which is not the node's fault. */
    void tick(long nowNanos, long stalledNanos) {
        retryBudget.tick(nowNanos, rerouter);
        retryBudget.releaseCalls(nowNanos, rerouter);
        CallQueues.dropAbandonedCalls(olderCalls, nowNanos, rerouter);
        CallQueues.dropAbandonedCalls(smallCalls, nowNanos, rerouter);
        CallQueues.dropAbandonedCalls(largeCalls, nowNanos, rerouter);
        superviseUpload(nowNanos);
        switch (state) {
            case UNUSED -> {}
            case CONNECTING -> {
                quietSinceNanos += stalledNanos;
                if (nowNanos - quietSinceNanos >= SLOW_CONNECT_NANOS) {
                    markUnreachable(nowNanos);
                }
            }
            case CONNECTED -> {
                pingDeadlineNanos += stalledNanos;
                detectSilence(nowNanos);
                expireAttempts(nowNanos);
                lease.renewIfDue(this, nowNanos);
            }
            case AWAITING_RECONNECT -> {
                if (nowNanos - lastNeededNanos >= UNUSED_AFTER_NANOS) {
                    state = State.UNUSED;
                    isReachable = true;
                    isDown = false;
                } else if (nowNanos - reconnectNanos
                        >= (nowNanos - lastNeededNanos < IDLE_AFTER_NANOS ? 0 : IDLE_RECONNECT_NANOS)) {
                    startConnecting(nowNanos);
                }
            }
        }
    }

    /** A large request that waited in the connection would leave long after its check of residence. */
    private @Nullable Call findSendableLargeCall() {
        return largeCalls.isEmpty() || network.isUploading(address) ? null : largeCalls.element();
    }

    /** A confirmation that arrived while {@code call} waited spares it a second wait at the end of the queue. */
    private boolean tryRenewResidence(Call call, long nowNanos) {
        residenceLoader.accept(call);
        return call.maySendAt(nowNanos);
    }

    private void superviseUpload(long nowNanos) {
        if (upload == null || !network.isUploading(address)) {
            upload = null;
        } else if (upload.isRefused()) {
            // Only a reset ends an incomplete frame. Its request has not run, so its outcome is known.
            Call call = attempts.findCall(upload.callId);
            if (call != null) {
                attempts.removeCall(upload.callId);
                call.isInFlight = false;
                largeCalls.addFirst(call);
            }
            network.disconnect(address);
            handleDisconnect(nowNanos);
        } else if (isConnected()) {
            upload.probeIfDue(this, nowNanos);
        }
    }

    private void startConnecting(long nowNanos) {
        state = State.CONNECTING;
        quietSinceNanos = nowNanos;
        network.connect(address);
    }

    private void detectSilence(long nowNanos) {
        if (!isPingPending) {
            if ((!attempts.isEmpty() || hasQueuedCalls()) && nowNanos - quietSinceNanos >= PING_AFTER_NANOS) {
                sendPing(nowNanos);
            }
        } else if (nowNanos - pingDeadlineNanos >= DISCONNECT_AFTER_NANOS) {
            network.disconnect(address);
            handleDisconnect(nowNanos);
        } else if (nowNanos - pingDeadlineNanos >= 0) {
            markUnreachable(nowNanos);
        }
    }

    private void sendPing(long nowNanos) {
        isPingPending = true;
        pingDeadlineNanos = nowNanos + Math.max(0, uploadEndNanos - nowNanos) + PING_TIMEOUT_NANOS;
        attemptWriter.sendFrame(network, address, Delivery.DIRECT, nowNanos);
    }

    private void expireAttempts(long nowNanos) {
        for (Call call; (call = attempts.getOldestCall()) != null && isExpired(call, nowNanos); ) {
            attempts.removeCall(call.callId);
            call.abandonAttempt();
            call.markTried(this);
            rerouter.accept(call);
        }
    }

    /**
     * The node answers pings, and every attempt in the end. One that a slow link may still carry is not repeated, because
     * the repeat would take as long and queue behind it. The node times out a relayed attempt itself.
     */
    private boolean isExpired(Call call, long nowNanos) {
        boolean mayBeInTransit = (call.isRelayed && call.needsResidence)
                || call.getRequestBytes() >= LARGE_REQUEST_BYTES
                || nowNanos - downloadEndNanos < 0;
        return nowNanos - call.sentNanos >= ATTEMPT_TIMEOUT_NANOS && (call.isDone || !mayBeInTransit);
    }

    private void markReachable(long nowNanos) {
        isReachable = true;
        isPingPending = false;
        quietSinceNanos = nowNanos;
    }

    private void markUnreachable(long nowNanos) {
        if (!isReachable) {
            return;
        }
        isReachable = false;
        unreachableSinceNanos = nowNanos;
        List<Call> calls = attempts.removeAllCalls();
        calls.forEach(Call::abandonAttempt);
        calls.addAll(olderCalls);
        calls.addAll(smallCalls);
        calls.addAll(largeCalls);
        calls.addAll(controlCalls);

        controlCalls.clear();
        olderCalls.clear();
        smallCalls.clear();
        largeCalls.clear();
        calls.forEach(Call::endThrottling);
        calls.forEach(rerouter);
    }
}
