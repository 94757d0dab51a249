package io.domicile.storage.segment;

import io.domicile.protocol.wire.StoredRecord;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The sorted mutations of one customer that are not in a run yet. */
final class Memtable {
    private static final Comparator<byte[]> KEY_ORDER = Arrays::compareUnsigned;
    /** The tree node, the key's copy and the array headers. */
    private static final int ENTRY_OVERHEAD_BYTES = 112;

    private final TreeMap<byte[], EncodedRecord> records = new TreeMap<>(KEY_ORDER);
    private long encodedBytes;

    /** Applies mutations in order, and returns the change of {@link #getMemoryBytes}. */
    long applyMutations(List<StoredRecord> mutations) {
        long previousBytes = getMemoryBytes();
        for (StoredRecord mutation : mutations) {
            EncodedRecord record = EncodedRecord.encode(mutation);
            EncodedRecord replaced = records.put(record.copyKey(), record);
            encodedBytes += record.getLengthBytes() - (replaced == null ? 0 : replaced.getLengthBytes());
        }
        return getMemoryBytes() - previousBytes;
    }

    @Nullable
    EncodedRecord findRecord(byte[] key) {
        return records.get(key);
    }

    Collection<EncodedRecord> getRecords() {
        return records.values();
    }

    /** The arguments are those of {@link MergingCursor}. */
    RecordCursor openCursor(byte @Nullable [] startKey, boolean reverse) {
        NavigableMap<byte[], EncodedRecord> range = records;
        if (startKey != null) {
            range = reverse ? records.headMap(startKey, false) : records.tailMap(startKey, true);
        }
        Iterator<EncodedRecord> iterator =
                (reverse ? range.descendingMap() : range).values().iterator();
        return () -> iterator.hasNext() ? iterator.next() : null;
    }

    boolean isEmpty() {
        return records.isEmpty();
    }

    byte[] getFirstKey() {
        return records.firstKey();
    }

    byte[] getLastKey() {
        return records.lastKey();
    }

    long getEncodedBytes() {
        return encodedBytes;
    }

    long getMemoryBytes() {
        return encodedBytes + (long) ENTRY_OVERHEAD_BYTES * records.size();
    }
}
