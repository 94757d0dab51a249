package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Limits;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.ExportPage;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.testing.simulation.PlantedBug.Edit;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No condition, export or purge keeps a record whose deadline has passed, whatever has delayed its deletion. */
class OverdueRecordTest {
    private static final String SECRET = "passport-4711";

    /** It gets its own extent. */
    private static final String LARGE_VALUE = SECRET.repeat(25_000);

    /** Leaves a record as release 0.4.0 left a large one after its deadline: without a timer, and unknown to the header. */
    private static final Edit NO_TIMER = new Edit(
            "core.request.TransactionEvaluator", "if (newMillis != 0 && oldMillis != newMillis)", "if (false)");

    @Test
    void sweeperDeletesLargeRecordAfterCheckpoint() {
        FaultScript.run(FaultScript.createCheckpointingSettings(), script -> {
            ExpirySteps.putRecord(script, "token", LARGE_VALUE, 5);

            script.runForMillis(7_000);

            assertThat(script.sumCounters(EU, "records_expired")).isEqualTo(1);
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"checkWithoutTimer", "exportWithoutTimer", "purgeWithoutTimer", "scrubWithoutTimer"})
    void deletesRecordWithoutTimer(String methodName, @TempDir Path workDirectory) throws Throwable {
        MutatedProduct.loadTestMethod(OverdueRecordTest.class, methodName, workDirectory, NO_TIMER)
                .call();
    }

    @ParameterizedTest
    @ValueSource(ints = {1_500, 3_000})
    void purgeErasesRecordsThatAreExpiringTogether(int deletedCount) {
        FaultScript.run(script -> {
            ExpirySteps.putRecords(
                    script, 30_000 / Limits.MAX_OPERATIONS, SECRET, ExpirySteps.getWallMillis(script) + 20_000);
            script.waitUntil(() -> script.sumCounters(EU, "records_expired") >= deletedCount);

            ExpirySteps.purgeCustomer(script);

            assertThat(PurgeAndHoldTest.isStored(script, SECRET)).isFalse();
        });
    }

    @Test
    void purgeErasesRecordsThatExpireBeforeASecondRequestJoinsIt() {
        FaultScript.run(script -> {
            long deadlineMillis = ExpirySteps.getWallMillis(script) + 30_000;
            ExpirySteps.putRecords(script, 400, SECRET, deadlineMillis + 100);
            ExpirySteps.putRecords(script, 120, "earlier", deadlineMillis);
            script.runForMillis((int) (deadlineMillis + 30 - ExpirySteps.getWallMillis(script)));
            int attempt = PurgeAndHoldTest.startPurge(script);
            script.runForMillis(150);

            assertThat(PurgeAndHoldTest.startPurge(script)).isEqualTo(attempt);

            script.waitForMove(attempt, MoveState.MOVE_STATE_DONE);
            assertThat(PurgeAndHoldTest.isStored(script, SECRET)).isFalse();
        });
    }

    @Test
    void exportOmitsRecordThatExpiresBeforeItsLastPage() {
        FaultScript.run(FaultScript.createSettings(1_000), script -> {
            for (int index = 0; index < 5; index++) {
                script.write(EU, "value" + index, "v".repeat(1_000));
            }
            // The sweeper pauses after the pass for the first record.
            ExpirySteps.putRecord(script, "earlier", "value", 1);
            script.runForMillis(200);
            ExpirySteps.putRecord(script, "token", "value", 1);
            Set<ByteString> keys = new HashSet<>();
            ByteString cursor = readExportPage(script, ByteString.EMPTY, keys);
            assertThat(keys).contains(encodeKey(script, "token"));
            script.waitUntil(() -> script.sumCounters(EU, "records_expired") == 1);
            script.runForMillis(300);

            while (!cursor.isEmpty()) {
                cursor = readExportPage(script, cursor, keys);
            }

            assertThat(keys).contains(encodeKey(script, "value4")).doesNotContain(encodeKey(script, "token"));
        });
    }

    @Test
    void recordsOfBusyPayerExpireAndItsPurgeEnds() {
        TransferScript.run(transfers -> {
            FaultScript script = transfers.script;
            ExpirySteps.putRecords(script, 3, SECRET, ExpirySteps.getWallMillis(script) + 2_000);
            boolean[] isPaying = {true};
            for (int index = 0; index < 4; index++) {
                repeatPayment(transfers, () -> isPaying[0]);
            }

            script.runForMillis(5_000);
            long expiredCount = script.sumCounters(EU, "records_expired");
            int attempt = PurgeAndHoldTest.startPurge(script);
            script.runForMillis(3_000);
            MoveState state = script.getMove(EU, attempt).getState();
            isPaying[0] = false;

            assertThat(expiredCount).isEqualTo(3 * Limits.MAX_OPERATIONS);
            assertThat(state).isIn(MoveState.MOVE_STATE_ERASING, MoveState.MOVE_STATE_DONE);
        });
    }

    void checkWithoutTimer() {
        FaultScript.run(FaultScript.createCheckpointingSettings(), script -> {
            putOverdueRecord(script);
            Request check = script.createTransaction(script.createOperation(OperationType.OPERATION_TYPE_CHECK, "token")
                    .setIfPresent(true));

            assertThat(ExpirySteps.sendRequest(script, check).getFailure().getCode())
                    .isEqualTo(FailureCode.FAILURE_CODE_CONDITION_FAILED);
        });
    }

    void exportWithoutTimer() {
        FaultScript.run(FaultScript.createCheckpointingSettings(), script -> {
            putOverdueRecord(script);
            Set<ByteString> keys = new HashSet<>();

            assertThat(readExportPage(script, ByteString.EMPTY, keys)).isEmpty();

            assertThat(keys).containsExactly(encodeKey(script, "key"));
        });
    }

    void purgeWithoutTimer() {
        FaultScript.run(FaultScript.createCheckpointingSettings(), script -> {
            putOverdueRecord(script);

            ExpirySteps.purgeCustomer(script);

            assertThat(PurgeAndHoldTest.isStored(script, SECRET)).isFalse();
        });
    }

    void scrubWithoutTimer() {
        FaultScript.run(FaultScript.createCheckpointingSettings(), script -> {
            ExpirySteps.putRecord(script, "later", "value", 80);
            putOverdueRecord(script);

            script.waitUntil(() -> script.sumCounters(EU, "records_expired") == 1);
            script.waitUntil(() -> script.sumCounters(EU, "records_expired") == 2);
        });
    }

    private static void putOverdueRecord(FaultScript script) {
        ExpirySteps.putRecord(script, "token", LARGE_VALUE, 1);
        script.runForMillis(5_000);
        assertThat(script.sumCounters(EU, "records_expired")).isZero();
    }

    /** The script's customer has the first part, which takes the lock. */
    private static void repeatPayment(TransferScript transfers, BooleanSupplier isPaying) {
        if (isPaying.getAsBoolean()) {
            var _ = TransferScript.startPayment(transfers.coordinator, transfers.payee, transfers.payer, 0, "")
                    .thenRun(() -> transfers.script.cluster.environment.events.scheduleMillis(
                            0, () -> repeatPayment(transfers, isPaying)));
        }
    }

    /** Applies a page to {@code keys}, and returns the cursor of the next. */
    private static ByteString readExportPage(FaultScript script, ByteString cursor, Set<ByteString> keys) {
        ExportPage page = ExpirySteps.sendRequest(script, ExportScenario.createPageRequest(script, cursor))
                .getScan()
                .getExportPage();
        for (StoredRecord mutation :
                Slice.copyOf(page.getMutations()).parseMessage(Change.parser()).getMutationsList()) {
            if (mutation.getDeleted()) {
                keys.remove(mutation.getKey());
            } else {
                keys.add(mutation.getKey());
            }
        }
        return page.getCursor();
    }

    private static ByteString encodeKey(FaultScript script, String key) {
        return script.createOperation(OperationType.OPERATION_TYPE_GET, key).getKey();
    }
}
