package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.host.ShardSettings;
import io.domicile.core.runtime.TimeExchange;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.TransactionId;
import io.domicile.testing.KnownBugException;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A shard adopts the time in a step of a transaction only if another shard can have issued it. */
class ClientTimeTest {
    private static final long STEP_MILLIS = DAYS.toMillis(365);

    enum Step {
        PREPARE((request, time) -> request.getPartBuilder()
                .setId(TransactionId.getDefaultInstance())
                .getPrepareBuilder()
                .setTimeoutMillis(Limits.MIN_INTENT_TIMEOUT_MILLIS)
                .setMinTime(time)),
        DECIDE((request, time) ->
                request.getPartBuilder().getDecideBuilder().setBallot(time).setMaxPrepareTime(time)),
        INQUIRE((request, time) ->
                request.getTransactionControlBuilder().getInquireBuilder().setPrepareTime(time));

        final transient BiConsumer<Request.Builder, Long> timeSetter;

        Step(BiConsumer<Request.Builder, Long> timeSetter) {
            this.timeSetter = timeSetter;
        }
    }

    @ParameterizedTest
    @EnumSource
    void refusesTimeAheadOfAllShards(Step step) {
        FaultScript.run(script -> {
            Request.Builder request = script.createPut("key", "crafted").toBuilder();
            step.timeSetter.accept(request, MILLISECONDS.toMicros(ExpirySteps.getWallMillis(script) + STEP_MILLIS));

            assertRefusal(script, script.await(script.askNodeWithNewId(script.getNode(EU, 0), request)));
        });
    }

    @Test
    void nodesReleaseTheLockOfARefusedResolve() {
        TransferScript.run(transfers -> {
            FaultScript script = transfers.script;
            transfers.payUntil(TransferScript.RESOLVE, "");
            Request.Builder request = transfers.payer.createRequest();
            request.getTransactionControlBuilder()
                    .getResolveBuilder()
                    .setId(transfers
                            .getHeader(transfers.payer)
                            .getWork()
                            .getIntent()
                            .getTransactionId())
                    .setDecisionTime(MILLISECONDS.toMicros(ExpirySteps.getWallMillis(script) + STEP_MILLIS));

            assertRefusal(script, script.await(script.askNode(script.getNode(EU, 0), request.build())));

            transfers.assertPaid(10);
        });
    }

    @Test
    void seriesOfRequestsDoesNotAccumulateTheMargin() {
        FaultScript.run(script -> {
            for (int count = 0; count < 200; count++) {
                Request.Builder request = script.customer.createRequest();
                Step.INQUIRE.timeSetter.accept(request, getCommitTime(script) + 200_000);
                script.await(script.askNode(script.getNode(EU, 0), request.build()));
            }

            assertThat(getCommitTime(script))
                    .isLessThan(MILLISECONDS.toMicros(ExpirySteps.getWallMillis(script) + 1_000));
        });
    }

    @Test
    @ExpectedToFail(
            value = "A shard that is ahead of the clocks accepts a margin above each exchanged time",
            withExceptions = KnownBugException.class)
    void seriesOfRequestsDoesNotAdvanceShardThatIsAheadOfTheClocks() {
        FaultScript.run(script -> {
            moveCustomerThroughFastClocks(script);
            long initialTime = getCommitTime(script);

            for (int count = 0; count < 20; count++) {
                script.runForMillis(TimeExchange.INTERVAL_MILLIS);
                Request.Builder request = script.customer.createRequest();
                Step.INQUIRE.timeSetter.accept(request, getCommitTime(script) + 1_000_000);
                try {
                    script.await(script.askNode(script.getNode(EU, 0), request.build()));
                } catch (InvariantViolation violation) {
                    // The simulator's check of commit times sees the entry first.
                    KnownBugException.throwIf(
                            violation.getMessage().contains("but no two regions have reached"), violation.getMessage());
                    throw violation;
                }
            }

            long advanceMicros = getCommitTime(script) - initialTime;
            KnownBugException.checkPromise(() -> assertThat(advanceMicros).isLessThan(2_000_000));
        });
    }

    @Test
    void paysCustomerWhoseShardIsAheadOfTheClocks() {
        Topology topology = new Topology(
                "simulation",
                FaultScript.PARTITION_COUNT,
                2,
                ScaleSimulation.createTopology(1, FaultScript.PARTITION_COUNT).jurisdictions(),
                List.of());
        TransferScript.runWithoutPayee(topology, ShardSettings.DEFAULT, transfers -> {
            FaultScript script = transfers.script;
            script.initializeCustomer();
            moveCustomerThroughFastClocks(script);

            assertThat(transfers.pay(1, "").failure()).isNull();
            long refusalCount = countRefusals(script);
            for (int count = 1; count < 20; count++) {
                assertThat(transfers.pay(1, "").failure()).isNull();
            }

            transfers.assertPaid(20);
            assertThat(countRefusals(script)).isEqualTo(refusalCount);
        });
    }

    /** The two partitions have no node in common, and all clocks of the payee's are ahead. */
    @Test
    void paysBetweenShardsWhoseMedianClocksDiffer() {
        Topology topology = ScaleSimulation.createTopology(3, FaultScript.PARTITION_COUNT);
        TransferScript.runWithoutPayee(topology, ShardSettings.DEFAULT, transfers -> {
            FaultScript script = transfers.script;
            script.initializeCustomer();
            // The agents' reports would carry the time to the catalog.
            script.cluster.listNodes(EU).forEach(node -> node.getAgent().stop());
            script.cluster.listNodes(EU).stream()
                    .filter(node -> node.findShard(0).store.getHeader(transfers.payee.digest()) != null)
                    .forEach(node -> node.machine.clock.stepWallClock(60_000));
            script.runForMillis(5_000);

            for (int count = 0; count < 5; count++) {
                assertThat(transfers.pay(1, "").failure()).isNull();
            }

            transfers.assertPaid(5);
            assertThat(countRefusals(script)).isPositive();
        });
    }

    private static void moveCustomerThroughFastClocks(FaultScript script) {
        script.cluster.listNodes(US).forEach(node -> node.machine.clock.stepWallClock(STEP_MILLIS));
        script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
        script.waitForMove(script.startMove(US, EU), MoveState.MOVE_STATE_DONE);
        assertThat(getCommitTime(script))
                .isGreaterThan(MILLISECONDS.toMicros(ExpirySteps.getWallMillis(script) + STEP_MILLIS / 2));
    }

    private static long countRefusals(FaultScript script) {
        return script.cluster.listNodes(EU).stream()
                .flatMap(node -> node.getShards().stream())
                .mapToLong(shard -> shard.getStatus().getCountersOrThrow("client_times_refused"))
                .sum();
    }

    private static void assertRefusal(FaultScript script, Response response) {
        assertThat(response.getFailure().getDetail()).contains("is ahead of every clock");
        script.write(EU, "key", "new");
        assertThat(getCommitTime(script)).isLessThan(MILLISECONDS.toMicros(ExpirySteps.getWallMillis(script) + 1_000));
    }

    private static long getCommitTime(FaultScript script) {
        return script.cluster
                .monitor
                .getTracker(script.customer)
                .getLatestHeader(EU)
                .getCommitTime();
    }
}
