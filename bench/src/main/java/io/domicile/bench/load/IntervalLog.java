package io.domicile.bench.load;

import java.util.Arrays;

/**
 * Intervals of run time per jurisdiction, in order of their start. A set of jurisdictions is a bit mask. One thread
 * appends, and any thread reads without a lock.
 */
final class IntervalLog {
    private static final long OPEN_END = Long.MAX_VALUE;

    /** Replaced on each change, and never modified. */
    private volatile Interval[] intervals = {};

    private record Interval(long mask, long startNanos, long endNanos) {
        boolean overlapsSpan(long spanMask, long spanStartNanos, long spanEndNanos) {
            return (mask & spanMask) != 0 && spanStartNanos < endNanos && spanEndNanos >= startNanos;
        }
    }

    void addInterval(int jurisdiction, long startNanos, long endNanos) {
        Interval[] extended = Arrays.copyOf(intervals, intervals.length + 1);
        extended[extended.length - 1] = new Interval(1L << jurisdiction, startNanos, endNanos);
        intervals = extended;
    }

    /** Opens or closes the jurisdiction's interval at {@code nowNanos}, unless it is in that state already. */
    void setOpen(int jurisdiction, boolean isOpen, long nowNanos) {
        if (!isOpen) {
            intervals = Arrays.stream(intervals)
                    .map(interval -> interval.mask == 1L << jurisdiction && interval.endNanos == OPEN_END
                            ? new Interval(interval.mask, interval.startNanos, nowNanos)
                            : interval)
                    .toArray(Interval[]::new);
        } else if (!isOpen(jurisdiction)) {
            addInterval(jurisdiction, nowNanos, OPEN_END);
        }
    }

    boolean isOpen(int jurisdiction) {
        return overlapsSpan(1L << jurisdiction, OPEN_END - 1, OPEN_END);
    }

    boolean overlapsSpan(long mask, long startNanos, long endNanos) {
        for (Interval interval : intervals) {
            if (interval.overlapsSpan(mask, startNanos, endNanos)) {
                return true;
            }
        }
        return false;
    }

    boolean containsSpan(int jurisdiction, long startNanos, long endNanos) {
        for (Interval interval : intervals) {
            if (interval.mask == 1L << jurisdiction
                    && startNanos >= interval.startNanos
                    && endNanos < interval.endNanos) {
                return true;
            }
        }
        return false;
    }

    /** Returns the length of the longest part of the span that no interval of {@code mask} covers. */
    long findLongestGapNanos(long mask, long startNanos, long endNanos) {
        long longestNanos = 0;
        long gapStartNanos = startNanos;
        for (Interval interval : intervals) {
            if (interval.overlapsSpan(mask, startNanos, endNanos)) {
                longestNanos = Math.max(longestNanos, interval.startNanos - gapStartNanos);
                gapStartNanos = Math.clamp(interval.endNanos, gapStartNanos, endNanos);
            }
        }
        return Math.max(longestNanos, endNanos - gapStartNanos);
    }
}
