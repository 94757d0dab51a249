package io.domicile.core.backup;

import io.domicile.core.customer.Moves;
import io.domicile.core.customer.PlacementTransition;
import io.domicile.core.state.Customers;
import io.domicile.core.transaction.ErasedLinks;
import io.domicile.protocol.Quarantine;
import io.domicile.protocol.wire.BackupCustomer;
import io.domicile.protocol.wire.BackupMatch;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.QuarantineReason;
import io.domicile.protocol.wire.Residence;
import org.jspecify.annotations.Nullable;

/** Derives a seed's header from the newest one of the backup. It never claims records that the backup lacks. */
final class SeedHeaders {
    private SeedHeaders() {}

    /** Returns whether the seed omits a resident whom a recovery has forgotten. One who was created here is kept at an earlier time. */
    static boolean isOmitted(BackupCustomer customer) {
        boolean precedesRecovery = customer.getMatch() == BackupMatch.BACKUP_MATCH_EXACT || customer.getNextTime() != 0;
        return isForgotten(customer) && !(precedesRecovery && Moves.getArrivalGeneration(customer.getHeader()) == 0);
    }

    static boolean isForgotten(BackupCustomer customer) {
        return Customers.isResident(customer.getHeader())
                && customer.getIncarnation() < customer.getPartitionIncarnation();
    }

    /** Returns null for a customer who {@link #isOmitted}. {@code customer} is a first part. */
    static @Nullable CustomerHeader createHeader(BackupCustomer customer, boolean mayBePartial) {
        CustomerHeader newest = customer.getHeader();
        // The links of an erased customer can be later than the seed's time, and SeedAudit has checked its
        // transactions.
        CustomerHeader.Builder header = newest.toBuilder()
                .clearFirstDeadlineMillis()
                .clearJournalExpiryMillis()
                .setPlacement(ErasedLinks.removeLinks(newest.getPlacement()));
        Placement.Builder placement = header.getPlacementBuilder();
        Residence residence = placement.getResidence();
        if (Customers.isResident(newest)) {
            if (isOmitted(customer)) {
                return null;
            } else if (customer.getMatch() == BackupMatch.BACKUP_MATCH_NONE) {
                placement.setArrivalAttempt(Moves.getArrivalAttempt(newest.getGeneration(), placement));
                PlacementTransition.RECOVER_AS_ABSENT
                        .applyTo(Quarantine.clearMark(placement))
                        .setLost(true);
                header.setGeneration(newest.getGeneration() + 1);
            } else if (mayBePartial) {
                Quarantine.addReason(placement, QuarantineReason.QUARANTINE_REASON_PARTIAL_TRANSACTION);
            }
        } else if (residence == Residence.RESIDENCE_STAGING || residence == Residence.RESIDENCE_PREPARED) {
            // Without a stream, the source must send all records again.
            PlacementTransition.STAGE
                    .applyTo(placement)
                    .clearStream()
                    .clearNextChunk()
                    .clearResumedStream();
            header.clearLatestRequestMillis();
        } else if (Quarantine.isDuplicate(placement)) {
            Quarantine.clearMark(placement);
        }
        return header.build();
    }
}
