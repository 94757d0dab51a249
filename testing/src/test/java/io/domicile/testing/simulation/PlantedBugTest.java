package io.domicile.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.MethodSource;

class PlantedBugTest {
    private static final int MAX_SEED_COUNT = 3_000;

    /** These need a hundred seeds or more each, so they run only with {@code -Ddomicile.allPlantedBugs=true}. */
    private static final Set<PlantedBug> RARE_BUGS = EnumSet.of(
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
            PlantedBug.FAILURE_FROM_UNCOMMITTED_STATE);

    static Stream<PlantedBug> listSelectedBugs() {
        return Stream.of(PlantedBug.values())
                .filter(bug -> Boolean.getBoolean("domicile.allPlantedBugs") || !RARE_BUGS.contains(bug));
    }

    @ParameterizedTest
    @FieldSource("RARE_BUGS")
    void plantsRareBugInCurrentSource(PlantedBug bug, @TempDir Path workDirectory) {
        assertThatNoException().isThrownBy(() -> MutatedProduct.createSeedRunner(bug, workDirectory));
    }

    @ParameterizedTest
    @MethodSource("listSelectedBugs")
    void catchesPlantedBug(PlantedBug bug, @TempDir Path workDirectory)
            throws IOException, ReflectiveOperationException {
        LongFunction<String> runner = MutatedProduct.createSeedRunner(bug, workDirectory);
        List<String> expected = bug.expectedInvariants.stream().map(Enum::name).toList();
        AtomicLong nextSeed = new AtomicLong(1);
        boolean caught = Stream.generate(nextSeed::getAndIncrement)
                .parallel()
                .takeWhile(seed -> seed <= MAX_SEED_COUNT)
                .anyMatch(seed -> expected.contains(runner.apply(seed)));
        assertThat(caught)
                .as("one of seeds 1 to %d violates one of %s", MAX_SEED_COUNT, expected)
                .isTrue();
    }
}
