package io.domicile.bench.load;

import io.domicile.bench.check.Customer;
import io.domicile.bench.workload.RequestStream;
import io.domicile.bench.workload.Workload;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The threads of a generator. Each thread is an event loop that runs one worker and the clients of some regions. A
 * <i>pool</i> has the clients of every region, and a customer always uses the same pool. A request stays on one thread from its creation to its check.
 *
 * @param regionThreads for each region, the index of its thread within a pool
 */
record ThreadLayout(int poolCount, int threadsPerPool, List<Integer> regionThreads) {
    /** A quarter of what a thread can drive, so it works off a delay quickly. More threads would each pay for a cycle. */
    private static final int RATE_PER_THREAD = Integer.getInteger("rpt", 60_000);

    /** With the requests of a lost region. Each further client adds a socket to every cycle of a shard. */
    private static final int MAX_RATE_PER_CLIENT = 170_000;

    private static final int MIN_CONCURRENCY_PER_THREAD = 64;

    /** Returns the layout for {@code customers}, which are the share of one of {@code generatorCount} generators. */
    static ThreadLayout create(
            Workload workload, List<Customer> customers, int regionCount, int generatorCount, int coreCount) {
        if (workload.concurrency() > 0) {
            // Each worker draws from all regions. Otherwise a faster region would get more than its share of the
            // requests.
            int maxCount = Math.max(1, workload.concurrency() / generatorCount / MIN_CONCURRENCY_PER_THREAD);
            return new ThreadLayout(
                    Math.min(Math.ceilDiv(coreCount, 2), maxCount),
                    1,
                    List.copyOf(Collections.nCopies(regionCount, 0)));
        }
        int[] customerCounts = new int[regionCount];
        customers.forEach(customer -> customerCounts[RequestRunner.getHomeRegion(customer)]++);
        double rate = workload.rate()
                / generatorCount
                * workload.streams().stream()
                        .mapToDouble(RequestStream::getPeakRateFactor)
                        .max()
                        .orElseThrow();
        double largestShare = Arrays.stream(customerCounts).max().orElseThrow() / Math.max(1.0, customers.size());
        double clientRate = rate * Math.min(1, largestShare * (workload.faults().isEmpty() ? 1 : 2));
        int poolCount = Math.clamp((long) Math.ceil(clientRate / MAX_RATE_PER_CLIENT), 1, coreCount);
        long usedRegionCount =
                Arrays.stream(customerCounts).filter(count -> count > 0).count();
        int threadCount = Math.clamp(
                Math.min(usedRegionCount, (long) Math.ceil(rate / poolCount / RATE_PER_THREAD)),
                1,
                coreCount / poolCount);
        return new ThreadLayout(poolCount, threadCount, assignRegions(customerCounts, threadCount));
    }

    /** Gives the regions, from the largest on, to the thread that has the fewest customers so far. */
    private static List<Integer> assignRegions(int[] customerCounts, int threadCount) {
        Integer[] regionThreads = new Integer[customerCounts.length];
        long[] threadLoads = new long[threadCount];
        List<Integer> regions = IntStream.range(0, customerCounts.length)
                .boxed()
                .sorted(Comparator.comparingInt(region -> -customerCounts[region]))
                .toList();
        for (int region : regions) {
            regionThreads[region] = IntStream.range(0, threadCount)
                    .boxed()
                    .min(Comparator.comparingLong(thread -> threadLoads[thread]))
                    .orElseThrow();
            threadLoads[regionThreads[region]] += customerCounts[region];
        }
        return List.of(regionThreads);
    }

    int getThreadCount() {
        return poolCount * threadsPerPool;
    }

    int getPool(Customer customer) {
        return customer.getIndex() % poolCount;
    }

    int getPool(int thread) {
        return thread / threadsPerPool;
    }

    /** Returns the index of the thread that runs the clients of {@code region} in {@code pool}. */
    int getThread(int pool, int region) {
        return pool * threadsPerPool + regionThreads.get(region);
    }

    /** Returns the index of the thread that runs the client of the customer's current home. */
    int getHomeThread(Customer customer) {
        return getThread(getPool(customer), RequestRunner.getHomeRegion(customer));
    }
}
