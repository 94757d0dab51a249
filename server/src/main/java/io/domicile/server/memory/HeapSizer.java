package io.domicile.server.memory;

import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.GcInfo;
import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.ThreadMXBean;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Grows ZGC's heap ahead of need, on its own thread. The first touch of a GiB can take seconds, which must neither delay
 * the start of a process nor fall on the threads that serve requests. The heap never shrinks.
 */
public final class HeapSizer {
    private static final Duration INTERVAL = Duration.ofMillis(250);

    /** Each collection slows every thread for some milliseconds, so the free space should last this long. */
    private static final long COLLECTION_INTERVAL_SECONDS = 20;

    private static final long MIN_FREE_BYTES = 128 << 20;

    /** Unless the live objects are larger. */
    private static final long MAX_FREE_BYTES = 1_280L << 20;

    /** The allocation rate is averaged over this time, so that the start of an empty node does not grow its heap. */
    private static final double AVERAGING_SECONDS = 30;

    /** A heap that is too small becomes too large by this factor, so that it grows rarely. */
    private static final double GROWTH_FACTOR = 1.1;

    /** The rest of the maximum heap absorbs bursts of allocation. */
    private static final double MAX_HEAP_FRACTION = 0.8;

    private static final long MIN_INITIAL_BYTES = 256 << 20;

    private static final long MAX_INITIAL_BYTES = 4L << 30;

    /** A start holds the log's records in the heap. Less costs it more in collections, and more in page faults. */
    private static final double HEAP_BYTES_PER_LOG_BYTE = 1.5;

    private static final String STORE_DIRECTORY_NAME = "store";

    /** The collector gives a large array new memory even above the soft limit. This much of that is ready for it. */
    private static final long SPARE_BYTES = 32 << 20;

    private static final int INITIAL_COLLECTION_COUNT = 3;
    private static final Duration INITIAL_COLLECTIONS_TIMEOUT = Duration.ofMillis(800);

    private static final String SOFT_LIMIT_OPTION = "SoftMaxHeapSize";

    private final Runtime runtime = Runtime.getRuntime();
    private final HotSpotDiagnosticMXBean options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    private final ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    private final List<GarbageCollectorMXBean> collectors =
            ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class).stream()
                    .filter(collector -> collector.getName().endsWith("Cycles"))
                    .toList();
    private final HeapFile file;
    private final long maxBytes;
    private long softLimitBytes;
    private long sampleNanos = System.nanoTime();
    private long allocatedBytes = threads.getTotalThreadAllocatedBytes();
    private double allocatedBytesPerSecond;

    private HeapSizer(HeapFile file, long logBytes) {
        this.file = file;
        long initialBytes = readOption("InitialHeapSize");
        maxBytes = Math.min(readOption(SOFT_LIMIT_OPTION), Math.max(initialBytes, (long)
                ((double) runtime.maxMemory() * MAX_HEAP_FRACTION)));
        softLimitBytes = Math.min(
                maxBytes,
                Math.max(
                        initialBytes,
                        Math.clamp(
                                (long) (HEAP_BYTES_PER_LOG_BYTE * (double) logBytes),
                                MIN_INITIAL_BYTES,
                                MAX_INITIAL_BYTES)));
    }

    /**
     * Starts the sizing for the rest of the process's life. It does nothing with another collector than ZGC.
     *
     * <p>The heap at once gets 1.5 times the size of the logs below {@code logRoot}, up to 4 GiB. Until {@code startup} completes, it
     * grows only with its live objects: more would take the CPU time of the recovery.
     */
    public static void startSizing(Path logRoot, Future<?> startup) throws IOException {
        HeapFile.openFile()
                .ifPresent(file -> Thread.ofPlatform()
                        .name("heap")
                        .daemon()
                        .start(() -> new HeapSizer(
                                        file, sumFileBytes(logRoot.resolve(".").toFile()))
                                .runSizing(startup)));
    }

    static long computeTargetBytes(long liveBytes, double allocatedBytesPerSecond) {
        long freeBytes = Math.clamp(
                (long) (allocatedBytesPerSecond * COLLECTION_INTERVAL_SECONDS),
                MIN_FREE_BYTES,
                Math.max(MAX_FREE_BYTES, liveBytes));
        return liveBytes + liveBytes / 4 + freeBytes;
    }

    /** Skips the record stores, and stops counting at {@link #MAX_INITIAL_BYTES}. */
    private static long sumFileBytes(File file) {
        long totalBytes = file.length();
        File[] children = Files.isSymbolicLink(file.toPath()) || file.getName().equals(STORE_DIRECTORY_NAME)
                ? null
                : file.listFiles();
        for (int index = 0; children != null && index < children.length && totalBytes < MAX_INITIAL_BYTES; index++) {
            totalBytes += sumFileBytes(children[index]);
        }
        return totalBytes;
    }

    /**
     * ZGC runs three major collections to learn their duration, once a tenth of the soft limit is used. They take a few
     * milliseconds now, but would halve the speed of the recovery.
     */
    private void finishInitialCollections() {
        options.setVMOption(SOFT_LIMIT_OPTION, Long.toString(Math.min(softLimitBytes, MIN_FREE_BYTES)));
        long deadlineNanos = System.nanoTime() + INITIAL_COLLECTIONS_TIMEOUT.toNanos();
        for (long bytes = SPARE_BYTES;
                countCollections() < INITIAL_COLLECTION_COUNT && System.nanoTime() - deadlineNanos < 0;
                bytes += SPARE_BYTES) {
            file.populatePrefix(Math.min(bytes, softLimitBytes));
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(bytes < softLimitBytes ? 0 : 10));
        }
        setSoftLimit(softLimitBytes);
    }

    private long countCollections() {
        return collectors.stream()
                .mapToLong(GarbageCollectorMXBean::getCollectionCount)
                .sum();
    }

    private void runSizing(Future<?> startup) {
        finishInitialCollections();
        while (true) {
            file.populatePrefix(Math.max(softLimitBytes, runtime.totalMemory() + SPARE_BYTES));
            LockSupport.parkNanos(INTERVAL.toNanos());
            sampleAllocation();
            allocatedBytesPerSecond = startup.isDone() ? allocatedBytesPerSecond : 0;
            long targetBytes = computeTargetBytes(estimateLiveBytes(), allocatedBytesPerSecond);
            if (targetBytes > softLimitBytes) {
                growHeap((long) ((double) targetBytes * GROWTH_FACTOR));
            }
        }
    }

    /** The collector may use each step as soon as it has its pages. */
    private void growHeap(long limitBytes) {
        long endBytes = Math.min(limitBytes, maxBytes);
        while (softLimitBytes < endBytes) {
            long stepEndBytes = Math.min(softLimitBytes + MIN_FREE_BYTES, endBytes);
            file.populatePrefix(stepEndBytes);
            setSoftLimit(stepEndBytes);
        }
    }

    private void sampleAllocation() {
        long nowNanos = System.nanoTime();
        long totalBytes = threads.getTotalThreadAllocatedBytes();
        double decay = Math.exp((double) (sampleNanos - nowNanos) / 1e9 / AVERAGING_SECONDS);
        allocatedBytesPerSecond =
                allocatedBytesPerSecond * decay + (double) (totalBytes - allocatedBytes) / AVERAGING_SECONDS;
        sampleNanos = nowNanos;
        allocatedBytes = totalBytes;
    }

    /** Includes the garbage of the old generation, which takes space until the next major collection. */
    private long estimateLiveBytes() {
        return collectors.stream()
                .flatMap(collector -> Stream.ofNullable(collector.getLastGcInfo()))
                .max(Comparator.comparingLong(GcInfo::getStartTime))
                .stream()
                .flatMap(collection -> collection.getMemoryUsageAfterGc().values().stream())
                .mapToLong(MemoryUsage::getUsed)
                .sum();
    }

    private long readOption(String name) {
        return Long.parseLong(options.getVMOption(name).getValue());
    }

    private void setSoftLimit(long bytes) {
        softLimitBytes = bytes;
        options.setVMOption(SOFT_LIMIT_OPTION, Long.toString(bytes));
    }
}
