package io.domicile.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.testing.simulation.Environment.TraceLevel;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SimulationTest {
    private static final int SEED_COUNT = 300;
    private static final int COMBINED_SEED_COUNT = 60;
    private static final int UNFINALIZED_SEED_COUNT = 40;
    private static final int LEDGER_SEED_COUNT = 100;
    private static final PrintStream DISCARDED_OUTPUT = new PrintStream(OutputStream.nullOutputStream());

    @Test
    void passesFixedSeeds() {
        assertSeedsPass(1, SEED_COUNT);
    }

    @Test
    void passesSeedsWithAllFeatures() {
        assertSeedsPass(Environment.FIRST_COMBINED_SEED, COMBINED_SEED_COUNT);
    }

    @Test
    void passesSeedsBeforeTheUpgradeIsFinalized() {
        assertSeedsPass(Environment.FIRST_UNFINALIZED_SEED, UNFINALIZED_SEED_COUNT);
        assertSeedsPass(Environment.FIRST_PREVIOUS_LEVEL_SEED, UNFINALIZED_SEED_COUNT);
    }

    @Test
    void passesSeedsWithRestoresSeedsAndRecoveries() {
        assertSeedsPass(Environment.FIRST_LEDGER_SEED, LEDGER_SEED_COUNT);
    }

    private static void assertSeedsPass(long firstSeed, int seedCount) {
        List<String> failures = LongStream.range(firstSeed, firstSeed + seedCount)
                .parallel()
                .mapToObj(seed -> Simulation.runSeed(seed, TraceLevel.NONE, DISCARDED_OUTPUT))
                .filter(result -> result.failure() != null)
                .map(Simulation.Result::describeFailure)
                .toList();
        assertThat(failures).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, Environment.FIRST_LEDGER_SEED})
    void repeatsSeedExactlyWithOrWithoutTrace(long seed) {
        Simulation.Result first = Simulation.runSeed(seed, TraceLevel.NONE, DISCARDED_OUTPUT);
        Simulation.Result second = Simulation.runSeed(seed, TraceLevel.REQUESTS, DISCARDED_OUTPUT);
        Simulation.Result other = Simulation.runSeed(seed + 1, TraceLevel.NONE, DISCARDED_OUTPUT);
        assertThat(second.eventHash()).isEqualTo(first.eventHash()).isNotEqualTo(other.eventHash());
        assertThat(second.counters()).isEqualTo(first.counters());
        assertThat(second.history()).isEqualTo(first.history());
    }
}
