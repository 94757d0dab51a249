package io.domicile.core.request;

import com.google.protobuf.ByteString;
import io.domicile.core.customer.ResultKeys;
import io.domicile.core.customer.StoredResults;
import io.domicile.core.customer.SystemKeys;
import io.domicile.core.routing.OwnedCustomer;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.RestoreRecords;
import io.domicile.protocol.wire.ResultPage;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.DamagedCustomerException;
import io.domicile.storage.RecordStore;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps the idempotency keys that exceed {@link SalvagedResults}. The sender of a restore lists all before the first part, and returns them
 * in later parts. Meanwhile a mark lets another restore report their loss.
 */
final class ListedResults {
    private static final long MAX_SCANNED_BYTES = 128 << 10;

    private ListedResults() {}

    /** Returns the readable results and markers from {@code fromKey} on, which is empty for the first page. */
    static ResultPage readPage(RecordStore store, OwnedCustomer customer, ByteString fromKey) {
        ResultPage.Builder page =
                ResultPage.newBuilder().setVersion(customer.getHeader().getVersion());
        long watermarkMillis = customer.getNextHeader().getWatermarkMillis();
        try {
            ByteString nextKey = store.salvageSlice(
                            customer.getDigest(),
                            fromKey.startsWith(SystemKeys.FIRST_RESULT) ? fromKey : SystemKeys.FIRST_RESULT,
                            MAX_SCANNED_BYTES,
                            record -> {
                                if (record.getKey().startsWith(SystemKeys.FIRST_RESULT)
                                        && record.getExpiresAtMillis() > watermarkMillis) {
                                    page.addResults(
                                            ResultKeys.isMarker(record)
                                                    ? record
                                                    : StoredResults.replaceResponse(
                                                            record, "a restore has dropped the result"));
                                }
                            },
                            range -> {
                                // The scan starts with the block before its first key.
                                if (ByteString.unsignedLexicographicalComparator()
                                                .compare(range.lastKey(), SystemKeys.FIRST_RESULT)
                                        >= 0) {
                                    page.setHasLoss(true);
                                }
                            })
                    .nextKey();
            if (nextKey != null && nextKey.startsWith(SystemKeys.FIRST_RESULT)) {
                page.setNextKey(nextKey);
            }
        } catch (DamagedCustomerException _) {
            page.setHasLoss(true);
        }
        return page.build();
    }

    /** Returns whether the sender of the first {@code part} has listed the present results. */
    static boolean coversResults(OwnedCustomer customer, RestoreRecords part) {
        return part.hasListedVersion()
                && part.getHasMore()
                && part.getListedVersion() == customer.getHeader().getVersion();
    }

    /** Returns whether an earlier restore has ended before it had returned all listed results. */
    static boolean hasMark(RecordStore store, OwnedCustomer customer) {
        List<StoredRecord> marks = new ArrayList<>();
        store.salvageRecord(customer.getDigest(), SystemKeys.DROPPED_RESULTS, marks::add);
        return !marks.isEmpty() || customer.getLatestRecord(SystemKeys.DROPPED_RESULTS) != null;
    }

    /** Adds the mark to the {@code change} of a first part, before its version is raised. */
    static void addMark(Change.Builder change) {
        change.addMutations(StoredRecord.newBuilder()
                .setKey(SystemKeys.DROPPED_RESULTS)
                .setVersion(change.getHeader().getVersion() + 1));
    }

    /** Adds the listed results of a {@code part} that does not clear the customer to its {@code change}, or else removes the mark. */
    static void addResults(OwnedCustomer customer, RestoreRecords part, long expiryMillis, Change.Builder change) {
        long version = change.getHeader().getVersion();
        for (StoredRecord result : part.getListedResultsList()) {
            if (customer.getLatestRecord(result.getKey()) == null) {
                // The version of a marker decides whether a restore has undone its part.
                boolean keepsVersion =
                        ResultKeys.isMarker(result) && result.getVersion() > 0 && result.getVersion() < version;
                change.addMutations(result.toBuilder()
                        .clearDeleted()
                        .setVersion(keepsVersion ? result.getVersion() : version)
                        .setExpiresAtMillis(expiryMillis));
            }
        }
        if (part.getListedResultsCount() == 0 && customer.getLatestRecord(SystemKeys.DROPPED_RESULTS) != null) {
            change.addMutations(StoredRecord.newBuilder()
                    .setKey(SystemKeys.DROPPED_RESULTS)
                    .setVersion(version)
                    .setDeleted(true));
        }
    }
}
