package io.domicile.testing.simulation;

import io.domicile.cli.console.CommandFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParentCommand;

/** The entry point of {@code bin/simulate planted-bugs}. */
@Command(name = "planted-bugs", description = "Plants bugs in the product, and finds a seed that reveals each.")
final class PlantedBugsCommand implements Callable<Integer> {
    @ParentCommand
    private SimulateCommand parent;

    @Parameters(paramLabel = "BUG", description = "Constants of PlantedBug. Default: all.")
    private Set<PlantedBug> namedBugs = EnumSet.noneOf(PlantedBug.class);

    @Option(names = "--rare", description = "Also search for the bugs that need a hundred seeds or more.")
    private boolean includesRareBugs;

    @Option(names = "--compile-only", description = "Only check that each edit matches the source and compiles.")
    private boolean compilesOnly;

    @Option(names = "--record", description = "Save the seeds, which later runs try first.")
    private boolean recordsSeeds;

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        int threadCount = parent.getThreadCount();
        Path workDirectory = Files.createTempDirectory("domicile-planted-bugs-");
        try {
            return runSearch(new PlantedBugSearch(threadCount, workDirectory));
        } finally {
            CommandFiles.deleteRecursively(workDirectory);
        }
    }

    private int runSearch(PlantedBugSearch search) throws IOException, InterruptedException, ExecutionException {
        List<PlantedBug> bugs = namedBugs.isEmpty() ? List.of(PlantedBug.values()) : List.copyOf(namedBugs);
        search.plantBugs(bugs);
        if (!compilesOnly) {
            search.findSeeds(
                    namedBugs.isEmpty() && !includesRareBugs ? PlantedBugSearch.COMMON_BUGS : bugs,
                    RecordedSeeds.readSeeds());
        }
        if (recordsSeeds) {
            RecordedSeeds.updateSeeds(search.getViolatingSeeds());
        }
        search.getErrors().forEach((bug, error) -> System.out.println(bug + " fails: " + error));
        System.out.printf(
                "%d bugs: %d revealed, %d failed%n",
                bugs.size(),
                search.getViolatingSeeds().size(),
                search.getErrors().size());
        return search.getErrors().isEmpty() ? 0 : 1;
    }
}
