package io.domicile.storage.segment;

import io.domicile.storage.RecordStore;
import io.domicile.storage.disk.FileDisk;
import io.domicile.storage.segment.format.SegmentStoreSettings;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A shard's thread on a real directory, with the meters of {@link SegmentStoreBenchmark}. */
final class BenchmarkHost {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final Queue<Runnable> completions = new ConcurrentLinkedQueue<>();
    private final Map<String, LongArrayList> samplesByName = new TreeMap<>();
    private final Path directory;

    BenchmarkHost(Path directory) {
        this.directory = directory;
    }

    RecordStore openStore() {
        FileDisk disk = new FileDisk(
                directory,
                completions::add,
                failure -> completions.add(() -> {
                    throw new AssertionError("A background task failed", failure);
                }));
        return SegmentStore.open(disk, SegmentStoreSettings.DEFAULT);
    }

    void runCompletions() {
        for (Runnable completion = completions.poll(); completion != null; completion = completions.poll()) {
            long startNanos = System.nanoTime();
            long startCpuNanos = THREADS.getCurrentThreadCpuTime();
            completion.run();
            addSample("shard CPU", THREADS.getCurrentThreadCpuTime() - startCpuNanos);
            recordDuration("shard pause", startNanos);
        }
    }

    void runUntil(BooleanSupplier condition) {
        for (runCompletions(); !condition.getAsBoolean(); runCompletions()) {
            LockSupport.parkNanos(20_000);
        }
    }

    void runForSeconds(int seconds) {
        long deadlineNanos = System.nanoTime() + seconds * 1_000_000_000L;
        runUntil(() -> System.nanoTime() > deadlineNanos);
    }

    void awaitCallback(Consumer<Runnable> operation) {
        AtomicBoolean completed = new AtomicBoolean();
        operation.accept(() -> completed.set(true));
        runUntil(completed::get);
    }

    void recordDuration(String name, long startNanos) {
        addSample(name, System.nanoTime() - startNanos);
    }

    private void addSample(String name, long durationNanos) {
        samplesByName.computeIfAbsent(name, _ -> new LongArrayList()).add(durationNanos);
    }

    void clearSamples() {
        samplesByName.clear();
    }

    void printSamples() {
        samplesByName.forEach((name, samples) -> {
            long[] sorted = samples.longStream().sorted().toArray();
            System.out.printf(
                    "  %-14s n=%-9d p50 %9.1f us  p99 %9.1f us  max %9.1f us%n",
                    name,
                    sorted.length,
                    sorted[sorted.length / 2] / 1e3,
                    sorted[(int) (sorted.length * 0.99)] / 1e3,
                    sorted[sorted.length - 1] / 1e3);
        });
        clearSamples();
    }

    long measureDiskBytes() {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.mapToLong(path -> path.toFile().length()).sum();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static long measureHeapBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    static long measureBackgroundCpuNanos() {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().endsWith("store"))
                .mapToLong(thread -> THREADS.getThreadCpuTime(thread.threadId()))
                .sum();
    }

    /** Reads {@code wchar} (bytes passed to the kernel) or {@code write_bytes} (bytes of dirtied pages). */
    static long readIoCounter(String name) {
        try (Stream<String> lines = Files.lines(Path.of("/proc/self/io"))) {
            return lines.filter(line -> line.startsWith(name + ": "))
                    .mapToLong(line -> Long.parseLong(line.substring(name.length() + 2)))
                    .sum();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
