package io.domicile.core.time;

import io.domicile.protocol.Clock;
import java.util.random.RandomGenerator;

/** The time of one event loop in milliseconds, and randomized deadlines. */
public final class LocalClock {
    private final Clock clock;
    private final RandomGenerator random;
    private final long startNanos;

    public LocalClock(Clock clock, RandomGenerator random) {
        this.clock = clock;
        this.random = random;
        startNanos = clock.getMonotonicNanos();
    }

    /** Returns the monotonic time since this clock was created. */
    public long getNowMillis() {
        return (clock.getMonotonicNanos() - startNanos) / 1_000_000;
    }

    public long getNowNanos() {
        return clock.getMonotonicNanos() - startNanos;
    }

    public long getWallMillis() {
        return clock.getWallMillis();
    }

    /** Returns a time from {@code delayMillis} to twice that in the future. */
    public long drawDeadline(long delayMillis) {
        return getNowMillis() + delayMillis + random.nextLong(delayMillis + 1);
    }
}
