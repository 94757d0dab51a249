package io.domicile.core.raft;

import io.domicile.protocol.codec.Slice;
import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * Encoded entries by index, without an object per entry: those after {@link #getBaseIndex}, up to {@link #getLastIndex}.
 *
 * <p>Each entry links to the previous one whose owner key has the same hash bucket. A chain ends at the base, so removing
 * old entries does not touch it.
 */
final class EntryRing {
    private static final int MIN_CAPACITY = 64;
    private static final int ENTRIES_PER_BUCKET = 8;

    /** The ring is halved below this fraction of its capacity. */
    private static final int SHRINK_DIVISOR = 16;

    private static final int TERM = 0;
    /** The total size, as appended, of all entries up to and including this one. */
    private static final int END_OFFSET = 1;

    private static final int ADDRESS = 2;
    private static final int SIZE_BYTES = 3;
    private static final int OWNER_KEY = 4;
    private static final int PREVIOUS_INDEX = 5;
    private static final int FIELD_COUNT = 6;

    private final EntryArena arena = new EntryArena();
    private int capacity = MIN_CAPACITY;
    private long[] fields = new long[MIN_CAPACITY * FIELD_COUNT];
    private long[] lastIndexesByBucket = new long[MIN_CAPACITY / ENTRIES_PER_BUCKET];
    private long baseIndex;
    private long baseOffset;
    private long lastIndex;

    long getBaseIndex() {
        return baseIndex;
    }

    long getLastIndex() {
        return lastIndex;
    }

    long getTerm(long index) {
        return fields[getRow(index) + TERM];
    }

    long getEndOffset(long index) {
        return index <= baseIndex ? baseOffset : fields[getRow(index) + END_OFFSET];
    }

    Slice readEntry(long index, Slice target) {
        int row = getRow(index);
        return arena.viewBytes(fields[row + ADDRESS], (int) fields[row + SIZE_BYTES], target);
    }

    void appendEntry(LogEntry entry) {
        if (lastIndex - baseIndex == capacity) {
            resizeRing(2 * capacity);
        }
        int sizeBytes = entry.getSizeBytes();
        long endOffset = getEndOffset(lastIndex) + sizeBytes;
        long address = arena.allocateBytes(sizeBytes);
        int row = getRow(++lastIndex);
        fields[row + TERM] = entry.getTerm();
        fields[row + END_OFFSET] = endOffset;
        fields[row + ADDRESS] = address;
        fields[row + SIZE_BYTES] = sizeBytes;
        fields[row + OWNER_KEY] = entry.getOwnerKey();
        linkEntry(lastIndex);
        arena.writeEntry(address, entry);
    }

    /** Overwrites the bytes at {@code index} with {@code replacement}, which is not longer, and the rest with zeros. */
    void replaceEntry(long index, LogEntry replacement) {
        int row = getRow(index);
        Slice bytes = readEntry(index, new Slice());
        Arrays.fill(bytes.getArray(), bytes.getOffset() + replacement.getSizeBytes(), bytes.getEndOffset(), (byte) 0);
        arena.writeEntry(fields[row + ADDRESS], replacement);
        fields[row + SIZE_BYTES] = replacement.getSizeBytes();
    }

    /** Visits the index of each entry that has {@code ownerKey}, newest first. */
    void forEachIndex(long ownerKey, LongConsumer visitor) {
        long index = lastIndexesByBucket[getBucket(ownerKey)];
        while (index > baseIndex) {
            int row = getRow(index);
            if (fields[row + OWNER_KEY] == ownerKey) {
                visitor.accept(index);
            }
            index = fields[row + PREVIOUS_INDEX];
        }
    }

    void removeFrom(long index) {
        arena.removeFrom(fields[getRow(index) + ADDRESS]);
        for (; lastIndex >= index; lastIndex--) {
            int row = getRow(lastIndex);
            lastIndexesByBucket[getBucket(fields[row + OWNER_KEY])] = fields[row + PREVIOUS_INDEX];
        }
    }

    /** Makes {@code index}, which is at least the base, the base. */
    void removeThrough(long index) {
        if (index == lastIndex) {
            arena.removeAll();
        } else {
            arena.removeBefore(fields[getRow(index + 1) + ADDRESS]);
        }
        baseOffset = getEndOffset(index);
        boolean isSparse = capacity > MIN_CAPACITY && lastIndex - baseIndex < capacity / SHRINK_DIVISOR;
        baseIndex = index;
        if (isSparse) {
            resizeRing(capacity / 2);
        }
    }

    /** Removes all entries, and makes {@code index} the base. */
    void resetBase(long index) {
        arena.removeAll();
        Arrays.fill(lastIndexesByBucket, 0);
        baseIndex = index;
        lastIndex = index;
    }

    private void linkEntry(long index) {
        int row = getRow(index);
        int bucket = getBucket(fields[row + OWNER_KEY]);
        fields[row + PREVIOUS_INDEX] = lastIndexesByBucket[bucket];
        lastIndexesByBucket[bucket] = index;
    }

    private void resizeRing(int newCapacity) {
        long[] oldFields = fields;
        int oldCapacity = capacity;
        capacity = newCapacity;
        fields = new long[newCapacity * FIELD_COUNT];
        lastIndexesByBucket = new long[newCapacity / ENTRIES_PER_BUCKET];
        for (long index = baseIndex + 1; index <= lastIndex; index++) {
            System.arraycopy(oldFields, computeRow(index, oldCapacity), fields, getRow(index), FIELD_COUNT);
            linkEntry(index);
        }
    }

    private int getBucket(long ownerKey) {
        return Long.hashCode(ownerKey) & (lastIndexesByBucket.length - 1);
    }

    /** Returns the offset of the entry's first field. */
    private int getRow(long index) {
        if (index <= baseIndex || index > lastIndex) {
            throw new IllegalStateException("index " + index + " is outside (" + baseIndex + ", " + lastIndex + "]");
        }
        return computeRow(index, capacity);
    }

    private static int computeRow(long index, int ringCapacity) {
        return ((int) index & (ringCapacity - 1)) * FIELD_COUNT;
    }
}
