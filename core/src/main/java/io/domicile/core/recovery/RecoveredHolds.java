package io.domicile.core.recovery;

import io.domicile.core.customer.HoldLists;
import io.domicile.core.customer.SystemKeys;
import io.domicile.core.request.HoldCommands;
import io.domicile.core.state.Customers;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.HoldState;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.DamagedCustomerException;
import io.domicile.storage.RecordStore;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** Restores the legal holds that the lost history has added to a customer. It removes none that restored records have. */
final class RecoveredHolds {
    private RecoveredHolds() {}

    /**
     * Adds the holds of the newer of two states to {@code change}: {@code audited}, and the one with which the customer arrived
     * in the lost history. Returns false if the record of the holds is damaged, in which case only the placement has them.
     */
    static boolean tryRestoreHolds(
            RecordStore store, RestoredCopy copy, @Nullable HoldState audited, Change.Builder change) {
        CustomerHeader restored = copy.header();
        Placement.Builder placement = change.getHeaderBuilder().getPlacementBuilder();
        boolean isResident = Customers.isResident(placement.build());
        if (!isResident && !placement.getLost()) {
            return true;
        }
        HoldState arrival = findArrivalState(copy);
        if (arrival != null
                && !RestoredCopy.hasRecords(restored)
                && !restored.getPlacement().getLost()) {
            // These are the holds of an earlier departure from here.
            placement.clearHasHolds().clearBlocksMove();
        }
        HoldState newest = audited == null || (arrival != null && arrival.getCommitTime() > audited.getCommitTime())
                ? arrival
                : audited;
        if (newest == null || !newest.getHasHolds()) {
            return true;
        }
        // Without any other hold, the placement alone stands for the hold "recovered".
        boolean needsName = isResident && placement.getHasHolds() && newest.getCommitTime() > restored.getCommitTime();
        placement.setHasHolds(true).setBlocksMove(placement.getBlocksMove() || newest.getBlocksMove());
        return !needsName || tryAddName(store, newest.getBlocksMove(), change);
    }

    private static @Nullable HoldState findArrivalState(RestoredCopy copy) {
        return copy.records().stream()
                .filter(record -> record.location().jurisdiction().equals(copy.jurisdiction())
                        && record.location().attempt()
                                > copy.header().getPlacement().getAttempt())
                .max(Comparator.comparingInt(
                                (ForeignRecord record) -> record.location().attempt())
                        .thenComparing(
                                record -> record.summary().getDepartureHolds().getHasHolds()))
                .map(record -> record.summary().getDepartureHolds())
                .orElse(null);
    }

    private static boolean tryAddName(RecordStore store, boolean blocksMove, Change.Builder change) {
        StoredRecord record;
        try {
            record = store.getRecord(new Digest(change.getDigestHigh(), change.getDigestLow()), SystemKeys.HOLDS);
        } catch (DamagedCustomerException _) {
            return false;
        }
        if (record != null) {
            change.addMutations(HoldCommands.encodeHolds(HoldLists.addRecoveredHold(record, blocksMove), change));
        }
        return true;
    }
}
