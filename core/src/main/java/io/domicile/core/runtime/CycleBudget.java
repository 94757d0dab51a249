package io.domicile.core.runtime;

import java.util.concurrent.TimeUnit;

/**
 * Spreads a bulk transfer evenly over the batches of a shard under load. Each batch may send what the rate allows for the
 * time since the previous one. Unused bytes expire, so no burst builds up, and an excess is owed by the next batches.
 */
public final class CycleBudget {
    private static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long UNLIMITED_BYTES = Long.MAX_VALUE / 2;

    private final long bytesPerSecond;
    private final int busyRequestRate;
    private long availableBytes = UNLIMITED_BYTES;
    private long lastRefillNanos;
    private long sampleStartNanos;
    private long sampledRequestCount;
    private boolean loaded;

    /** Below {@code busyRequestRate} requests per second, the transfer is not limited. */
    public CycleBudget(long bytesPerSecond, int busyRequestRate) {
        this.busyRequestRate = busyRequestRate;
        this.bytesPerSecond = bytesPerSecond;
    }

    /** Starts a batch. Both arguments count from the start of the shard. */
    public void refillBudget(long nowNanos, long requestCount) {
        long sampleNanos = nowNanos - sampleStartNanos;
        if (sampleNanos >= SAMPLE_NANOS) {
            loaded = (requestCount - sampledRequestCount) * 1e9 >= (double) busyRequestRate * sampleNanos;
            sampleStartNanos = nowNanos;
            sampledRequestCount = requestCount;
        }
        long earnedBytes = (long) ((nowNanos - lastRefillNanos) * 1e-9 * bytesPerSecond);
        availableBytes = loaded ? Math.min(availableBytes, 0) + earnedBytes : UNLIMITED_BYTES;
        lastRefillNanos = nowNanos;
    }

    /** Returns the bytes that this batch may still send, or 0. */
    public long getAvailableBytes() {
        return Math.max(availableBytes, 0);
    }

    /** Records bytes that were sent, which may exceed the available ones. */
    public void consumeBytes(long byteCount) {
        availableBytes -= byteCount;
    }
}
