package io.domicile.storage.schedule;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** Spaces the background steps of all shards of a node, so that together they cause no burst. Thread-safe. */
public final class DeviceSchedule {
    /** The rate of all paced work of a node. Purges and work at its debt limit may exceed it. */
    static final double MAX_BYTES_PER_SECOND = 512 << 20;

    private final LongSupplier nanoClock;
    private final AtomicLong busyUntilNanos;

    public DeviceSchedule(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        busyUntilNanos = new AtomicLong(nanoClock.getAsLong());
    }

    long getNowNanos() {
        return nanoClock.getAsLong();
    }

    boolean isBusy(long nowNanos) {
        return busyUntilNanos.get() - nowNanos > 0;
    }

    void recordBytes(long byteCount, long nowNanos) {
        long durationNanos = Math.round(byteCount * 1e9 / MAX_BYTES_PER_SECOND);
        busyUntilNanos.updateAndGet(untilNanos ->
                nowNanos + Math.min(Scheduler.MAX_PAUSE_NANOS, Math.max(0, untilNanos - nowNanos) + durationNanos));
    }
}
