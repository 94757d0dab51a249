package io.domicile.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.testing.simulation.Environment.TraceLevel;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Plants bugs that end with the load or the fault, so that only {@link ProgressPhases} can reveal them. */
class ProgressPhasesTest {
    private static final int MAX_SEED_COUNT = 20;

    @TempDir
    private Path workDirectory;

    /** Returns the description of a seed's failure, or "null". */
    static final class SeedRunner implements LongFunction<String> {
        @Override
        public String apply(long seed) {
            return String.valueOf(
                    Simulation.runSeed(seed, TraceLevel.NONE, System.out).failure());
        }
    }

    @Test
    void revealsSweeperThatSkipsLockedCustomer() throws IOException, ReflectiveOperationException {
        assertSeedFails(
                new PlantedBug.Edit(
                        "core.expiry.ExpirySweeper",
                        "if (customer.isLockedForWrites()) {",
                        "if (customer.isLockedForWrites()) { return finishTask(); } else if (false) {"),
                "no progress of expiry");
    }

    @Test
    void revealsErasureThatNeedsFreeSpace() throws IOException, ReflectiveOperationException {
        assertSeedFails(
                new PlantedBug.Edit("core.request.WriteLimits", "&& !isAdmittedOnFullDisk(customer, request)", ""),
                "no progress of erasure_on_full_disks");
    }

    private void assertSeedFails(PlantedBug.Edit edit, String expectedText)
            throws IOException, ReflectiveOperationException {
        LongFunction<String> runner = MutatedProduct.createRunner(SeedRunner.class, List.of(edit), workDirectory);

        assertThat(LongStream.range(0, MAX_SEED_COUNT)
                        .mapToObj(offset -> runner.apply(Environment.FIRST_COMBINED_SEED + offset))
                        .anyMatch(failure -> failure.contains(expectedText)))
                .as("a seed fails with '%s'", expectedText)
                .isTrue();
    }
}
