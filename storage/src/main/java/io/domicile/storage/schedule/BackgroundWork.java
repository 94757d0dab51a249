package io.domicile.storage.schedule;

/** A kind of background work, with the rate that it gets on a busy shard while it has no debt. */
public enum BackgroundWork {
    /** Never waits. */
    PURGE(Double.POSITIVE_INFINITY),
    IMPORT(512),
    DEFERRED_ERASURE(256),
    CHECKPOINT(4),
    LOG_MAINTENANCE(64),
    LOG_SHRINKING(8),
    CLEANING(8),
    RUN_MERGE(32),
    SCRUB(64);

    private final double minBytesPerSecond;

    BackgroundWork(double minMibPerSecond) {
        minBytesPerSecond = minMibPerSecond * (1 << 20);
    }

    double getMinBytesPerSecond() {
        return minBytesPerSecond;
    }
}
