package io.domicile.bench.load;

import io.domicile.bench.check.Customer;
import io.domicile.bench.workload.RequestStream;
import io.domicile.bench.workload.Workload;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * The threads of a generator. Each thread is an event loop that runs one worker and the clients of some regions. A busy
 * region divides its clients into <i>pools</i> on different threads. A request
 * stays on one thread from its creation to its check.
 */
final class ThreadLayout {
    /** A quarter of what a thread can drive, so it works off a delay quickly. More threads would each pay for a cycle. */
    private static final int RATE_PER_THREAD = 40_000;

    /** A thread keeps up with this at half of its speed. Each further pool adds a socket to every cycle of a shard. */
    private static final int MAX_RATE_PER_POOL = 85_000;

    /** A pool above this rate is divided while a core is unused, since its thread works off a delay slowly. */
    private static final int PREFERRED_RATE_PER_POOL = 50_000;

    /** For the collector and the compiler. */
    static final int SPARE_CORE_COUNT = 2;

    private static final int MIN_CONCURRENCY_PER_THREAD = 64;

    /** With many clients nearly every request has its own system calls, and costs this many times as much. */
    private static final double MAX_COST_FACTOR = 2.5;

    /** A transfer takes a probe and four writes, and its coordinator allocates. */
    private static final double TRANSFER_COST_FACTOR = 6;

    private final int threadCount;
    private final int clientsPerRegion;

    /** The thread of each pool, by region. */
    private final int[][] poolThreads;

    /** A pool of {@code region}, with the rate of all regions that share its threads. */
    private record Pool(int region, int index, double rate) {}

    ThreadLayout(int threadCount, int clientsPerRegion, int[][] poolThreads) {
        this.clientsPerRegion = clientsPerRegion;
        this.threadCount = threadCount;
        this.poolThreads = poolThreads;
    }

    /**
     * Returns the layout for {@code customers}, which are the share of one of {@code generatorCount} generators.
     *
     * @param standIns for each region, the one in which its clients continue after a fault of the timeline, or itself
     */
    static ThreadLayout create(
            Workload workload, List<Customer> customers, int[] standIns, int generatorCount, int coreCount) {
        if (workload.concurrency() > 0) {
            // Each worker draws from all regions. Otherwise a faster region would get more than its share of the
            // requests.
            int threadCount = Math.clamp(
                    workload.concurrency() / generatorCount / MIN_CONCURRENCY_PER_THREAD,
                    1,
                    Math.ceilDiv(coreCount, 2));
            return new ThreadLayout(
                    threadCount,
                    workload.clientsPerRegion(),
                    Collections.nCopies(
                                    standIns.length,
                                    IntStream.range(0, threadCount).toArray())
                            .toArray(int[][]::new));
        }
        double peakRate = workload.rate()
                / generatorCount
                * Math.min(MAX_COST_FACTOR, Math.sqrt(workload.clientsPerRegion()))
                * workload.streams().stream()
                        .mapToDouble(stream -> stream.weight() * stream.getPeakRateFactor() * computeCostFactor(stream))
                        .sum()
                / workload.streams().stream().mapToDouble(RequestStream::weight).sum();
        double[] rates = new double[standIns.length];
        customers.forEach(customer -> rates[RequestRunner.getHomeRegion(customer)] += peakRate / customers.size());

        // A region whose stand-in has no room for it shares that one's threads from the start.
        double[] outageRates = new double[rates.length];
        IntStream.range(0, rates.length).forEach(region -> outageRates[standIns[region]] += rates[region]);
        int[] owners = IntStream.range(0, rates.length)
                .map(region -> outageRates[standIns[region]] > PREFERRED_RATE_PER_POOL ? standIns[region] : region)
                .toArray();
        double[] ownerRates = new double[rates.length];
        IntStream.range(0, rates.length).forEach(region -> ownerRates[owners[region]] += rates[region]);

        int threadCount = Math.clamp((long) Math.ceil(peakRate / RATE_PER_THREAD), 1, coreCount);
        int[] poolCounts = DoubleStream.of(ownerRates)
                .mapToInt(rate -> Math.clamp((long) Math.ceil(rate / MAX_RATE_PER_POOL), 1, threadCount))
                .toArray();
        int addedCount = dividePools(ownerRates, poolCounts, coreCount - SPARE_CORE_COUNT - threadCount);
        ThreadLayout layout = assignPools(ownerRates, poolCounts, threadCount + addedCount);
        return new ThreadLayout(
                layout.threadCount,
                workload.clientsPerRegion(),
                IntStream.of(owners)
                        .mapToObj(owner -> layout.poolThreads[owner])
                        .toArray(int[][]::new));
    }

    int getThreadCount() {
        return threadCount;
    }

    /** Returns the thread of each client of {@code region}. */
    IntStream listThreads(int region) {
        return IntStream.range(0, countClients(region)).map(client -> getThread(region, client));
    }

    /** Returns a number that selects a client in every region. Several clients are chosen at random, as by a load balancer. */
    int drawSelector(Customer customer) {
        return clientsPerRegion == 1
                ? customer.getIndex()
                : ThreadLocalRandom.current().nextInt() >>> 1;
    }

    int getClient(int region, int selector) {
        return selector % countClients(region);
    }

    int getThread(int region, int selector) {
        return poolThreads[region][getClient(region, selector) % poolThreads[region].length];
    }

    /** Returns the index of the thread that draws the customer's requests. */
    int getHomeThread(Customer customer) {
        int[] threads = poolThreads[RequestRunner.getHomeRegion(customer)];
        return threads[customer.getIndex() % threads.length];
    }

    private int countClients(int region) {
        return Math.max(clientsPerRegion, poolThreads[region].length);
    }

    /** Returns the average cost of an operation of {@code stream}, in requests. */
    private static double computeCostFactor(RequestStream stream) {
        return stream.operations().stream()
                        .mapToDouble(operation -> operation.weight()
                                * (operation.type() == RequestStream.OperationType.TRANSFER ? TRANSFER_COST_FACTOR : 1))
                        .sum()
                / stream.operations().stream()
                        .mapToDouble(RequestStream.OperationMix::weight)
                        .sum();
    }

    /** Adds up to {@code maxAddedCount} pools to the regions with the busiest ones, and returns their number. */
    private static int dividePools(double[] rates, int[] poolCounts, int maxAddedCount) {
        int addedCount = 0;
        for (; addedCount < maxAddedCount; addedCount++) {
            int busiest = IntStream.range(0, rates.length)
                    .boxed()
                    .max(Comparator.comparingDouble(region -> rates[region] / poolCounts[region]))
                    .orElseThrow();
            if (rates[busiest] / poolCounts[busiest] <= PREFERRED_RATE_PER_POOL) {
                break;
            }
            poolCounts[busiest]++;
        }
        return addedCount;
    }

    /** Gives the pools, from the busiest on, to the thread that has the lowest rate so far. */
    private static ThreadLayout assignPools(double[] rates, int[] poolCounts, int maxThreadCount) {
        int[][] poolThreads = new int[rates.length][];
        List<Pool> pools = new ArrayList<>();
        for (int region = 0; region < rates.length; region++) {
            int poolCount = poolCounts[region];
            poolThreads[region] = new int[poolCount];
            for (int index = 0; index < poolCount; index++) {
                pools.add(new Pool(region, index, rates[region] / poolCount));
            }
        }
        pools.sort(Comparator.comparingDouble(Pool::rate).reversed());
        double[] threadRates = new double
                [Math.clamp(pools.stream().filter(pool -> pool.rate() > 0).count(), 1, maxThreadCount)];
        for (Pool pool : pools) {
            int thread = IntStream.range(0, threadRates.length)
                    .boxed()
                    .min(Comparator.comparingDouble(index -> threadRates[index]))
                    .orElseThrow();
            poolThreads[pool.region()][pool.index()] = thread;
            threadRates[thread] += pool.rate();
        }
        return new ThreadLayout(threadRates.length, 1, poolThreads);
    }
}
