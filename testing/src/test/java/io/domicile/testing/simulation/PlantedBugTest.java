package io.domicile.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PlantedBugTest {
    private static final int MAX_SEED_COUNT = 3_000;

    @ParameterizedTest
    @EnumSource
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
