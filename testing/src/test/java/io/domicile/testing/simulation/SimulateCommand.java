package io.domicile.testing.simulation;

import io.domicile.testing.history.HistoryFile;
import io.domicile.testing.simulation.Environment.TraceLevel;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.Spec;

/** The entry point of {@code bin/simulate}. */
@Command(
        name = "simulate",
        description = "Runs seeds of the deterministic simulator, and sums their counters.",
        subcommands = PlantedBugsCommand.class)
public final class SimulateCommand implements Callable<Integer> {
    private static final Pattern SEED_RANGE = Pattern.compile("(\\d{1,18})(?:\\.\\.(\\d{1,18}))?");
    private static final int PROGRESS_INTERVAL_SEEDS = 5_000;

    @Spec
    private CommandSpec spec;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Show this help.")
    private boolean showsHelp;

    @Option(
            names = "--seeds",
            paramLabel = "A[..B]",
            description = "One seed, or an inclusive range. Default: ${DEFAULT-VALUE}.")
    private String seeds = "1..1000";

    @Option(
            names = "--threads",
            paramLabel = "N",
            scope = ScopeType.INHERIT,
            description = "Seeds to run at once. Default: the number of cores.")
    private int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(
            names = "--max-failures",
            paramLabel = "N",
            description = "Stop after N failed seeds. Default: ${DEFAULT-VALUE}.")
    private int maxFailureCount = 10;

    @Option(names = "--trace", paramLabel = "LEVEL", description = "Explain one seed: events, requests or frames.")
    private TraceLevel traceLevel = TraceLevel.NONE;

    @Option(names = "--history", paramLabel = "FILE", description = "Write the history of one seed as JSON Lines.")
    private Path historyFile;

    @Option(names = "--repeat", description = "Run each seed twice, and fail if the runs differ.")
    private boolean repeats;

    @Option(
            names = "--nodes",
            paramLabel = "N",
            description = "Instead of seeds, run N nodes through a region loss and print their idle traffic.")
    private Integer nodeCount;

    private final Map<String, Long> totals = new TreeMap<>();
    private final Map<String, Long> seedCounts = new TreeMap<>();
    private long finishedCount;
    private volatile int failureCount;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new SimulateCommand())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        if (nodeCount != null) {
            return runScaleSimulation();
        }
        Matcher range = SEED_RANGE.matcher(seeds);
        requireOption(range.matches(), "--seeds must be a number or a range such as 1..1000, not " + seeds);
        long firstSeed = Long.parseLong(range.group(1));
        long lastSeed = range.group(2) == null ? firstSeed : Long.parseLong(range.group(2));
        requireOption(firstSeed <= lastSeed, "--seeds " + seeds + " is an empty range");
        requireOption(maxFailureCount > 0, "--max-failures must be positive");
        if (traceLevel != TraceLevel.NONE || historyFile != null) {
            requireOption(firstSeed == lastSeed, "--trace and --history need one seed, not " + seeds);
            return explainSeed(firstSeed);
        }
        long startNanos = System.nanoTime();
        runCampaign(firstSeed, lastSeed);
        System.out.printf("%-40s %15s %10s%n", "counter", "total", "seeds");
        totals.forEach((name, total) -> System.out.printf("%-40s %15d %10d%n", name, total, seedCounts.get(name)));
        System.out.printf(
                "%d seeds passed and %d failed in %.1f s%n",
                finishedCount - failureCount, failureCount, (System.nanoTime() - startNanos) / 1e9);
        return failureCount == 0 ? 0 : 1;
    }

    int getThreadCount() {
        requireOption(threadCount > 0, "--threads must be positive");
        return threadCount;
    }

    private int runScaleSimulation() {
        requireOption(
                nodeCount > 0 && nodeCount <= 999 && nodeCount % 9 == 0,
                "--nodes must be a multiple of 9 up to 999, not " + nodeCount);
        ScaleSimulation.Report report = ScaleSimulation.runCluster(nodeCount / 9);
        System.out.printf(
                "%d nodes passed, with %d transactions and %d finished moves%n",
                nodeCount,
                report.counters().get("call.transaction"),
                report.counters().get("shard.moves_done"));
        printTraffic("between shards", report.shardTraffic());
        printTraffic("across borders", report.borderTraffic());
        printTraffic("with the catalog", report.catalogTraffic());
        return 0;
    }

    private static void printTraffic(String kind, ScaleSimulation.Traffic traffic) {
        System.out.printf(
                "per idle node, %s: %.1f peers (at most %d), %.1f messages sent per second (at most %d)%n",
                kind,
                traffic.meanPeerCount(),
                traffic.maxPeerCount(),
                traffic.meanMessagesPerSecond(),
                traffic.maxMessagesPerSecond());
    }

    private int explainSeed(long seed) throws IOException {
        PrintStream output = new PrintStream(new BufferedOutputStream(System.out));
        Simulation.Result result = Simulation.runSeed(seed, traceLevel, output);
        if (result.failure() == null) {
            output.printf("seed %d passes with event hash %016x%n", seed, result.eventHash());
        } else {
            result.failure().printStackTrace(output);
            output.println(result.describeFailure());
        }
        output.flush();
        if (historyFile != null) {
            HistoryFile.writeCalls(historyFile, result.history());
        }
        return result.failure() == null ? 0 : 1;
    }

    private void runCampaign(long firstSeed, long lastSeed) throws InterruptedException, ExecutionException {
        AtomicLong nextSeed = new AtomicLong(firstSeed);
        try (ExecutorService executor = Executors.newFixedThreadPool(getThreadCount())) {
            List<Future<?>> workers = new ArrayList<>();
            for (int count = 0; count < threadCount; count++) {
                workers.add(executor.submit(() -> {
                    for (long seed = nextSeed.getAndIncrement();
                            seed <= lastSeed && failureCount < maxFailureCount;
                            seed = nextSeed.getAndIncrement()) {
                        Simulation.Result result = Simulation.runSeed(seed, TraceLevel.NONE, System.out);
                        addResult(result, repeats ? Simulation.runSeed(seed, TraceLevel.NONE, System.out) : result);
                    }
                }));
            }
            for (Future<?> worker : workers) {
                worker.get();
            }
        }
    }

    private synchronized void addResult(Simulation.Result result, Simulation.Result repetition) {
        result.counters().forEach((name, count) -> {
            totals.merge(name, count, Long::sum);
            seedCounts.merge(name, count > 0 ? 1L : 0L, Long::sum);
        });
        if (result.failure() != null) {
            failureCount++;
            System.out.println(result.describeFailure());
        } else if (result.eventHash() != repetition.eventHash()) {
            failureCount++;
            System.out.println("seed " + result.seed() + " does not repeat exactly");
        }
        if (++finishedCount % PROGRESS_INTERVAL_SEEDS == 0) {
            System.err.println(finishedCount + " seeds run, " + failureCount + " failed");
        }
    }

    private void requireOption(boolean condition, String message) {
        if (!condition) {
            throw new ParameterException(spec.commandLine(), message);
        }
    }
}
