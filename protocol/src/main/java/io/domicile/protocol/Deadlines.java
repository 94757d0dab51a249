package io.domicile.protocol;

import java.time.Instant;
import java.util.Optional;

/**
 * Stores the <em>deadline</em> of a user's record, a wall time in milliseconds, in its {@code expires_at_millis}. A flag keeps the
 * value above every watermark, so no store drops the record. Only a change of the leader deletes it. A deadline of 0 means none.
 */
public final class Deadlines {
    private static final long FLAG = 1L << 62;

    private Deadlines() {}

    public static long encodeDeadline(long deadlineMillis) {
        return deadlineMillis == 0 ? 0 : FLAG | deadlineMillis;
    }

    /** Returns 0 unless {@code expiresAtMillis} has a deadline. */
    public static long decodeDeadline(long expiresAtMillis) {
        return (expiresAtMillis & FLAG) == 0 ? 0 : expiresAtMillis & ~FLAG;
    }

    public static Optional<Instant> findDeadline(long expiresAtMillis) {
        long deadlineMillis = decodeDeadline(expiresAtMillis);
        return deadlineMillis == 0 ? Optional.empty() : Optional.of(Instant.ofEpochMilli(deadlineMillis));
    }

    public static long selectEarlier(long deadlineMillis, long otherMillis) {
        return deadlineMillis == 0 || otherMillis == 0
                ? deadlineMillis + otherMillis
                : Math.min(deadlineMillis, otherMillis);
    }

    public static boolean hasPassed(long deadlineMillis, long wallMillis) {
        return deadlineMillis != 0 && deadlineMillis <= wallMillis;
    }
}
