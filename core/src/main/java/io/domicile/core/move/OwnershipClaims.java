package io.domicile.core.move;

import io.domicile.core.customer.Moves;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.Placement;

/**
 * Transfers a lost customer to a recovering jurisdiction that has restored records of it. The jurisdiction that has lost it
 * is its home, and can erase it, until it commits a move to the claimant. Only that move lets the claimant serve it. The
 * claimant's later moves and erasures wait for it, and so for the disks of all earlier homes.
 */
public final class OwnershipClaims {
    private OwnershipClaims() {}

    /** Returns whether the customer of {@code placement} is lost at {@code attempt}. */
    public static boolean isGrantable(Placement placement, int attempt) {
        return placement.getLost() && placement.getAttempt() == attempt;
    }

    /** Makes {@code change} commit a move of the lost customer to {@code claimant}. */
    public static Change.Builder grantClaim(Change.Builder change, Placement placement, String claimant) {
        return Moves.commit(
                change,
                placement,
                Move.newBuilder()
                        .setAttempt(placement.getAttempt() + 1)
                        .setDestinationJurisdiction(claimant)
                        .setArrivalAttempt(placement.getArrivalAttempt())
                        .setGrantsClaim(true)
                        .build());
    }
}
