package io.domicile.core.runtime;

import io.domicile.protocol.Limits;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Placement;

/**
 * The values to which a recovery advances a customer's counters. Lost history may have issued values that no replica
 * remembers, but all of them are below the floors of an incarnation that is higher than every earlier one. With {@link
 * Limits#MAX_INCARNATION}, versions stay below 2^53 and attempts have at most nine digits.
 */
public record Floors(long version, long epoch, int attempt) {
    private static final long VERSIONS_PER_INCARNATION = 10_000_000_000_000L;
    private static final long EPOCHS_PER_INCARNATION = 1_000_000_000L;
    private static final int ATTEMPTS_PER_INCARNATION = 1_000_000;

    public static Floors forIncarnation(int incarnation) {
        return new Floors(
                incarnation * VERSIONS_PER_INCARNATION,
                incarnation * EPOCHS_PER_INCARNATION,
                incarnation * ATTEMPTS_PER_INCARNATION);
    }

    public void raiseCounters(CustomerHeader.Builder header, Placement.Builder placement) {
        header.setVersion(Math.max(header.getVersion(), version));
        placement.setEpoch(Math.max(placement.getEpoch(), epoch)).setAttempt(Math.max(placement.getAttempt(), attempt));
    }
}
