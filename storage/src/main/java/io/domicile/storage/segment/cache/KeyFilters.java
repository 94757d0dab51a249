package io.domicile.storage.segment.cache;

import io.domicile.protocol.codec.Slice;
import io.domicile.storage.segment.cache.EntryTable.Kind;
import io.domicile.storage.segment.format.BloomFilter;
import io.domicile.storage.segment.format.Bytes;
import io.domicile.storage.segment.format.Extent;
import io.domicile.storage.segment.index.Customer;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One cache entry per customer that covers all its keys, so the lookup of an absent key opens no run. It has copies of the
 * Bloom filters of the extents that existed when it was built, and one filter for all other keys, to which each mutation
 * adds. Checkpoints and merges add no key, so they do not invalidate it.
 *
 * <p>The payload is the number of keys that can still be added (4 bytes), then each filter after its length (4).
 */
public final class KeyFilters {
    /** What a filter says about a key. */
    public enum Result {
        ABSENT,
        MAY_EXIST,
        NO_FILTER
    }

    /** A lookup copies the payload. For a larger customer, the filters of its runs cost fewer cache misses. */
    private static final int MAX_PAYLOAD_BYTES = 2 << 10;

    private static final int MIN_SPARE_KEYS = 48;
    private static final int FIRST_LENGTH_OFFSET = Integer.BYTES;
    private static final int FIRST_FILTER_OFFSET = 2 * Integer.BYTES;

    private final EntryTable table;
    private final Slice emptyKey = new Slice();

    /** A copy of the payload of {@link #loadedCustomer}. A write looks up several keys. */
    private final byte[] payload;

    private int payloadBytes;
    private @Nullable Customer loadedCustomer;

    KeyFilters(EntryTable table) {
        this.table = table;
        payload = new byte[Math.min(MAX_PAYLOAD_BYTES, table.getMaxContentBytes())];
    }

    public Result testKey(Customer customer, int keyHash) {
        if (!tryLoadFilter(customer)) {
            return Result.NO_FILTER;
        }
        return mayContainKey(keyHash) ? Result.MAY_EXIST : Result.ABSENT;
    }

    /** Returns whether {@link #putFilter} would accept these extents with {@code otherKeyCount} other keys. */
    public boolean fitsFilter(List<Extent> extents, int otherKeyCount) {
        int byteCount = FIRST_FILTER_OFFSET + BloomFilter.computeSizeBytes(computeKeyCapacity(otherKeyCount));
        for (Extent extent : extents) {
            byteCount += Integer.BYTES + extent.getFilterBytes();
        }
        return byteCount <= payload.length;
    }

    /** Caches the filter of a customer whose keys are all in {@code extents} or {@code otherKeyHashes}, if it fits. */
    public void putFilter(Customer customer, List<Extent> extents, IntList otherKeyHashes) {
        if (!fitsFilter(extents, otherKeyHashes.size())) {
            return;
        }
        int keyCapacity = computeKeyCapacity(otherKeyHashes.size());
        int filterBytes = BloomFilter.computeSizeBytes(keyCapacity);
        payloadBytes = FIRST_FILTER_OFFSET + filterBytes;
        Arrays.fill(payload, 0, payloadBytes, (byte) 0);
        Bytes.putInt(payload, 0, keyCapacity);
        Bytes.putInt(payload, FIRST_LENGTH_OFFSET, filterBytes);
        otherKeyHashes.forEach((int keyHash) -> addKey(keyHash));
        for (Extent extent : extents) {
            Bytes.putInt(payload, payloadBytes, extent.getFilterBytes());
            extent.copyFilter(payload, payloadBytes + Integer.BYTES);
            payloadBytes += Integer.BYTES + extent.getFilterBytes();
        }
        storeFilter(customer);
    }

    /** Starts an update, which {@link #storeFilter} ends, or returns false if the customer has no filter. */
    boolean tryLoadFilter(Customer customer) {
        if (!customer.equals(loadedCustomer)) {
            payloadBytes = table.readPayload(customer, Kind.KEY_FILTER, emptyKey, 0, payload);
            loadedCustomer = payloadBytes == EntryTable.NOT_FOUND ? null : customer;
        }
        return loadedCustomer != null;
    }

    void addKey(int keyHash) {
        if (!mayContainKey(keyHash)) {
            BloomFilter.addKey(payload, FIRST_FILTER_OFFSET, Bytes.getInt(payload, FIRST_LENGTH_OFFSET), keyHash);
            Bytes.putInt(payload, 0, Bytes.getInt(payload, 0) - 1);
        }
    }

    /** Removes a filter that has too many keys, so that the next lookup builds a more selective one. */
    void storeFilter(Customer customer) {
        loadedCustomer = null;
        if (Bytes.getInt(payload, 0) < 0) {
            table.removeEntry(customer, Kind.KEY_FILTER, 0);
        } else {
            table.putEntry(customer, Kind.KEY_FILTER, emptyKey, 0, payload, payloadBytes);
        }
    }

    /** The copy can outlive its entry, so it must be dropped when any customer changes. */
    void unloadFilter() {
        loadedCustomer = null;
    }

    void zeroBuffer() {
        unloadFilter();
        Arrays.fill(payload, (byte) 0);
    }

    private static int computeKeyCapacity(int keyCount) {
        return 2 * keyCount + MIN_SPARE_KEYS;
    }

    private boolean mayContainKey(int keyHash) {
        for (int offset = FIRST_LENGTH_OFFSET; offset < payloadBytes; ) {
            int filterBytes = Bytes.getInt(payload, offset);
            if (BloomFilter.mayContainKey(payload, offset + Integer.BYTES, filterBytes, keyHash)) {
                return true;
            }
            offset += Integer.BYTES + filterBytes;
        }
        return false;
    }
}
