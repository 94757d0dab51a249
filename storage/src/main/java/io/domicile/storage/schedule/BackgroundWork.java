package io.domicile.storage.schedule;

import java.time.Duration;

/** A kind of background work, with the rate that it gets on a busy shard while it has no debt. */
public enum BackgroundWork {
    /** Never waits. */
    PURGE(Double.POSITIVE_INFINITY),
    IMPORT(512),
    DEFERRED_ERASURE(256),
    CHECKPOINT(4),
    LOG_MAINTENANCE(64),
    /** Each deletion can stall the commits on the device, and an ample disk can wait for the space. */
    LOG_SHRINKING(1, Duration.ofSeconds(1).toNanos()),
    CLEANING(8),
    RUN_MERGE(32),
    SCRUB(64);

    private final double minBytesPerSecond;

    private final long maxPauseNanos;

    BackgroundWork(double minMibPerSecond) {
        this(minMibPerSecond, Scheduler.MAX_PAUSE_NANOS);
    }

    BackgroundWork(double minMibPerSecond, long maxPauseNanos) {
        this.maxPauseNanos = maxPauseNanos;
        minBytesPerSecond = minMibPerSecond * (1 << 20);
    }

    long getMaxPauseNanos() {
        return maxPauseNanos;
    }

    double getMinBytesPerSecond() {
        return minBytesPerSecond;
    }
}
