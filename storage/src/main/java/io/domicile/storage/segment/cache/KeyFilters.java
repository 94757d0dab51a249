package io.domicile.storage.segment.cache;

import io.domicile.protocol.codec.Slice;
import io.domicile.storage.segment.cache.EntryTable.Kind;
import io.domicile.storage.segment.format.BloomFilter;
import io.domicile.storage.segment.format.Bytes;
import io.domicile.storage.segment.format.Extent;
import io.domicile.storage.segment.index.Customer;
import it.unimi.dsi.fastutil.ints.IntList;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One cache entry per customer that covers its keys, so the lookup of an absent key opens no run and sorts no change. It
 * has a Bloom filter of the keys that were unsaved when it was built, to which each mutation adds, and for a small
 * customer copies of the filters of its extents. Checkpoints and merges add no key, so they do not invalidate it.
 *
 * <p>The payload is the number of keys that can still be added (4 bytes), the number of words of the first filter (2), the
 * number of copies or -1 (2), the words, and each copy after its length (4). A key sets bits of only one word.
 */
public final class KeyFilters {
    /** What a filter says about a key. */
    public enum Result {
        ABSENT,
        /** Only the customer's runs can have the key. */
        UNCHANGED,
        MAY_EXIST,
        NO_FILTER
    }

    private static final int WORD_COUNT_OFFSET = 4;
    private static final int COPY_COUNT_OFFSET = 6;
    private static final int WORDS_OFFSET = 8;
    private static final int WITHOUT_COPIES = -1;

    /** These two give a full filter about 0.5% false positives. */
    private static final int KEYS_PER_WORD = 4;

    private static final int BITS_PER_KEY = 5;
    private static final int BIT_INDEX_BITS = 6;
    private static final long HASH_MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

    private static final int MIN_SPARE_KEYS = 48;
    private static final int MAX_COPIED_BYTES = 4 << 10;

    private final CRC32C checksum = new CRC32C();
    private final EntryTable table;
    private final CacheArena arena;

    KeyFilters(EntryTable table) {
        this.table = table;
        arena = table.getArena();
    }

    public Result testKey(long digestHigh, long digestLow, Slice key, int keyHash) {
        long filter = findFilter(digestHigh, digestLow);
        if (filter == EntryTable.NOT_FOUND) {
            return Result.NO_FILTER;
        }
        if ((selectBits(keyHash) & ~arena.getLong(selectWord(filter, keyHash))) == 0) {
            return Result.MAY_EXIST;
        }
        int copyCount = arena.getShort(filter + COPY_COUNT_OFFSET);
        long address = filter + WORDS_OFFSET + (long) arena.getShort(filter + WORD_COUNT_OFFSET) * Long.BYTES;
        int keyChecksum = Bytes.computeChecksum(checksum, key.getArray(), key.getOffset(), key.getEndOffset());
        for (int index = 0; index < copyCount; index++) {
            int copyBytes = arena.getInt(address);
            int copyOffset = (int) (address - arena.getTableAddress()) + Integer.BYTES;
            if (BloomFilter.mayContainKey(arena.getBytes(), copyOffset, copyBytes, keyChecksum)) {
                return Result.MAY_EXIST;
            }
            address += Integer.BYTES + copyBytes;
        }
        return copyCount == WITHOUT_COPIES ? Result.UNCHANGED : Result.ABSENT;
    }

    /**
     * Caches a customer's filter.
     *
     * @param extents all extents of the customer, or null if the filter cannot cover them
     */
    public void putFilter(Customer customer, IntList unsavedKeyHashes, @Nullable List<Extent> extents) {
        int maxBytes = table.getMaxContentBytes() - WORDS_OFFSET;
        int copiedBytes = 0;
        for (Extent extent : extents == null ? List.<Extent>of() : extents) {
            copiedBytes += Integer.BYTES + extent.getFilterBytes();
        }
        if (copiedBytes > Math.min(MAX_COPIED_BYTES, maxBytes / 2)) {
            putFilter(customer, unsavedKeyHashes, null);
            return;
        }
        int keyCapacity = 2 * unsavedKeyHashes.size() + MIN_SPARE_KEYS + copiedBytes / 2;
        int wordCount = Math.min(keyCapacity / KEYS_PER_WORD, (maxBytes - copiedBytes) / Long.BYTES);
        byte[] payload = new byte[WORDS_OFFSET + wordCount * Long.BYTES + copiedBytes];
        ByteBuffer output = ByteBuffer.wrap(payload).order(ByteOrder.LITTLE_ENDIAN);
        output.putInt(keyCapacity).putShort((short) wordCount).putShort((short)
                (extents == null ? WITHOUT_COPIES : extents.size()));
        output.position(payload.length - copiedBytes);
        for (Extent extent : extents == null ? List.<Extent>of() : extents) {
            extent.copyFilter(output.putInt(extent.getFilterBytes()));
        }
        table.putEntry(customer, Kind.KEY_FILTER, payload, payload.length);
        long filter = findFilter(customer.digestHigh, customer.digestLow);
        for (int index = 0; filter != EntryTable.NOT_FOUND && index < unsavedKeyHashes.size(); index++) {
            setBits(filter, unsavedKeyHashes.getInt(index));
        }
    }

    /** Removes a filter that has too many keys, so that the next lookup builds a more selective one. */
    void addKey(Customer customer, int keyHash) {
        long filter = findFilter(customer.digestHigh, customer.digestLow);
        if (filter != EntryTable.NOT_FOUND && setBits(filter, keyHash) < 0) {
            table.removeEntry(customer, Kind.KEY_FILTER, 0);
        }
    }

    /** Returns the address of the payload, or {@link EntryTable#NOT_FOUND}. */
    private long findFilter(long digestHigh, long digestLow) {
        long entry = table.findEntry(digestHigh, digestLow, Kind.KEY_FILTER);
        return entry == EntryTable.NOT_FOUND ? entry : EntryTable.getPayloadAddress(entry, 0);
    }

    /** Returns the number of keys that can still be added. */
    private int setBits(long filter, int keyHash) {
        long wordAddress = selectWord(filter, keyHash);
        long word = arena.getLong(wordAddress);
        long newWord = word | selectBits(keyHash);
        int spareKeyCount = arena.getInt(filter) - (newWord == word ? 0 : 1);
        arena.putLong(wordAddress, newWord);
        arena.putInt(filter, spareKeyCount);
        return spareKeyCount;
    }

    private long selectWord(long filter, int keyHash) {
        long index = (Integer.toUnsignedLong(keyHash) * arena.getShort(filter + WORD_COUNT_OFFSET)) >>> Integer.SIZE;
        return filter + WORDS_OFFSET + index * Long.BYTES;
    }

    /** A shift uses the lowest six bits of its distance. */
    private static long selectBits(int keyHash) {
        long hash = keyHash * HASH_MULTIPLIER;
        long bits = 0;
        for (int count = 1; count <= BITS_PER_KEY; count++) {
            bits |= 1L << (int) (hash >>> (Long.SIZE - count * BIT_INDEX_BITS));
        }
        return bits;
    }
}
