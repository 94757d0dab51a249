package io.domicile.core.move;

import io.domicile.core.customer.Moves;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.IdReservation;
import io.domicile.protocol.wire.Placement;

/**
 * Keeps an id in use after its issuer has forgotten the creation. The group that would create the customer commits the
 * reservation, so only one of the two takes effect.
 */
public final class IdReservations {
    private IdReservations() {}

    /** Makes {@code change} store the {@code reservation} of {@code sender}. The customer must have no header. */
    public static Change.Builder reserveId(
            Change.Builder change, Placement placement, IdReservation reservation, String sender) {
        Placement.Builder reserved = placement.toBuilder();
        if (reservation.getNeedsHint()) {
            // A locate follows only hints with an epoch above 0.
            reserved.setHintJurisdiction(sender)
                    .setAttempt(Moves.RESERVATION_ATTEMPT)
                    .setEpoch(1);
        }
        change.getHeaderBuilder().setPlacement(reserved);
        return change;
    }
}
