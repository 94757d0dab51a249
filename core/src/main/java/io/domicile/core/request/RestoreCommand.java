package io.domicile.core.request;

import static io.domicile.protocol.wire.QuarantineReason.QUARANTINE_REASON_AMBIGUOUS_ERASURE;
import static io.domicile.protocol.wire.QuarantineReason.QUARANTINE_REASON_DUPLICATE_ID;
import static io.domicile.protocol.wire.QuarantineReason.QUARANTINE_REASON_UNFINISHED_RESTORE;

import io.domicile.core.customer.Moves;
import io.domicile.core.customer.ResultKeys;
import io.domicile.core.customer.SystemKeys;
import io.domicile.core.customer.Timers;
import io.domicile.core.customer.UndoneWrites;
import io.domicile.core.partition.OwnedCustomer;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.protocol.Deadlines;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Quarantine;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.RestoreRecords;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.RecordStore;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates the parts of a restore. Each part raises the epoch, and each but the first names the epoch of its predecessor.
 * So the quarantine ends only after all parts of one restore, and neither another restore nor a recovery lies between them.
 */
final class RestoreCommand {
    /** Bounds the time for which the first part holds the shard. */
    private static final long MAX_SCANNED_RESULT_BYTES = 4L * Limits.MAX_TRANSACTION_BYTES;

    private final Counters counters;
    private final RecordStore store;
    private final PlacementCommands placements;

    RestoreCommand(Counters counters, RecordStore store, PlacementCommands placements) {
        this.counters = counters;
        this.store = store;
        this.placements = placements;
    }

    /** The caller discards {@code change} if the answer is a failure. */
    Response.Builder restorePart(OwnedCustomer customer, RestoreRecords part, Change.Builder change) {
        Response.Builder refusal = part.getPreviousEpoch() != 0
                ? checkPredecessor(customer, part)
                : part.hasExpectedVersion() ? checkVersion(customer, part) : clearRecords(customer, part, change);
        if (refusal != null) {
            return refusal;
        } else if (repeatsLastRestore(customer, part)) {
            return placements.describe(customer.getPlacement());
        }
        Placement.Builder placement = Quarantine.clearMark(customer.getPlacement().toBuilder())
                .setEpoch(customer.getPlacement().getEpoch() + 1);
        if (part.getHasMore()) {
            Quarantine.addReason(placement, QUARANTINE_REASON_UNFINISHED_RESTORE);
        } else {
            counters.count(Counter.CUSTOMERS_RESTORED);
        }
        long version = change.getHeader().getVersion() + 1;
        change.getHeaderBuilder().setVersion(version).setPlacement(placement);
        part.getOperationsList()
                .forEach(put -> Timers.addRecord(
                        change,
                        StoredRecord.newBuilder()
                                .setKey(put.getKey())
                                .setValue(put.getValue())
                                .setDeleted(put.getType() == OperationType.OPERATION_TYPE_DELETE)
                                .setExpiresAtMillis(Deadlines.encodeDeadline(put.getDeadlineMillis()))
                                .setVersion(version)
                                .build()));
        if (part.hasRestoredVersion() && part.getPreviousEpoch() == 0) {
            change.addMutations(
                    UndoneWrites.addRestore(findRestores(customer, change), part.getRestoredVersion(), version));
        }
        // The move may have copied the replaced records.
        Move undecided = Moves.findUndecided(customer.getPlacement());
        if (undecided != null) {
            Moves.abort(change, placement.build(), undecided);
        }
        return placements.describe(placement);
    }

    /** Makes {@code change} remove all records but the id and the stored results, or returns why it must not. */
    private Response.@Nullable Builder clearRecords(
            OwnedCustomer customer, RestoreRecords part, Change.Builder change) {
        if (!customer.hasLostRecords() && !Quarantine.isQuarantined(customer.getPlacement())) {
            return refuseCondition("the customer's records are not known to be damaged, so they were not replaced");
        }
        if (Quarantine.getReason(customer.getPlacement()) == QUARANTINE_REASON_DUPLICATE_ID) {
            return refuseCondition(
                    "another jurisdiction is the home of the customer id, so it cannot be restored here");
        }
        // Another jurisdiction may keep the tombstone of the id, and would deny that the customer exists.
        if (Quarantine.getReasons(customer.getPlacement()).contains(QUARANTINE_REASON_AMBIGUOUS_ERASURE)) {
            return refuseCondition("the customer cannot be restored, because it is "
                    + QuarantineCommands.describeReason(QUARANTINE_REASON_AMBIGUOUS_ERASURE));
        }
        NewestResults results = new NewestResults(change.getHeader().getWatermarkMillis());
        boolean isReadable = store.salvageRecords(customer.getDigest(), SystemKeys.FIRST_RESULT, results::addRecord);
        if (!part.getAcceptsLostKeys() && (!isReadable || results.hasDroppedResults())) {
            String cause = isReadable
                    ? "the results of the customer's idempotency keys exceed " + Limits.MAX_TRANSACTION_BYTES + " bytes"
                    : "the damaged data may hold idempotency keys of the customer";
            return Failures.create(
                    FailureCode.FAILURE_CODE_RECORDS_DAMAGED,
                    cause + ", so a restore keeps only " + results.records.size()
                            + " stored results, and a retry of a write whose key is lost takes effect again");
        }
        change.setClear(true)
                .addAllMutations(results.records)
                .addMutations(
                        StoredRecord.newBuilder().setKey(SystemKeys.CUSTOMER_ID).setValue(part.getCustomerIdBytes()));
        return null;
    }

    private static Response.@Nullable Builder checkVersion(OwnedCustomer customer, RestoreRecords part) {
        if (customer.hasLostRecords() || Quarantine.isQuarantined(customer.getPlacement())) {
            return refuseCondition("the customer has been quarantined since the preview");
        }
        // Without a proposal, the next header can have skipped versions.
        long version = (customer.hasProposals() ? customer.getNextHeader() : customer.getHeader()).getVersion();
        return version == part.getExpectedVersion()
                ? null
                : refuseCondition(
                        "the customer has been written since the preview; stop its writers, and repeat the command");
    }

    /** Any other restore without operations still undoes idempotency keys. */
    private static boolean repeatsLastRestore(OwnedCustomer customer, RestoreRecords part) {
        return part.hasExpectedVersion()
                && part.hasRestoredVersion()
                && part.getOperationsCount() == 0
                && !part.getHasMore()
                && UndoneWrites.endsWithRestore(
                        customer.getLatestRecord(SystemKeys.RESTORES),
                        part.getRestoredVersion(),
                        part.getExpectedVersion());
    }

    private static @Nullable StoredRecord findRestores(OwnedCustomer customer, Change.Builder change) {
        return change.getClear()
                ? change.getMutationsList().stream()
                        .filter(kept -> kept.getKey().equals(SystemKeys.RESTORES))
                        .findFirst()
                        .orElse(null)
                : customer.getLatestRecord(SystemKeys.RESTORES);
    }

    private static Response.@Nullable Builder checkPredecessor(OwnedCustomer customer, RestoreRecords part) {
        Placement placement = customer.getPlacement();
        if (placement.getEpoch() != part.getPreviousEpoch()
                || Quarantine.getReason(placement) != QUARANTINE_REASON_UNFINISHED_RESTORE
                || placement.hasIntactSequence()
                || customer.hasLostRecords()) {
            return refuseCondition("another restore, a recovery or new damage has ended this restore");
        }
        return null;
    }

    private static Response.Builder refuseCondition(String detail) {
        return Failures.create(FailureCode.FAILURE_CODE_CONDITION_FAILED, detail);
    }

    /** The unexpired results of the latest writes, as far as they fit into one change beside a part's records. */
    private static final class NewestResults {
        private final Queue<StoredRecord> records =
                new PriorityQueue<>(Comparator.comparingLong(StoredRecord::getVersion));
        private final long watermarkMillis;
        private long keptBytes;
        private long scannedBytes;
        private boolean isFull;

        NewestResults(long watermarkMillis) {
            this.watermarkMillis = watermarkMillis;
        }

        /** Returns whether the scan may continue. */
        boolean addRecord(StoredRecord record) {
            if (ResultKeys.isMarker(Slice.copyOf(record.getKey()))
                    && (keptBytes + record.getSerializedSize() > Limits.MAX_TRANSACTION_BYTES
                            || scannedBytes + record.getSerializedSize() > MAX_SCANNED_RESULT_BYTES)) {
                // Only markers follow, which must not displace results.
                return false;
            }
            if (record.getExpiresAtMillis() > watermarkMillis || record.getKey().equals(SystemKeys.HOLDS)) {
                records.add(record);
                keptBytes += record.getSerializedSize();
            }
            while (keptBytes > Limits.MAX_TRANSACTION_BYTES) {
                keptBytes -= records.remove().getSerializedSize();
                isFull = true;
            }
            scannedBytes += record.getSerializedSize();
            return scannedBytes <= MAX_SCANNED_RESULT_BYTES;
        }

        boolean hasDroppedResults() {
            return isFull || scannedBytes > MAX_SCANNED_RESULT_BYTES;
        }
    }
}
