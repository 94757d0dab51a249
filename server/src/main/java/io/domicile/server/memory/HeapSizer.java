package io.domicile.server.memory;

import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.GcInfo;
import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Grows ZGC's heap ahead of need, on its own thread. The first touch of a GiB can take seconds, which must neither delay
 * the start of a process nor fall on the threads that serve requests. The heap never shrinks.
 */
public final class HeapSizer {
    private static final Duration INTERVAL = Duration.ofMillis(250);
    private static final Duration COLLAPSE_BUDGET = Duration.ofSeconds(1);
    /** Each collection slows every thread for some milliseconds, so the free space should last this long. */
    private static final long COLLECTION_INTERVAL_SECONDS = 20;

    private static final long MIN_FREE_BYTES = 128 << 20;
    /** Unless the live objects are larger. */
    private static final long MAX_FREE_BYTES = 1_280L << 20;
    /** The allocation rate is averaged over this time, so that the start of an empty node does not grow its heap. */
    private static final double AVERAGING_SECONDS = 30;

    /** The heap grows once it is too small by this factor, and is then too large by it, so that it grows rarely. */
    private static final double MIN_GROWTH_FACTOR = 1.2;
    /** The rest of the maximum heap absorbs bursts of allocation. */
    private static final double MAX_HEAP_FRACTION = 0.8;

    private static final long MIN_HEAP_BYTES_FOR_HUGE_PAGES = 512 << 20;
    private static final long RESERVED_BYTES = 1 << 30;
    private static final int MIN_ARRAY_BYTES = 32 << 20;
    private static final int MAX_ARRAY_BYTES = 1 << 30;
    private static final String SOFT_LIMIT_OPTION = "SoftMaxHeapSize";
    private static final Logger LOG = LoggerFactory.getLogger(HeapSizer.class);

    private final Runtime runtime = Runtime.getRuntime();
    private final HotSpotDiagnosticMXBean options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    private final ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    private final GarbageCollectorMXBean majorCollector;
    private final long maxBytes;
    private long softLimitBytes;
    private long sampleNanos = System.nanoTime();
    private long allocatedBytes = threads.getTotalThreadAllocatedBytes();
    private double allocatedBytesPerSecond;
    private long collapsedBytes;

    private HeapSizer(GarbageCollectorMXBean majorCollector) {
        this.majorCollector = majorCollector;
        maxBytes = Math.min(readOption(SOFT_LIMIT_OPTION), (long) ((double) runtime.maxMemory() * MAX_HEAP_FRACTION));
        setSoftLimit(Math.min(readOption(SOFT_LIMIT_OPTION), Math.max(MIN_FREE_BYTES, readOption("InitialHeapSize"))));
    }

    /** Starts the sizing for the rest of the process's life. It does nothing with another collector than ZGC. */
    @SuppressWarnings("FutureReturnValueIgnored") // After a failure, the collector grows the heap by itself.
    public static void startSizing() {
        for (GarbageCollectorMXBean collector : ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class)) {
            if (collector.getName().equals("ZGC Major Cycles")) {
                HeapSizer sizer = new HeapSizer(collector);
                HugePages hugePages = new HugePages();
                Executors.newSingleThreadScheduledExecutor(
                                Thread.ofPlatform().name("heap").daemon().factory())
                        .scheduleWithFixedDelay(
                                () -> sizer.adjustHeap(hugePages), 0, INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
            }
        }
    }

    static long computeTargetBytes(long liveBytes, double allocatedBytesPerSecond) {
        long freeBytes = Math.clamp(
                (long) (allocatedBytesPerSecond * COLLECTION_INTERVAL_SECONDS),
                MIN_FREE_BYTES,
                Math.max(MAX_FREE_BYTES, liveBytes));
        return liveBytes + liveBytes / 4 + freeBytes;
    }

    private void adjustHeap(HugePages hugePages) {
        sampleAllocation();
        long targetBytes = computeTargetBytes(estimateLiveBytes(), allocatedBytesPerSecond);
        if ((double) targetBytes >= (double) softLimitBytes * MIN_GROWTH_FACTOR && softLimitBytes < maxBytes) {
            growHeap(Math.min((long) ((double) targetBytes * MIN_GROWTH_FACTOR), maxBytes));
        }
        long committedBytes = runtime.totalMemory();
        try {
            if (committedBytes >= MIN_HEAP_BYTES_FOR_HUGE_PAGES
                    && committedBytes > collapsedBytes
                    && hugePages.collapseHeap(COLLAPSE_BUDGET)) {
                collapsedBytes = committedBytes;
            }
        } catch (IOException e) {
            collapsedBytes = Long.MAX_VALUE;
            LOG.warn("Cannot move the heap to huge pages: {}", e.toString());
        }
    }

    private void sampleAllocation() {
        long nowNanos = System.nanoTime();
        long totalBytes = threads.getTotalThreadAllocatedBytes() - threads.getCurrentThreadAllocatedBytes();
        double decay = Math.exp((double) (sampleNanos - nowNanos) / 1e9 / AVERAGING_SECONDS);
        allocatedBytesPerSecond =
                allocatedBytesPerSecond * decay + (double) (totalBytes - allocatedBytes) / AVERAGING_SECONDS;
        sampleNanos = nowNanos;
        allocatedBytes = totalBytes;
    }

    private long estimateLiveBytes() {
        GcInfo collection = majorCollector.getLastGcInfo();
        return collection == null
                ? 0
                : Math.min(
                        getUsedBytes(),
                        collection.getMemoryUsageAfterGc().values().stream()
                                .mapToLong(MemoryUsage::getUsed)
                                .sum());
    }

    /** The JVM has no call that commits heap memory, so this allocates arrays until it has done so. */
    private void growHeap(long targetBytes) {
        setSoftLimit(targetBytes);
        List<byte[]> arrays = new ArrayList<>();
        // The arrays may take only part of the unused heap, because a starting node needs memory quickly.
        long budgetBytes = (runtime.maxMemory() - getUsedBytes() - RESERVED_BYTES) / 2;
        for (long bytes; (bytes = Math.min(targetBytes - runtime.totalMemory(), budgetBytes)) >= MIN_ARRAY_BYTES; ) {
            // A large array gets new memory, and leaves the free pages that are touched already to the other threads.
            arrays.add(new byte[(int) Math.min(bytes, MAX_ARRAY_BYTES)]);
            budgetBytes -= arrays.getLast().length;
        }
        if (!arrays.isEmpty()) {
            arrays.clear();
            System.gc();
        }
    }

    private long getUsedBytes() {
        return runtime.totalMemory() - runtime.freeMemory();
    }

    private long readOption(String name) {
        return Long.parseLong(options.getVMOption(name).getValue());
    }

    private void setSoftLimit(long bytes) {
        softLimitBytes = bytes;
        options.setVMOption(SOFT_LIMIT_OPTION, Long.toString(bytes));
    }
}
