package io.domicile.protocol;

import java.time.Instant;
import java.util.Optional;

/**
 * Stores the <em>deadline</em> of a user's record, a wall time in milliseconds, in its {@code expires_at_millis}. A flag keeps the
 * value above every watermark, so no store drops the record. Only a change of the leader deletes it. A deadline of 0 means none.
 */
public final class Deadlines {
    private static final long FLAG = 1L << 62;

    /** Release 0.4.0 read a time to live of 2^31 seconds or more as a negative one, and stored a deadline this much too early. */
    private static final long TTL_OVERFLOW_MILLIS = (1L << Integer.SIZE) * 1_000;

    private Deadlines() {}

    public static long encodeDeadline(long deadlineMillis) {
        return deadlineMillis == 0 ? 0 : FLAG | deadlineMillis;
    }

    /** Returns 0 unless {@code expiresAtMillis} has a deadline. */
    public static long decodeDeadline(long expiresAtMillis) {
        if (hasOverflowed(expiresAtMillis)) {
            return expiresAtMillis + TTL_OVERFLOW_MILLIS;
        }
        return (expiresAtMillis & FLAG) == 0 ? 0 : expiresAtMillis & ~FLAG;
    }

    /** Returns whether {@code expiresAtMillis} is a deadline before 1970, which only release 0.4.0 has stored. */
    public static boolean hasOverflowed(long expiresAtMillis) {
        return expiresAtMillis < 0;
    }

    /**
     * Returns a header's {@code first_deadline_millis} if it is in range. Otherwise it derives from a deadline that {@link #hasOverflowed},
     * and the result is due at once, so that the leader computes it again.
     */
    public static long decodeFirstDeadline(long storedMillis) {
        return storedMillis < 0 || storedMillis > Limits.MAX_DEADLINE_MILLIS ? 1 : storedMillis;
    }

    /** Returns whether a record with {@code expiresAtMillis} is dead at {@code watermarkMillis}. One with a deadline never is. */
    public static boolean isDead(long expiresAtMillis, long watermarkMillis) {
        return expiresAtMillis > 0 && expiresAtMillis <= watermarkMillis;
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
