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

/** The memory management calls of the C library for which the JDK has no API. */
public final class NativeMemory {
    static final int MADV_RANDOM = 1;
    static final int MADV_WILLNEED = 3;

    private static final int MADV_HUGEPAGE = 14;
    private static final int PROT_READ_WRITE = 0x3;
    private static final int MAP_PRIVATE_ANONYMOUS = 0x22;
    private static final long MAP_FAILED = -1;

    private static final MethodHandle MMAP =
            linkFunction("mmap", ADDRESS, ADDRESS, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG);
    private static final MethodHandle MUNMAP = linkFunction("munmap", JAVA_INT, ADDRESS, JAVA_LONG);
    private static final MethodHandle MADVISE = linkFunction("madvise", JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT);
    private static final MethodHandle MEMSET = linkFunction("memset", ADDRESS, ADDRESS, JAVA_INT, JAVA_LONG);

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

    /** Zeroes {@code memory} in native code, where its page faults do not delay a safepoint. */
    public static void populatePages(MemorySegment memory) {
        callFunction(MEMSET, memory, 0, memory.byteSize());
    }

    /** Returns the result of {@code madvise}. */
    static int adviseKernel(MemorySegment memory, int advice) {
        return (int) callFunction(MADVISE, memory, memory.byteSize(), advice);
    }

    @SuppressWarnings("restricted") // The layouts are those of the functions' declarations on 64-bit Linux.
    private static MethodHandle linkFunction(String name, MemoryLayout result, MemoryLayout... parameters) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(result, parameters));
    }

    private static Object callFunction(MethodHandle function, Object... arguments) {
        try {
            return function.invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call the native function " + function, e);
        }
    }
}
