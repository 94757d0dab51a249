package io.domicile.server;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the shards' loops and the commit threads to the CPUs of {@link NodeConfig.Cpus}. All other threads stay on the
 * CPUs with which the process was started, so no loop or commit waits for a compiler or a store.
 *
 * <p>It is off by default, since only the operator knows which CPUs no other process uses. Turn it on for a busy node
 * with such CPUs. On a shared machine it halved the write p99; see {@code journal/cpu-layout.md}.
 */
final class CpuPinner implements AutoCloseable {
    /** The size of the C library's {@code cpu_set_t}, in bits. */
    static final int MAX_CPU_COUNT = 1024;

    /** A thread inherits its creator's CPUs, and keeps them for at most this long. */
    private static final Duration SCAN_INTERVAL = Duration.ofMillis(100);

    private static final int CALLING_THREAD = 0;
    private static final MethodHandle GET_AFFINITY = linkFunction("sched_getaffinity");
    private static final MethodHandle SET_AFFINITY = linkFunction("sched_setaffinity");
    private static final Logger LOG = LoggerFactory.getLogger(CpuPinner.class);

    private final NodeConfig.@Nullable Cpus cpus;
    private final BitSet processCpus = getAffinity();

    /** The kernel's ids of the threads that have their final CPUs. */
    private final Set<Integer> assignedThreadIds = new HashSet<>();

    private final ScheduledExecutorService scanner = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("cpu-pinner").daemon().factory());

    /** Pins nothing if {@code cpus} is null. */
    CpuPinner(NodeConfig.@Nullable Cpus cpus) {
        this.cpus = cpus;
    }

    /** Is called before any thread is pinned. Throws {@link IllegalArgumentException} if the CPUs do not fit the node. */
    @SuppressWarnings("FutureReturnValueIgnored") // The task handles its errors, and ends with the executor.
    void start(int shardCount) {
        if (cpus == null) {
            return;
        }
        if (cpus.shards().size() != shardCount) {
            throw new IllegalArgumentException(
                    "cpus.shards must have one CPU for each of the " + shardCount + " shards, not " + cpus.shards());
        }
        for (int cpu : cpus.listCpus()) {
            boolean isUsable = setAffinity(CALLING_THREAD, createSet(List.of(cpu)));
            setAffinity(CALLING_THREAD, processCpus);
            if (!isUsable) {
                throw new IllegalArgumentException(
                        "cpus names CPU " + cpu + ", which does not exist or is outside the node's cpuset");
            }
        }
        scanner.scheduleWithFixedDelay(this::resetNewThreads, 0, SCAN_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
    }

    boolean isEnabled() {
        return cpus != null;
    }

    /** Is called on the shard's loop. */
    void pinShardThread(int shardIndex) {
        if (cpus != null) {
            pinCurrentThread(List.of(cpus.shards().get(shardIndex)));
        }
    }

    /** Is called on a commit thread. */
    void pinCommitThread() {
        if (cpus != null) {
            pinCurrentThread(cpus.commits());
        }
    }

    @Override
    public void close() {
        scanner.close();
    }

    private synchronized void pinCurrentThread(List<Integer> targetCpus) {
        try {
            assignedThreadIds.add(parseThreadId(Files.readSymbolicLink(Path.of("/proc/thread-self"))));
            if (!setAffinity(CALLING_THREAD, createSet(targetCpus))) {
                LOG.warn("Cannot move a thread to CPUs {}; check the node's cpuset", targetCpus);
            }
        } catch (IOException e) {
            LOG.warn("Cannot move a thread to CPUs {}", targetCpus, e);
        }
    }

    private synchronized void resetNewThreads() {
        try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
            Set<Integer> threadIds = threads.map(CpuPinner::parseThreadId).collect(Collectors.toSet());
            // A listing can omit a thread while another one ends.
            assignedThreadIds.removeIf(
                    id -> !threadIds.contains(id) && !Files.exists(Path.of("/proc/self/task/" + id)));
            for (int threadId : threadIds) {
                if (assignedThreadIds.add(threadId)) {
                    // It fails if the thread has ended.
                    setAffinity(threadId, processCpus);
                }
            }
        } catch (IOException | UncheckedIOException e) {
            LOG.debug("Cannot list the threads; the next scan repeats it", e);
        }
    }

    private static int parseThreadId(Path threadDirectory) {
        return Integer.parseInt(threadDirectory.getFileName().toString());
    }

    private static BitSet createSet(List<Integer> cpuNumbers) {
        BitSet set = new BitSet();
        cpuNumbers.forEach(set::set);
        return set;
    }

    /** Returns the CPUs of the calling thread. */
    static BitSet getAffinity() {
        long[] words = new long[MAX_CPU_COUNT / Long.SIZE];
        callWithMask(GET_AFFINITY, CALLING_THREAD, words);
        return BitSet.valueOf(words);
    }

    private static boolean setAffinity(int threadId, BitSet set) {
        return callWithMask(SET_AFFINITY, threadId, Arrays.copyOf(set.toLongArray(), MAX_CPU_COUNT / Long.SIZE));
    }

    /** Returns whether {@code function} has succeeded. It may change {@code words}. */
    private static boolean callWithMask(MethodHandle function, int threadId, long[] words) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocateFrom(JAVA_LONG, words);
            boolean succeeded = (int) function.invokeExact(threadId, mask.byteSize(), mask) == 0;
            MemorySegment.ofArray(words).copyFrom(mask);
            return succeeded;
        } catch (Throwable e) {
            throw new IllegalStateException("Cannot access the CPU affinity of thread " + threadId, e);
        }
    }

    @SuppressWarnings("restricted") // The JDK has no API for CPU affinity.
    private static MethodHandle linkFunction(String name) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name),
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS));
    }
}
