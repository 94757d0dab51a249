package io.domicile.storage.disk;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;

/**
 * A file whose small cached reads copy from a read-only mapping, which saves a system call each. Other reads are
 * system calls, because a page fault delays safepoints. Linux keeps both views coherent.
 */
final class MappedFile implements DiskFile {
    private static final int PAGE_BYTES = 4 << 10;

    /** Outside the page cache, a longer read would fault once per page instead of issuing one request. */
    private static final int MAX_MAPPED_READ_BYTES = PAGE_BYTES;

    /** Of {@code vm.max_map_count}, if a sandbox hides it. */
    private static final int DEFAULT_MAPPING_LIMIT = 65_530;

    /** For thread stacks, libraries and native allocations. */
    private static final int JVM_MAPPING_COUNT = 8_192;

    /** ZGC needs up to one mapping for each of its granules. */
    private static final long HEAP_BYTES_PER_MAPPING = 2 << 20;

    /** A JVM that gets no further mapping exits, so files must never take the last ones. */
    private static final Semaphore MAPPING_PERMITS = new Semaphore(
            computePermitCount(readMappingLimit(), Runtime.getRuntime().maxMemory()));

    /** A range that happens to start or end with this byte is read by a system call. UTF-8 never contains it. */
    private static final byte SENTINEL = (byte) 0xF7;

    private final DiskFile file;
    private final Arena arena;
    private final MemorySegment mapping;

    private MappedFile(DiskFile file, Arena arena, MemorySegment mapping) {
        this.file = file;
        this.arena = arena;
        this.mapping = mapping;
    }

    /** Maps the present size of {@code channel}. Returns {@code file} itself if it has no permit, or the kernel refuses. */
    @SuppressWarnings("MustBeClosedChecker") // The returned file closes the arena.
    static DiskFile mapFile(DiskFile file, FileChannel channel) {
        if (!MAPPING_PERMITS.tryAcquire()) {
            return file;
        }
        Arena arena = Arena.ofShared();
        try {
            MemorySegment mapping = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
            disableReadAhead(mapping);
            return new MappedFile(file, arena, mapping);
        } catch (IOException _) {
            arena.close();
            MAPPING_PERMITS.release();
            return file;
        }
    }

    static int computePermitCount(int mappingLimit, long heapBytes) {
        return Math.clamp(mappingLimit - JVM_MAPPING_COUNT - heapBytes / HEAP_BYTES_PER_MAPPING, 0, mappingLimit);
    }

    private static int readMappingLimit() {
        try {
            // A read of less than the whole value, as by Files.readString, gets only its first digits.
            return Integer.parseInt(
                    Files.readAllLines(Path.of("/proc/sys/vm/max_map_count")).getFirst());
        } catch (IOException _) {
            return DEFAULT_MAPPING_LIMIT;
        }
    }

    @Override
    public void read(long offset, ByteBuffer target) {
        file.read(offset, target);
    }

    @Override
    public void readFromDevice(long offset, ByteBuffer target) {
        file.readFromDevice(offset, target);
    }

    @Override
    public boolean isCached(long offset, int lengthBytes) {
        return offset + lengthBytes > mapping.byteSize()
                || mapping.asSlice(offset, lengthBytes).isLoaded();
    }

    /** A failure only leaves the range to the read that needs it. */
    @Override
    public void startRead(long offset, int lengthBytes) {
        if (offset + lengthBytes <= mapping.byteSize()) {
            long pageOffset = offset & -PAGE_BYTES;
            NativeMemory.adviseKernel(
                    mapping.asSlice(pageOffset, offset + lengthBytes - pageOffset), NativeMemory.MADV_WILLNEED);
        }
    }

    @Override
    public void readCached(long offset, ByteBuffer target) {
        int byteCount = target.remaining();
        if (byteCount > 0
                && byteCount <= MAX_MAPPED_READ_BYTES
                && offset + byteCount <= mapping.byteSize()
                && target.hasArray()
                && copyFromMapping(offset, target.array(), target.arrayOffset() + target.position(), byteCount)) {
            target.position(target.limit());
        } else {
            file.read(offset, target);
        }
    }

    @Override
    public void write(long offset, ByteBuffer source) {
        file.write(offset, source);
    }

    @Override
    public void writeZeros(long offset, long lengthBytes) {
        file.writeZeros(offset, lengthBytes);
    }

    @Override
    public long getSizeBytes() {
        return file.getSizeBytes();
    }

    @Override
    public void startWriteback() {
        file.startWriteback();
    }

    @Override
    public void sync() {
        file.sync();
    }

    @Override
    public void close() {
        if (mapping.scope().isAlive()) {
            arena.close();
            MAPPING_PERMITS.release();
        }
        file.close();
    }

    /**
     * Returns false if the copy may be incomplete. At a device error the JVM abandons the copy, and throws an {@link
     * InternalError} at the thread's next safepoint poll, which in compiled code can lie outside this method. The range
     * spans at most two pages, so an abandoned copy leaves its first or its last byte unwritten.
     */
    @SuppressWarnings("ThreadPriorityCheck") // The yield serves as a native call, not as a scheduling hint.
    private boolean copyFromMapping(long offset, byte[] target, int targetOffset, int byteCount) {
        int lastIndex = targetOffset + byteCount - 1;
        target[targetOffset] = SENTINEL;
        target[lastIndex] = SENTINEL;
        try {
            MemorySegment.copy(mapping, JAVA_BYTE, offset, target, targetOffset, byteCount);
            if (target[targetOffset] != SENTINEL && target[lastIndex] != SENTINEL) {
                return true;
            }
            // The return from a native method delivers a pending error.
            Thread.yield();
            return false;
        } catch (InternalError e) {
            return false;
        }
    }

    /** Without this advice, each page fault also reads the neighboring pages, which belong to other customers. */
    private static void disableReadAhead(MemorySegment mapping) throws IOException {
        int result = NativeMemory.adviseKernel(mapping, NativeMemory.MADV_RANDOM);
        if (result != 0) {
            throw new IOException("madvise(MADV_RANDOM) returned " + result);
        }
    }
}
