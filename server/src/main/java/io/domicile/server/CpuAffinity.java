package io.domicile.server;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Keeps busy threads off each other's CPUs. The scheduler of a virtual machine may run several loops that sleep often on
 * one CPU while others are idle, and each loop then waits for the rest.
 */
public final class CpuAffinity {
    /** The mask of 8,192 CPUs, which is the most that Linux supports. */
    private static final long MASK_BYTES = 1024;

    private static final int CALLING_THREAD = 0;
    private static final MethodHandle GET_AFFINITY = findFunction("sched_getaffinity");
    private static final MethodHandle SET_AFFINITY = findFunction("sched_setaffinity");

    private CpuAffinity() {}

    /**
     * Divides the CPUs that the calling thread may use into {@code partCount} parts, and restricts it to the one of
     * {@code partIndex}. Threads that it starts later inherit that. Returns false if the part is empty or is refused.
     */
    public static boolean confineThread(int partIndex, int partCount) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment allowed = arena.allocate(MASK_BYTES, Long.BYTES);
            if ((int) GET_AFFINITY.invokeExact(CALLING_THREAD, MASK_BYTES, allowed) != 0) {
                return false;
            }
            int[] cpus = BitSet.valueOf(allowed.toArray(JAVA_LONG)).stream().toArray();
            BitSet part = new BitSet();
            Arrays.stream(cpus, partIndex * cpus.length / partCount, (partIndex + 1) * cpus.length / partCount)
                    .forEach(part::set);
            MemorySegment mask = arena.allocateFrom(JAVA_LONG, part.toLongArray());
            return !part.isEmpty() && (int) SET_AFFINITY.invokeExact(CALLING_THREAD, mask.byteSize(), mask) == 0;
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot confine a thread to part " + partIndex + " of " + partCount, e);
        }
    }

    @SuppressWarnings("restricted") // The JDK has no API for CPU affinity.
    private static MethodHandle findFunction(String name) {
        return Linker.nativeLinker()
                .downcallHandle(
                        Linker.nativeLinker().defaultLookup().findOrThrow(name),
                        FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS));
    }
}
