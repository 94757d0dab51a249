package io.domicile.core.raft;

import static java.util.Objects.requireNonNull;

import io.domicile.protocol.codec.Slice;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a log's entries, in a ring of chunks. Addresses rise with each allocation, and bytes never move. Removed
 * bytes are overwritten with zeros unless their chunk is dropped, so the arena holds nothing of earlier entries. An entry
 * that exceeds a chunk has an array of its own, which takes the addresses of one chunk and is never reused.
 */
final class EntryArena {
    static final int CHUNK_BYTES = 32 << 10;

    private static final int MAX_SPARE_CHUNK_COUNT = 64;
    private static final double PEAK_DECAY_FACTOR = 0.99;
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

    private final ArrayDeque<byte[]> spareChunks = new ArrayDeque<>();
    private byte[] @Nullable [] chunks = new byte[4][];
    private long startAddress;
    private long endAddress;

    /** The chunks that were started since the last {@link #removeBefore}. */
    private int startedChunkCount;

    /** The recent maximum of {@link #startedChunkCount}. It decays, so an idle arena keeps no spare. */
    private double peakChunkCount;

    /** Returns the address of {@code sizeBytes} contiguous bytes. */
    long allocateBytes(int sizeBytes) {
        if (getOffset(endAddress) + sizeBytes > CHUNK_BYTES) {
            endAddress = alignUp(endAddress);
        }
        long address = endAddress;
        if (getOffset(address) == 0) {
            startChunk(sizeBytes);
        }
        endAddress += Math.clamp(sizeBytes, 1, CHUNK_BYTES);
        return address;
    }

    void writeEntry(long address, LogEntry entry) {
        entry.copyTo(getChunk(address), getOffset(address));
    }

    /** Writes to {@code chunk}, which is the result of {@link #getChunk} for {@code address}. */
    static void writeLong(byte[] chunk, long address, long value) {
        LONGS.set(chunk, getOffset(address), value);
    }

    long readLong(long address) {
        return (long) LONGS.get(getChunk(address), getOffset(address));
    }

    Slice viewBytes(long address, int sizeBytes, Slice target) {
        return target.wrap(getChunk(address), getOffset(address), sizeBytes);
    }

    /** Removes the allocations that precede the one at {@code address}. */
    void removeBefore(long address) {
        releaseChunks(alignDown(startAddress), alignDown(address));
        zeroRange(Math.max(startAddress, alignDown(address)), address);
        startAddress = address;
        while (spareChunks.size() > getSpareLimit()) {
            spareChunks.removeFirst();
        }
        startedChunkCount = 0;
        peakChunkCount = getSpareLimit() == 0 ? 0 : peakChunkCount * PEAK_DECAY_FACTOR;
    }

    /** Removes the allocation at {@code address} and all later ones. */
    void removeFrom(long address) {
        zeroRange(address, Math.min(endAddress, alignUp(address)));
        releaseChunks(alignUp(address), alignUp(endAddress));
        endAddress = address;
    }

    void removeAll() {
        endAddress = alignUp(endAddress);
        removeBefore(endAddress);
    }

    private void startChunk(int sizeBytes) {
        if (endAddress / CHUNK_BYTES - startAddress / CHUNK_BYTES == chunks.length) {
            growRing();
        }
        boolean reuses = sizeBytes <= CHUNK_BYTES && !spareChunks.isEmpty();
        chunks[getRingIndex(endAddress, chunks.length)] =
                reuses ? spareChunks.removeLast() : new byte[Math.max(sizeBytes, CHUNK_BYTES)];
        peakChunkCount = Math.max(peakChunkCount, ++startedChunkCount);
    }

    private void growRing() {
        byte[] @Nullable [] grownChunks = new byte[2 * chunks.length][];
        for (long address = startAddress; address < endAddress; address += CHUNK_BYTES) {
            grownChunks[getRingIndex(address, grownChunks.length)] = getChunk(address);
        }
        chunks = grownChunks;
    }

    /** Zeroes a range inside one chunk. */
    private void zeroRange(long fromAddress, long toAddress) {
        if (fromAddress < toAddress) {
            int offset = getOffset(fromAddress);
            Arrays.fill(getChunk(fromAddress), offset, offset + (int) (toAddress - fromAddress), (byte) 0);
        }
    }

    private int getSpareLimit() {
        return Math.min((int) (2 * peakChunkCount), MAX_SPARE_CHUNK_COUNT);
    }

    private void releaseChunks(long fromAddress, long toAddress) {
        for (long address = fromAddress; address < toAddress; address += CHUNK_BYTES) {
            byte[] chunk = getChunk(address);
            chunks[getRingIndex(address, chunks.length)] = null;
            if (chunk.length == CHUNK_BYTES && spareChunks.size() < getSpareLimit()) {
                Arrays.fill(chunk, (byte) 0);
                spareChunks.addLast(chunk);
            }
        }
    }

    byte[] getChunk(long address) {
        return requireNonNull(chunks[getRingIndex(address, chunks.length)]);
    }

    private static int getRingIndex(long address, int ringLength) {
        return (int) (address / CHUNK_BYTES) & (ringLength - 1);
    }

    private static int getOffset(long address) {
        return (int) address & (CHUNK_BYTES - 1);
    }

    private static long alignDown(long address) {
        return address & -CHUNK_BYTES;
    }

    private static long alignUp(long address) {
        return (address + CHUNK_BYTES - 1) & -CHUNK_BYTES;
    }
}
