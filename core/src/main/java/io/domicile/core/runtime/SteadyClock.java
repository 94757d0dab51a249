package io.domicile.core.runtime;

import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Limits;
import io.domicile.protocol.wire.ClockRange;
import io.domicile.protocol.wire.ClockRanges;
import io.domicile.protocol.wire.LogRecord;
import java.util.random.RandomGenerator;

/**
 * Measures the time since a reading, whatever the wall clock does. A reading is the monotonic clock plus a random
 * origin, so a reading of another shard or process lies outside the range that this clock has covered.
 */
public final class SteadyClock {
    /** With a call's timeout and the difference of clock rates, it stays below the retention of a request id. */
    public static final long MAX_ATTEMPT_DELAY_MILLIS = Limits.REQUEST_ID_RETENTION_MILLIS / 4;

    /** A wall clock that gains this much on the monotonic clock may indicate a suspension of the machine. */
    private static final long MAX_WALL_GAIN_MILLIS = 1_000;

    /** A restart delays the expiry of stored results by its downtime, and by up to this interval. */
    private static final long PERSISTENCE_INTERVAL_MILLIS = 60_000;

    private final LocalClock clock;
    private final Durability durability;
    private final ObservedClocks otherClocks;
    private final long origin;
    private long lastReading;
    private long persistedAtMillis;
    private long minWallOffsetMillis = Long.MAX_VALUE;

    /** The monotonic clock may have stood still since any lower reading. */
    private long firstContinuousReading;

    public SteadyClock(LocalClock clock, RandomGenerator random, Durability durability) {
        this.clock = clock;
        this.durability = durability;
        otherClocks = new ObservedClocks(clock);
        origin = random.nextLong(1, Long.MAX_VALUE / 2);
        firstContinuousReading = origin;
    }

    public long getReading() {
        long nowMillis = clock.getNowMillis();
        long wallOffsetMillis = clock.getWallMillis() - nowMillis;
        minWallOffsetMillis = Math.min(minWallOffsetMillis, wallOffsetMillis);
        if (wallOffsetMillis - minWallOffsetMillis > MAX_WALL_GAIN_MILLIS) {
            minWallOffsetMillis = wallOffsetMillis;
            firstContinuousReading = origin + nowMillis + 1;
        }
        lastReading = origin + nowMillis;
        return lastReading;
    }

    /** Notes the reading in a header that this shard is storing. */
    public void observeReading(long reading) {
        if (reading != 0 && !isOwnReading(reading)) {
            otherClocks.observeReading(reading);
        }
    }

    /** Returns a lower bound of the time from the reading in a stored header to {@code currentReading}. */
    public long measureElapsedMillis(long earlierReading, long currentReading) {
        if (isOwnReading(earlierReading)) {
            return currentReading - earlierReading;
        }
        return earlierReading == 0 ? 0 : otherClocks.measureAgeMillis(earlierReading);
    }

    public boolean isPersistenceDue() {
        return clock.getNowMillis() - persistedAtMillis >= PERSISTENCE_INTERVAL_MILLIS;
    }

    /** Logs the time that has passed on all known clocks, so that the next process can count it. */
    public void persistRanges() {
        persistedAtMillis = clock.getNowMillis();
        ClockRange.Builder ownRange =
                ClockRange.newBuilder().setLowestReading(origin).setHighestReading(getReading());
        durability.append(LogRecord.newBuilder()
                .setClocks(otherClocks.describeRanges().addRanges(ownRange))
                .build());
    }

    public void restoreRanges(ClockRanges ranges) {
        otherClocks.restoreRanges(ranges);
    }

    private boolean isOwnReading(long reading) {
        return reading >= origin && reading <= lastReading;
    }

    /** Returns whether this clock gave {@code earlierReading} at most {@link #MAX_ATTEMPT_DELAY_MILLIS} ago. */
    public boolean isRecent(long earlierReading, long currentReading) {
        return earlierReading >= Math.max(firstContinuousReading, currentReading - MAX_ATTEMPT_DELAY_MILLIS)
                && earlierReading <= currentReading;
    }
}
