package io.domicile.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ObservedClocksTest implements Clock {
    private record Reading(long value, long takenAtMillis) {}

    private final SplittableRandom random = new SplittableRandom(1);
    private long nowMillis;

    @Override
    public long getMonotonicNanos() {
        return TimeUnit.MILLISECONDS.toNanos(nowMillis);
    }

    @Override
    public long getWallMillis() {
        throw new AssertionError("an age must not depend on the wall clock");
    }

    /** Readings arrive late and out of order, clocks are evicted, and the observer restarts from an older record. */
    @ParameterizedTest
    @CsvSource({"3,1", "3,400", "1000,1", "1000,400"})
    void neverOverestimatesAge(int clockCount, int maxDelayDays) {
        long[] origins = random.longs(clockCount, 1L << 40, Long.MAX_VALUE / 2).toArray();
        ObservedClocks clocks = new ObservedClocks(new LocalClock(this, random));
        var persistedRanges = clocks.describeRanges().build();
        List<Reading> readings = new ArrayList<>();
        for (int step = 0; step < 30_000; step++) {
            nowMillis += random.nextLong(TimeUnit.HOURS.toMillis(6));
            long takenAtMillis = nowMillis - random.nextLong(TimeUnit.DAYS.toMillis(maxDelayDays));
            readings.add(new Reading(origins[random.nextInt(clockCount)] + takenAtMillis, takenAtMillis));
            clocks.observeReading(readings.getLast().value());
            if (random.nextInt(100) == 0) {
                persistedRanges = clocks.describeRanges().build();
            } else if (random.nextInt(3_000) == 0) {
                clocks = new ObservedClocks(new LocalClock(this, random));
                clocks.restoreRanges(persistedRanges);
            }
            Reading reading = readings.get(readings.size() - 1 - random.nextInt(Math.min(readings.size(), 2_000)));
            assertThat(clocks.measureAgeMillis(reading.value())).isBetween(0L, nowMillis - reading.takenAtMillis());
        }
    }

    /** A stored result is kept 10% longer than its retention, which covers the fastest clock. */
    @ParameterizedTest
    @ValueSource(ints = {3, 4 * ObservedClocks.MAX_CLOCK_COUNT})
    void ageNeverExceedsElapsedTimeOfFastestClock(int clockCount) {
        long[] origins = random.longs(clockCount, 1L << 40, Long.MAX_VALUE / 2).toArray();
        int[] ratePercents = random.ints(clockCount, 90, 111).toArray();
        ratePercents[0] = 110;
        ObservedClocks clocks = new ObservedClocks(new LocalClock(this, random));
        List<Reading> readings = new ArrayList<>();
        for (int step = 0; step < 30_000; step++) {
            // Multiples of 100 ms keep the readings free of rounding errors.
            nowMillis += 100 * random.nextLong(6_000);
            long takenAtMillis = nowMillis - 100 * random.nextLong(60_000);
            int clockIndex = random.nextInt(clockCount);
            readings.add(
                    new Reading(origins[clockIndex] + takenAtMillis / 100 * ratePercents[clockIndex], takenAtMillis));
            clocks.observeReading(readings.getLast().value());

            Reading reading = readings.get(readings.size() - 1 - random.nextInt(Math.min(readings.size(), 2_000)));
            assertThat(clocks.measureAgeMillis(reading.value()))
                    .isBetween(0L, (nowMillis - reading.takenAtMillis()) / 100 * 110);
        }
    }
}
