package io.domicile.core.move;

import io.domicile.core.customer.Moves;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.IdReservation;
import io.domicile.protocol.wire.Placement;

/**
 * Keeps an id in use after its issuer has forgotten the creation. The group that would create the customer commits the
 * reservation, so only one of the two takes effect.
 */
public final class IdReservations {
    private IdReservations() {}

    /** Returns whether {@code reservation} may replace {@code header}. */
    public static boolean isReservable(CustomerHeader header, IdReservation reservation) {
        return header.getSequence() == 0 || (reservation.getNeedsHint() && hasEmptyPlacement(header));
    }

    /** Returns whether {@code header} is absent, or is that of a reservation without a hint. */
    public static boolean hasEmptyPlacement(CustomerHeader header) {
        return header.getPlacement().toBuilder().clearHome().build().equals(Placement.getDefaultInstance());
    }

    /** Makes {@code change} store the {@code reservation} of {@code sender}. */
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
