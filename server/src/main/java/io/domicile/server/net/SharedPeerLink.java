package io.domicile.server.net;

import io.domicile.protocol.codec.Slice;
import io.domicile.transport.Sections;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * One shard's part of a {@link SharedPeerConnection} to another node. The receiving shard acknowledges the frames, so their age
 * includes both rings. A section's value is its sequence number, or the negated number that it acknowledges.
 */
final class SharedPeerLink {
    static final int MAX_PENDING_BYTES = 512 << 10;
    static final long SUSPENSION_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final Slice EMPTY_BODY = new Slice();

    private record SentFrame(int byteCount, long submittedNanos) {}

    private final SharedPeerConnection connection;
    private final SectionRing<SharedConnection> outbound;
    private final int shardIndex;
    private final ArrayDeque<SentFrame> unacknowledgedFrames = new ArrayDeque<>();
    private long sentSequence;
    private long pendingBytes;
    private long receivedSequence;
    private long acknowledgedSequence;
    private long suspensionEndNanos;
    private long closedNanos;
    private boolean isClosed;
    private boolean hasRequestedReset;

    SharedPeerLink(
            SharedPeerConnection connection, SectionRing<SharedConnection> outbound, int shardIndex, long nowNanos) {
        suspensionEndNanos = nowNanos;
        this.connection = connection;
        this.outbound = outbound;
        this.shardIndex = shardIndex;
    }

    SharedPeerConnection getConnection() {
        return connection;
    }

    /** Returns false if the shard's own connection must carry {@code frame}. Later frames follow it there, to keep their order. */
    boolean trySendFrame(Slice frame, long nowNanos) {
        if (nowNanos - suspensionEndNanos < 0) {
            return false;
        }
        if (frame.getLength() > Sections.MAX_BODY_BYTES
                || pendingBytes > MAX_PENDING_BYTES
                || getPendingMillis(nowNanos) >= OutboundLink.BACKLOG_THRESHOLD_MILLIS
                || !connection.isWritable()
                || !outbound.tryAddSection(connection, Sections.encodeHeader(shardIndex, sentSequence + 1), frame)) {
            suspendSending(nowNanos);
            return false;
        }
        sentSequence++;
        pendingBytes += frame.getLength();
        unacknowledgedFrames.add(new SentFrame(frame.getLength(), nowNanos));
        return true;
    }

    void suspendSending(long nowNanos) {
        suspensionEndNanos = nowNanos + SUSPENSION_NANOS;
    }

    /** Returns whether the section has a frame. */
    boolean receiveHeader(long header) {
        long value = Sections.getValue(header);
        if (value > 0) {
            receivedSequence = value;
            return true;
        }
        while (!unacknowledgedFrames.isEmpty() && sentSequence - unacknowledgedFrames.size() < -value) {
            pendingBytes -= unacknowledgedFrames.remove().byteCount();
        }
        return false;
    }

    long getPendingMillis(long nowNanos) {
        SentFrame oldest = unacknowledgedFrames.peek();
        return oldest == null ? 0 : TimeUnit.NANOSECONDS.toMillis(nowNanos - oldest.submittedNanos());
    }

    /** Returns true once the connection is closed, and none of its bytes can still arrive. */
    boolean tick(long nowNanos) {
        if (connection.isClosed()) {
            closedNanos = isClosed ? closedNanos : nowNanos;
            isClosed = true;
            return TimeUnit.NANOSECONDS.toMillis(nowNanos - closedNanos) >= OutboundLink.RESET_DRAIN_MILLIS;
        }
        if (!hasRequestedReset && getPendingMillis(nowNanos) >= OutboundLink.PROGRESS_TIMEOUT_MILLIS) {
            hasRequestedReset = true;
            connection.requestReset();
        }
        if (receivedSequence > acknowledgedSequence
                && outbound.tryAddSection(
                        connection, Sections.encodeHeader(shardIndex, -receivedSequence), EMPTY_BODY)) {
            acknowledgedSequence = receivedSequence;
        }
        return false;
    }
}
