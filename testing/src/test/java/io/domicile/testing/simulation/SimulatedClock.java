package io.domicile.testing.simulation;

import io.domicile.protocol.Clock;
import java.util.random.RandomGenerator;

/** One machine's clocks, which drift, step and stop relative to simulated time. */
final class SimulatedClock implements Clock {
    private static final long START_WALL_MILLIS = 1_800_000_000_000L;

    /** How long the running task has waited for reads, while simulated time stood still. */
    long blockedNanos;

    private final EventQueue events;
    private final double rate;
    private long monotonicOffsetNanos;
    private long wallOffsetMillis;
    private long skippedMillis;
    private long stepSumMillis;
    private long maxStepSumMillis;

    SimulatedClock(EventQueue events, RandomGenerator random, double maxDrift) {
        this.events = events;
        // The extremes are the most demanding rates.
        rate = 1 + maxDrift * random.nextInt(-1, 2);
        monotonicOffsetNanos = random.nextLong(-1L << 50, 1L << 50);
        wallOffsetMillis = START_WALL_MILLIS + random.nextInt(-200, 200);
    }

    @Override
    public long getMonotonicNanos() {
        return monotonicOffsetNanos + getElapsedNanos();
    }

    @Override
    public long getWallMillis() {
        return wallOffsetMillis + getElapsedNanos() / EventQueue.NANOS_PER_MILLI;
    }

    void stepWallClock(long millis) {
        wallOffsetMillis += millis;
        stepSumMillis += millis;
        maxStepSumMillis = Math.max(maxStepSumMillis, stepSumMillis);
    }

    long getUnsteppedWallMillis() {
        return getWallMillis() - stepSumMillis;
    }

    long getMaxStepSumMillis() {
        return maxStepSumMillis;
    }

    /** Lets {@code millis} pass at once. The caller does so on every machine. */
    void skipTime(long millis) {
        skippedMillis += millis;
        wallOffsetMillis += (long) (millis * rate);
        monotonicOffsetNanos += (long) (millis * rate) * EventQueue.NANOS_PER_MILLI;
    }

    /** Returns the time since the start of the run, skipped time included, without drift or steps. */
    long getTrueMillis() {
        return events.getNowMillis() + skippedMillis;
    }

    /** Sets the monotonic clock back to an earlier reading. No code may have read it since. */
    void rewindMonotonicClock(long monotonicNanos) {
        monotonicOffsetNanos = monotonicNanos - getElapsedNanos();
    }

    private long getElapsedNanos() {
        return (long) ((events.getNowNanos() + blockedNanos) * rate);
    }
}
