package io.domicile.storage.segment.job;

import io.domicile.storage.segment.format.EncodedRecord;
import io.domicile.storage.segment.format.Extent;
import io.domicile.storage.segment.format.RecordCursor;
import io.domicile.storage.segment.format.Runs;
import io.domicile.storage.segment.memtable.Memtable;
import io.domicile.storage.segment.run.ExtentReader;
import io.domicile.storage.segment.run.MergingCursor;
import java.util.function.Predicate;

/**
 * Estimates what a merge of all runs of a customer would drop: overwritten, deleted and expiring records, and the metadata of
 * the newer runs. Run sizes alone cannot tell those from growth, which no merge reclaims.
 */
final class ShadowedBytes {
    /** Up to this many blocks, an overwritten record is assumed to be as large as its successor, which saves reading it. */
    private static final int SMALL_CUSTOMER_BLOCKS = 64;

    /** A record with a longer lifetime counts half, since it may or may not have expired by the next merge. */
    private static final long SHORT_LIFETIME_MILLIS = 3_600_000;

    private static final Extent[] NO_EXTENTS = {};

    /** A large customer's metadata may exceed the cache, so that each lookup reads the disk once per run. */
    private static final int MAX_SAMPLE_SIZE = 64;

    /** Selects evenly spaced records, and all of at most {@link #MAX_SAMPLE_SIZE}. */
    private static final class Sample {
        private final int stride;
        private int position;

        /** {@code seed} varies the selection, so that no key is skipped in every checkpoint. */
        Sample(int recordCount, long seed) {
            stride = Math.max(1, Math.ceilDiv(recordCount, MAX_SAMPLE_SIZE));
            position = Math.floorMod(seed, stride);
        }

        /** Returns how many records the next one stands for, or 0. */
        int takeWeight() {
            return position++ % stride == 0 ? stride : 0;
        }
    }

    private ShadowedBytes() {}

    /** Returns what {@code memtable} adds to the estimate for {@code extents}, in a step. */
    static long estimateIncrease(
            Storage storage, MergePolicy policy, Memtable memtable, long[] extents, long watermarkMillis) {
        ExtentReader reader = storage.stepReader();
        boolean isLarge = Runs.sumBytes(extents)
                > (long) SMALL_CUSTOMER_BLOCKS * storage.settings().blockBytes();
        // The size ratio of FEW_RUNS bounds a small customer's overwritten records without any read.
        Extent[] filters = isLarge || policy == MergePolicy.FEW_RUNS ? NO_EXTENTS : new Extent[extents.length];
        long byteCount = 0;
        // A deletion or a large record can shadow far more than the others, so those are a sample of their own.
        int blockBytes = storage.settings().blockBytes();
        Predicate<EncodedRecord> isMajor = record -> record.isDeleted() || record.getLengthBytes() >= blockBytes;
        Sample majorSample = new Sample(isLarge ? countRecords(memtable, isMajor) : 0, watermarkMillis);
        Sample minorSample = new Sample(isLarge ? countRecords(memtable, isMajor.negate()) : 0, watermarkMillis);
        RecordCursor cursor = memtable.openCursor(MergingCursor.MIN_KEY, false);
        for (EncodedRecord record = cursor.readNext(); record != null; record = cursor.readNext()) {
            if (record.isExpiring()) {
                boolean expiresSoon = record.isExpired(watermarkMillis + SHORT_LIFETIME_MILLIS);
                byteCount += record.getLengthBytes() / (expiresSoon ? 1 : 2);
            } else if (isLarge || record.isDeleted()) {
                int weight = (isMajor.test(record) ? majorSample : minorSample).takeWeight();
                EncodedRecord shadowed =
                        weight == 0 ? null : reader.findRecord(extents, 0, extents.length, record.copyKey());
                byteCount += shadowed == null ? 0 : (long) weight * shadowed.getLengthBytes();
            } else if (mayContainKey(reader, extents, filters, record.hashKey())) {
                byteCount += record.getLengthBytes();
            }
        }
        return byteCount;
    }

    /** Returns the estimate after {@code output} has replaced records and runs of {@code inputBytes}, but not the oldest run. */
    static long estimateAfterMerge(long shadowedBytes, long inputBytes, long[] output) {
        return Math.max(0, shadowedBytes - inputBytes + Runs.sumBytes(output));
    }

    private static int countRecords(Memtable memtable, Predicate<EncodedRecord> filter) {
        int count = 0;
        RecordCursor cursor = memtable.openCursor(MergingCursor.MIN_KEY, false);
        for (EncodedRecord record = cursor.readNext(); record != null; record = cursor.readNext()) {
            count += !record.isExpiring() && filter.test(record) ? 1 : 0;
        }
        return count;
    }

    /** Loads the elements of {@code filters} as it needs them. The oldest run has most keys that are overwritten. */
    private static boolean mayContainKey(ExtentReader reader, long[] extents, Extent[] filters, int keyHash) {
        for (int index = 0; index < filters.length; index++) {
            if (filters[index] == null) {
                filters[index] = reader.getExtent(extents[index]);
            }
            if (filters[index].mayContainKey(keyHash)) {
                return true;
            }
        }
        return false;
    }
}
