package io.domicile.core.merge;

/**
 * Spreads a bulk transfer evenly over the batches of a shard under load. Each batch may send what the rate allows for the
 * time since the previous one. Unused bytes expire, so no burst builds up, and an excess is owed by the next batches.
 */
final class CycleBudget {
    private final long bytesPerSecond;
    private long availableBytes;
    private long lastRefillNanos;

    CycleBudget(long bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
    }

    /** Starts a batch. {@code nowNanos} counts from the start of the shard. */
    void refillBudget(long nowNanos) {
        availableBytes = Math.min(availableBytes, 0) + (long) ((nowNanos - lastRefillNanos) * 1e-9 * bytesPerSecond);
        lastRefillNanos = nowNanos;
    }

    /** Returns the bytes that this batch may still send, or 0. */
    long getAvailableBytes() {
        return Math.max(availableBytes, 0);
    }

    /** Records bytes that were sent, which may exceed the available ones. */
    void consumeBytes(long byteCount) {
        availableBytes -= byteCount;
    }
}
