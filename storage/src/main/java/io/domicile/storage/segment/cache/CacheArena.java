package io.domicile.storage.segment.cache;

import io.domicile.storage.disk.NativeMemory;
import io.domicile.storage.disk.WorkQueue;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * The memory of a cache: a table, followed by a ring that is allocated in order. A <em>position</em> counts the lines
 * that were ever allocated, so it is never reused. The ring evicts one block at a time by zeroing it, and no allocation
 * spans two blocks. An allocation is therefore either intact or all zeros.
 */
final class CacheArena {
    static final int LINE_BYTES = 64;
    static final long NO_POSITION = 0;

    private static final int MAX_BLOCK_BYTES = 32 << 10;
    private static final int MIN_BLOCK_COUNT = 4;
    private static final int POPULATION_STEP_BYTES = 2 * NativeMemory.HUGE_PAGE_BYTES;
    private static final byte[] ZEROS = new byte[MAX_BLOCK_BYTES];

    private final ByteBuffer bytes;
    private final WorkQueue populationQueue;
    private final int ringOffset;
    private final int ringLines;
    private final int blockLines;

    /** The position of the ring's first line in the present lap. The first lap starts high, so that 0 is evicted. */
    private long lapPosition;

    private long nextPosition;
    private long blockEndPosition;

    /** A first access can stall for milliseconds, so another thread makes it. The shard uses only these bytes. */
    private int populatedBytes;

    private boolean isPopulating;

    CacheArena(int tableBytes, int ringBytes, WorkQueue populationQueue) {
        this.populationQueue = populationQueue;
        ringOffset = tableBytes;
        blockLines = Math.clamp(ringBytes / MIN_BLOCK_COUNT, LINE_BYTES, MAX_BLOCK_BYTES) / LINE_BYTES;
        ringLines = Math.max(1, ringBytes / getBlockBytes()) * blockLines;
        lapPosition = 2L * ringLines;
        nextPosition = lapPosition;
        blockEndPosition = lapPosition;
        int sizeBytes = tableBytes + ringLines * LINE_BYTES;
        if (sizeBytes < NativeMemory.HUGE_PAGE_BYTES) {
            bytes = ByteBuffer.allocate(sizeBytes);
            populatedBytes = sizeBytes;
        } else {
            MemorySegment memory = NativeMemory.mapZeros(sizeBytes);
            NativeMemory.populatePages(memory.asSlice(0, tableBytes));
            bytes = memory.asByteBuffer();
            populatedBytes = tableBytes;
        }
        bytes.order(ByteOrder.nativeOrder());
    }

    ByteBuffer getBytes() {
        return bytes;
    }

    int getBlockBytes() {
        return blockLines * LINE_BYTES;
    }

    long getLapPosition() {
        return lapPosition;
    }

    /** Returns whether less than three quarters of the ring were ever allocated. */
    boolean hasUnusedCapacity() {
        return nextPosition < 3L * ringLines - ringLines / 4;
    }

    boolean isEvicted(long position) {
        return position < blockEndPosition - ringLines;
    }

    /** Returns the offset in {@link #getBytes} of a position that is not evicted. */
    int getOffset(long position) {
        int line = (int) (position - lapPosition);
        return ringOffset + (line + (ringLines & (line >> (Integer.SIZE - 1)))) * LINE_BYTES;
    }

    /** Returns the position of at most one block of zeros, or {@link #NO_POSITION} while memory is being populated. */
    long allocateLines(int lineCount) {
        if (nextPosition + lineCount > blockEndPosition && !tryStartBlock()) {
            return NO_POSITION;
        }
        nextPosition += lineCount;
        return nextPosition - lineCount;
    }

    /** Returns the number of lines from {@code offset} on that can be read without a page fault. */
    int countPopulatedLines(int offset) {
        return (populatedBytes - offset) / LINE_BYTES;
    }

    void zeroRange(int offset, int byteCount) {
        bytes.put(offset, ZEROS, 0, byteCount);
    }

    /**
     * Loads the lines at the first {@code count} offsets into the CPU cache, and returns a value that depends on the loads.
     * The shorter this loop is, the more of its misses the processor overlaps.
     */
    long prefetchLines(int[] offsets, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += bytes.get(offsets[index]);
        }
        return sum;
    }

    private boolean tryStartBlock() {
        if (blockEndPosition == lapPosition + ringLines) {
            lapPosition = blockEndPosition;
        }
        int offset = getOffset(blockEndPosition);
        int reserveBytes = POPULATION_STEP_BYTES + (offset - ringOffset) / 8;
        if (populatedBytes - offset < reserveBytes && populatedBytes < bytes.capacity() && !isPopulating) {
            populateNextStep();
        }
        if (offset + getBlockBytes() > populatedBytes) {
            return false;
        }
        zeroRange(offset, getBlockBytes());
        nextPosition = blockEndPosition;
        blockEndPosition += blockLines;
        return true;
    }

    private void populateNextStep() {
        int byteCount = Math.min(POPULATION_STEP_BYTES, bytes.capacity() - populatedBytes);
        MemorySegment range = MemorySegment.ofBuffer(bytes.slice(populatedBytes, byteCount));
        isPopulating = true;
        populationQueue.execute(() -> NativeMemory.populatePages(range), () -> {
            isPopulating = false;
            populatedBytes += byteCount;
        });
    }
}
