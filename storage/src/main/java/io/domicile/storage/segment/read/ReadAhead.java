package io.domicile.storage.segment.read;

import io.domicile.protocol.codec.RecordView;
import io.domicile.storage.segment.cache.RecordCache;
import io.domicile.storage.segment.format.EncodedRecord;
import io.domicile.storage.segment.format.Runs;
import io.domicile.storage.segment.index.ChangeBuffer;
import io.domicile.storage.segment.index.Customer;
import io.domicile.storage.segment.run.ExtentReader;
import io.domicile.storage.segment.run.MergingCursor;

/**
 * Caches several records of a small customer at its first miss, as after a takeover or a re-home. One pass over its runs
 * is cheaper than a miss for each record. Applications give all customers the same keys, so the pass caches the keys that
 * were recently read for other customers, and ends where those do.
 */
final class ReadAhead {
    private static final int MAX_CUSTOMER_BYTES = 64 << 10;
    private static final int MAX_CACHED_RECORDS = 32;
    private static final int MAX_SKIPPED_RECORDS = 3;
    private static final int REMEMBERED_KEY_COUNT = 1024;

    /** These two bound the share of the shard's time while all customers are new to the cache. */
    private static final int READS_PER_PASS = 1;

    private static final int MAX_PASSES_IN_A_ROW = 8;

    private final ChangeBuffer buffer;
    private final ExtentReader extentReader;
    private final RecordCache cache;

    /** Eight bits of the hash of a key, indexed by ten others. They name no customer. */
    private final byte[] keyTags = new byte[REMEMBERED_KEY_COUNT];

    private long nextPassReadCount;

    ReadAhead(ChangeBuffer buffer, ExtentReader extentReader, RecordCache cache) {
        this.buffer = buffer;
        this.extentReader = extentReader;
        this.cache = cache;
    }

    /** Notes that a read has missed the cache and found a record. */
    void rememberKey(int keyHash) {
        keyTags[keyHash & (REMEMBERED_KEY_COUNT - 1)] = selectTag(keyHash);
    }

    /** Returns whether a customer that has no cache entry should get a pass, after {@code readCount} reads of the store. */
    boolean tryAdmitPass(Customer customer, long readCount) {
        if (readCount < nextPassReadCount
                || extentReader.getSource().isCold()
                || cache.isThrashing(readCount)
                || Runs.sumBytes(customer.extents) > MAX_CUSTOMER_BYTES) {
            return false;
        }
        nextPassReadCount =
                Math.max(nextPassReadCount, readCount - MAX_PASSES_IN_A_ROW * READS_PER_PASS) + READS_PER_PASS;
        return true;
    }

    /** Returns the number of records that it has found with a remembered key. */
    int cacheRecords(Customer customer) {
        MergingCursor cursor = new MergingCursor(extentReader, MergingCursor.MIN_KEY, false);
        cursor.addRuns(customer.extents, 0, customer.extents.length);
        RecordView view = new RecordView();
        int foundCount = 0;
        for (int skippedCount = 0; skippedCount < MAX_SKIPPED_RECORDS && foundCount < MAX_CACHED_RECORDS; ) {
            EncodedRecord record = cursor.readNext();
            if (record == null) {
                break;
            }
            int keyHash = record.hashKey();
            if (record.isDeleted() || keyTags[keyHash & (REMEMBERED_KEY_COUNT - 1)] != selectTag(keyHash)) {
                skippedCount++;
                continue;
            }
            foundCount++;
            if (!buffer.mayHaveChanged(customer, record.decode(view).getKey())) {
                cache.putRecord(customer, view, keyHash);
            }
        }
        return foundCount;
    }

    private static byte selectTag(int keyHash) {
        return (byte) ((keyHash >>> (Integer.SIZE - Byte.SIZE)) | 1);
    }
}
