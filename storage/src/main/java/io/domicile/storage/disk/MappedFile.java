package io.domicile.storage.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.concurrent.Semaphore;

/**
 * A file whose small cached reads copy from a read-only mapping, which saves a system call each. Other reads are
 * system calls, because a page fault delays safepoints. Linux keeps both views coherent. A device error in a mapped read throws {@link InternalError}.
 */
final class MappedFile implements DiskFile {
    /** Outside the page cache, a longer read would fault once per page instead of issuing one request. */
    private static final int MAX_MAPPED_READ_BYTES = 4 << 10;

    /** Linux allows a process 65,530 mappings by default, and the JVM needs some of them. */
    private static final Semaphore MAPPING_PERMITS = new Semaphore(32_768);

    private static final int MADV_RANDOM = 1;

    @SuppressWarnings("restricted") // The JDK has no API for madvise.
    private static final MethodHandle MADVISE = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("madvise"),
                    FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));

    private final DiskFile file;
    private final Arena arena;
    private final MemorySegment mapping;

    private MappedFile(DiskFile file, Arena arena, MemorySegment mapping) {
        this.file = file;
        this.arena = arena;
        this.mapping = mapping;
    }

    /** Maps the present size of {@code channel}. Returns {@code file} itself if the process has too many mappings. */
    @SuppressWarnings("MustBeClosedChecker") // The returned file closes the arena.
    static DiskFile mapFile(DiskFile file, FileChannel channel) throws IOException {
        if (!MAPPING_PERMITS.tryAcquire()) {
            return file;
        }
        Arena arena = Arena.ofShared();
        MemorySegment mapping = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
        disableReadAhead(mapping);
        return new MappedFile(file, arena, mapping);
    }

    @Override
    public void read(long offset, ByteBuffer target) {
        file.read(offset, target);
    }

    @Override
    public boolean isCached(long offset, int lengthBytes) {
        return offset + lengthBytes > mapping.byteSize()
                || mapping.asSlice(offset, lengthBytes).isLoaded();
    }

    @Override
    public void readCached(long offset, ByteBuffer target) {
        int byteCount = target.remaining();
        if (byteCount <= MAX_MAPPED_READ_BYTES && offset + byteCount <= mapping.byteSize()) {
            MemorySegment.copy(mapping, offset, MemorySegment.ofBuffer(target), 0, byteCount);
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

    /** Without this advice, each page fault also reads the neighboring pages, which belong to other customers. */
    private static void disableReadAhead(MemorySegment mapping) throws IOException {
        int result;
        try {
            result = (int) MADVISE.invokeExact(mapping, mapping.byteSize(), MADV_RANDOM);
        } catch (Throwable e) {
            throw new IOException("cannot call madvise", e);
        }
        if (result != 0) {
            throw new IOException("madvise(MADV_RANDOM) returned " + result);
        }
    }
}
