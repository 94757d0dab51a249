package io.domicile.storage.rocksdb;

import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.disk.WorkQueue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Deletes expired records, since the Java binding has no compaction filters. A background scan cycles through the
 * records, a few for each expiring record that is written, which bounds the share of dead ones. The shard's thread checks
 * each candidate again before it deletes it.
 */
final class ExpirySweeper {
    private static final int SCANNED_RECORDS_PER_WRITE = 4;
    private static final int RECORDS_PER_STEP = 256;
    private static final byte[] FIRST_KEY = {Keys.RECORDS};

    /** One step's progress. The background task fills it, and the shard's thread then reads it. */
    private static final class Step {
        final List<byte[]> expiredKeys = new ArrayList<>();
        final Map<Digest, StoredHeader> headers = new HashMap<>();
        byte[] nextKey = FIRST_KEY;
        int scannedCount;
    }

    private final Database database;
    private final WorkQueue queue;
    private byte[] nextKey = FIRST_KEY;
    private long scanBudget;
    private boolean stepInProgress;

    ExpirySweeper(Database database, WorkQueue queue) {
        this.database = database;
        this.queue = queue;
    }

    void countExpiringWrite() {
        scanBudget += SCANNED_RECORDS_PER_WRITE;
        startStepIfDue();
    }

    /** Moves the scan past a customer's erased generations, so that it does not keep one of their keys in memory. */
    void skipErasedRecords(Digest digest, int generation) {
        byte[] endKey = Keys.encodeRecordPrefix(digest, generation, 0);
        if (Arrays.compareUnsigned(Keys.encodeRecordPrefix(digest, 0, 0), nextKey) <= 0
                && Arrays.compareUnsigned(nextKey, endKey) < 0) {
            nextKey = endKey;
        }
    }

    private void startStepIfDue() {
        if (stepInProgress || scanBudget < RECORDS_PER_STEP) {
            return;
        }
        stepInProgress = true;
        scanBudget -= RECORDS_PER_STEP;
        byte[] startKey = nextKey;
        queue.submit(() -> scanRecords(startKey), step -> {
            deleteExpiredRecords(step.expiredKeys);
            nextKey = step.nextKey;
            stepInProgress = false;
            startStepIfDue();
        });
    }

    private Step scanRecords(byte[] startKey) {
        Step step = new Step();
        database.scanRange(startKey, Keys.getPrefixEnd(Keys.RECORDS), false, (key, value) -> {
            if (isExpired(key, StoredRecord.parseFrom(value), step.headers)) {
                step.expiredKeys.add(key);
            }
            if (++step.scannedCount == RECORDS_PER_STEP) {
                step.nextKey = key;
            }
            return step.scannedCount < RECORDS_PER_STEP;
        });
        return step;
    }

    private void deleteExpiredRecords(List<byte[]> candidateKeys) {
        Map<Digest, StoredHeader> headers = new HashMap<>();
        List<byte[]> keys = candidateKeys.stream()
                .filter(key -> database.runOperation(rocks -> {
                    byte[] value = rocks.get(key);
                    return value != null && isExpired(key, StoredRecord.parseFrom(value), headers);
                }))
                .toList();
        database.writeBatch(batch -> {
            for (byte[] key : keys) {
                batch.delete(key);
            }
        });
    }

    /** A record of an import is never expired, because its watermark is not known yet. */
    private boolean isExpired(byte[] key, StoredRecord record, Map<Digest, StoredHeader> headers) {
        if (record.getExpiresAtMillis() == 0) {
            return false;
        }
        Digest digest = Keys.decodeDigest(key);
        StoredHeader stored = headers.computeIfAbsent(digest, _ -> StoredHeader.readHeader(database, digest));
        return stored != null
                && record.getExpiresAtMillis() <= stored.header().getWatermarkMillis()
                && Arrays.equals(Arrays.copyOf(key, Keys.RECORD_PREFIX_BYTES), stored.getRecordPrefix(digest));
    }
}
