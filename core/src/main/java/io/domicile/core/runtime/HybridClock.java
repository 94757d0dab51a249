package io.domicile.core.runtime;

import io.domicile.core.time.MedianClock;
import io.domicile.core.time.TimeJumpList;
import io.domicile.protocol.Limits;
import io.domicile.protocol.wire.LogRecord;
import io.domicile.protocol.wire.TimeJump;
import java.util.List;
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

    /** How far a shard that is ahead of this one's clocks advances until its time has passed two exchanges. */
    private static final long MAX_COUNTER_LEAD_MICROS = 1_250_000;

    /** The counters of two shards that have adopted the same time differ by less, so no restore point lies this far inside a jump. */
    private static final long JUMP_MARGIN_MICROS = 50_000;

    private final TimeJumpList jumps = new TimeJumpList(List.of());
    private final MedianClock medianClock;
    private final Durability durability;
    private long highestTime;

    /** The highest time of a {@link TimeExchange}. */
    private long sharedTime;

    private boolean needsExchange;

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
        if (medianClock.hasConflictingClocks()) {
            addJump(
                    TimeUnit.MILLISECONDS.toMicros(medianClock.getLowerWallMillis()),
                    TimeUnit.MILLISECONDS.toMicros(medianClock.getUpperWallMillis()));
        }
        return Math.max(Math.max(highestTime, previousTime) + 1, medianClock.readCommitMicros());
    }

    public void observeTime(long time) {
        if (time - highestTime > 2 * JUMP_MARGIN_MICROS
                && medianClock.isAheadOfClocks(TimeUnit.MICROSECONDS.toMillis(time))) {
            addJump(
                    Math.max(
                            highestTime + JUMP_MARGIN_MICROS,
                            TimeUnit.MILLISECONDS.toMicros(medianClock.getLowerWallMillis())),
                    time - JUMP_MARGIN_MICROS);
        }
        highestTime = Math.max(highestTime, time);
    }

    /** Lists the periods whose wall times a backup must refuse. */
    public List<TimeJump> listJumps() {
        return jumps.listJumps();
    }

    /** An agent that has been absent for longer than any feed's retention has a gap there anyway. */
    private void addJump(long startTime, long endTime) {
        jumps.removeJumpsUpTo(getMedianTime() - TimeUnit.SECONDS.toMicros(Limits.MAX_FEED_RETENTION_SECONDS));
        jumps.addJump(startTime, endTime);
    }

    void observeSharedTime(long time) {
        sharedTime = Math.max(sharedTime, time);
        observeTime(time);
    }

    /**
     * Returns whether a shard of this jurisdiction can have issued {@code time}, which a client has sent. While no shard is ahead of the
     * clocks, the bound adds no margin to the counter, or a series of requests could raise it without limit.
     */
    public boolean acceptsTime(long time) {
        long clockBound = TimeUnit.MILLISECONDS.toMicros(medianClock.getUpperWallMillis()) + MAX_SKEW_MICROS;
        return time <= Math.max(highestTime, clockBound)
                || (sharedTime > clockBound + MAX_SKEW_MICROS && time <= sharedTime + MAX_COUNTER_LEAD_MICROS);
    }

    public void requestExchange() {
        needsExchange = true;
    }

    /** Returns whether an exchange was requested since the last call, or the counter is ahead of the clocks. */
    public boolean pollExchangeNeed() {
        boolean isNeeded = needsExchange || highestTime > getMedianTime() + MAX_SKEW_MICROS / 2;
        needsExchange = false;
        return isNeeded;
    }

    public void persistTime() {
        durability.append(LogRecord.newBuilder().setHybridTime(highestTime).build());
    }
}
