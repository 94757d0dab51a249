package io.domicile.server.memory;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The shared memory file that holds ZGC's heap. The collector commits it from offset 0 upward, and adopts the pages that
 * exist there. So this class creates them first, through a mapping of its own, and no other thread waits for that.
 *
 * <p>They are huge pages, which halve the cost of a cache miss on a virtual machine. Most systems give shared memory such
 * pages only on an explicit request, which needs Linux 6.1. No call here changes a byte of the file.
 */
public final class HeapFile {
    private static final String LINK_PREFIX = "/memfd:java_heap ";
    private static final long SMALL_PAGE_BYTES = 4 << 10;
    private static final long HUGE_PAGE_BYTES = 2 << 20;

    private static final int PROT_NONE = 0;
    private static final int PROT_READ_WRITE = 0x3;
    private static final int MAP_PRIVATE_ANONYMOUS = 0x22;
    private static final int MAP_SHARED_FIXED = 0x11;
    private static final long MAP_FAILED = -1;
    private static final int MADV_DONTNEED = 4;
    private static final int MADV_POPULATE_WRITE = 23;
    private static final int MADV_COLLAPSE = 25;

    private static final MethodHandle MMAP =
            linkFunction("mmap", JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG);
    private static final MethodHandle MADVISE = linkFunction("madvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);

    private final long sizeBytes = Runtime.getRuntime().maxMemory();
    private final long baseAddress;
    private long populatedBytes;

    private HeapFile(int descriptor) throws IOException {
        long reservedAddress = mapMemory(0, sizeBytes + HUGE_PAGE_BYTES, PROT_NONE, MAP_PRIVATE_ANONYMOUS, -1);
        long alignedAddress = Math.ceilDiv(reservedAddress, HUGE_PAGE_BYTES) * HUGE_PAGE_BYTES;
        baseAddress = mapMemory(alignedAddress, sizeBytes, PROT_READ_WRITE, MAP_SHARED_FIXED, descriptor);
    }

    /** Maps the file for the rest of the process's life. There is none with another collector or reserved huge pages. */
    public static Optional<HeapFile> openFile() throws IOException {
        try (DirectoryStream<Path> links = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
            for (Path link : links) {
                if (isHeapFile(link)) {
                    return Optional.of(
                            new HeapFile(Integer.parseInt(link.getFileName().toString())));
                }
            }
        }
        return Optional.empty();
    }

    /** Gives at least the first {@code byteCount} bytes their memory. On a virtual machine, a GiB can take seconds. */
    public void populatePrefix(long byteCount) {
        for (; populatedBytes < Math.min(byteCount, sizeBytes); populatedBytes += HUGE_PAGE_BYTES) {
            long address = baseAddress + populatedBytes;
            // The kernel collapses only a range that has a page.
            adviseKernel(address, SMALL_PAGE_BYTES, MADV_POPULATE_WRITE);
            adviseKernel(address, HUGE_PAGE_BYTES, MADV_COLLAPSE);
            adviseKernel(address, HUGE_PAGE_BYTES, MADV_POPULATE_WRITE);
            // The file keeps the page. Mapped twice, it would count twice toward the resident size.
            adviseKernel(address, HUGE_PAGE_BYTES, MADV_DONTNEED);
        }
    }

    private static boolean isHeapFile(Path link) throws IOException {
        try {
            return Files.readSymbolicLink(link).toString().startsWith(LINK_PREFIX);
        } catch (NoSuchFileException closedMeanwhile) {
            return false;
        }
    }

    private static long mapMemory(long address, long byteCount, int protection, int flags, int descriptor)
            throws IOException {
        long result;
        try {
            result = (long) MMAP.invokeExact(address, byteCount, protection, flags, descriptor, 0L);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call mmap with flags " + flags, e);
        }
        if (result == MAP_FAILED) {
            throw new IOException("mmap cannot map " + byteCount + " bytes of descriptor " + descriptor);
        }
        return result;
    }

    private static void adviseKernel(long address, long byteCount, int advice) {
        try {
            int _ = (int) MADVISE.invokeExact(address, byteCount, advice);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call madvise with advice " + advice, e);
        }
    }

    @SuppressWarnings("restricted") // The JDK can neither align a mapping nor call madvise.
    private static MethodHandle linkFunction(String name, MemoryLayout result, MemoryLayout... parameters) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(result, parameters));
    }
}
