package io.domicile.core.recovery;

import io.domicile.core.customer.Moves;
import io.domicile.core.state.Customers;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Placement;
import org.jspecify.annotations.Nullable;

/**
 * A fact that one header proves: after move attempt {@code attempt}, the customer lived or was erased in {@code
 * jurisdiction}. Attempts rise with every move, as epochs do, so the fact with the highest one is the newest. Unlike
 * epochs, they also order aborted and prepared moves.
 */
record Location(int attempt, String jurisdiction) {
    /** A reservation proves only that {@code jurisdiction} has known the customer. */
    boolean isReservation() {
        return attempt == Moves.RESERVATION_ATTEMPT;
    }

    /** Returns what a header of {@code owner} proves, or null if that jurisdiction knows nothing of the customer. */
    static @Nullable Location deduce(CustomerHeader header, String owner) {
        Placement placement = header.getPlacement();
        if (Customers.isResident(header) || placement.getLost() || placement.getErased()) {
            return new Location(placement.getAttempt() - (Moves.findUndecided(placement) == null ? 0 : 1), owner);
        }
        // A staged copy has its attempt as the generation, and an aborted one the next. Both name the source.
        return placement.getHintJurisdiction().isEmpty()
                ? null
                : new Location(
                        Math.max(placement.getAttempt(), header.getGeneration() - 1), placement.getHintJurisdiction());
    }
}
