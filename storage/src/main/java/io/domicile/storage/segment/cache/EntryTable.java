package io.domicile.storage.segment.cache;

import static io.domicile.storage.segment.cache.CacheArena.LINE_BYTES;
import static io.domicile.storage.segment.cache.CacheArena.NO_POSITION;

import io.domicile.protocol.codec.Slice;
import io.domicile.storage.disk.WorkQueue;
import io.domicile.storage.segment.index.Customer;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * A lossy map from a customer, a kind and a key to a payload, in a {@link CacheArena}.
 *
 * <p>A bucket is one line of eight slots. A slot holds a tag from the hash, a size class, and the position of an entry.
 * An entry holds the digest (16 bytes), the position of the customer's previous entry (8), its capacity in lines (2), its
 * kind (2), the lengths of its key (2) and payload (2), the key and the payload. A lookup compares the whole digest and
 * key. An entry that has lost its slot is never found again, but erasure still reaches it through its customer's list.
 */
final class EntryTable {
    static final int NOT_FOUND = -1;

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
    private final ByteBuffer bytes;
    private final int bucketCount;
    private final CRC32C checksum = new CRC32C();
    private final int[] prefetchOffsets = new int[MAX_PREFETCHED_LINES];

    EntryTable(int capacityBytes, WorkQueue populationQueue) {
        bucketCount = Math.max(1, capacityBytes / CAPACITY_PER_TABLE_BYTE / LINE_BYTES);
        arena = new CacheArena(bucketCount * LINE_BYTES, capacityBytes - bucketCount * LINE_BYTES, populationQueue);
        bytes = arena.getBytes();
    }

    /** The kind changes only the tag, so a customer's entries without a key share a bucket. */
    static long computeHash(long digestLow, Kind kind, int keyHash) {
        return (digestLow + keyHash) * HASH_MULTIPLIER + ((long) kind.code << TAG_SHIFT);
    }

    /** Returns the hash that the Bloom filters of extents use too. */
    int hashKey(Slice key) {
        checksum.update(key.getArray(), key.getOffset(), key.getLength());
        int keyHash = (int) checksum.getValue();
        checksum.reset();
        return keyHash;
    }

    /** Returns the limit on the sum of an entry's key and payload. */
    int getMaxContentBytes() {
        return Math.min(MAX_ENTRY_BYTES, arena.getBlockBytes()) - HEADER_BYTES;
    }

    /** Returns false if the customer has no entry, without a cache miss. */
    boolean mayHaveEntries(Customer customer) {
        return !arena.isEvicted(customer.getCacheEntries() & POSITION_MASK);
    }

    /** Copies a payload to {@code target}, and returns its length or {@link #NOT_FOUND}. */
    int readPayload(long digestHigh, long digestLow, Kind kind, Slice key, int keyHash, byte[] target) {
        int offset = findEntry(digestHigh, digestLow, kind, key, keyHash);
        if (offset == NOT_FOUND) {
            return NOT_FOUND;
        }
        int payloadBytes = bytes.getShort(offset + PAYLOAD_LENGTH_OFFSET);
        bytes.get(offset + HEADER_BYTES + key.getLength(), target, 0, payloadBytes);
        return payloadBytes;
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

    ByteBuffer getBytes() {
        return bytes;
    }

    /** Returns {@link #NOT_FOUND}, or a payload's offset in {@link #getBytes} until the next entry is added or erased. */
    int findPayload(long digestHigh, long digestLow, Kind kind, Slice key, int keyHash) {
        int offset = findEntry(digestHigh, digestLow, kind, key, keyHash);
        return offset == NOT_FOUND ? NOT_FOUND : offset + HEADER_BYTES + key.getLength();
    }

    /** Replaces or adds an entry within {@link #getMaxContentBytes}. If there is no space, it removes the old one. */
    void putEntry(Customer customer, Kind kind, Slice key, int keyHash, byte[] payload, int payloadBytes) {
        int lineCount = Math.ceilDiv(HEADER_BYTES + key.getLength() + payloadBytes, LINE_BYTES);
        int offset = findEntry(customer.digestHigh, customer.digestLow, kind, key, keyHash);
        if (offset == NOT_FOUND || bytes.getShort(offset + LINE_COUNT_OFFSET) < lineCount) {
            long position = arena.allocateLines(lineCount);
            if (position == NO_POSITION || position > POSITION_MASK) {
                removeEntry(customer, kind, keyHash);
                return;
            }
            offset = arena.getOffset(position);
            writeHeader(offset, customer, kind, key, lineCount);
            linkEntry(customer, position);
            // A lookup reads only a few words of a large filter.
            boolean isSparse = kind == Kind.KEY_FILTER && lineCount > MAX_PREFETCHED_FILTER_LINES;
            putSlot(computeHash(customer.digestLow, kind, keyHash), position, isSparse ? 1 : lineCount);
        }
        bytes.putShort(offset + PAYLOAD_LENGTH_OFFSET, (short) payloadBytes);
        bytes.put(offset + HEADER_BYTES + key.getLength(), payload, 0, payloadBytes);
    }

    /** Removes the entry with this hash, if there is one. */
    void removeEntry(Customer customer, Kind kind, int keyHash) {
        int slotOffset = findSlot(computeHash(customer.digestLow, kind, keyHash));
        if (slotOffset != NOT_FOUND) {
            bytes.putLong(slotOffset, bytes.getLong(slotOffset) & ~POSITION_MASK);
        }
    }

    /** Zeroes every entry that the customer has had, unless eviction has done so. */
    void eraseEntries(Customer customer) {
        for (long position = customer.getCacheEntries() & POSITION_MASK; !arena.isEvicted(position); ) {
            int offset = arena.getOffset(position);
            position = bytes.getLong(offset + PREVIOUS_OFFSET);
            arena.zeroRange(offset, bytes.getShort(offset + LINE_COUNT_OFFSET) * LINE_BYTES);
        }
        customer.setCacheEntries(NO_POSITION);
    }

    /** Takes the first step of the lookups of {@code hashes}, and returns a value that depends on its loads. */
    long prefetchBuckets(long[] hashes, int hashCount) {
        for (int index = 0; index < hashCount; index++) {
            prefetchOffsets[index] = getBucketOffset(hashes[index]);
        }
        return arena.prefetchLines(prefetchOffsets, hashCount);
    }

    /** Takes the second step. The first line of every entry comes before all others, so that the page walks overlap. */
    long prefetchEntries(long[] hashes, int hashCount) {
        int offsetCount = hashCount;
        for (int index = 0; index < hashCount; index++) {
            long slot = readSlot(hashes[index]);
            prefetchOffsets[index] = 0;
            if (!arena.isEvicted(slot & POSITION_MASK)) {
                int offset = arena.getOffset(slot & POSITION_MASK);
                int sizeClass = (int) (slot >>> POSITION_BITS) & (PREFETCH_LINE_COUNTS.length - 1);
                int lineCount = Math.min(PREFETCH_LINE_COUNTS[sizeClass], arena.countPopulatedLines(offset));
                prefetchOffsets[index] = offset;
                for (int line = 1; line < lineCount && offsetCount < prefetchOffsets.length; line++) {
                    prefetchOffsets[offsetCount++] = offset + line * LINE_BYTES;
                }
            }
        }
        return arena.prefetchLines(prefetchOffsets, offsetCount);
    }

    /** Returns the slot with the hash's tag, or 0. */
    private long readSlot(long hash) {
        int slotOffset = findSlot(hash);
        return slotOffset == NOT_FOUND ? 0 : bytes.getLong(slotOffset);
    }

    private int findEntry(long digestHigh, long digestLow, Kind kind, Slice key, int keyHash) {
        long position = readSlot(computeHash(digestLow, kind, keyHash)) & POSITION_MASK;
        if (arena.isEvicted(position)) {
            return NOT_FOUND;
        }
        int offset = arena.getOffset(position);
        boolean matches = bytes.getLong(offset) == digestHigh
                && bytes.getLong(offset + DIGEST_LOW_OFFSET) == digestLow
                && bytes.getShort(offset + KIND_OFFSET) == kind.code
                && bytes.getShort(offset + KEY_LENGTH_OFFSET) == key.getLength();
        for (int index = 0; matches && index < key.getLength(); index++) {
            matches = bytes.get(offset + HEADER_BYTES + index) == key.getByte(index);
        }
        return matches ? offset : NOT_FOUND;
    }

    private void writeHeader(int offset, Customer customer, Kind kind, Slice key, int lineCount) {
        bytes.putLong(offset, customer.digestHigh)
                .putLong(offset + DIGEST_LOW_OFFSET, customer.digestLow)
                .putShort(offset + LINE_COUNT_OFFSET, (short) lineCount)
                .putShort(offset + KIND_OFFSET, kind.code)
                .putShort(offset + KEY_LENGTH_OFFSET, (short) key.getLength())
                .put(offset + HEADER_BYTES, key.getArray(), key.getOffset(), key.getLength());
    }

    private void linkEntry(Customer customer, long position) {
        if (customer.getCacheEntries() >>> POSITION_BITS == MAX_ENTRIES_PER_CUSTOMER || !mayHaveEntries(customer)) {
            eraseEntries(customer);
        }
        long entryCount = (customer.getCacheEntries() >>> POSITION_BITS) + 1;
        bytes.putLong(arena.getOffset(position) + PREVIOUS_OFFSET, customer.getCacheEntries() & POSITION_MASK);
        customer.setCacheEntries((entryCount << POSITION_BITS) | position);
    }

    /** Replaces the slot with the same tag, so that a lookup needs only the first, or else the oldest slot. */
    private void putSlot(long hash, long position, int lineCount) {
        int slotOffset = findSlot(hash);
        long sizeClass = 0;
        while (sizeClass < PREFETCH_LINE_COUNTS.length - 1 && PREFETCH_LINE_COUNTS[(int) sizeClass] < lineCount) {
            sizeClass++;
        }
        bytes.putLong(
                slotOffset != NOT_FOUND ? slotOffset : findOldestSlot(getBucketOffset(hash)),
                (hash >>> TAG_SHIFT << TAG_SHIFT) | (sizeClass << POSITION_BITS) | position);
    }

    private int findSlot(long hash) {
        int bucketOffset = getBucketOffset(hash);
        for (int offset = 0; offset < LINE_BYTES; offset += Long.BYTES) {
            if ((bytes.getLong(bucketOffset + offset) ^ hash) >>> TAG_SHIFT == 0) {
                return bucketOffset + offset;
            }
        }
        return NOT_FOUND;
    }

    private int findOldestSlot(int bucketOffset) {
        int oldestOffset = bucketOffset;
        for (int offset = bucketOffset + Long.BYTES; offset < bucketOffset + LINE_BYTES; offset += Long.BYTES) {
            if ((bytes.getLong(offset) & POSITION_MASK) < (bytes.getLong(oldestOffset) & POSITION_MASK)) {
                oldestOffset = offset;
            }
        }
        return oldestOffset;
    }

    /** Uses the 32 bits below the tag. */
    private int getBucketOffset(long hash) {
        long bits = Integer.toUnsignedLong((int) (hash >>> (TAG_SHIFT - Integer.SIZE)));
        return (int) ((bits * bucketCount) >>> Integer.SIZE) * LINE_BYTES;
    }
}
