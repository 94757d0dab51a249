package io.domicile.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.testing.simulation.PlantedBug.Edit;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Each {@link TransactionRace} ends correctly, and fails with each of its planted bugs. */
class TransactionRaceTest {
    /** Runs the race with an ordinal, and returns its failed assertion or an empty string. */
    static final class RaceRunner implements LongFunction<String> {
        @Override
        public String apply(long ordinal) {
            try {
                TransactionRace.values()[(int) ordinal].runScript();
                return "";
            } catch (AssertionError e) {
                return e.toString();
            }
        }
    }

    static Stream<Arguments> listPlantedBugs() {
        return Stream.of(TransactionRace.values())
                .flatMap(race -> race.plantedBugs.stream().map(bug -> Arguments.of(race, bug)));
    }

    @ParameterizedTest
    @EnumSource
    void keepsPaymentAtomic(TransactionRace race) {
        race.runScript();
    }

    @ParameterizedTest
    @MethodSource("listPlantedBugs")
    void findsPlantedBug(TransactionRace race, Edit bug, @TempDir Path workDirectory)
            throws IOException, ReflectiveOperationException {
        assertThat(MutatedProduct.createRunner(RaceRunner.class, List.of(bug), workDirectory)
                        .apply(race.ordinal()))
                .isNotEmpty();
    }
}
