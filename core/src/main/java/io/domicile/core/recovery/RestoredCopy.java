package io.domicile.core.recovery;

import io.domicile.core.customer.Moves;
import io.domicile.core.customer.SystemKeys;
import io.domicile.core.partition.Customers;
import io.domicile.core.runtime.Floors;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Quarantine;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.QuarantineReason;
import io.domicile.protocol.wire.Residence;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.DamagedCustomerException;
import io.domicile.storage.RecordStore;
import java.util.List;

/**
 * What is proven about the local records of a customer. {@link CustomerResolver} decides only where the id lives. A recovery
 * erases or serves the records on a proof of this class, and otherwise quarantines them.
 */
record RestoredCopy(String jurisdiction, CustomerHeader header, List<ForeignRecord> records) {
    static boolean hasRecords(CustomerHeader header) {
        return Customers.isResident(header)
                || header.getPlacement().getResidence() == Residence.RESIDENCE_PREPARED
                || Quarantine.isDuplicate(header.getPlacement());
    }

    /** Returns whether the history of these records continues abroad, with no recovery between them and that stay. */
    boolean provesDeparture() {
        Location local = Location.deduce(header, jurisdiction);
        return local == null
                || !hasRecords(header)
                || (!Quarantine.isDuplicate(header.getPlacement())
                        && records.stream()
                                .flatMapToInt(record -> record.streamAttemptsOutside(jurisdiction))
                                .anyMatch(attempt -> Floors.continuesAttempt(local.attempt(), attempt)));
    }

    /**
     * Returns whether a known erasure of {@code digest} is that of these records. Only a recovery lets an id be created
     * twice. So they must precede every recovery, and the erasure must not be that of a home that has forgotten their move.
     */
    boolean provesErasure(RecordStore store, Digest digest, boolean hasErasedHomeAbroad) {
        if (!hasRecords(header)) {
            return true;
        }
        if (Quarantine.isDuplicate(header.getPlacement()) || (hasErasedHomeAbroad && header.getGeneration() > 0)) {
            return false;
        }
        try {
            // Its version is that of the creation, or 0 before release 0.2.0 and after a restore.
            StoredRecord id = store.getRecord(digest, SystemKeys.CUSTOMER_ID);
            return Floors.getIncarnation(id == null || id.getVersion() == 0 ? header.getVersion() : id.getVersion())
                    == 0;
        } catch (DamagedCustomerException _) {
            return Floors.getIncarnation(header.getVersion()) == 0;
        }
    }

    /**
     * Quarantines the {@code resolved} placement of records that stay resident, unless they may be served. {@code
     * finishedAttempt} is the customer's newest move abroad in the operator's receipts, or 0.
     */
    void markUnprovenResident(Placement.Builder resolved, boolean wasErased, int finishedAttempt) {
        int knownAttempt = header.getPlacement().getAttempt();
        if (wasErased) {
            Quarantine.addReason(resolved, QuarantineReason.QUARANTINE_REASON_AMBIGUOUS_ERASURE);
        }
        if (Quarantine.isDuplicate(resolved) || (resolved.getArrivalAttempt() > knownAttempt && !provesDeparture())) {
            Quarantine.removeReason(resolved, QuarantineReason.QUARANTINE_REASON_DUPLICATE_ID);
            Quarantine.addReason(resolved, QuarantineReason.QUARANTINE_REASON_UNPROVEN_COPY);
        }
        int arrivalAttempt = Moves.getArrivalAttempt(header.getGeneration(), resolved);
        int undoneAttempt = records.stream()
                .flatMap(record -> record.listDepartures().stream())
                .filter(move ->
                        move.getGrantsClaim() && move.getAttempt() == arrivalAttempt && arrivalAttempt > knownAttempt)
                .mapToInt(grant -> Math.max(finishedAttempt, grant.getArrivalAttempt()))
                .map(attempt -> attempt == 0 ? arrivalAttempt : attempt)
                .findFirst()
                .orElse(finishedAttempt > arrivalAttempt ? finishedAttempt : 0);
        if (undoneAttempt > resolved.getUndoneAttempt()) {
            Quarantine.addReason(resolved, QuarantineReason.QUARANTINE_REASON_UNDONE_MOVE)
                    .setUndoneAttempt(undoneAttempt);
        }
    }
}
