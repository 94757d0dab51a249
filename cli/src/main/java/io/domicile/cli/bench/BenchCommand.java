package io.domicile.cli.bench;

import io.domicile.bench.BenchOptions;
import io.domicile.bench.GeneratorShare;
import io.domicile.bench.load.Bench;
import io.domicile.bench.report.BenchReport;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.Console;
import io.domicile.cli.console.ShutdownGuard;
import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.cli.local.LocalCluster;
import io.domicile.cli.local.LocalOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** The {@code bench} command. */
@Command(
        name = "bench",
        description = "Load data, run a workload with its faults, and check every answer.",
        footer = {
            "",
            "For remote nodes, DIR is the directory that 'init' wrote, or a copy of its cluster.json and credentials/."
                    + " The exit code is 1 unless the run passes."
        })
public final class BenchCommand implements Callable<Integer> {
    private final Console console;

    @Option(
            names = "--dir",
            required = true,
            paramLabel = "DIR",
            defaultValue = "${env:DOMICILE_DIR}",
            description = "The cluster directory. A local cluster that is missing or stopped is started for the run."
                    + " [DOMICILE_DIR]")
    private Path root;

    @Option(
            names = "--workload",
            paramLabel = "FILE",
            defaultValue = "bank",
            description =
                    "A workload file, or a built-in one, such as bank (default), bank-steady, merchant, kv or restart.")
    private String workload;

    @Option(names = "--customers", paramLabel = "N", description = "Overrides the workload's customer count.")
    private @Nullable Integer customerCount;

    @Option(names = "--rate", paramLabel = "OPS", description = "Overrides its operations per second.")
    private @Nullable Double rate;

    @Option(names = "--duration", paramLabel = "SECONDS", description = "Overrides its duration.")
    private @Nullable Double durationSeconds;

    @Option(
            names = "--clients-per-region",
            paramLabel = "N",
            description = "Overrides its number of clients in each region.")
    private @Nullable Integer clientsPerRegion;

    @Option(
            names = "--external-faults",
            description = "For remote nodes: you apply the workload's faults at their times.")
    private boolean hasExternalFaults;

    @Option(
            names = "--baseline",
            paramLabel = "FILE",
            description =
                    "For remote nodes: the JSON report of a run at 2%% of the rate. Each latency limit is added to its percentile.")
    private @Nullable Path baselineReport;

    @Option(
            names = "--feed",
            description = "Also read the change feeds, which must be enabled, check them, and report their lag.")
    private boolean readsFeed;

    @ArgGroup(exclusive = false, heading = "Several generators; give all three options:%n")
    private @Nullable GeneratorOptions generator;

    private static final class GeneratorOptions {
        @Option(
                names = "--run-name",
                required = true,
                paramLabel = "NAME",
                description = "A new name, equal in all generators.")
        private String runName;

        @Option(
                names = "--generator-count",
                required = true,
                paramLabel = "N",
                description = "The number of generators that share the customers and rates.")
        private int count;

        @Option(
                names = "--generator-index",
                required = true,
                paramLabel = "I",
                description = "This generator's index, from 0 to N - 1.")
        private int index;
    }

    public BenchCommand(Console console) {
        this.console = console;
    }

    @Override
    public Integer call() throws Exception {
        GeneratorShare share = generator == null
                ? GeneratorShare.ALL
                : new GeneratorShare(generator.runName, generator.index, generator.count);
        BenchOptions options = new BenchOptions(
                workload, customerCount, rate, durationSeconds, clientsPerRegion, baselineReport, share, readsFeed);
        BenchReport report = ShutdownGuard.callInterruptibly(() -> runWorkload(options));
        console.printResult(report, report::renderText);
        if (report.isVoid()) {
            throw new CommandException(
                    CommandException.CHECK_FAILED,
                    "the run is void: only latency limits failed, and steal_cores exceeds 0.5; run it again");
        }
        if (!report.passed()) {
            throw new CommandException(
                    CommandException.CHECK_FAILED,
                    "the run did not pass (violation_count %d); the report names the failed limits"
                            .formatted(report.violationCount()));
        }
        return ExitCode.OK;
    }

    private BenchReport runWorkload(BenchOptions options) throws IOException, InterruptedException {
        if (ClusterDirectory.exists(root) && !LocalCluster.exists(root)) {
            return Bench.run(
                    new DirectoryBenchCluster(ClusterDirectory.open(root), null, hasExternalFaults),
                    options,
                    console::printProgress);
        }
        CommandException.requireArgument(!hasExternalFaults, "--external-faults needs the directory of remote nodes");
        boolean isSingle = options.share().count() == 1;
        CommandException.requireArgument(
                isSingle || LocalCluster.exists(root), "several generators need a running cluster");
        LocalCluster local = LocalCluster.exists(root)
                ? LocalCluster.open(root, console::printProgress)
                : LocalCluster.create(root, LocalOptions.createOnFreePorts(1, true), console::printProgress);
        boolean wasStopped = local.getStatus().nodes().stream().allMatch(node -> node.pid() == null);
        CommandException.requireArgument(isSingle || !wasStopped, "several generators need a running cluster");
        try {
            if (wasStopped) {
                console.printProgress("starting the local cluster for this run");
                local.start();
            }
            return Bench.run(
                    new DirectoryBenchCluster(local.getDirectory(), local, isSingle), options, console::printProgress);
        } finally {
            if (wasStopped) {
                // A pending interrupt would cut the shutdown short.
                Thread.interrupted();
                local.stop();
            }
        }
    }
}
