package io.domicile.core.request;

import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Limits;
import java.util.random.RandomGenerator;

/**
 * Measures the time since one of its own readings, whatever the wall clock does. A reading is the monotonic clock plus a
 * random origin, so a reading of another shard or process lies outside the range that this clock has covered.
 */
final class SteadyClock {
    /** With a call's timeout and the difference of clock rates, it stays below the retention of a request id. */
    static final long MAX_ATTEMPT_DELAY_MILLIS = Limits.REQUEST_ID_RETENTION_MILLIS / 4;

    /** A wall clock that gains this much on the monotonic clock may indicate a suspension of the machine. */
    private static final long MAX_WALL_GAIN_MILLIS = 1_000;

    private final LocalClock clock;
    private final long origin;
    private long minWallOffsetMillis = Long.MAX_VALUE;

    /** The monotonic clock may have stood still since any lower reading. */
    private long firstContinuousReading;

    SteadyClock(LocalClock clock, RandomGenerator random) {
        this.clock = clock;
        origin = random.nextLong(1, Long.MAX_VALUE / 2);
        firstContinuousReading = origin;
    }

    long getReading() {
        long nowMillis = clock.getNowMillis();
        long wallOffsetMillis = clock.getWallMillis() - nowMillis;
        minWallOffsetMillis = Math.min(minWallOffsetMillis, wallOffsetMillis);
        if (wallOffsetMillis - minWallOffsetMillis > MAX_WALL_GAIN_MILLIS) {
            minWallOffsetMillis = wallOffsetMillis;
            firstContinuousReading = origin + nowMillis + 1;
        }
        return origin + nowMillis;
    }

    /** Returns a lower bound of the time between two readings: 0 if {@code earlierReading} is of another clock. */
    long measureElapsedMillis(long earlierReading, long currentReading) {
        return earlierReading >= origin && earlierReading <= currentReading ? currentReading - earlierReading : 0;
    }

    /** Returns whether this clock gave {@code earlierReading} at most {@link #MAX_ATTEMPT_DELAY_MILLIS} ago. */
    boolean isRecent(long earlierReading, long currentReading) {
        return earlierReading >= Math.max(firstContinuousReading, currentReading - MAX_ATTEMPT_DELAY_MILLIS)
                && earlierReading <= currentReading;
    }
}
