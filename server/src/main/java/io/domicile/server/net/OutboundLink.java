package io.domicile.server.net;

import io.domicile.protocol.Clock;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.LinkAcknowledgement;
import io.domicile.transport.Connection;
import io.domicile.transport.ConnectionListener;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.util.concurrent.Future;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends frames to one shard of another node, over a connection that it dials whenever it has something to send.
 *
 * <p>While bytes arrive, the receiver reports its cumulative count of whole frames (see {@link InboundLink}), and a
 * connection without such a report is reset. TCP alone would not reveal a paused process or a silent network for
 * minutes, and would deliver the frames afterwards.
 */
final class OutboundLink {
    static final int PROGRESS_TIMEOUT_MILLIS = 1_500;

    /** How long the bytes that the network already carries may still arrive after a reset. */
    static final int RESET_DRAIN_MILLIS = 700;

    /** Longer than any round trip. If an acknowledgement leaves out a frame of this age, the link is slow. */
    static final int BACKLOG_THRESHOLD_MILLIS = 200;

    /** Leaves a frame that waited for a connection enough of the progress timeout to be acknowledged. */
    static final int QUEUE_TIMEOUT_MILLIS = 700;

    /** A dial that takes longer gets a second one beside it, since it may be stuck in a silent network. */
    static final int PARALLEL_DIAL_MILLIS = 1_000;

    /** Bounds the handshakes that complete at once when a silent network heals. */
    static final int MAX_DIAL_COUNT = 3;

    private static final int MIN_BACKOFF_MILLIS = 20;
    private static final int MAX_BACKOFF_MILLIS = 320;
    private static final Logger LOG = LoggerFactory.getLogger(OutboundLink.class);

    /** Opens a new connection to the link's destination. */
    interface Dialer {
        Future<Connection> dial(Function<Connection, ConnectionListener> listenerFactory);
    }

    private record QueuedFrame(Slice bytes, long submittedNanos) {}

    private record SentFrame(int byteCount, long submittedNanos) {}

    /** The oldest frame that one reset has discarded. */
    private record DiscardedFrame(SentFrame frame, long resetNanos) {}

    private final String name;
    private final long maxPendingBytes;
    private final boolean hasWindow;
    private final Dialer dialer;
    private final Clock clock;
    private final LinkCounters counters;
    private final ArrayDeque<QueuedFrame> queuedFrames = new ArrayDeque<>();
    private final ArrayDeque<SentFrame> unacknowledgedFrames = new ArrayDeque<>();
    /** The dials in progress, oldest first. */
    private final List<Future<Connection>> dials = new ArrayList<>();

    private @Nullable Connection connection;
    private @Nullable SendWindow window;
    private long acknowledgedCount;
    private long lastProgressNanos;
    private boolean isSlow;

    /** The resets whose bytes may still arrive. */
    private final ArrayDeque<DiscardedFrame> discardedFrames = new ArrayDeque<>();

    private long pendingBytes;
    private long nextDialNanos;
    private int backoffMillis = MIN_BACKOFF_MILLIS;
    private boolean needsFlush;
    private boolean reportedDown;
    private boolean closed;

    /** With {@code hasWindow}, a {@link SendWindow} limits the bytes in flight. */
    OutboundLink(
            String name, long maxPendingBytes, boolean hasWindow, Dialer dialer, Clock clock, LinkCounters counters) {
        this.name = name;
        this.maxPendingBytes = maxPendingBytes;
        this.hasWindow = hasWindow;
        this.dialer = dialer;
        this.clock = clock;
        this.counters = counters;
        this.nextDialNanos = clock.getMonotonicNanos();
        this.lastProgressNanos = nextDialNanos;
    }

    static void preventLateDelivery(Connection opened) {
        // The kernel enforces the timeout too, so that it holds while this process is paused.
        opened.getChannel().config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, PROGRESS_TIMEOUT_MILLIS);
        // If this process ends, the kernel discards the unsent bytes. A successor would not know that they are pending.
        opened.getChannel().config().setOption(ChannelOption.SO_LINGER, 0);
    }

    /** Sends {@code frame} at the next {@link #flush}, or drops it if too many bytes are unacknowledged. */
    void sendFrame(Slice frame) {
        if (pendingBytes >= maxPendingBytes) {
            counters.droppedFrames++;
            return;
        }
        pendingBytes += frame.getLength();
        long nowNanos = clock.getMonotonicNanos();
        if (connection == null) {
            queuedFrames.add(new QueuedFrame(new Slice().wrap(frame.toByteArray()), nowNanos));
            dialIfDue();
        } else {
            writeFrame(connection, frame, nowNanos);
        }
    }

    /** Dials, so that a later frame does not wait for the handshake. */
    void ensureConnected() {
        if (connection == null) {
            dialIfDue();
        }
    }

    void flush() {
        if (needsFlush && connection != null) {
            needsFlush = false;
            connection.flush();
        }
    }

    void tick() {
        SentFrame oldest = unacknowledgedFrames.peek();
        if (oldest != null
                && Math.min(getMillisSince(oldest.submittedNanos()), getMillisSince(lastProgressNanos))
                        >= PROGRESS_TIMEOUT_MILLIS) {
            counters.deliveryTimeouts++;
            disconnect("no acknowledgement within " + PROGRESS_TIMEOUT_MILLIS + " ms");
        }
        while (!discardedFrames.isEmpty()
                && getMillisSince(discardedFrames.element().resetNanos()) >= RESET_DRAIN_MILLIS) {
            discardedFrames.remove();
        }
        dropExpiredFrames();
        if (!queuedFrames.isEmpty()) {
            dialIfDue();
        }
    }

    boolean isConnected() {
        return connection != null;
    }

    /** Returns the age of the oldest frame that may still be delivered, or 0. */
    long getPendingMillis() {
        SentFrame oldest = discardedFrames.isEmpty()
                ? unacknowledgedFrames.peek()
                : discardedFrames.element().frame();
        if (oldest != null) {
            return getMillisSince(oldest.submittedNanos());
        }
        return queuedFrames.isEmpty()
                ? 0
                : getMillisSince(queuedFrames.element().submittedNanos());
    }

    /** Returns the age of the oldest unacknowledged frame if the last acknowledgement showed a slow link, or else 0. */
    long getBacklogMillis() {
        return isSlow ? getMillisSince(unacknowledgedFrames.element().submittedNanos()) : 0;
    }

    /** Discards the unsent frames. The link must not be used afterwards. */
    void close() {
        closed = true;
        cancelDials();
        Connection closing = connection;
        connection = null;
        if (closing != null) {
            closing.close();
        }
    }

    private void writeFrame(Connection target, Slice frame, long submittedNanos) {
        unacknowledgedFrames.add(new SentFrame(frame.getLength(), submittedNanos));
        counters.sentFrames++;
        counters.sentBytes += frame.getLength();
        needsFlush = true;
        target.send(frame);
    }

    private void dropExpiredFrames() {
        while (!queuedFrames.isEmpty()
                && getMillisSince(queuedFrames.element().submittedNanos()) >= QUEUE_TIMEOUT_MILLIS) {
            pendingBytes -= queuedFrames.remove().bytes().getLength();
            counters.droppedFrames++;
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // addListener returns the future that the listener observes.
    private void dialIfDue() {
        if (clock.getMonotonicNanos() - nextDialNanos < 0) {
            return;
        }
        long parallelDialNanos = getNanosAfter(PARALLEL_DIAL_MILLIS);
        nextDialNanos = parallelDialNanos;
        counters.dials++;
        if (dials.size() == MAX_DIAL_COUNT) {
            // The oldest dial stays, because a busy node may need seconds for every handshake.
            dials.remove(1).cancel(false);
        }
        Future<Connection> attempt = dialer.dial(AcknowledgementListener::new);
        dials.add(attempt);
        attempt.addListener(done -> {
            dials.remove(attempt);
            if (attempt.isSuccess()) {
                adoptConnection(attempt.getNow());
            } else if (connection == null && !closed && !attempt.isCancelled()) {
                reportDown(String.valueOf(attempt.cause().getMessage()));
                boolean isLatestAttempt = nextDialNanos == parallelDialNanos;
                if (isLatestAttempt && getNanosAfter(backoffMillis) - nextDialNanos < 0) {
                    scheduleDial();
                }
            }
        });
    }

    private void cancelDials() {
        while (!dials.isEmpty()) {
            dials.removeLast().cancel(false);
        }
    }

    private void adoptConnection(Connection opened) {
        if (closed || connection != null || !opened.getChannel().isActive()) {
            opened.close();
            return;
        }
        preventLateDelivery(opened);
        if (hasWindow) {
            window = new SendWindow(clock);
            opened.setRecordAdmission(window::tryAdmitRecord);
        }
        connection = opened;
        cancelDials();
        acknowledgedCount = 0;
        dropExpiredFrames();
        while (!queuedFrames.isEmpty()) {
            QueuedFrame frame = queuedFrames.remove();
            writeFrame(opened, frame.bytes(), frame.submittedNanos());
        }
        flush();
    }

    private void disconnect(String reason) {
        Connection closing = connection;
        if (closing != null) {
            connection = null;
            if (!unacknowledgedFrames.isEmpty()) {
                discardedFrames.add(new DiscardedFrame(unacknowledgedFrames.element(), clock.getMonotonicNanos()));
            }
            unacknowledgedFrames.clear();
            isSlow = false;
            pendingBytes = 0;
            closing.close();
            reportDown(reason);
            scheduleDial();
        }
    }

    private void scheduleDial() {
        nextDialNanos = getNanosAfter(backoffMillis);
        backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
    }

    private void reportDown(String reason) {
        if (!reportedDown) {
            reportedDown = true;
            LOG.warn("The {} is down and will be redialled: {}", name, reason);
        }
    }

    private void receiveAcknowledgement(long frameCount) {
        if (frameCount < acknowledgedCount || frameCount - acknowledgedCount > unacknowledgedFrames.size()) {
            disconnect("the receiver acknowledged " + frameCount + " frames, which is out of range");
            return;
        }
        for (; acknowledgedCount < frameCount; acknowledgedCount++) {
            pendingBytes -= unacknowledgedFrames.remove().byteCount();
        }
        lastProgressNanos = clock.getMonotonicNanos();
        SentFrame oldest = unacknowledgedFrames.peek();
        isSlow = oldest != null && getMillisSince(oldest.submittedNanos()) >= BACKLOG_THRESHOLD_MILLIS;
        backoffMillis = MIN_BACKOFF_MILLIS;
        if (reportedDown) {
            reportedDown = false;
            LOG.info("The {} is up", name);
        }
    }

    private long getMillisSince(long nanos) {
        return TimeUnit.NANOSECONDS.toMillis(clock.getMonotonicNanos() - nanos);
    }

    private long getNanosAfter(int millis) {
        return clock.getMonotonicNanos() + TimeUnit.MILLISECONDS.toNanos(millis);
    }

    /** Ignores a connection that the link has replaced or never adopted. */
    private final class AcknowledgementListener implements ConnectionListener {
        private final Connection source;

        AcknowledgementListener(Connection source) {
            this.source = source;
        }

        @Override
        public void receiveFrame(Slice frame) {
            if (source.equals(connection)) {
                LinkAcknowledgement acknowledgement = frame.parseMessage(LinkAcknowledgement.parser());
                receiveAcknowledgement(acknowledgement.getFrameCount());
                if (window != null) {
                    window.acknowledgeBytes(acknowledgement.getByteCount());
                    source.releaseRecords();
                }
            }
        }

        @Override
        public void handleClose(@Nullable Throwable cause) {
            if (source.equals(connection) && !source.getChannel().eventLoop().isShuttingDown()) {
                disconnect("the connection closed");
            }
        }
    }
}
