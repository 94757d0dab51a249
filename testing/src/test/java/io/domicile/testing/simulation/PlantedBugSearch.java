package io.domicile.testing.simulation;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/** Plants bugs, each in its own copy of the product, and finds for each a seed that violates an expected invariant. */
final class PlantedBugSearch {
    /** These need a hundred seeds or more each once their recorded seeds are outdated. */
    static final List<PlantedBug> RARE_BUGS = List.of(
            PlantedBug.SKIPPED_RESIDENCE_NOT_LISTED,
            PlantedBug.ERASURE_DROPS_LINKS_UNRECORDED,
            PlantedBug.FILTER_SURVIVES_GAP,
            PlantedBug.COLLECTED_RENEWAL_WITHOUT_AGE,
            PlantedBug.FILTER_WITHOUT_READ_INDEX,
            PlantedBug.LEASE_WITHOUT_TERM,
            PlantedBug.LEASE_WITHOUT_EXPIRY,
            PlantedBug.LEASE_IGNORES_SUSPENSION,
            PlantedBug.VOTE_DURING_SUPPORT,
            PlantedBug.VOTE_FROM_EMPTY_DISK,
            PlantedBug.OLD_DISK_UNDETECTED,
            PlantedBug.REPAIR_WITHOUT_ROLL_FORWARD,
            PlantedBug.LATE_CHUNK_AFTER_ABORT,
            PlantedBug.DONE_BEFORE_EARLIER_MOVE,
            PlantedBug.OVERWRITE_SKIPPED_FOR_CACHED_ZEROS,
            PlantedBug.RESTORE_OMITS_KEY_OF_LOST_WRITE,
            PlantedBug.FAILURE_FROM_UNCOMMITTED_STATE);

    static final List<PlantedBug> COMMON_BUGS = Stream.of(PlantedBug.values())
            .filter(bug -> !RARE_BUGS.contains(bug))
            .toList();

    private static final int MAX_SEED = 3_000;
    private static final int PROGRESS_INTERVAL_SEEDS = 200;

    private final int threadCount;
    private final Path workDirectory;
    private final Map<PlantedBug, LongFunction<String>> seedRunners = new ConcurrentHashMap<>();
    private final Map<PlantedBug, Long> violatingSeeds = new ConcurrentHashMap<>();
    private final Map<PlantedBug, String> errors = new ConcurrentHashMap<>();

    PlantedBugSearch(int threadCount, Path workDirectory) {
        this.threadCount = threadCount;
        this.workDirectory = workDirectory;
        // While one thread initializes SLF4J, the others get a substitute factory, which LogCapture cannot filter.
        LoggerFactory.getILoggerFactory();
    }

    /** Returns the seeds that {@link #findSeeds} has found. */
    Map<PlantedBug, Long> getViolatingSeeds() {
        return violatingSeeds;
    }

    /** Returns an error message for each bug that could not be planted, or that no seed reveals. */
    Map<PlantedBug, String> getErrors() {
        return errors;
    }

    void plantBugs(List<PlantedBug> bugs) throws InterruptedException, ExecutionException {
        runTasks(bugs.stream()
                .<Callable<Object>>map(bug -> () -> {
                    plantBug(bug);
                    return null;
                })
                .toList());
    }

    /** Tries the recorded seed of each planted bug in {@code bugs}, and then the first {@link #MAX_SEED} of its range. */
    void findSeeds(List<PlantedBug> bugs, Map<PlantedBug, Long> recordedSeeds)
            throws InterruptedException, ExecutionException {
        List<PlantedBug> plantedBugs =
                bugs.stream().filter(seedRunners::containsKey).toList();
        runTasks(plantedBugs.stream()
                .filter(recordedSeeds::containsKey)
                .map(bug -> Executors.callable(() -> runSeed(bug, recordedSeeds.get(bug))))
                .toList());
        AtomicInteger nextAttempt = new AtomicInteger();
        runTasks(Collections.nCopies(threadCount, Executors.callable(() -> runAttempts(plantedBugs, nextAttempt))));
        for (PlantedBug bug : plantedBugs) {
            if (!violatingSeeds.containsKey(bug)) {
                errors.put(
                        bug,
                        "none of %d seeds from %d violates one of %s"
                                .formatted(MAX_SEED, bug.getFirstSeed(), bug.expectedInvariants));
            }
        }
    }

    private void plantBug(PlantedBug bug) throws IOException, ReflectiveOperationException {
        Path classDirectory = Files.createDirectory(workDirectory.resolve(bug.name()));
        try {
            seedRunners.put(bug, MutatedProduct.createSeedRunner(bug, classDirectory));
        } catch (AssertionError outdatedEdit) {
            errors.put(bug, outdatedEdit.getMessage());
        }
    }

    /** Most bugs need few seeds, so the attempts go round-robin: all threads on one bug would run needless ones. */
    private void runAttempts(List<PlantedBug> bugs, AtomicInteger nextAttempt) {
        for (int attempt = nextAttempt.getAndIncrement();
                attempt < MAX_SEED * bugs.size();
                attempt = nextAttempt.getAndIncrement()) {
            PlantedBug bug = bugs.get(attempt % bugs.size());
            if (!violatingSeeds.containsKey(bug)) {
                runSeed(bug, bug.getFirstSeed() + attempt / bugs.size());
            }
        }
    }

    private void runSeed(PlantedBug bug, long seed) {
        String failure = seedRunners.get(bug).apply(seed);
        if (bug.expectedInvariants.stream().map(Enum::name).anyMatch(failure::equals)
                && violatingSeeds.putIfAbsent(bug, seed) == null) {
            System.out.printf("%s: seed %d violates %s%n", bug, seed, failure);
        } else if (seed % PROGRESS_INTERVAL_SEEDS == 0 && !violatingSeeds.containsKey(bug)) {
            System.out.printf("%s: still searching at seed %d%n", bug, seed);
        }
    }

    private void runTasks(List<Callable<Object>> tasks) throws InterruptedException, ExecutionException {
        try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
            for (Future<Object> result : executor.invokeAll(tasks)) {
                result.get();
            }
        }
    }
}
