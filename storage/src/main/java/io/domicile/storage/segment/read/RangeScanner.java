package io.domicile.storage.segment.read;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Limits;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.RecordStore.KeyRange;
import io.domicile.storage.RecordStore.ScannedSlice;
import io.domicile.storage.segment.file.CorruptDataException;
import io.domicile.storage.segment.format.EncodedRecord;
import io.domicile.storage.segment.index.ChangeBuffer;
import io.domicile.storage.segment.index.Customer;
import io.domicile.storage.segment.index.DeletedRanges;
import io.domicile.storage.segment.index.DeletedRanges.Range;
import io.domicile.storage.segment.run.ExtentReader;
import io.domicile.storage.segment.run.MergingCursor;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Scans key ranges of a customer's unsaved changes and runs. It passes on the exceptions of the extent reader. */
final class RangeScanner {
    /** Why a scan has ended. */
    enum Outcome {
        END_OF_RANGE,
        ENDED_BY_VISITOR,
        /** The markers that it has passed fill a page, and a record follows. */
        PAGE_FULL,
        /** It has passed its limit of deletion markers. A repetition seeks past those. */
        INTERRUPTED
    }

    /** A scan consults the deleted ranges after this many consecutive markers, which cost about as much as a seek. */
    private static final int MARKERS_PER_LOOKUP = 16;

    /** A bounded scan is interrupted after this many lookups that found no range. */
    private static final int MAX_NEW_RANGE_COUNT = 64;

    /** Passing a record takes about as long as copying this many bytes. */
    private static final int RECORD_OVERHEAD_BYTES = 64;

    private final ChangeBuffer buffer;
    private final ExtentReader extentReader;
    private final DeletedRanges deletedRanges;
    private int newRangeCount;

    RangeScanner(ChangeBuffer buffer, ExtentReader extentReader, DeletedRanges deletedRanges) {
        this.buffer = buffer;
        this.extentReader = extentReader;
        this.deletedRanges = deletedRanges;
    }

    /** Visits the records with {@code fromKey <= key < toKey}. Only a scan that {@code isBounded} is interrupted. */
    Outcome scanRecords(
            Customer customer,
            byte[] fromKey,
            byte @Nullable [] toKey,
            boolean reverse,
            boolean isBounded,
            Predicate<EncodedRecord> visitor) {
        MergingCursor cursor = openCursor(customer, reverse ? toKey : fromKey, reverse, 0);
        newRangeCount = 0;
        int markerCount = 0;
        long markerBytes = 0;
        boolean hasVisited = false;
        // No record lies between this key and the cursor.
        byte[] edgeKey = null;
        for (EncodedRecord record = cursor.readNext(); record != null; record = cursor.readNext()) {
            if (reverse ? record.compareKey(fromKey) < 0 : toKey != null && record.compareKey(toKey) >= 0) {
                break;
            }
            markerBytes += record.isDeleted() ? RECORD_OVERHEAD_BYTES + record.getLengthBytes() : 0;
            if (!record.isDeleted()) {
                // Each repetition passes these markers again, so they must be bounded, and with them the page's ranges.
                if (isBounded && hasVisited && markerBytes >= Limits.SCAN_PAGE_BYTES) {
                    return Outcome.PAGE_FULL;
                }
                hasVisited = true;
                markerCount = 0;
                edgeKey = null;
                if (!visitor.test(record)) {
                    return Outcome.ENDED_BY_VISITOR;
                }
            } else if (++markerCount % MARKERS_PER_LOOKUP == 0) {
                Range passed = createRange(record.copyKey(), edgeKey, reverse);
                edgeKey = getFarKey(addRange(customer, passed, edgeKey != null), reverse);
                if (isBounded && newRangeCount >= MAX_NEW_RANGE_COUNT) {
                    return Outcome.INTERRUPTED;
                } else if (!Arrays.equals(edgeKey, getFarKey(passed, reverse))) {
                    cursor = openCursor(customer, edgeKey, reverse, 0);
                }
            }
        }
        return Outcome.END_OF_RANGE;
    }

    /** Implements {@code RecordStore.scanSlice}. */
    ScannedSlice scanSlice(
            Customer customer,
            byte[] fromKey,
            long minVersion,
            long maxScannedBytes,
            Predicate<EncodedRecord> visitor) {
        return scanSlice(openCursor(customer, fromKey, false, minVersion), minVersion, maxScannedBytes, visitor);
    }

    /** Implements {@code RecordStore.salvageSlice}. */
    ScannedSlice salvageSlice(
            Customer customer,
            byte[] fromKey,
            long maxScannedBytes,
            Consumer<StoredRecord> visitor,
            Consumer<KeyRange> onLoss) {
        MergingCursor cursor = MergingCursor.createSkipping(extentReader, fromKey, onLoss);
        buffer.prepareScan(customer);
        customer.addSourcesTo(cursor);
        return scanSlice(cursor, 0, maxScannedBytes, record -> {
            visitor.accept(record.decode());
            return true;
        });
    }

    private static ScannedSlice scanSlice(
            MergingCursor cursor, long minVersion, long maxScannedBytes, Predicate<EncodedRecord> visitor) {
        long overheadBytes = 0;
        for (EncodedRecord record = cursor.readNext(); record != null; record = cursor.readNext()) {
            boolean isSelected = minVersion == 0 ? !record.isDeleted() : record.getVersion() >= minVersion;
            overheadBytes += RECORD_OVERHEAD_BYTES;
            long scannedBytes = overheadBytes + cursor.getConsumedBytes() + record.getLengthBytes();
            if ((isSelected && !visitor.test(record)) || scannedBytes >= maxScannedBytes) {
                return new ScannedSlice(
                        ByteString.copyFrom(DeletedRanges.getSuccessor(record.copyKey())), scannedBytes);
            }
        }
        return new ScannedSlice(null, overheadBytes + cursor.getConsumedBytes());
    }

    /** Implements {@code RecordStore.salvageRecords}, and returns false if it has skipped unreadable data. */
    boolean salvageRecords(Customer customer, byte[] fromKey, byte[] endKey, Predicate<EncodedRecord> visitor) {
        MergingCursor cursor = MergingCursor.createSalvaging(extentReader, fromKey, endKey);
        buffer.prepareScan(customer);
        customer.addSourcesTo(cursor);
        EncodedRecord record = cursor.readNext();
        while (record != null && record.compareKey(fromKey) >= 0 && (record.isDeleted() || visitor.test(record))) {
            record = cursor.readNext();
        }
        return !cursor.hasSkippedData();
    }

    /** Implements {@code RecordStore.salvageRecord}, and returns false if the lookup has met unreadable data. */
    boolean salvageRecord(Customer customer, byte[] key, Consumer<EncodedRecord> visitor) {
        buffer.prepareScan(customer);
        try {
            EncodedRecord record = customer.findRecord(extentReader, key, /* needsValue= */ true);
            if (record != null && !record.isDeleted()) {
                visitor.accept(record);
            }
            return true;
        } catch (CorruptDataException _) {
            return false;
        }
    }

    boolean hasDelta(Customer customer, long baseSequence) {
        buffer.prepareScan(customer);
        return customer.hasDelta(baseSequence);
    }

    private MergingCursor openCursor(Customer customer, byte @Nullable [] startKey, boolean reverse, long minVersion) {
        MergingCursor cursor = new MergingCursor(extentReader, startKey, reverse);
        cursor.setMinVersion(minVersion);
        buffer.prepareScan(customer);
        customer.addSourcesTo(cursor);
        return cursor;
    }

    /** A range of a single marker saves no later scan any work, so it does not count as progress. */
    private Range addRange(Customer customer, Range range, boolean spansMarkers) {
        newRangeCount += spansMarkers && !deletedRanges.containsRange(customer, range) ? 1 : 0;
        return deletedRanges.addRange(customer, range);
    }

    private static Range createRange(byte[] markerKey, byte @Nullable [] edgeKey, boolean reverse) {
        return new Range(
                edgeKey == null || reverse ? markerKey : edgeKey,
                edgeKey != null && reverse ? edgeKey : DeletedRanges.getSuccessor(markerKey));
    }

    private static byte[] getFarKey(Range range, boolean reverse) {
        return reverse ? range.fromKey() : range.toKey();
    }
}
