package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.domicile.protocol.Deadlines;
import io.domicile.protocol.Limits;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.testing.simulation.PlantedBug.Edit;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Times to live of 2^31 seconds or more, and what release 0.4.0 has stored for them. */
class LongDeadlineTest {
    private static final long TTL_SECONDS = 1L << 31;

    /** Makes a put store what it did in release 0.4.0. */
    private static final Edit SIGNED_TTL = new Edit(
            "core.request.TransactionEvaluator",
            "toMillis(operation.getTtlSeconds())",
            "toMillis((int) operation.getTtlSeconds())");

    @ParameterizedTest
    @ValueSource(longs = {TTL_SECONDS, Limits.MAX_TTL_SECONDS})
    void servesRecordUntilItsDeadline(long ttlSeconds) {
        FaultScript.run(script -> {
            ExpirySteps.putRecord(script, "contract", "value", ttlSeconds);
            script.runForMillis(2_000);

            assertDeadline(script, EU, ttlSeconds);
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"sweepBesideOverflowedDeadline", "moveOverflowedDeadline", "purgeOverflowedDeadline"})
    void repairsOverflowedDeadline(String methodName, @TempDir Path workDirectory) throws Throwable {
        MutatedProduct.loadTestMethod(LongDeadlineTest.class, methodName, workDirectory, SIGNED_TTL)
                .call();
    }

    @Test
    void unexpectedExceptionFailsOnlyItsRequestAndTheSimulation(@TempDir Path workDirectory) throws Exception {
        Edit failingScan = new Edit(
                "core.request.ScanPage",
                "remainingCount--;",
                "if (record.getKey().getByte(0) == 'k') throw new ArithmeticException(); remainingCount--;");

        assertThatThrownBy(
                        MutatedProduct.loadTestMethod(LongDeadlineTest.class, "scanOnce", workDirectory, failingScan))
                .hasMessageContainingAll("after the scan", "has failed a request with an unexpected exception");
    }

    void sweepBesideOverflowedDeadline() {
        FaultScript.run(script -> {
            ExpirySteps.putRecord(script, "token", "value", 2);
            ExpirySteps.putRecord(script, "contract", "value", TTL_SECONDS);
            script.runForMillis(4_000);

            assertThat(script.sumCounters(EU, "records_expired")).isEqualTo(1);
            assertThat(assertDeadline(script, EU, TTL_SECONDS).getExpiresAtMillis())
                    .isPositive();
        });
    }

    void moveOverflowedDeadline() {
        FaultScript.run(script -> {
            putUnmarkedOverflow(script);
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);

            assertDeadline(script, US, TTL_SECONDS);
        });
    }

    void purgeOverflowedDeadline() {
        FaultScript.run(script -> {
            putUnmarkedOverflow(script);
            ExpirySteps.purgeCustomer(script);

            assertDeadline(script, EU, TTL_SECONDS);
        });
    }

    /** The simulator reports the exception at the shard's next tick, which follows the response. */
    void scanOnce() {
        FaultScript.run(script -> {
            CompletableFuture<Response> response =
                    script.askNode(script.getNode(EU, 0), ExpirySteps.createScan(script, ""));
            try {
                script.runForMillis(1_000);
            } catch (InvariantViolation violation) {
                assertThat(response.getNow(null).getFailure().getCode())
                        .isEqualTo(FailureCode.FAILURE_CODE_UNAVAILABLE);
                assertThat(script.getNode(EU, 0).isRunning()).isTrue();
                throw new AssertionError("after the scan: " + violation.getMessage(), violation);
            }
        });
    }

    /** The second put replaces the header's {@code first_deadline_millis} before the sweeper sees it. */
    private static void putUnmarkedOverflow(FaultScript script) {
        ExpirySteps.putRecord(script, "token", "value", 1);
        script.waitUntil(() -> script.sumCounters(EU, "records_expired") == 1);
        ExpirySteps.putRecord(script, "contract", "value", TTL_SECONDS);
        ExpirySteps.putRecord(script, "token", "value", 600);
        script.runForMillis(2_000);
        assertThat(assertDeadline(script, EU, TTL_SECONDS).getExpiresAtMillis()).isNegative();
    }

    private static StoredRecord assertDeadline(FaultScript script, int jurisdiction, long ttlSeconds) {
        Response response =
                script.await(script.startUnrecordedCall(jurisdiction, ExpirySteps.createScan(script, "contract")));
        assertThat(response.getScan().getRecordsList())
                .extracting(StoredRecord::getKey)
                .containsExactly(script.createOperation(OperationType.OPERATION_TYPE_GET, "contract")
                        .getKey());
        StoredRecord record = response.getScan().getRecords(0);
        assertThat(Deadlines.decodeDeadline(record.getExpiresAtMillis()))
                .isCloseTo(ExpirySteps.getWallMillis(script) + ttlSeconds * 1_000, within(60_000L));
        return record;
    }
}
