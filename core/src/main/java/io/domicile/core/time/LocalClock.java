package io.domicile.core.time;

import io.domicile.protocol.Clock;
import java.util.random.RandomGenerator;

/** The time of one event loop in milliseconds, and randomized deadlines. */
public final class LocalClock {
    private final Clock clock;
    private final RandomGenerator random;
    private final long startNanos;
    private long recentMillis;

    public LocalClock(Clock clock, RandomGenerator random) {
        this.clock = clock;
        this.random = random;
        startNanos = clock.getMonotonicNanos();
    }

    /** Returns the monotonic time since this clock was created. */
    public long getNowMillis() {
        recentMillis = (clock.getMonotonicNanos() - startNanos) / 1_000_000;
        return recentMillis;
    }

    /** Returns the last result of {@link #getNowMillis}, which each cycle calls. No lease or promise may depend on it. */
    public long getRecentMillis() {
        return recentMillis;
    }

    public long getNowNanos() {
        return clock.getMonotonicNanos() - startNanos;
    }

    public long getWallMillis() {
        return clock.getWallMillis();
    }

    long getWallMicros() {
        return clock.getWallMicros();
    }

    /** Returns a time from {@code delayMillis} to twice that in the future. */
    public long drawDeadline(long delayMillis) {
        return getNowMillis() + delayMillis + random.nextLong(delayMillis + 1);
    }
}
