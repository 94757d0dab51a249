package io.domicile.bench.load;

import io.domicile.bench.BenchCluster;
import io.domicile.bench.LocalNode;
import io.domicile.bench.ProgressListener;
import io.domicile.bench.report.BenchReport;
import io.domicile.bench.report.PlacementStatistics;
import io.domicile.bench.report.ServerCosts;
import io.domicile.bench.report.ShardInterval;
import io.domicile.bench.report.StatisticsCollector;
import io.domicile.bench.report.WriteStages;
import io.domicile.bench.workload.ScaleFigure;
import io.domicile.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The timed part of a run: starts the workers and the fault timeline, samples CPU time, and waits for the moves. */
final class Measurement {
    private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** After the last region is back, the wait for moves ends once none has finished for this long. */
    private static final long MOVE_PROGRESS_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

    private final BenchCluster cluster;
    private final RunContext context;
    private final RunClock clock;
    private final List<Worker> workers;
    private final StatisticsCollector collector;
    private final ProgressListener progress;
    private final FaultRunner faults;
    private final CpuMeter serverCpu = new CpuMeter();
    private final CpuMeter generatorCpu = new CpuMeter();
    private final List<HostCounters> hostSamples = new ArrayList<>();
    private final List<CompletableFuture<ServerCosts.Snapshot>> costSamples = new ArrayList<>();
    private final StealMonitor steal = new StealMonitor();
    private long reportedNanos;
    private long reportedAnswerCount;

    Measurement(
            BenchCluster cluster,
            RunContext context,
            List<Worker> workers,
            StatisticsCollector collector,
            ProgressListener progress) {
        this.cluster = cluster;
        this.context = context;
        this.workers = workers;
        this.collector = collector;
        this.progress = progress;
        clock = context.clock();
        faults = new FaultRunner(cluster, context, progress);
    }

    void execute() throws IOException, InterruptedException {
        try (ExecutorService executor = Executors.newThreadPerTaskExecutor(
                Thread.ofPlatform().name("bench-", 0).factory())) {
            List<CompletableFuture<Void>> completions =
                    workers.stream().map(Worker::start).toList();
            try {
                List<Future<?>> futures = new ArrayList<>(completions);
                Future<?> timeline = executor.submit(() -> {
                    faults.playTimeline();
                    return null;
                });
                futures.add(timeline);
                monitorTraffic(futures);
                awaitMoves(futures, timeline);
            } finally {
                workers.forEach(Worker::stop);
                executor.shutdownNow();
            }
        } finally {
            faults.restoreNodes();
        }
    }

    PlacementStatistics collectPlacementStatistics() {
        PlacementStatistics total = new PlacementStatistics();
        workers.forEach(worker -> total.addAll(worker.getPlacementStatistics()));
        return total;
    }

    BenchReport.Faults summarizeFaults() {
        return faults.summarizeFaults();
    }

    Map<ScaleFigure, Double> collectScaleFigures() {
        Map<ScaleFigure, Double> figures = new EnumMap<>(ScaleFigure.class);
        faults.recordFigures(figures);
        ShardInterval.recordFigures(awaitCostSamples(), figures);
        return figures;
    }

    Optional<String> describeLongestStep() {
        return ShardInterval.describeLongestStep(awaitCostSamples());
    }

    double getServerCpuSeconds() {
        return serverCpu.getSeconds();
    }

    double getGeneratorCpuSeconds() {
        return generatorCpu.getSeconds();
    }

    @Nullable
    Double getStealCores() {
        return hostSamples.getLast().computeStealCoresSince(hostSamples.getFirst());
    }

    @Nullable
    Long getDeviceBytes() {
        return hostSamples.getLast().computeDeviceBytesSince(hostSamples.getFirst());
    }

    @Nullable
    ServerCosts computeServerCosts() {
        return ServerCosts.computeCosts(
                costSamples.getFirst().join(), costSamples.getLast().join());
    }

    WriteStages computeWriteStages() {
        return WriteStages.computeStages(awaitCostSamples());
    }

    List<Double> computeWindowStealFractions() {
        return steal.computeWindowFractions(
                RunClock.toNanos(context.workload().durationSeconds()),
                collector.collectStatistics().windows().size());
    }

    private List<ServerCosts.Snapshot> awaitCostSamples() {
        return costSamples.stream().map(CompletableFuture::join).toList();
    }

    private CompletableFuture<ServerCosts.Snapshot> requestCosts() {
        CompletableFuture<ServerCosts.Snapshot> snapshot =
                CompletableFuture.completedFuture(new ServerCosts.Snapshot(clock.getNanos(), new LinkedHashMap<>()));
        List<String> names = context.regions().getJurisdictionNames();
        for (String name : names) {
            int region = context.regions().findLiveRegion(names.indexOf(name), 0);
            snapshot = snapshot.thenCombine(
                    context.clients().getShardReports(region, cluster.getTopology()), (partial, reports) -> {
                        partial.reports().put(name, reports);
                        return partial;
                    });
        }
        return snapshot;
    }

    private void monitorTraffic(List<Future<?>> futures) throws IOException, InterruptedException {
        Workload workload = context.workload();
        List<Path> dataDirectories =
                cluster.listLocalNodes().stream().map(LocalNode::dataDirectory).toList();
        int coreCount = Runtime.getRuntime().availableProcessors();
        boolean hasSpareCores =
                coreCount >= workers.size() + ThreadLayout.SPARE_CORE_COUNT && cluster.hasSeparateCores();
        reportedNanos = clock.getNanos();
        for (long endNanos : new long[] {0, RunClock.toNanos(workload.durationSeconds())}) {
            long remainingNanos;
            do {
                remainingNanos = endNanos - clock.getNanos();
                Futures.awaitAll(futures, Math.min(remainingNanos, SAMPLE_INTERVAL_NANOS));
                if (clock.getNanos() >= 0) {
                    sampleCpu();
                    long windowStartNanos = RunClock.toNanos(costSamples.size() * workload.windowSeconds());
                    if (remainingNanos > SAMPLE_INTERVAL_NANOS
                            && endNanos > 0
                            && clock.getNanos() >= windowStartNanos) {
                        costSamples.add(requestCosts());
                    }
                } else {
                    // The measurement starts with this request, so the compiled code of clients and nodes must cover
                    // it.
                    var _ = requestCosts();
                }
                boolean spins = steal.shouldSpin(HostCounters.readCounters(Path.of("/"), List.of(), clock.getNanos()))
                        && hasSpareCores;
                workers.forEach(worker -> worker.setSpinning(spins));
                collector.mergePublishedWindows();
                reportTraffic();
            } while (remainingNanos > SAMPLE_INTERVAL_NANOS);
            costSamples.add(requestCosts());
            hostSamples.add(HostCounters.readCounters(Path.of("/"), dataDirectories, clock.getNanos()));
        }
    }

    private void sampleCpu() throws IOException {
        generatorCpu.sampleProcesses(List.of(ProcessHandle.current().pid()));
        serverCpu.sampleProcesses(cluster.listLocalNodes().stream()
                .map(LocalNode::pid)
                .filter(Objects::nonNull)
                .toList());
    }

    private void reportTraffic() {
        long nowNanos = clock.getNanos();
        if (nowNanos - reportedNanos < 2 * SAMPLE_INTERVAL_NANOS) {
            return;
        }
        long answerCount = collector.getProgressAnswerCount();
        progress.reportProgress(String.format(
                Locale.ROOT,
                "%s: %,.0f ops/s, %d placement changes in progress, %d violations",
                nowNanos < 0
                        ? "warm-up"
                        : Math.round(nowNanos / 1e9) + " of "
                                + Math.round(context.workload().durationSeconds()) + " s",
                (answerCount - reportedAnswerCount) * 1e9 / (nowNanos - reportedNanos),
                countUnfinishedChanges(),
                context.violations().getTotalCount()));
        reportedNanos = nowNanos;
        reportedAnswerCount = answerCount;
    }

    private void awaitMoves(List<Future<?>> futures, Future<?> timeline) throws IOException, InterruptedException {
        int lowestCount = Integer.MAX_VALUE;
        long progressNanos = clock.getNanos();
        while (!Futures.awaitAll(futures)) {
            int count = countUnfinishedChanges();
            if (count < lowestCount || !timeline.isDone()) {
                lowestCount = count;
                progressNanos = clock.getNanos();
            } else if (clock.getNanos() - progressNanos > MOVE_PROGRESS_TIMEOUT_NANOS) {
                workers.forEach(Worker::stop);
            }
            progress.reportProgress(
                    "waiting for " + count + " placement changes" + (timeline.isDone() ? "" : " and a catch-up"));
        }
    }

    private int countUnfinishedChanges() {
        return workers.stream().mapToInt(Worker::getUnfinishedChangeCount).sum();
    }
}
