package io.domicile.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.domicile.testing.simulation.PlantedBug.Edit;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Whatever backups are recovered, records are served or erased only on proof. */
class ForkedHistoryTest {
    private static final String COPY = "core.recovery.RestoredCopy";

    private static final int SEED_WITH_FOREIGN_TOMBSTONE = 52;
    private static final int MAX_SEARCHED_SEED = 200;

    static LongStream listSeeds() {
        return LongStream.concat(
                        LongStream.rangeClosed(1, Long.getLong("domicile.forkedHistorySeeds", 12)),
                        LongStream.of(SEED_WITH_FOREIGN_TOMBSTONE))
                .distinct();
    }

    static List<Arguments> listPlantedBugs() {
        return List.of(
                arguments(
                        new Edit(COPY, "return local == null", "return true || local == null"),
                        ForkedHistoryScenario.ERASED_WITHOUT_PROOF),
                arguments(
                        new Edit(COPY, "erasedIncarnations.contains(incarnation)", "true"),
                        ForkedHistoryScenario.ERASED_WITHOUT_PROOF),
                arguments(new Edit(COPY, "if (wasErased)", "if (false)"), ForkedHistoryScenario.SERVES_ERASED),
                arguments(
                        new Edit(COPY, "undoneAttempt > resolved.getUndoneAttempt()", "false"),
                        ForkedHistoryScenario.SERVES_DEPARTED),
                arguments(
                        new Edit("core.command.CommandAdmission", "QUARANTINED.getMask()", "0"),
                        "serves quarantined customer"),
                arguments(
                        new Edit(
                                "core.command.CommandSpec",
                                "MOVE(Family.PLACEMENT, RecordUse.REQUIRED, WRITES",
                                "MOVE(Family.PLACEMENT, RecordUse.REQUIRED, WRITES.without(QUARANTINED)"),
                        "starts a move of quarantined customer"));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsRecordsAndOneHome(long seed) {
        assertThat(new ForkedHistoryScenario.SeedRunner().apply(seed)).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("listPlantedBugs")
    void findsPlantedBug(Edit edit, String expectedFailure, @TempDir Path workDirectory)
            throws IOException, ReflectiveOperationException {
        LongFunction<String> runner =
                MutatedProduct.createRunner(ForkedHistoryScenario.SeedRunner.class, List.of(edit), workDirectory);

        assertThat(LongStream.rangeClosed(1, MAX_SEARCHED_SEED)
                        .mapToObj(runner)
                        .filter(failure -> !failure.isEmpty())
                        .findFirst())
                .get()
                .asString()
                .contains(expectedFailure);
    }
}
