package io.domicile.core.move;

import io.domicile.protocol.wire.Placement;
import org.jspecify.annotations.Nullable;

/**
 * Transfers a lost customer to a recovering jurisdiction that has restored records of it. The jurisdiction that has lost it
 * is its home, and can erase it, until it commits a hint to the claimant. Only that hint lets the claimant serve it.
 */
public final class OwnershipClaims {
    private OwnershipClaims() {}

    /** Returns {@code placement} with a hint to {@code claimant}, or null unless it is lost at {@code attempt}. */
    public static @Nullable Placement grantClaim(Placement placement, int attempt, String claimant) {
        if (!placement.getLost() || placement.getAttempt() != attempt) {
            return null;
        }
        return placement.toBuilder()
                .clearLost()
                .setAttempt(attempt + 1)
                .setHintJurisdiction(claimant)
                .build();
    }
}
