package io.domicile.core.raft;

import io.domicile.protocol.codec.Slice;
import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * Encoded entries by index, without an object per entry: those after {@link #getBaseIndex}, up to {@link #getLastIndex}.
 * One arena holds their bytes, and another a row of fields for each. Growth copies neither.
 *
 * <p>Each entry links to the previous one in the hash bucket of its owner key. A chain ends at the base, so removing old
 * entries does not touch it. When a bucket is split, both halves continue its chain.
 */
final class EntryRing {
    static final int ROW_BYTES = 64;

    private static final int MIN_BUCKET_COUNT = 16;
    private static final int MAX_ENTRIES_PER_BUCKET = 16;

    /** A split and a truncation visit every bucket. A backlog of 5 M entries then has chains of about 150. */
    private static final int MAX_BUCKET_COUNT = 1 << 15;

    /** Shrinking the buckets visits every entry, so it waits until this few remain. */
    private static final int MAX_RELINKED_ENTRY_COUNT = 1_024;

    // The offsets of the fields in a row. END_OFFSET is the total size, as appended, of this and all earlier entries.
    private static final int TERM = 0;
    private static final int END_OFFSET = 8;
    private static final int ADDRESS = 16;
    private static final int SIZE_BYTES = 24;
    private static final int OWNER_KEY = 32;
    private static final int PREVIOUS_INDEX = 40;

    private final EntryArena payloads = new EntryArena();
    private final EntryArena rows = new EntryArena();
    private long[] lastIndexesByBucket = new long[MIN_BUCKET_COUNT];
    private long baseIndex;
    private long baseOffset;
    private long lastIndex;
    private long lastRow;

    // Copies from the newest rows, which spare most calls the cache misses of reading one.
    private long lastEndOffset;
    private long lastTerm;

    /** The entries from this index on have {@link #lastTerm}. */
    private long lastTermIndex = Long.MAX_VALUE;

    long getBaseIndex() {
        return baseIndex;
    }

    long getLastIndex() {
        return lastIndex;
    }

    long getTerm(long index) {
        return index >= lastTermIndex && index > baseIndex && index <= lastIndex ? lastTerm : readField(index, TERM);
    }

    long getOwnerKey(long index) {
        return readField(index, OWNER_KEY);
    }

    long getEndOffset(long index) {
        if (index == lastIndex) {
            return lastEndOffset;
        }
        return index <= baseIndex ? baseOffset : readField(index, END_OFFSET);
    }

    Slice readEntry(long index, Slice target) {
        return payloads.viewBytes(readField(index, ADDRESS), (int) readField(index, SIZE_BYTES), target);
    }

    void appendEntry(LogEntry entry) {
        if (lastIndex - baseIndex > (long) MAX_ENTRIES_PER_BUCKET * lastIndexesByBucket.length
                && lastIndexesByBucket.length < MAX_BUCKET_COUNT) {
            splitBuckets();
        }
        int sizeBytes = entry.getSizeBytes();
        lastEndOffset += sizeBytes;
        long address = payloads.allocateBytes(sizeBytes);
        payloads.writeEntry(address, entry);
        lastRow = rows.allocateBytes(ROW_BYTES);
        lastIndex++;
        if (entry.getTerm() != lastTerm || lastTermIndex > lastIndex) {
            lastTerm = entry.getTerm();
            lastTermIndex = lastIndex;
        }
        long ownerKey = entry.getOwnerKey();
        int bucket = getBucket(ownerKey);
        byte[] chunk = rows.getChunk(lastRow);
        EntryArena.writeLong(chunk, lastRow + TERM, lastTerm);
        EntryArena.writeLong(chunk, lastRow + END_OFFSET, lastEndOffset);
        EntryArena.writeLong(chunk, lastRow + ADDRESS, address);
        EntryArena.writeLong(chunk, lastRow + SIZE_BYTES, sizeBytes);
        EntryArena.writeLong(chunk, lastRow + OWNER_KEY, ownerKey);
        EntryArena.writeLong(chunk, lastRow + PREVIOUS_INDEX, lastIndexesByBucket[bucket]);
        lastIndexesByBucket[bucket] = lastIndex;
    }

    /** Overwrites the bytes at {@code index} with {@code replacement}, which is not longer, and the rest with zeros. */
    void replaceEntry(long index, LogEntry replacement) {
        Slice bytes = readEntry(index, new Slice());
        Arrays.fill(bytes.getArray(), bytes.getOffset() + replacement.getSizeBytes(), bytes.getEndOffset(), (byte) 0);
        payloads.writeEntry(readField(index, ADDRESS), replacement);
        EntryArena.writeLong(rows.getChunk(getRow(index)), getRow(index) + SIZE_BYTES, replacement.getSizeBytes());
    }

    /** Visits the index of each entry that has {@code ownerKey}, newest first. */
    void forEachIndex(long ownerKey, LongConsumer visitor) {
        long index = lastIndexesByBucket[getBucket(ownerKey)];
        while (index > baseIndex) {
            if (readField(index, OWNER_KEY) == ownerKey) {
                visitor.accept(index);
            }
            index = readField(index, PREVIOUS_INDEX);
        }
    }

    /** Returns whether an entry after {@code afterIndex}, which is at least the base, has {@code ownerKey}. */
    boolean hasEntryAfter(long afterIndex, long ownerKey) {
        long index = lastIndexesByBucket[getBucket(ownerKey)];
        while (index > afterIndex && readField(index, OWNER_KEY) != ownerKey) {
            index = readField(index, PREVIOUS_INDEX);
        }
        return index > afterIndex;
    }

    void removeFrom(long index) {
        for (int bucket = 0; bucket < lastIndexesByBucket.length; bucket++) {
            while (lastIndexesByBucket[bucket] >= index) {
                lastIndexesByBucket[bucket] = readField(lastIndexesByBucket[bucket], PREVIOUS_INDEX);
            }
        }
        long row = getRow(index);
        lastEndOffset = getEndOffset(index - 1);
        lastTermIndex = Long.MAX_VALUE;
        payloads.removeFrom(readField(index, ADDRESS));
        rows.removeFrom(row);
        lastRow = row - ROW_BYTES;
        lastIndex = index - 1;
    }

    /** Makes {@code index}, which is at least the base, the base. */
    void removeThrough(long index) {
        baseOffset = getEndOffset(index);
        if (index == lastIndex) {
            payloads.removeAll();
            rows.removeAll();
        } else {
            payloads.removeBefore(readField(index + 1, ADDRESS));
            rows.removeBefore(getRow(index + 1));
        }
        boolean isSparse = lastIndexesByBucket.length > Math.max(MIN_BUCKET_COUNT, 4 * (lastIndex - baseIndex));
        baseIndex = index;
        if (isSparse && lastIndex - baseIndex <= MAX_RELINKED_ENTRY_COUNT) {
            rebuildBuckets(Math.max(MIN_BUCKET_COUNT, (int) Long.highestOneBit(lastIndex - baseIndex)));
        }
    }

    /** Removes all entries, and makes {@code index} the base. */
    void resetBase(long index) {
        removeThrough(lastIndex);
        baseIndex = index;
        lastTermIndex = Long.MAX_VALUE;
        lastIndex = index;
        rebuildBuckets(MIN_BUCKET_COUNT);
    }

    private void splitBuckets() {
        int bucketCount = lastIndexesByBucket.length;
        lastIndexesByBucket = Arrays.copyOf(lastIndexesByBucket, 2 * bucketCount);
        System.arraycopy(lastIndexesByBucket, 0, lastIndexesByBucket, bucketCount, bucketCount);
    }

    private void rebuildBuckets(int bucketCount) {
        lastIndexesByBucket = new long[bucketCount];
        for (long index = baseIndex + 1; index <= lastIndex; index++) {
            int bucket = getBucket(readField(index, OWNER_KEY));
            EntryArena.writeLong(
                    rows.getChunk(getRow(index)), getRow(index) + PREVIOUS_INDEX, lastIndexesByBucket[bucket]);
            lastIndexesByBucket[bucket] = index;
        }
    }

    private int getBucket(long ownerKey) {
        return Long.hashCode(ownerKey) & (lastIndexesByBucket.length - 1);
    }

    private long readField(long index, int fieldOffset) {
        return rows.readLong(getRow(index) + fieldOffset);
    }

    /** Returns the address of the entry's row. Rows are adjacent, because their size divides that of a chunk. */
    private long getRow(long index) {
        if (index <= baseIndex || index > lastIndex) {
            throw new IllegalStateException("index " + index + " is outside (" + baseIndex + ", " + lastIndex + "]");
        }
        return lastRow - (lastIndex - index) * ROW_BYTES;
    }
}
