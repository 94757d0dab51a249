package io.domicile.core.request;

import io.domicile.core.customer.ResultKeys;
import io.domicile.core.customer.StoredResults;
import io.domicile.core.customer.SystemRecordKind;
import io.domicile.protocol.Limits;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.StoredRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * The unexpired results of a customer, as far as they fit into one change beside a part's records. Large responses are dropped
 * first, then the responses of the oldest writes, and then their keys.
 */
final class SalvagedResults {
    /** Bounds the time for which the first part holds the shard. */
    private static final long MAX_SCANNED_BYTES = 4L * Limits.MAX_TRANSACTION_BYTES;

    /** A scan of large records is faster per byte. */
    private static final int LARGE_RESULT_COST_DIVISOR = 8;

    private static final int MAX_SMALL_RESULT_BYTES = 1 << 10;

    private final Queue<StoredRecord> largeResults = new PriorityQueue<>(
            Comparator.comparingInt(StoredRecord::getSerializedSize).reversed());
    private final Queue<StoredRecord> smallResults =
            new PriorityQueue<>(Comparator.comparingLong(StoredRecord::getVersion));

    /** The results that cannot shrink any further. */
    private final Queue<StoredRecord> minimalResults =
            new PriorityQueue<>(Comparator.comparingLong(StoredRecord::getVersion));

    /** The holds and the restores. */
    private final List<StoredRecord> pinnedRecords = new ArrayList<>();

    private final long watermarkMillis;
    private long keptBytes;
    private long scannedBytes;
    private boolean isFull;

    SalvagedResults(long watermarkMillis) {
        this.watermarkMillis = watermarkMillis;
    }

    /** Takes the records in descending order. Returns whether the scan may continue. */
    boolean addRecord(StoredRecord record) {
        Slice key = Slice.copyOf(record.getKey());
        int recordBytes = record.getSerializedSize();
        if (ResultKeys.isMarker(record) && keptBytes + recordBytes > Limits.MAX_TRANSACTION_BYTES) {
            // A marker must not displace a result. Binary idempotency keys with leading zero bytes can still follow.
            isFull |= record.getExpiresAtMillis() > watermarkMillis;
            scannedBytes += recordBytes;
            return scannedBytes <= MAX_SCANNED_BYTES;
        }
        boolean isLarge = ResultKeys.isResultKey(key) && recordBytes > MAX_SMALL_RESULT_BYTES;
        SystemRecordKind.Restore treatment =
                Objects.requireNonNull(SystemRecordKind.findKind(key)).getRestore();
        if (treatment == SystemRecordKind.Restore.KEPT) {
            pinnedRecords.add(record);
            keptBytes += recordBytes;
        } else if (treatment == SystemRecordKind.Restore.UNEXPIRED && record.getExpiresAtMillis() > watermarkMillis) {
            (isLarge ? largeResults : smallResults).add(record);
            keptBytes += recordBytes;
        }
        shrinkToLimit();
        scannedBytes += isLarge ? MAX_SMALL_RESULT_BYTES + recordBytes / LARGE_RESULT_COST_DIVISOR : recordBytes;
        return scannedBytes <= MAX_SCANNED_BYTES;
    }

    boolean hasDroppedResults() {
        return isFull || scannedBytes > MAX_SCANNED_BYTES;
    }

    List<StoredRecord> listRecords() {
        List<StoredRecord> records = new ArrayList<>(pinnedRecords);
        records.addAll(minimalResults);
        records.addAll(smallResults);
        records.addAll(largeResults);
        return records;
    }

    private void shrinkToLimit() {
        while (keptBytes > Limits.MAX_TRANSACTION_BYTES && !largeResults.isEmpty()) {
            StoredRecord large = largeResults.remove();
            StoredRecord small = StoredResults.dropLargeResponse(large);
            smallResults.add(small);
            keptBytes += small.getSerializedSize() - large.getSerializedSize();
        }
        while (keptBytes > Limits.MAX_TRANSACTION_BYTES && !smallResults.isEmpty()) {
            StoredRecord small = smallResults.remove();
            StoredRecord minimal = minimizeResult(small);
            minimalResults.add(minimal);
            keptBytes += minimal.getSerializedSize() - small.getSerializedSize();
        }
        while (keptBytes > Limits.MAX_TRANSACTION_BYTES) {
            keptBytes -= minimalResults.remove().getSerializedSize();
            isFull = true;
        }
    }

    private static StoredRecord minimizeResult(StoredRecord record) {
        if (!ResultKeys.isResultKey(Slice.copyOf(record.getKey()))) {
            return record;
        }
        StoredRecord replacement = StoredResults.replaceResponse(record, "a restore has dropped the result");
        return replacement.getSerializedSize() < record.getSerializedSize() ? replacement : record;
    }
}
