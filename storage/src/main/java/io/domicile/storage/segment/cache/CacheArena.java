package io.domicile.storage.segment.cache;

import io.domicile.storage.disk.NativeMemory;
import io.domicile.storage.disk.UncheckedMemory;
import io.domicile.storage.disk.WorkQueue;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/**
 * The memory of a cache: a table, followed by a ring that is allocated in order. A <em>position</em> counts the lines
 * that were ever allocated, so it is never reused. The ring evicts one block at a time by zeroing it, and no allocation
 * spans two blocks. An allocation is therefore either intact or all zeros.
 *
 * <p>Under a size limit a lap ends early. The rest of the ring is then evicted by returning its memory to the system.
 */
final class CacheArena extends UncheckedMemory {
    static final int LINE_BYTES = 64;
    static final long NO_POSITION = 0;

    private static final int MAX_BLOCK_BYTES = 32 << 10;
    private static final int MIN_BLOCK_COUNT = 4;
    private static final int POPULATION_STEP_BYTES = 2 * NativeMemory.HUGE_PAGE_BYTES;
    private static final int MAX_RELEASED_BLOCKS = 128;
    private static final int MAX_SKIPPED_BLOCKS = 2;
    private static final byte[] ZEROS = new byte[MAX_BLOCK_BYTES];

    private final ByteBuffer bytes;
    private final long tableAddress;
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

    /** No block starts at or after this offset. */
    private int limitOffset;

    /** While the rest of a lap is being released, the former {@link #populatedBytes}. Otherwise 0. */
    private int releaseEndOffset;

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
            bytes = ByteBuffer.allocateDirect(sizeBytes);
            populatedBytes = sizeBytes;
        } else {
            MemorySegment memory = NativeMemory.mapZeros(sizeBytes);
            NativeMemory.populatePages(memory.asSlice(0, tableBytes));
            bytes = memory.asByteBuffer();
            populatedBytes = tableBytes;
        }
        limitOffset = sizeBytes;
        tableAddress = MemorySegment.ofBuffer(bytes).address();
    }

    ByteBuffer getBytes() {
        return bytes;
    }

    long getTableAddress() {
        return tableAddress;
    }

    int getBlockBytes() {
        return blockLines * LINE_BYTES;
    }

    long getLapPosition() {
        return lapPosition;
    }

    /** Returns whether less than three quarters of the usable ring were ever allocated. */
    boolean hasUnusedCapacity() {
        int usableLines = (limitOffset - ringOffset) / LINE_BYTES;
        return nextPosition < 2L * ringLines + usableLines - usableLines / 4;
    }

    /**
     * Makes native memory shrink to about {@code limitBytes} within two laps. While it exceeds that by more than {@code
     * toleranceBytes}, each call also advances the ring.
     */
    void limitSize(long limitBytes, long toleranceBytes) {
        if (bytes.capacity() < NativeMemory.HUGE_PAGE_BYTES) {
            return;
        }
        limitOffset = Math.clamp(limitBytes, ringOffset + MIN_BLOCK_COUNT * MAX_BLOCK_BYTES, bytes.capacity());
        for (int count = 0;
                count < MAX_SKIPPED_BLOCKS && getResidentBytes() - limitOffset - MAX_BLOCK_BYTES > toleranceBytes;
                count++) {
            tryStartBlock();
        }
    }

    int getResidentBytes() {
        return Math.max(populatedBytes, releaseEndOffset);
    }

    boolean isEvicted(long position) {
        return position < blockEndPosition - ringLines;
    }

    /** Returns the offset in {@link #getBytes} of a position that is not evicted. */
    int getOffset(long position) {
        int line = (int) (position - lapPosition);
        return ringOffset + (line + (ringLines & (line >> (Integer.SIZE - 1)))) * LINE_BYTES;
    }

    /** Returns the address of a position that is not evicted. */
    long getAddress(long position) {
        return tableAddress + getOffset(position);
    }

    /** Returns the position of at most one block of zeros, or {@link #NO_POSITION} while memory is being populated. */
    long allocateLines(int lineCount) {
        if (nextPosition + lineCount > blockEndPosition && !tryStartBlock()) {
            return NO_POSITION;
        }
        nextPosition += lineCount;
        return nextPosition - lineCount;
    }

    /** Returns the first address whose access would cause a page fault. */
    long getPopulatedEndAddress() {
        return tableAddress + populatedBytes;
    }

    void zeroRange(long address, int byteCount) {
        putBytes(address, ZEROS, 0, byteCount);
    }

    private boolean tryStartBlock() {
        if ((releaseEndOffset != 0 || getOffset(blockEndPosition) >= limitOffset) && !tryEndLap()) {
            return false;
        }
        int offset = getOffset(blockEndPosition);
        int reserveBytes = POPULATION_STEP_BYTES + (offset - ringOffset) / 8;
        if (populatedBytes - offset < reserveBytes && populatedBytes < getUsableEndOffset() && !isPopulating) {
            populateNextStep();
        }
        if (offset + getBlockBytes() > populatedBytes) {
            return false;
        }
        zeroRange(tableAddress + offset, getBlockBytes());
        nextPosition = blockEndPosition;
        blockEndPosition += blockLines;
        return true;
    }

    private int getUsableEndOffset() {
        return ringOffset + Math.ceilDiv(limitOffset - ringOffset, getBlockBytes()) * getBlockBytes();
    }

    /** Returns false if it has only released a part of the lap's remaining blocks. */
    private boolean tryEndLap() {
        if (isPopulating) {
            return false;
        }
        int offset = getOffset(blockEndPosition);
        releaseEndOffset = getResidentBytes();
        populatedBytes = Math.min(populatedBytes, offset);
        int byteCount = Math.min(releaseEndOffset - offset, MAX_RELEASED_BLOCKS * MAX_BLOCK_BYTES);
        if (byteCount > 0) {
            NativeMemory.releasePages(MemorySegment.ofBuffer(bytes.slice(offset, byteCount)));
        }
        if (offset + byteCount < releaseEndOffset) {
            blockEndPosition += byteCount / LINE_BYTES;
        } else {
            releaseEndOffset = 0;
            lapPosition += ringLines;
            blockEndPosition = lapPosition;
        }
        nextPosition = blockEndPosition;
        return releaseEndOffset == 0;
    }

    private void populateNextStep() {
        int byteCount = Math.min(POPULATION_STEP_BYTES, getUsableEndOffset() - populatedBytes);
        MemorySegment range = MemorySegment.ofBuffer(bytes.slice(populatedBytes, byteCount));
        isPopulating = true;
        populationQueue.execute(() -> NativeMemory.populatePages(range), () -> {
            isPopulating = false;
            populatedBytes += byteCount;
        });
    }
}
