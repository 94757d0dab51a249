package io.domicile.protocol;

import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** Converts commit times, which are microseconds since the epoch. */
public final class HybridTimes {
    private HybridTimes() {}

    /** Returns the time in RFC 3339 format. */
    public static String formatTime(long time) {
        return Instant.EPOCH.plus(time, ChronoUnit.MICROS).toString();
    }

    /** Returns the time since {@code time} to a tenth of a second, or 0 if it is later than {@code now}. */
    public static double measureAgeSeconds(long time, Instant now) {
        return Math.round(Math.max(0, fromInstant(now) - time) / 1e5) / 10.0;
    }

    public static long fromInstant(Instant instant) {
        return ChronoUnit.MICROS.between(Instant.EPOCH, instant);
    }
}
