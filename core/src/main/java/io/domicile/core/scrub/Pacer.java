package io.domicile.core.scrub;

import io.domicile.core.host.ShardSettings;
import io.domicile.core.runtime.ShardHealth;
import io.domicile.core.time.LocalClock;
import io.domicile.storage.RecordStore;

/**
 * Spaces the slices of a scrubbing pass. It allows one slice per scrubbing interval, or as many as a pass over the store
 * needs to end within {@link #MAX_PASS_INTERVALS}. A busy shard has a lower minimum.
 */
final class Pacer {
    /** 20 hours with the default interval. */
    private static final int MAX_PASS_INTERVALS = 72_000;
    /** The pause after a start and after each pass. */
    private static final int PAUSE_INTERVALS = 60;

    private static final int BUSY_RATE_DIVISOR = 8;

    private final ShardSettings settings;
    private final LocalClock clock;
    private final RecordStore store;
    private final ShardHealth health;
    private long nextSliceMillis;

    Pacer(ShardSettings settings, LocalClock clock, RecordStore store, ShardHealth health) {
        this.health = health;
        this.settings = settings;
        this.clock = clock;
        this.store = store;
        startPause();
    }

    /** 256 KiB by default. */
    int getSliceBytes() {
        return settings.chunkBytes() / 2;
    }

    boolean isDue() {
        return clock.getNowMillis() >= nextSliceMillis;
    }

    /** Schedules the slice after one of {@code byteCount} that started at {@code startMillis}. */
    void recordSlice(long startMillis, long byteCount) {
        long minBytes = health.isBusy() ? getSliceBytes() / BUSY_RATE_DIVISOR : getSliceBytes();
        long bytesPerInterval = Math.max(minBytes, store.getStoredBytes() / MAX_PASS_INTERVALS);
        nextSliceMillis = startMillis + byteCount * settings.scrubIntervalMillis() / bytesPerInterval;
    }

    void startPause() {
        nextSliceMillis = clock.getNowMillis() + PAUSE_INTERVALS * settings.scrubIntervalMillis();
    }
}
