package io.domicile.core.runtime;

import io.domicile.core.time.LocalClock;
import io.domicile.protocol.wire.ClockRange;
import io.domicile.protocol.wire.ClockRanges;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the age of a reading of another {@link SteadyClock}: that of a peer, or of an earlier process.
 *
 * <p>A reading was taken before this shard observed it. So a reading is at least as old as its distance to the highest
 * observed reading of its clock, plus the time since that observation. A stored reading that was never observed is older
 * than this process.
 */
final class ObservedClocks {
    static final int MAX_CLOCK_COUNT = 256;

    /** About 50 days. Origins are random in 2^62, so readings that are this close belong to one clock. */
    private static final long MAX_READING_GAP_MILLIS = 1L << 32;

    private static final class Range {
        long lowestReading;
        long highestReading;

        /** When {@link #highestReading} was observed. It is negative if that was before the start. */
        long observedAtMillis;

        Range(long lowestReading, long highestReading, long observedAtMillis) {
            this.lowestReading = lowestReading;
            this.highestReading = highestReading;
            this.observedAtMillis = observedAtMillis;
        }
    }

    private final LocalClock clock;
    private final List<Range> ranges = new ArrayList<>();

    /** Every reading that no range covers was taken before this time. */
    private long uncoveredUntilMillis;

    ObservedClocks(LocalClock clock) {
        this.clock = clock;
    }

    void observeReading(long reading) {
        Range range = findRange(reading, MAX_READING_GAP_MILLIS);
        if (range == null) {
            addRange(new Range(reading, reading, clock.getNowMillis()));
        } else if (reading > range.highestReading) {
            range.highestReading = reading;
            range.observedAtMillis = clock.getNowMillis();
        } else {
            range.lowestReading = Math.min(range.lowestReading, reading);
        }
    }

    /** Returns a lower bound of the time since {@code reading}, which was observed or was stored before the start. */
    long measureAgeMillis(long reading) {
        Range range = findRange(reading, 0);
        return range == null
                ? clock.getNowMillis() - uncoveredUntilMillis
                : range.highestReading - reading + clock.getNowMillis() - range.observedAtMillis;
    }

    ClockRanges.Builder describeRanges() {
        ClockRanges.Builder description = ClockRanges.newBuilder();
        for (Range range : ranges) {
            description.addRanges(ClockRange.newBuilder()
                    .setLowestReading(range.lowestReading)
                    .setHighestReading(range.highestReading)
                    .setAgeMillis(clock.getNowMillis() - range.observedAtMillis));
        }
        return description;
    }

    /** Replaces all ranges by those of an earlier process. It precedes the first observation. */
    void restoreRanges(ClockRanges description) {
        ranges.clear();
        for (ClockRange range : description.getRangesList()) {
            addRange(new Range(range.getLowestReading(), range.getHighestReading(), -range.getAgeMillis()));
        }
    }

    /** Finds a range of the clock of {@code reading}, which may exceed the range by up to {@code maxExcessMillis}. */
    private @Nullable Range findRange(long reading, long maxExcessMillis) {
        // The running clocks are usually the last ones.
        for (int index = ranges.size() - 1; index >= 0; index--) {
            Range range = ranges.get(index);
            if (reading >= range.lowestReading - MAX_READING_GAP_MILLIS
                    && reading <= range.highestReading + maxExcessMillis) {
                return range;
            }
        }
        return null;
    }

    private void addRange(Range range) {
        if (ranges.size() == MAX_CLOCK_COUNT) {
            Range oldest = Collections.min(ranges, Comparator.comparingLong(each -> each.observedAtMillis));
            ranges.remove(oldest);
            uncoveredUntilMillis = Math.max(uncoveredUntilMillis, oldest.observedAtMillis);
        }
        ranges.add(range);
    }
}
