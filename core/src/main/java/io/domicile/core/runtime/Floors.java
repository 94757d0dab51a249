package io.domicile.core.runtime;

import io.domicile.protocol.Limits;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Placement;
import java.time.Instant;

/**
 * The values to which a recovery advances a customer's counters. Lost history may have issued values that no replica
 * remembers, but all of them are below the floors of an incarnation that is higher than every earlier one. With {@link
 * Limits#MAX_INCARNATION}, versions stay below 2^53 and attempts have at most nine digits.
 */
public record Floors(long version, long epoch, int attempt) {
    private static final long VERSIONS_PER_INCARNATION = 10_000_000_000_000L;
    private static final long EPOCHS_PER_INCARNATION = 1_000_000_000L;
    private static final int ATTEMPTS_PER_INCARNATION = 1_000_000;

    /** System records have versions above that of their header, and must stay below the next floor too. */
    private static final long RESERVED_VERSIONS = 1_000;

    private static final long MAX_JSON_INTEGER = (1L << 53) - 1;

    private static final long CLOCK_ORIGIN_MILLIS =
            Instant.parse("2026-01-01T00:00:00Z").toEpochMilli();
    private static final long VERSIONS_PER_MILLISECOND = 5;
    private static final long MILLIS_PER_EPOCH = 2_000;

    /** This offset exceeds the range of one incarnation. A later incarnation has a later time too, so it stays above. */
    private static final long MILLIS_PER_ATTEMPT = 20_000;

    /** After these 57 years, a tenth of each range remains. */
    private static final long MAX_ELAPSED_MILLIS = 1_800_000_000_000L;

    public static Floors forIncarnation(int incarnation) {
        return new Floors(
                incarnation * VERSIONS_PER_INCARNATION,
                incarnation * EPOCHS_PER_INCARNATION,
                incarnation * ATTEMPTS_PER_INCARNATION);
    }

    /** Returns the incarnation whose recovery has last raised {@code version}, or 0. */
    public static int getIncarnation(long version) {
        return (int) (version / VERSIONS_PER_INCARNATION);
    }

    /** Returns whether {@code version} is that of a customer who has had no write. A creation after a recovery has a higher one. */
    public static boolean isInitialVersion(long version) {
        return version == 0;
    }

    /** Returns whether a recovery has raised the version between the two values. */
    public static boolean spansRecovery(long version, long laterVersion) {
        return getIncarnation(version) != getIncarnation(laterVersion);
    }

    /** Returns whether a write after {@code version} must be refused, because the next recovery could repeat its version. */
    public static boolean isVersionRangeExhausted(long version) {
        return version >= getMaxWriteVersion(version);
    }

    /** Returns the sum, which saturates where {@link #isVersionRangeExhausted} becomes true. */
    public static long addVersionOffset(long version, long offset) {
        return Math.max(version, Math.min(version + offset, getMaxWriteVersion(version)));
    }

    private static long getMaxWriteVersion(long version) {
        long nextFloor = (getIncarnation(version) + 1) * VERSIONS_PER_INCARNATION;
        return Math.min(nextFloor, MAX_JSON_INTEGER) - RESERVED_VERSIONS;
    }

    /** Returns whether {@code attempt} is that of a move, and no recovery has raised it. */
    public static boolean precedesRecoveries(int attempt) {
        return attempt > 0 && attempt < ATTEMPTS_PER_INCARNATION;
    }

    /** Returns whether {@code laterAttempt} can follow {@code attempt} without a recovery, which adds ten times this distance. */
    public static boolean continuesAttempt(int attempt, int laterAttempt) {
        return laterAttempt >= attempt && laterAttempt - attempt < ATTEMPTS_PER_INCARNATION / 10;
    }

    /**
     * Also adds the time to the attempt, and to a version or an epoch that is below its floor. An incarnation is used twice
     * if every record of it was lost, and the second use then still starts above the values of the first.
     */
    public void raiseCounters(CustomerHeader.Builder header, Placement.Builder placement, long wallMillis) {
        long elapsedMillis = Math.clamp(wallMillis - CLOCK_ORIGIN_MILLIS, 0, MAX_ELAPSED_MILLIS);
        long versionOffset = header.getVersion() < version ? elapsedMillis * VERSIONS_PER_MILLISECOND : 0;
        long epochOffset = placement.getEpoch() < epoch ? elapsedMillis / MILLIS_PER_EPOCH : 0;
        int attemptOffset = attempt > 0 ? (int) (elapsedMillis / MILLIS_PER_ATTEMPT) : 0;
        new Floors(version + versionOffset, epoch + epochOffset, attempt + attemptOffset)
                .raiseCounters(header, placement);
    }

    private void raiseCounters(CustomerHeader.Builder header, Placement.Builder placement) {
        header.setVersion(Math.max(header.getVersion(), version));
        placement.setEpoch(Math.max(placement.getEpoch(), epoch)).setAttempt(Math.max(placement.getAttempt(), attempt));
    }
}
