package io.domicile.storage.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.ref.Cleaner;

/** The memory management calls of the C library for which the JDK has no API. */
public final class NativeMemory {
    /** Memory from the C library. If it is not freed, that happens once this object is unreachable. */
    public static final class Allocation {
        private final long address;
        private final Cleaner.Cleanable cleanable;

        private Allocation(MemorySegment memory) {
            address = memory.address();
            cleanable = CLEANER.register(this, () -> freeMemory(memory));
        }

        public long getAddress() {
            return address;
        }

        public void free() {
            cleanable.clean();
        }
    }

    public static final int HUGE_PAGE_BYTES = 2 << 20;

    static final int MADV_RANDOM = 1;
    static final int MADV_WILLNEED = 3;

    /** The largest size of an ordinary page on the supported processors. */
    private static final int MAX_PAGE_BYTES = 64 << 10;

    private static final int MADV_DONTNEED = 4;
    private static final int MADV_HUGEPAGE = 14;
    private static final int MADV_NOHUGEPAGE = 15;
    private static final int PROT_READ_WRITE = 0x3;
    private static final int MAP_PRIVATE_ANONYMOUS = 0x22;
    private static final long MAP_FAILED = -1;

    private static final MethodHandle MMAP =
            linkFunction("mmap", ADDRESS, ADDRESS, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG);
    private static final MethodHandle MUNMAP = linkFunction("munmap", JAVA_INT, ADDRESS, JAVA_LONG);
    private static final MethodHandle MADVISE = linkFunction("madvise", JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT);
    private static final MethodHandle MEMSET = linkFunction("memset", ADDRESS, ADDRESS, JAVA_INT, JAVA_LONG);
    private static final MethodHandle ALIGNED_ALLOC = linkFunction("aligned_alloc", ADDRESS, JAVA_LONG, JAVA_LONG);
    private static final MethodHandle FREE = linkFunction("free", FunctionDescriptor.ofVoid(ADDRESS));

    private static final Cleaner CLEANER = Cleaner.create();

    private NativeMemory() {}

    /**
     * Maps zeros that occupy no memory until they are written, on huge pages where the kernel allows them. They are
     * unmapped once the segment is unreachable.
     */
    @SuppressWarnings("restricted") // The size is that of the mapping.
    public static MemorySegment mapZeros(long sizeBytes) {
        MemorySegment address = (MemorySegment)
                callFunction(MMAP, MemorySegment.NULL, sizeBytes, PROT_READ_WRITE, MAP_PRIVATE_ANONYMOUS, -1, 0L);
        if (address.address() == MAP_FAILED) {
            throw new IllegalStateException("mmap cannot reserve " + sizeBytes + " bytes of memory");
        }
        MemorySegment memory =
                address.reinterpret(sizeBytes, Arena.ofAuto(), start -> callFunction(MUNMAP, start, sizeBytes));
        // It fails only on a kernel without transparent huge pages.
        adviseKernel(memory, MADV_HUGEPAGE);
        return memory;
    }

    /** Returns populated zeros that are aligned to their size, a power of two. A huge page needs that alignment. */
    public static Allocation allocateAligned(long sizeBytes) {
        MemorySegment memory = reserveAligned(sizeBytes);
        if (sizeBytes >= HUGE_PAGE_BYTES) {
            adviseKernel(memory, MADV_HUGEPAGE);
        }
        populatePages(memory);
        return new Allocation(memory);
    }

    /**
     * Returns one huge page of undefined bytes, without the stall of its first access. It is populated in ordinary pages as it is
     * written, and the kernel's {@code khugepaged} joins those later.
     */
    public static Allocation allocateHugePageLazily() {
        MemorySegment memory = reserveAligned(HUGE_PAGE_BYTES);
        adviseKernel(memory, MADV_NOHUGEPAGE);
        // A fault takes a huge page only where no ordinary page is mapped.
        populatePages(memory.asSlice(0, 1));
        adviseKernel(memory, MADV_HUGEPAGE);
        return new Allocation(memory);
    }

    @SuppressWarnings("restricted") // The size is that of the allocation.
    private static MemorySegment reserveAligned(long sizeBytes) {
        MemorySegment address = (MemorySegment) callFunction(ALIGNED_ALLOC, sizeBytes, sizeBytes);
        if (address.address() == 0) {
            throw new IllegalStateException("aligned_alloc cannot allocate " + sizeBytes + " bytes of memory");
        }
        return address.reinterpret(sizeBytes);
    }

    private static void freeMemory(MemorySegment memory) {
        if (memory.byteSize() >= HUGE_PAGE_BYTES) {
            // The C library may keep freed memory.
            releasePages(memory);
        }
        callFunction(FREE, memory);
    }

    /** Zeroes private, anonymous memory. Its whole pages return to the system at once, and stay mapped. */
    public static void releasePages(MemorySegment memory) {
        long startOffset = Math.min(memory.byteSize(), -memory.address() & (MAX_PAGE_BYTES - 1));
        MemorySegment pages = memory.asSlice(startOffset, (memory.byteSize() - startOffset) & -MAX_PAGE_BYTES);
        memory.asSlice(0, startOffset).fill((byte) 0);
        memory.asSlice(startOffset + pages.byteSize()).fill((byte) 0);
        if (pages.byteSize() > 0 && adviseKernel(pages, MADV_DONTNEED) != 0) {
            throw new IllegalStateException("madvise cannot release " + memory.byteSize() + " bytes of memory");
        }
    }

    /** Zeroes {@code memory} in native code, where its page faults do not delay a safepoint. */
    public static void populatePages(MemorySegment memory) {
        callFunction(MEMSET, memory, 0, memory.byteSize());
    }

    /** Returns the result of {@code madvise}. */
    static int adviseKernel(MemorySegment memory, int advice) {
        return (int) callFunction(MADVISE, memory, memory.byteSize(), advice);
    }

    private static MethodHandle linkFunction(String name, MemoryLayout result, MemoryLayout... parameters) {
        return linkFunction(name, FunctionDescriptor.of(result, parameters));
    }

    @SuppressWarnings("restricted") // The layouts are those of the functions' declarations on 64-bit Linux.
    private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }

    private static Object callFunction(MethodHandle function, Object... arguments) {
        try {
            return function.invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call the native function " + function, e);
        }
    }
}
