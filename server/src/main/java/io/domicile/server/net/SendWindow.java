package io.domicile.server.net;

import io.domicile.protocol.Clock;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Limits a connection's bytes in flight to those that its path delivers in {@link #TARGET_LATENCY_NANOS}. TCP alone fills
 * any queue in the network, and heartbeats wait in the same queue. Connections that share a queue each measure their own
 * part of its rate, so together they stay near the target too.
 */
final class SendWindow {
    /** The receiver acknowledges this many bytes without a delay. */
    static final int ACKNOWLEDGEMENT_BYTES = 16 << 10;

    /** A TLS record has at most 16 KiB, so a full window always causes an immediate acknowledgement. */
    private static final long MIN_WINDOW_BYTES = 2L * ACKNOWLEDGEMENT_BYTES;

    private static final long TARGET_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    /** Growth aims lower, because connections that start together overestimate their shares. */
    private static final long GROWTH_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** The largest estimate of this time applies, because a sender with few bytes underestimates the rate. */
    private static final long ESTIMATE_LIFETIME_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** A traffic shaper passes a short burst at any rate, so an estimate is at most this multiple of its sample. */
    private static final int MAX_GROWTH_FACTOR = 8;

    /** {@code inFlightBytes} includes the record itself. */
    private record SentRecord(long endOffset, long inFlightBytes, long sentNanos) {}

    private final Clock clock;
    private final ArrayDeque<SentRecord> sentRecords = new ArrayDeque<>();
    private long sentOffset;
    private long acknowledgedOffset;
    private long estimatedBytes;
    private long estimateNanos;

    SendWindow(Clock clock) {
        this.clock = clock;
    }

    /** Counts a record of {@code byteCount} as sent, or returns false if the window is full. */
    boolean tryAdmitRecord(int byteCount) {
        long inFlightBytes = sentOffset + byteCount - acknowledgedOffset;
        if (inFlightBytes > MIN_WINDOW_BYTES && (inFlightBytes > estimatedBytes || isEstimateExpired())) {
            return false;
        }
        sentOffset += byteCount;
        if (inFlightBytes >= ACKNOWLEDGEMENT_BYTES) {
            sentRecords.add(new SentRecord(sentOffset, inFlightBytes, clock.getMonotonicNanos()));
        }
        return true;
    }

    /** Notes that the receiver has the first {@code offset} bytes of the connection. */
    void acknowledgeBytes(long offset) {
        boolean isImmediate = offset - acknowledgedOffset >= ACKNOWLEDGEMENT_BYTES;
        acknowledgedOffset = Math.clamp(offset, acknowledgedOffset, sentOffset);
        SentRecord newest = null;
        while (!sentRecords.isEmpty() && sentRecords.element().endOffset() <= acknowledgedOffset) {
            newest = sentRecords.remove();
        }
        if (newest != null && isImmediate) {
            updateEstimate(newest);
        }
    }

    private void updateEstimate(SentRecord sample) {
        long nowNanos = clock.getMonotonicNanos();
        long latencyNanos = Math.max(nowNanos - sample.sentNanos(), GROWTH_LATENCY_NANOS / MAX_GROWTH_FACTOR);
        long targetNanos = Math.clamp(latencyNanos, GROWTH_LATENCY_NANOS, TARGET_LATENCY_NANOS);
        // The constant term makes the shares of competing connections converge.
        long byteCount = sample.inFlightBytes() * targetNanos / latencyNanos + ACKNOWLEDGEMENT_BYTES;
        if (byteCount >= estimatedBytes || latencyNanos > TARGET_LATENCY_NANOS || isEstimateExpired()) {
            estimatedBytes = byteCount;
            estimateNanos = nowNanos;
        }
    }

    private boolean isEstimateExpired() {
        return clock.getMonotonicNanos() - estimateNanos > ESTIMATE_LIFETIME_NANOS;
    }
}
