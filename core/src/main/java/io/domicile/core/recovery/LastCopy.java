package io.domicile.core.recovery;

import io.domicile.core.customer.Moves;
import io.domicile.core.state.Customers;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Residence;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Restored records that are the customer's last copy if its home after {@code newestAttempt} has lost it. */
record LastCopy(CustomerHeader header, int newestAttempt, List<ForeignRecord> records) {
    /** Returns null unless {@code header} has a complete copy, and no other recovering jurisdiction has a newer one. */
    static @Nullable LastCopy findCandidate(String jurisdiction, CustomerHeader header, List<ForeignRecord> records) {
        Location local = Location.deduce(header, jurisdiction);
        boolean hasCompleteCopy =
                Customers.isResident(header) || header.getPlacement().getResidence() == Residence.RESIDENCE_PREPARED;
        if (local == null
                || !hasCompleteCopy
                || records.stream().anyMatch(record -> record.hasRestoredCopyAfter(header))) {
            return null;
        }
        return new LastCopy(header, ForeignRecord.findNewestAttempt(records, local.attempt()), records);
    }

    /** Finds the newest home, if it has marked the customer as lost. */
    @Nullable
    ForeignRecord findLostHome() {
        return records.stream()
                .filter(record ->
                        record.summary().getLost() && record.location().attempt() == newestAttempt)
                .findFirst()
                .orElse(null);
    }

    /**
     * Returns whether the newest location is an arrival in {@code owner}, which has this copy, after both the copy and {@code
     * loss}. The jurisdiction of {@code loss} then grants no claim, and may be waiting for {@code owner}.
     */
    boolean hasArrivalAfterLoss(String owner, ForeignRecord loss) {
        Location local = Location.deduce(header, owner);
        return local != null
                && newestAttempt > Math.max(local.attempt(), loss.location().attempt())
                && records.stream()
                        .map(ForeignRecord::location)
                        .filter(location -> location.attempt() == newestAttempt)
                        .allMatch(location -> location.jurisdiction().equals(owner));
    }

    /** Returns whether {@code jurisdiction} is the newest home, and reports no complete copy that is as new as this one. */
    boolean isHomeWithoutRecords(String jurisdiction) {
        // An inventory can omit the header here, and a reservation is then the newest location that the others see.
        boolean hasOnlyReservations =
                records.stream().allMatch(record -> record.location().isReservation());
        Location home = new Location(hasOnlyReservations ? Moves.RESERVATION_ATTEMPT : newestAttempt, jurisdiction);
        return records.stream().anyMatch(record -> record.location().equals(home))
                && records.stream()
                        .noneMatch(record -> record.jurisdiction().equals(jurisdiction)
                                && record.hasCompleteCopy()
                                && (record.compareCopy(header) >= 0
                                        || record.location().attempt() == newestAttempt));
    }
}
