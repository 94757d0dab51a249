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

    public static long fromInstant(Instant instant) {
        return ChronoUnit.MICROS.between(Instant.EPOCH, instant);
    }
}
