package io.domicile.bench.load;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.domicile.bench.check.Customer;
import io.domicile.bench.workload.Workload;
import java.lang.management.ManagementFactory;
import java.util.List;

/** Sizes the heap before a run. The first touch of a page costs as much CPU time as a request. */
final class GeneratorHeap {
    /** The garbage of about twenty seconds. Each collection slows every thread for some milliseconds. */
    private static final long BYTES_PER_REQUEST_PER_SECOND = 12 << 10;

    /** The assumed rate of a closed loop, per outstanding request. */
    private static final double CLOSED_LOOP_RATE_PER_REQUEST = 25;

    // What the models and the clients' caches add to a population that is not loaded yet.
    private static final long BYTES_PER_CUSTOMER = 512;
    private static final long BYTES_PER_CUSTOMER_AND_CLIENT = 256;
    private static final long BYTES_PER_RECORD = 160;

    private static final long MIN_FREE_BYTES = 256 << 20;

    private GeneratorHeap() {}

    /** Sets and returns the size of the heap for {@code customers}, which are the share of one of {@code generatorCount} generators. */
    static long limitHeap(Workload workload, List<Customer> customers, int generatorCount) {
        Runtime runtime = Runtime.getRuntime();
        double rate = (workload.rate() + workload.concurrency() * CLOSED_LOOP_RATE_PER_REQUEST) / generatorCount;
        long neededBytes = MIN_FREE_BYTES
                + Math.min((long) (rate * BYTES_PER_REQUEST_PER_SECOND), runtime.maxMemory() / 2)
                + customers.size() * (BYTES_PER_CUSTOMER + workload.clientsPerRegion() * BYTES_PER_CUSTOMER_AND_CLIENT)
                + customers.stream().mapToLong(Customer::getSlotCount).sum() * BYTES_PER_RECORD;
        System.gc();
        long liveBytes = runtime.totalMemory() - runtime.freeMemory();
        long heapBytes = Math.min(runtime.maxMemory(), liveBytes + neededBytes);
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .setVMOption("SoftMaxHeapSize", Long.toString(heapBytes));
        return heapBytes;
    }
}
