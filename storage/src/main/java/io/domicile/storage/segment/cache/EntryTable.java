package io.domicile.storage.segment.cache;

import static io.domicile.storage.segment.cache.CacheArena.LINE_BYTES;
import static io.domicile.storage.segment.cache.CacheArena.NO_POSITION;

import io.domicile.protocol.codec.Slice;
import io.domicile.storage.disk.WorkQueue;
import io.domicile.storage.segment.index.Customer;
import java.util.Objects;

/**
 * A lossy map from a customer, a kind and a key to a payload, in a {@link CacheArena}.
 *
 * <p>A bucket is one line of eight slots. A slot holds a tag from the hash, a size class, and the position of an entry.
 * An entry holds the digest (16 bytes), the position of the customer's previous entry (8), its capacity in lines (2), its
 * kind (2), the lengths of its key (2) and payload (2), the key and the payload. A lookup compares the whole digest and
 * key. An entry that has lost its slot is never found again, but erasure still reaches it through its customer's list.
 */
final class EntryTable {
    static final long NOT_FOUND = -1;

    /** What a payload holds. */
    enum Kind {
        RECORD(1),
        KEY_FILTER(2),
        NEWEST_RECORDS(3);

        /** Never 0, so a zeroed entry matches nothing. */
        private final short code;

        Kind(int code) {
            this.code = (short) code;
        }
    }

    private static final int DIGEST_LOW_OFFSET = 8;
    private static final int PREVIOUS_OFFSET = 16;
    private static final int LINE_COUNT_OFFSET = 24;
    private static final int KIND_OFFSET = 26;
    private static final int KEY_LENGTH_OFFSET = 28;
    private static final int PAYLOAD_LENGTH_OFFSET = 30;
    private static final int HEADER_BYTES = 32;

    /** At 1 GB/s of insertions, positions exceed this after four years. Nothing is then cached until a restart. */
    private static final int POSITION_BITS = 51;

    private static final long POSITION_MASK = (1L << POSITION_BITS) - 1;
    private static final int TAG_SHIFT = POSITION_BITS + 3;

    /** By size class: how many lines of the entry a lookup loads at once. */
    private static final int[] PREFETCH_LINE_COUNTS = {1, 3, 5, 9, 14, 18, 22, 32};

    private static final int MAX_PREFETCHED_LINES = 2048;
    private static final int MAX_PREFETCHED_FILTER_LINES = 14;

    /** Bounds the time of an erasure. A customer that needs more entries starts again with none. */
    private static final int MAX_ENTRIES_PER_CUSTOMER = 2048;

    private static final int CAPACITY_PER_TABLE_BYTE = 32;
    private static final int MAX_ENTRY_BYTES = 16 << 10;
    private static final long HASH_MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

    private final CacheArena arena;

    private final int bucketCount;
    private final Slice emptyKey = new Slice();

    private final long[] lineAddresses = new long[MAX_PREFETCHED_LINES];

    EntryTable(int capacityBytes, WorkQueue populationQueue) {
        bucketCount = Math.max(1, capacityBytes / CAPACITY_PER_TABLE_BYTE / LINE_BYTES);
        arena = new CacheArena(bucketCount * LINE_BYTES, capacityBytes - bucketCount * LINE_BYTES, populationQueue);
    }

    /** The kind changes only the tag, so a customer's entries without a key share a bucket. */
    static long computeHash(long digestLow, Kind kind, int keyHash) {
        return (digestLow + keyHash) * HASH_MULTIPLIER + ((long) kind.code << TAG_SHIFT);
    }

    /** Returns the limit on the sum of an entry's key and payload. */
    int getMaxContentBytes() {
        return Math.min(MAX_ENTRY_BYTES, arena.getBlockBytes()) - HEADER_BYTES;
    }

    /** Returns false if the customer has no entry, without a cache miss. */
    boolean mayHaveEntries(Customer customer) {
        return !arena.isEvicted(customer.getCacheEntries() & POSITION_MASK);
    }

    /** Returns a number of bytes that grows by the capacity with each lap of the ring. */
    long getLapBytes() {
        return arena.getLapPosition() * LINE_BYTES;
    }

    void limitSize(long limitBytes, long toleranceBytes) {
        arena.limitSize(limitBytes, toleranceBytes);
    }

    boolean hasUnusedCapacity() {
        return arena.hasUnusedCapacity();
    }

    CacheArena getArena() {
        return arena;
    }

    /** Returns {@link #NOT_FOUND}, or the address of an entry, which is valid until the next one is added or erased. */
    long findEntry(long digestHigh, long digestLow, Kind kind, Slice key, int keyHash) {
        long entry = findEntry(digestHigh, digestLow, kind, keyHash);
        return entry != NOT_FOUND && hasKey(entry, key) ? entry : NOT_FOUND;
    }

    /** Finds an entry of a kind that has no key. */
    long findEntry(long digestHigh, long digestLow, Kind kind) {
        return findEntry(digestHigh, digestLow, kind, 0);
    }

    private long findEntry(long digestHigh, long digestLow, Kind kind, int keyHash) {
        long position = readSlot(computeHash(digestLow, kind, keyHash)) & POSITION_MASK;
        if (arena.isEvicted(position)) {
            return NOT_FOUND;
        }
        long entry = arena.getAddress(position);
        boolean matches = arena.getLong(entry) == digestHigh
                && arena.getLong(entry + DIGEST_LOW_OFFSET) == digestLow
                && arena.getShort(entry + KIND_OFFSET) == kind.code;
        return matches ? entry : NOT_FOUND;
    }

    static long getPayloadAddress(long entry, int keyBytes) {
        return entry + HEADER_BYTES + keyBytes;
    }

    int getPayloadBytes(long entry) {
        return arena.getShort(entry + PAYLOAD_LENGTH_OFFSET);
    }

    /** Changes the length of a payload, or returns false if the entry is too small. */
    boolean tryResizePayload(long entry, int payloadBytes) {
        boolean fits = HEADER_BYTES + arena.getShort(entry + KEY_LENGTH_OFFSET) + payloadBytes
                <= arena.getShort(entry + LINE_COUNT_OFFSET) * LINE_BYTES;
        if (fits) {
            arena.putShort(entry + PAYLOAD_LENGTH_OFFSET, payloadBytes);
        }
        return fits;
    }

    /**
     * Returns an entry within {@link #getMaxContentBytes} whose payload the caller writes. If there is no space, it removes
     * the old entry and returns {@link #NOT_FOUND}.
     *
     * @param oldEntry the result of {@code findEntry} for the same customer, kind and key
     */
    long replaceEntry(long oldEntry, Customer customer, Kind kind, Slice key, int keyHash, int payloadBytes) {
        return oldEntry != NOT_FOUND && tryResizePayload(oldEntry, payloadBytes)
                ? oldEntry
                : addEntry(customer, kind, key, keyHash, payloadBytes);
    }

    /** Replaces or adds an entry of a kind that has no key. */
    void putEntry(Customer customer, Kind kind, byte[] payload, int payloadBytes) {
        long oldEntry = findEntry(customer.digestHigh, customer.digestLow, kind);
        long entry = replaceEntry(oldEntry, customer, kind, emptyKey, 0, payloadBytes);
        if (entry != NOT_FOUND) {
            arena.putBytes(getPayloadAddress(entry, 0), payload, 0, payloadBytes);
        }
    }

    /** Removes the entry with this hash, if there is one. */
    void removeEntry(Customer customer, Kind kind, int keyHash) {
        long slotAddress = findSlot(computeHash(customer.digestLow, kind, keyHash));
        if (slotAddress != NOT_FOUND) {
            arena.putLong(slotAddress, arena.getLong(slotAddress) & ~POSITION_MASK);
        }
    }

    /** Zeroes every entry that the customer has had, unless eviction has done so. */
    void eraseEntries(Customer customer) {
        for (long position = customer.getCacheEntries() & POSITION_MASK; !arena.isEvicted(position); ) {
            long entry = arena.getAddress(position);
            position = arena.getLong(entry + PREVIOUS_OFFSET);
            arena.zeroRange(entry, arena.getShort(entry + LINE_COUNT_OFFSET) * LINE_BYTES);
        }
        customer.setCacheEntries(NO_POSITION);
    }

    /** Takes the first step of the lookups of {@code hashes}. */
    void prefetchBuckets(long[] hashes, int hashCount) {
        for (int index = 0; index < hashCount; index++) {
            lineAddresses[index] = getBucketAddress(hashes[index]);
        }
        arena.prefetchAddresses(lineAddresses, hashCount);
    }

    /** Takes the second step. The first line of every entry comes before all others, so that the page walks overlap. */
    void prefetchEntries(long[] hashes, int hashCount) {
        long[] addresses = lineAddresses;
        int addressCount = hashCount;
        for (int index = 0; index < hashCount; index++) {
            long slot = readSlot(hashes[index]);
            addresses[index] = arena.getTableAddress();
            if (!arena.isEvicted(slot & POSITION_MASK)) {
                long entry = arena.getAddress(slot & POSITION_MASK);
                int sizeClass = (int) (slot >>> POSITION_BITS) & (PREFETCH_LINE_COUNTS.length - 1);
                long lineCount = Math.min(PREFETCH_LINE_COUNTS[sizeClass], addresses.length - addressCount);
                long endAddress = Math.min(entry + lineCount * LINE_BYTES, arena.getPopulatedEndAddress());
                addresses[index] = entry;
                for (long address = entry + LINE_BYTES; address < endAddress; address += LINE_BYTES) {
                    addresses[addressCount++] = address;
                }
            }
        }
        arena.prefetchAddresses(addresses, addressCount);
    }

    /** Returns the slot with the hash's tag, or 0. */
    private long readSlot(long hash) {
        long slotAddress = findSlot(hash);
        return slotAddress == NOT_FOUND ? 0 : arena.getLong(slotAddress);
    }

    /** An entry consists of whole words, so the last word of its key is readable. */
    private boolean hasKey(long entry, Slice key) {
        int keyBytes = key.getLength();
        if (arena.getShort(entry + KEY_LENGTH_OFFSET) != keyBytes) {
            return false;
        }
        long difference = 0;
        for (int index = 0; index < keyBytes; index += Long.BYTES) {
            difference |= Slice.truncateWord(arena.getLong(entry + HEADER_BYTES + index), keyBytes - index)
                    ^ key.getWord(index);
        }
        return difference == 0;
    }

    private long addEntry(Customer customer, Kind kind, Slice key, int keyHash, int payloadBytes) {
        int contentBytes = Objects.checkIndex(key.getLength() + payloadBytes, getMaxContentBytes() + 1);
        int lineCount = Math.ceilDiv(HEADER_BYTES + contentBytes, LINE_BYTES);
        long position = arena.allocateLines(lineCount);
        if (position == NO_POSITION || position > POSITION_MASK) {
            removeEntry(customer, kind, keyHash);
            return NOT_FOUND;
        }
        long entry = arena.getAddress(position);
        arena.putLong(entry, customer.digestHigh);
        arena.putLong(entry + DIGEST_LOW_OFFSET, customer.digestLow);
        arena.putShort(entry + LINE_COUNT_OFFSET, lineCount);
        arena.putShort(entry + KIND_OFFSET, kind.code);
        arena.putShort(entry + KEY_LENGTH_OFFSET, key.getLength());
        arena.putShort(entry + PAYLOAD_LENGTH_OFFSET, payloadBytes);
        arena.putBytes(entry + HEADER_BYTES, key.getArray(), key.getOffset(), key.getLength());
        linkEntry(customer, position);
        // A lookup reads only a few words of a large filter.
        boolean isSparse = kind == Kind.KEY_FILTER && lineCount > MAX_PREFETCHED_FILTER_LINES;
        putSlot(computeHash(customer.digestLow, kind, keyHash), position, isSparse ? 1 : lineCount);
        return entry;
    }

    private void linkEntry(Customer customer, long position) {
        if (customer.getCacheEntries() >>> POSITION_BITS == MAX_ENTRIES_PER_CUSTOMER || !mayHaveEntries(customer)) {
            eraseEntries(customer);
        }
        long entryCount = (customer.getCacheEntries() >>> POSITION_BITS) + 1;
        arena.putLong(arena.getAddress(position) + PREVIOUS_OFFSET, customer.getCacheEntries() & POSITION_MASK);
        customer.setCacheEntries((entryCount << POSITION_BITS) | position);
    }

    /** Replaces the slot with the same tag, so that a lookup needs only the first, or else the oldest slot. */
    private void putSlot(long hash, long position, int lineCount) {
        long slotAddress = findSlot(hash);
        long sizeClass = 0;
        while (sizeClass < PREFETCH_LINE_COUNTS.length - 1 && PREFETCH_LINE_COUNTS[(int) sizeClass] < lineCount) {
            sizeClass++;
        }
        arena.putLong(
                slotAddress != NOT_FOUND ? slotAddress : findOldestSlot(getBucketAddress(hash)),
                (hash >>> TAG_SHIFT << TAG_SHIFT) | (sizeClass << POSITION_BITS) | position);
    }

    private long findSlot(long hash) {
        long bucket = getBucketAddress(hash);
        for (long address = bucket; address != bucket + LINE_BYTES; address += Long.BYTES) {
            if ((arena.getLong(address) ^ hash) >>> TAG_SHIFT == 0) {
                return address;
            }
        }
        return NOT_FOUND;
    }

    private long findOldestSlot(long bucket) {
        long oldestAddress = bucket;
        for (long address = bucket + Long.BYTES; address != bucket + LINE_BYTES; address += Long.BYTES) {
            if ((arena.getLong(address) & POSITION_MASK) < (arena.getLong(oldestAddress) & POSITION_MASK)) {
                oldestAddress = address;
            }
        }
        return oldestAddress;
    }

    /** Uses the 32 bits below the tag. */
    private long getBucketAddress(long hash) {
        long bits = Integer.toUnsignedLong((int) (hash >>> (TAG_SHIFT - Integer.SIZE)));
        return arena.getTableAddress() + ((bits * bucketCount) >>> Integer.SIZE) * LINE_BYTES;
    }
}
