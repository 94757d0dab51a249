package io.domicile.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.testing.simulation.PlantedBug.Edit;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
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

    /** The client's filter confirms every unused id. An inquiry would then store a fence, and so mark the id as used. */
    @Test
    void keepsIdOfMissingDeciderUnused() {
        TransferScript.runWithoutPayee(ShardSettings.DEFAULT, transfers -> {
            FaultScript script = transfers.script;

            // A client fetches a filter at a probe, once it has a lease.
            for (int count = 0; count < 10; count++) {
                transfers.pay(10, "");
                script.runForMillis(300);
            }
            assertThat(script.sumCounters(FaultScript.EU, "residence_filters_sent"))
                    .isPositive();
            transfers.holdSteps(TransferScript.DECIDE);
            var payment = TransferScript.startPayment(transfers.coordinator, transfers.payer, transfers.payee, 10, "");
            script.runForMillis(2_000);
            transfers.releaseSteps();

            assertThat(transfers.await(payment).failure().getCode())
                    .isEqualTo(FailureCode.FAILURE_CODE_CUSTOMER_NOT_FOUND);
            script.initializeCustomer();
            transfers.assertPaid(0);
        });
    }
}
