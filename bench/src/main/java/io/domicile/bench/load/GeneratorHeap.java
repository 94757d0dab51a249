package io.domicile.bench.load;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.util.stream.LongStream;

/** Sizes and touches the heap before the warm-up. The first touch of a page costs as much CPU time as a request. */
final class GeneratorHeap {
    /** The garbage of about five seconds. Each collection slows every thread for some milliseconds. */
    private static final long FREE_BYTES_PER_REQUEST_PER_SECOND = 12 << 10;

    private static final long MIN_FREE_BYTES = 256 << 20;
    private static final int CHUNK_BYTES = 64 << 10;

    private GeneratorHeap() {}

    /** Prepares the heap, which already holds the model, for {@code requestsPerSecond}. */
    static void prepareHeap(double requestsPerSecond) {
        Runtime runtime = Runtime.getRuntime();
        // This also promotes the model, which the young collections of the run would otherwise mark and copy.
        System.gc();
        long liveBytes = runtime.totalMemory() - runtime.freeMemory();
        long freeBytes = Math.min(
                MIN_FREE_BYTES + liveBytes / 2 + (long) (requestsPerSecond * FREE_BYTES_PER_REQUEST_PER_SECOND),
                (runtime.maxMemory() - liveBytes) / 2);
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .setVMOption("SoftMaxHeapSize", Long.toString(liveBytes + freeBytes));
        Reference.reachabilityFence(LongStream.range(0, freeBytes / CHUNK_BYTES)
                .parallel()
                .mapToObj(_ -> new byte[CHUNK_BYTES])
                .toList());
        System.gc();
    }
}
