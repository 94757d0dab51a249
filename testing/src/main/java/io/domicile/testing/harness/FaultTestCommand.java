package io.domicile.testing.harness;

import io.domicile.cli.console.CommandFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** The entry point of {@code bin/fault-test}. */
@Command(
        name = "fault-test",
        showDefaultValues = true,
        sortOptions = false,
        description = "Run a local cluster under load and random faults, and check its promises from outside.")
public final class FaultTestCommand implements Callable<Integer> {
    @Option(names = "--duration", paramLabel = "SECONDS", description = "How long to inject faults.")
    private int durationSeconds = 60;

    @Option(names = "--seed", paramLabel = "N", description = "Selects the faults and requests; random if omitted.")
    private long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

    @Option(names = "--customers", paramLabel = "N", description = "Concurrent customers; each makes about 20 calls/s.")
    private int customerCount = 48;

    @Option(names = "--nodes-per-region", paramLabel = "N", description = "The cluster has nine regions.")
    private int nodesPerRegion = 1;

    @Option(
            names = "--membership",
            description = "Also add, drain, remove and replace nodes, and replace and recover regions.")
    private boolean changesMembership;

    @Option(
            names = "--all-features",
            description = "Also run purges, deadlines, and a feed reader and a backup agent per jurisdiction.")
    private boolean combinesFeatures;

    @Option(names = "--dir", paramLabel = "DIR", description = "Where the run creates its own directory.")
    private Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(names = "--keep", description = "Keep the nodes' files and the history of a run that passes.")
    private boolean keepsFiles;

    @Option(names = "--help", usageHelp = true, description = "Show this help.")
    boolean showsHelp;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new FaultTestCommand()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (durationSeconds < 0 || customerCount < 1) {
            System.err.println("--duration must be at least 0, and --customers at least 1");
            return ExitCode.USAGE;
        }
        Path directory = Files.createTempDirectory(Files.createDirectories(parentDirectory), "domicile-fault-test-");
        RunLog log = new RunLog(System.out::println);
        log.printEvent("seed " + seed + ", directory " + directory);
        new FaultTest(
                        new FaultTest.Settings(
                                seed,
                                Duration.ofSeconds(durationSeconds),
                                customerCount,
                                nodesPerRegion,
                                changesMembership,
                                combinesFeatures,
                                directory),
                        log)
                .runTest();
        log.getCounters().forEach((name, value) -> System.out.printf("%-44s %10d%n", name, value));
        if (!log.listViolations().isEmpty()) {
            System.err.printf(
                    "FAILED; the files are in %s. The same faults again:%n"
                            + "bin/fault-test --duration %d --seed %d --customers %d --nodes-per-region %d%s%s%n",
                    directory,
                    durationSeconds,
                    seed,
                    customerCount,
                    nodesPerRegion,
                    changesMembership ? " --membership" : "",
                    combinesFeatures ? " --all-features" : "");
            return ExitCode.SOFTWARE;
        }
        if (!keepsFiles) {
            CommandFiles.deleteRecursively(directory);
        }
        System.out.println("PASSED");
        return ExitCode.OK;
    }
}
