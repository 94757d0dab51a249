package io.domicile.server.memory;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Moves ZGC's heap to huge pages, which halves the cost of a cache miss on a virtual machine. That heap is shared memory,
 * for which most systems create huge pages only on an explicit request. Kernels before 6.1 refuse the request.
 */
public final class HugePages {
    private static final long PAGE_BYTES = 2 << 20;
    private static final int MADV_DONTNEED = 4;
    private static final int MADV_HUGEPAGE = 14;
    private static final int MADV_POPULATE_WRITE = 23;
    private static final int MADV_COLLAPSE = 25;
    /** A thread that accesses a page waits while the page is copied, so each copy is followed by a longer pause. */
    private static final int PAUSE_FACTOR = 3;

    private static final Pattern HEAP_MAPPING = Pattern.compile("(\\p{XDigit}+)-(\\p{XDigit}+) .*/memfd:java_heap.*");

    @SuppressWarnings("restricted") // The JDK has no API for madvise.
    private static final MethodHandle MADVISE = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("madvise"),
                    FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

    private final Set<Long> collapsedAddresses = new HashSet<>();

    /** Converts the committed heap for about {@code budget}, and returns whether it finished. No contents change. */
    public boolean collapseHeap(Duration budget) throws IOException {
        long deadlineNanos = System.nanoTime() + budget.toNanos();
        try (Arena arena = Arena.ofConfined()) {
            long spareAddress = arena.allocate(PAGE_BYTES, PAGE_BYTES).address();
            advisePage(spareAddress, MADV_HUGEPAGE);
            advisePage(spareAddress, MADV_DONTNEED);
            for (String line : Files.readAllLines(Path.of("/proc/self/maps"), StandardCharsets.ISO_8859_1)) {
                Matcher mapping = HEAP_MAPPING.matcher(line);
                if (mapping.matches()) {
                    long endAddress = Long.parseLong(mapping.group(2), 16);
                    for (long address = Long.parseLong(mapping.group(1), 16);
                            address < endAddress;
                            address += PAGE_BYTES) {
                        if (System.nanoTime() - deadlineNanos >= 0) {
                            return false;
                        }
                        if (collapsedAddresses.add(address)) {
                            collapsePage(address, spareAddress);
                        }
                    }
                }
            }
        }
        return true;
    }

    private static void collapsePage(long address, long spareAddress) {
        // A hypervisor can take 9 ms to supply a free huge page. The copy reuses the one that was freed last.
        advisePage(spareAddress, MADV_POPULATE_WRITE);
        advisePage(spareAddress, MADV_DONTNEED);
        long startNanos = System.nanoTime();
        advisePage(address, MADV_COLLAPSE);
        LockSupport.parkNanos(PAUSE_FACTOR * (System.nanoTime() - startNanos));
    }

    private static void advisePage(long address, int advice) {
        try {
            int _ = (int) MADVISE.invokeExact(address, PAGE_BYTES, advice);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call madvise with advice " + advice, e);
        }
    }
}
