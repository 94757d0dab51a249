package io.domicile.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.testing.simulation.InvariantViolation.Invariant;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class ResidenceRaceTest {
    @ParameterizedTest
    @EnumSource
    void sendsNoContentsAfterTheMoveIsDone(ResidenceRace race) {
        assertThat(new ResidenceRace.Runner().apply(race.ordinal())).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "REPLICA_MISSES_CREATION_AND_MOVE, SKIPPED_RESIDENCE_NOT_LISTED",
        "CLIENT_MISSES_MOVE, FILTER_SURVIVES_GAP",
        "COLLECTOR_LOSES_SHARD, COLLECTED_RENEWAL_WITHOUT_AGE",
        "PUBLISHER_IS_ROLLED_BACK, FILTER_WITHOUT_READ_INDEX"
    })
    void findsPlantedBug(ResidenceRace race, PlantedBug bug, @TempDir Path workDirectory)
            throws IOException, ReflectiveOperationException {
        assertThat(MutatedProduct.createRunner(ResidenceRace.Runner.class, bug.edits, workDirectory)
                        .apply(race.ordinal()))
                .isEqualTo(Invariant.RESIDENCY.name());
    }
}
