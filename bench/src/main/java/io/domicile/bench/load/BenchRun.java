package io.domicile.bench.load;

import io.domicile.bench.BenchCluster;
import io.domicile.bench.GeneratorShare;
import io.domicile.bench.LocalNode;
import io.domicile.bench.ProgressListener;
import io.domicile.bench.check.Account;
import io.domicile.bench.check.ContentGenerator;
import io.domicile.bench.check.Customer;
import io.domicile.bench.check.ViolationLog;
import io.domicile.bench.report.BenchReport;
import io.domicile.bench.report.LatencyBaseline;
import io.domicile.bench.report.RunResult;
import io.domicile.bench.report.StatisticsCollector;
import io.domicile.bench.workload.ScaleFigure;
import io.domicile.bench.workload.Workload;
import io.domicile.client.DomicileException;
import io.domicile.client.ShardReport;
import io.domicile.transport.EventLoops;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One run of a workload, from loading the customers to the report. Closing it closes its clients. */
public final class BenchRun implements AutoCloseable {
    /** An open loop sends and receives in batches, which are this far apart. Both waits count toward the latency. */
    private static final Duration OPEN_LOOP_CYCLE = Duration.ofNanos(400_000);

    /** A lower bound of the model's size, by which a run that cannot fit is refused before it loads anything. */
    private static final long HEAP_BYTES_PER_CUSTOMER = 512;

    private final BenchCluster cluster;
    private final Workload workload;
    private final GeneratorShare share;
    private final int coreCount;
    private final ProgressListener progress;
    private final SplittableRandom random;
    private final ContentGenerator contents;
    private final RegionMap regions;
    private final Population population;
    private final ThreadLayout layout;
    private final List<EventLoop> loops = new ArrayList<>();
    private final ClientPool clients;
    private final ViolationLog violations = new ViolationLog();
    private boolean readsFeed;
    private @Nullable FeedConsumers feeds;

    /**
     * Prepares a run whose customer ids and traffic derive from {@code seed}.
     *
     * @throws IllegalArgumentException if the workload does not fit the cluster
     */
    public BenchRun(
            BenchCluster cluster,
            Workload workload,
            GeneratorShare share,
            long seed,
            int coreCount,
            ProgressListener progress) {
        workload.requireJurisdictions(cluster.getTopology());
        workload.faults().forEach(fault -> FaultRunner.Target.requireValidTarget(cluster.getTopology(), fault));
        if (!workload.faults().isEmpty() && !cluster.canInjectFaults()) {
            throw new IllegalArgumentException("workload " + workload.name()
                    + " has faults, which need a local cluster and one generator, or --external-faults;"
                    + " or use a workload without faults, such as bank-steady");
        }
        int customerCount = workload.customers() / share.count();
        if (customerCount > Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_CUSTOMER) {
            throw new IllegalArgumentException("the model of " + customerCount + " customers does not fit a heap of "
                    + (Runtime.getRuntime().maxMemory() >> 20) + " MiB; lower customers or raise -Xmx");
        }
        this.cluster = cluster;
        this.workload = workload;
        this.share = share;
        this.coreCount = coreCount;
        this.progress = progress;
        random = new SplittableRandom(seed);
        contents = new ContentGenerator(seed);
        regions = new RegionMap(cluster.getTopology());
        population = new Population(workload, contents, regions, share);
        layout = ThreadLayout.create(
                workload,
                population.getCustomers(),
                findStandIns(),
                share.count(),
                Runtime.getRuntime().availableProcessors());
        clients = new ClientPool(regions, layout);
    }

    void setReadsFeed(boolean newReadsFeed) {
        readsFeed = newReadsFeed;
    }

    /** Runs all phases. {@code initialNotes} start the report's notes. */
    public BenchReport execute(List<String> initialNotes, LatencyBaseline baseline)
            throws IOException, InterruptedException {
        openClients();
        GeneratorGroup group = new GeneratorGroup(clients.getFirstAppClient(), share, progress);
        group.joinRun(workload);
        RunResult result;
        try {
            result = measureShare(group, initialNotes);
        } catch (IOException | RuntimeException error) {
            group.publishFailure(error);
            throw error;
        }
        return RunResult.createReport(exchangeResults(group, result, baseline), workload.limits(), baseline);
    }

    private void openClients() throws IOException {
        Duration cycle = workload.concurrency() > 0 ? Duration.ZERO : OPEN_LOOP_CYCLE;
        EventLoops.createPacedGroup("generator", layout.getThreadCount(), cycle, 1)
                .forEach(loop -> loops.add((EventLoop) loop));
        loops.forEach(loop -> loop.execute(cluster::tuneGeneratorThread));
        clients.openClients(cluster, loops);
    }

    private int[] findStandIns() {
        return regions.findStandIns(workload.faults().stream()
                .filter(fault -> !fault.action().changesMembership())
                .flatMap(fault ->
                        FaultRunner.Target.resolve(cluster.getTopology(), fault.target())
                                .nodeRegions()
                                .values()
                                .stream())
                .toList());
    }

    private RunResult measureShare(GeneratorGroup group, List<String> initialNotes)
            throws IOException, InterruptedException {
        long heapBytes = GeneratorHeap.limitHeap(workload, population.getCustomers(), share.count());
        CompletableFuture<Void> heapTuning = CompletableFuture.runAsync(
                () -> cluster.populateGeneratorHeap(heapBytes),
                Thread.ofPlatform().name("heap-tuning").daemon()::start);
        MemorySample initialMemory = measureMemory();
        long loadStartNanos = System.nanoTime();
        long initialBalance = Account.selectInitialBalance(workload);
        CustomerSweep.visitCustomers(population.getCustomers(), "loaded", progress, customer -> {
            group.requireNoFailure();
            CustomerLoader.loadCustomer(clients, customer, initialBalance);
        });
        double loadSeconds = (System.nanoTime() - loadStartNanos) / 1e9;

        // The assignments take long to compute, so the clock starts after them.
        List<Worker.Assignment> assignments = IntStream.range(0, layout.getThreadCount())
                .parallel()
                .mapToObj(index -> Worker.Assignment.create(
                        workload, population, customer -> layout.getHomeThread(customer) == index))
                .toList();
        feeds = readsFeed ? new FeedConsumers(cluster, population.getCustomers(), violations) : null;
        heapTuning.join();
        // This promotes the models, which the young collections of the run would otherwise mark and copy.
        System.gc();
        StatisticsCollector collector = new StatisticsCollector(workload, regions.getRegionNames());
        Instant origin = group.agreeOnStart().plusNanos(RunClock.toNanos(workload.warmupSeconds()));
        RunClock clock = new RunClock.SystemClock(
                System.nanoTime() + Duration.between(Instant.now(), origin).toNanos());
        progress.reportProgress("the measurement starts at " + origin);
        ObjLongConsumer<Customer> writeListener = feeds == null ? (_, _) -> {} : feeds.startReading(origin);
        RunContext context = new RunContext(
                workload, clock, regions, FaultHistory.createEmpty(), clients, violations, writeListener);
        MoveSampler moveSampler = new MoveSampler(
                cluster,
                contents,
                context,
                Thread.ofPlatform().name("move-check").daemon()::start);
        ArrivalExchange exchange = new ArrivalExchange(layout);
        List<Worker> workers = IntStream.range(0, layout.getThreadCount())
                .mapToObj(index -> new Worker(
                        loops.get(index),
                        index,
                        exchange,
                        context,
                        assignments.get(index),
                        collector,
                        moveSampler,
                        random.split()))
                .toList();
        Measurement measurement = new Measurement(cluster, context, workers, collector, progress);
        measurement.execute();
        BenchReport.Faults faults = measurement.summarizeFaults();

        FinalVerifier verifier = new FinalVerifier(context, clients, population.getCustomers(), progress);
        verifier.verifyRecords();
        List<LocalNode> localNodes = cluster.listLocalNodes();
        BenchReport.ByteSearch byteSearch = localNodes.isEmpty() ? null : verifier.searchFiles(contents, localNodes);
        Map<ScaleFigure, Double> scaleFigures = measurement.collectScaleFigures();
        MemorySample finalMemory = measureMemory();
        if (initialMemory != null && finalMemory != null) {
            finalMemory.recordGrowth(initialMemory, workload.customers(), scaleFigures);
        }

        List<String> notes = new ArrayList<>(initialNotes);
        measurement.describeLongestStep().ifPresent(notes::add);
        if (feeds != null) {
            feeds.finishReading(scaleFigures, notes);
        }
        if (localNodes.isEmpty()) {
            notes.add(
                    "The nodes are remote, so their files were not searched, and their CPU time, steal and device bytes were not measured.");
        } else if (measurement.getDeviceBytes() == null) {
            notes.add("A data directory is on no block device with statistics, so device bytes were not measured.");
        }
        if (!localNodes.isEmpty()
                && cluster.getTopology()
                                .getEmulatedRoundTripMillis(
                                        regions.getRegionNames().get(0),
                                        regions.getRegionNames().get(1))
                        == 0) {
            notes.add("The cluster emulates no delays between regions.");
        }
        if (localNodes.isEmpty() && !workload.faults().isEmpty()) {
            notes.add("The faults were external: the benchmark assumed that each step happened at its time.");
        }
        return new RunResult(
                RunResult.FORMAT_VERSION,
                new BenchReport.Settings(
                        workload.name(),
                        workload.customers(),
                        workload.rate(),
                        workload.concurrency(),
                        workload.warmupSeconds(),
                        workload.durationSeconds(),
                        coreCount,
                        layout.getThreadCount(),
                        share.count()),
                notes,
                violations.getCounts(),
                violations.getExamples(),
                loadSeconds,
                origin.toEpochMilli() / 1e3,
                measurement.getServerCpuSeconds(),
                measurement.getGeneratorCpuSeconds(),
                measurement.getStealCores(),
                measurement.computeWindowStealFractions(),
                measurement.getDeviceBytes(),
                measurement.computeServerCosts(),
                measurement.computeWriteStages(),
                measurement.collectPlacementStatistics(),
                moveSampler.summarizeChecks(),
                faults,
                scaleFigures,
                byteSearch,
                collector.collectStatistics());
    }

    /** Returns null unless the workload limits the memory, and this is the only generator of local nodes that all answer. */
    private @Nullable MemorySample measureMemory() throws IOException {
        Map<ScaleFigure, Double> limits = workload.limits().scale();
        boolean isLimited = limits.containsKey(ScaleFigure.HEAP_BYTES_PER_CUSTOMER)
                || limits.containsKey(ScaleFigure.INDEX_BYTES_PER_CUSTOMER);
        List<LocalNode> nodes = cluster.listLocalNodes();
        if (!isLimited || share.count() > 1 || nodes.isEmpty()) {
            return null;
        }
        List<ShardReport> reports = IntStream.range(
                        0, regions.getJurisdictionNames().size())
                .mapToObj(jurisdiction -> clients.getShardReports(
                                regions.findLiveRegion(jurisdiction, 0), cluster.getTopology())
                        .join())
                .flatMap(List::stream)
                .toList();
        return reports.stream().allMatch(report -> report.status().isPresent())
                ? MemorySample.measureMemory(nodes, reports)
                : null;
    }

    /** If the exchange fails, this generator's own report goes to the progress listener, so that it is not lost. */
    private List<RunResult> exchangeResults(GeneratorGroup group, RunResult result, LatencyBaseline baseline)
            throws IOException, InterruptedException {
        try {
            return group.exchangeResults(result);
        } catch (IOException | DomicileException error) {
            progress.reportProgress("report of generator " + share.index() + " alone:\n"
                    + RunResult.createReport(List.of(result), workload.limits(), baseline)
                            .renderText());
            throw new IOException("cannot merge the generators' results: " + error.getMessage(), error);
        }
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The threads are daemons, and have no work left.
    public void close() {
        if (feeds != null) {
            feeds.close();
        }
        clients.close();
        loops.forEach(loop -> loop.shutdownGracefully(0, 0, TimeUnit.SECONDS));
    }
}
