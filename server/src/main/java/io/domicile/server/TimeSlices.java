package io.domicile.server;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.time.Duration;

/**
 * Sets a thread's time slice. From Linux 6.12 on, a thread that wakes up preempts one with a longer slice. Otherwise it
 * may wait for a core until the next timer tick or longer. The slice does not change a thread's share of CPU time, and
 * needs no privilege. Older kernels ignore it.
 */
public final class TimeSlices {
    // The system call numbers of x86-64. The C library has functions for them only from version 2.41 on.
    private static final long SCHED_SETATTR = 314;
    private static final long SCHED_GETATTR = 315;

    // The layout of struct sched_attr.
    private static final long ATTRIBUTES_BYTES = 48;
    private static final long FLAGS_OFFSET = 8;
    private static final long RUNTIME_OFFSET = 24;

    /** Threads that the caller starts later get the default slice. */
    private static final long SCHED_FLAG_RESET_ON_FORK = 1;

    private static final long CALLING_THREAD = 0;

    @SuppressWarnings("restricted") // The JDK has no API for sched_setattr.
    private static final MethodHandle SYSCALL = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
                    FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
                    Linker.Option.firstVariadicArg(1));

    private TimeSlices() {}

    /** Requests {@code slice}, at least 100 µs, for the calling thread. Returns whether the kernel accepted the call. */
    public static boolean requestTimeSlice(Duration slice) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
            if ((long) SYSCALL.invokeExact(SCHED_GETATTR, CALLING_THREAD, attributes, ATTRIBUTES_BYTES, 0L) != 0) {
                return false;
            }
            attributes.set(JAVA_LONG, FLAGS_OFFSET, SCHED_FLAG_RESET_ON_FORK);
            attributes.set(JAVA_LONG, RUNTIME_OFFSET, slice.toNanos());
            return (long) SYSCALL.invokeExact(SCHED_SETATTR, CALLING_THREAD, attributes, 0L, 0L) == 0;
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot call sched_setattr with a slice of " + slice, e);
        }
    }
}
