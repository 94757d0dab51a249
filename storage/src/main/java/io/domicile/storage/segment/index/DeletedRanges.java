package io.domicile.storage.segment.index;

import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.ChangeView;
import io.domicile.protocol.codec.RecordView;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The key ranges in which scans have met many deletion markers and no record, so that later scans seek past them. A put
 * splits the range that contains its key. Only the shard's thread uses it.
 */
public final class DeletedRanges {
    /** The keys from {@code fromKey} inclusive to {@code toKey} exclusive. */
    // Ranges are never compared.
    @SuppressWarnings("ArrayRecordComponent")
    public record Range(byte[] fromKey, byte[] toKey) {}

    /** Exceeds the ranges between the records of the largest scan page. */
    private static final long MAX_MEMORY_BYTES = 8 << 20;

    private static final int RANGE_OVERHEAD_BYTES = 128;

    /** For each customer, least recently scanned first: the end key of each range by its start key. None overlap. */
    private final LinkedHashMap<Digest, NavigableMap<byte[], byte[]>> rangesByCustomer = new LinkedHashMap<>();

    private long memoryBytes;

    /** Returns whether one known range covers {@code range}. */
    public boolean containsRange(Customer customer, Range range) {
        NavigableMap<byte[], byte[]> ranges = rangesByCustomer.get(customer.getDigest());
        Map.Entry<byte[], byte[]> floor = ranges == null ? null : ranges.floorEntry(range.fromKey);
        return floor != null && Arrays.compareUnsigned(floor.getValue(), range.toKey) >= 0;
    }

    /** Adds a range without records, and returns its union with the known ranges that it touches. */
    public Range addRange(Customer customer, Range range) {
        while (memoryBytes > MAX_MEMORY_BYTES) {
            removeRanges(rangesByCustomer.firstEntry().getKey());
        }
        NavigableMap<byte[], byte[]> ranges = rangesByCustomer.remove(customer.getDigest());
        ranges = ranges != null ? ranges : new TreeMap<>(Arrays::compareUnsigned);
        rangesByCustomer.put(customer.getDigest(), ranges);
        customer.setHasDeletedRanges(true);

        byte[] fromKey = range.fromKey;
        byte[] toKey = range.toKey;
        for (Map.Entry<byte[], byte[]> known = ranges.floorEntry(toKey);
                known != null && Arrays.compareUnsigned(known.getValue(), fromKey) >= 0;
                known = ranges.floorEntry(toKey)) {
            removeRange(ranges, known);
            fromKey = Arrays.compareUnsigned(known.getKey(), fromKey) < 0 ? known.getKey() : fromKey;
            toKey = Arrays.compareUnsigned(known.getValue(), toKey) > 0 ? known.getValue() : toKey;
        }
        putRange(ranges, fromKey, toKey);
        return new Range(fromKey, toKey);
    }

    /** Takes the keys that {@code change} puts out of the customer's ranges. */
    public void applyMutations(Customer customer, ChangeView change) {
        NavigableMap<byte[], byte[]> ranges =
                customer.hasDeletedRanges() ? rangesByCustomer.get(customer.getDigest()) : null;
        if (ranges == null) {
            return;
        }
        for (RecordView each = change.readFirstMutation(); each != null; each = change.readNextMutation()) {
            if (!each.isDeleted()) {
                removeKey(ranges, each.getKey().toByteArray());
            }
        }
        if (ranges.isEmpty() || memoryBytes > 2 * MAX_MEMORY_BYTES) {
            removeCustomer(customer);
        }
    }

    /** Forgets the customer's ranges, whose keys are contents. */
    public void removeCustomer(Customer customer) {
        if (customer.hasDeletedRanges()) {
            customer.setHasDeletedRanges(false);
            removeRanges(customer.getDigest());
        }
    }

    private void removeRanges(Digest digest) {
        NavigableMap<byte[], byte[]> ranges = rangesByCustomer.remove(digest);
        if (ranges != null) {
            ranges.forEach((fromKey, toKey) -> memoryBytes -= computeMemoryBytes(fromKey, toKey));
        }
    }

    /** Returns the least key that is greater than {@code key}. */
    public static byte[] getSuccessor(byte[] key) {
        return Arrays.copyOf(key, key.length + 1);
    }

    private void removeKey(NavigableMap<byte[], byte[]> ranges, byte[] key) {
        Map.Entry<byte[], byte[]> known = ranges.floorEntry(key);
        if (known != null && Arrays.compareUnsigned(key, known.getValue()) < 0) {
            removeRange(ranges, known);
            putRange(ranges, known.getKey(), key);
            putRange(ranges, getSuccessor(key), known.getValue());
        }
    }

    private void putRange(NavigableMap<byte[], byte[]> ranges, byte[] fromKey, byte[] toKey) {
        if (Arrays.compareUnsigned(fromKey, toKey) < 0) {
            ranges.put(fromKey, toKey);
            memoryBytes += computeMemoryBytes(fromKey, toKey);
        }
    }

    private void removeRange(NavigableMap<byte[], byte[]> ranges, Map.Entry<byte[], byte[]> range) {
        ranges.remove(range.getKey());
        memoryBytes -= computeMemoryBytes(range.getKey(), range.getValue());
    }

    private static long computeMemoryBytes(byte[] fromKey, byte[] toKey) {
        return (long) RANGE_OVERHEAD_BYTES + fromKey.length + toKey.length;
    }
}
