package io.domicile.core.runtime;

import io.domicile.core.time.MedianClock;
import io.domicile.protocol.wire.LogRecord;
import java.util.concurrent.TimeUnit;

/**
 * The source of a shard's commit times, in microseconds: a counter that follows the {@link MedianClock} and never decreases.
 *
 * <p>The counter is at least every time in the shard's logs, so times increase within each log whatever the wall clocks do.
 * It observes each entry that is appended or replayed. A checkpoint and a merge replace entries by a base, and log the
 * counter before that base.
 */
public final class HybridClock {
    /** A higher time from abroad is malformed, and could make the counter overflow. */
    public static final long MAX_ADOPTED_TIME = Long.MAX_VALUE / 2;

    /** Covers the differences between the median clocks of a jurisdiction's shards. */
    private static final long MAX_SKEW_MICROS = 500_000;

    /** A counter that is ahead of the clocks rises by 1 per entry. This covers the entries between two exchanges of the time. */
    private static final long MAX_COUNTER_LEAD_MICROS = 250_000;

    private final MedianClock medianClock;
    private final Durability durability;
    private long highestTime;

    /** The highest time of a {@link TimeExchange}. */
    private long sharedTime;

    private boolean hasRefusedTime;

    public HybridClock(MedianClock medianClock, Durability durability) {
        this.medianClock = medianClock;
        this.durability = durability;
    }

    /** Deadlines use it, because the counter stays ahead after the clocks of two regions have been fast. */
    public MedianClock getMedianClock() {
        return medianClock;
    }

    /** Returns the reading of the median clock, in microseconds. */
    public long getMedianTime() {
        return TimeUnit.MILLISECONDS.toMicros(medianClock.getWallMillis());
    }

    public long getHighestTime() {
        return highestTime;
    }

    /** Returns a time above {@code previousTime} for the next entry that the shard logs. Only that raises the counter. */
    public long computeNextTime(long previousTime) {
        return Math.max(Math.max(highestTime, previousTime) + 1, medianClock.readCommitMicros());
    }

    public void observeTime(long time) {
        highestTime = Math.max(highestTime, time);
    }

    void observeSharedTime(long time) {
        sharedTime = Math.max(sharedTime, time);
        observeTime(time);
    }

    /**
     * Returns whether a shard of this jurisdiction can have issued {@code time}, which a client has sent. The bound does not add a margin
     * to the counter, or a series of requests could raise it without limit. After a refusal, the shard asks for the time of the others.
     */
    public boolean tryAcceptTime(long time) {
        long clockBound = TimeUnit.MILLISECONDS.toMicros(medianClock.getUpperWallMillis()) + MAX_SKEW_MICROS;
        boolean isAccepted = time <= Math.max(highestTime, clockBound)
                || (sharedTime > clockBound + MAX_SKEW_MICROS && time <= sharedTime + MAX_COUNTER_LEAD_MICROS);
        hasRefusedTime |= !isAccepted;
        return isAccepted;
    }

    /** Returns whether this shard has refused a time since the last call, or others could refuse its own. */
    public boolean pollExchangeNeed() {
        boolean isNeeded = hasRefusedTime || highestTime > getMedianTime() + MAX_SKEW_MICROS / 2;
        hasRefusedTime = false;
        return isNeeded;
    }

    public void persistTime() {
        durability.append(LogRecord.newBuilder().setHybridTime(highestTime).build());
    }
}
