package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.TransferScript.createAdd;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The key lookups that follow the failed condition of a transaction across customers have no effect. */
class DeclinedPaymentTest {
    private static final long EXCESSIVE_AMOUNT = TransferScript.INITIAL_BALANCE + 1;

    @Test
    void replaysFailedConditionOnFullDisks() {
        TransferScript.run(transfers -> {
            FaultScript script = transfers.script;
            assertDeclined(transfers.pay(EXCESSIVE_AMOUNT, "pay-1").failure());
            script.cluster.listNodes(EU).forEach(node -> node.getDevice().disk.setCapacityBytes(0));
            script.waitUntil(() -> !script.getHealth().acceptsWrites());
            script.runForMillis(3_000);

            assertDeclined(transfers.pay(EXCESSIVE_AMOUNT, "pay-1").failure());
        });
    }

    @Test
    void replaysFailedConditionWhileDisksStall() {
        TransferScript.run(transfers -> {
            FaultScript script = transfers.script;
            assertDeclined(transfers.pay(EXCESSIVE_AMOUNT, "pay-1").failure());
            script.getNode(EU, 2).holdDown(true);
            script.runForMillis(3_000);
            setSyncDelay(script, Duration.ofSeconds(20));
            script.startUnrecordedCall(createAdd(script.neighbors.getFirst(), 1).build());
            script.runForMillis(5_000);
            assertThat(script.getHealth().acceptsWrites()).isFalse();

            assertDeclined(transfers.pay(EXCESSIVE_AMOUNT, "pay-1").failure());
            setSyncDelay(script, Duration.ZERO);
            script.runForMillis(20_000);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void payeeIsNotRehomed(boolean keepsHome) {
        TransferScript.run(transfers -> {
            FaultScript script = transfers.script;
            long endMillis = script.getNowMillis() + 2 * ShardSettings.DEFAULT.homeFollowMillis();
            for (int index = 0; script.getNowMillis() < endMillis; index++) {
                assertDeclined(transfers
                        .transact(
                                "pay-" + index,
                                List.of(
                                        createAdd(transfers.payer, -EXCESSIVE_AMOUNT)
                                                .setKeepHome(keepsHome),
                                        createAdd(transfers.payee, EXCESSIVE_AMOUNT)
                                                .setKeepHome(keepsHome)))
                        .failure());
                script.runForMillis(2_000);
            }

            assertThat(transfers.getHeader(transfers.payee).getPlacement().getHome())
                    .isZero();
            assertThat(script.sumCounters(EU, "homes_followed")).isEqualTo(keepsHome ? 0 : 1);
        });
    }

    private static void setSyncDelay(FaultScript script, Duration delay) {
        script.getNode(EU, 1).getDevice().disk.delayQueues("log-commit", delay);
    }

    private static void assertDeclined(Failure failure) {
        assertThat(failure.getCode()).as(failure.getDetail()).isEqualTo(FailureCode.FAILURE_CODE_CONDITION_FAILED);
    }
}
