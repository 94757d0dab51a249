package io.domicile.core.scrub;

import io.domicile.core.runtime.ShardContext;

/**
 * Spaces the slices of a scrubbing pass. It allows one slice per scrubbing interval, or as many as a pass over the store
 * needs to end within {@link #MAX_PASS_INTERVALS}.
 */
final class Pacer {
    /** 20 hours with the default interval. */
    private static final int MAX_PASS_INTERVALS = 72_000;
    /** The pause after a start and after each pass. */
    private static final int PAUSE_INTERVALS = 60;

    private final ShardContext context;
    private long nextSliceMillis;

    Pacer(ShardContext context) {
        this.context = context;
        startPause();
    }

    /** 256 KiB by default. */
    int getSliceBytes() {
        return context.getSettings().chunkBytes() / 2;
    }

    boolean isDue() {
        return context.getNowMillis() >= nextSliceMillis;
    }

    /** Schedules the slice after one of {@code byteCount} that started at {@code startMillis}. */
    void recordSlice(long startMillis, long byteCount) {
        long bytesPerInterval =
                Math.max(getSliceBytes(), context.getHost().store().getStoredBytes() / MAX_PASS_INTERVALS);
        nextSliceMillis = startMillis + byteCount * context.getSettings().scrubIntervalMillis() / bytesPerInterval;
    }

    void startPause() {
        nextSliceMillis =
                context.getNowMillis() + PAUSE_INTERVALS * context.getSettings().scrubIntervalMillis();
    }
}
