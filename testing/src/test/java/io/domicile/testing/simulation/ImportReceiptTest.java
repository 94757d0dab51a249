package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.wire.ImportBatch;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The receipt of an imported batch stays with its customer. */
class ImportReceiptTest {
    private static final ImportBatch BATCH =
            ImportBatch.newBuilder().setBatchId(7).build();

    @Test
    void refusesRepeatAfterPowerFailureAndMove() {
        FaultScript.run(script -> {
            long version = script.call(EU, createWrite(script, 1, BATCH))
                    .getTransaction()
                    .getVersion();
            script.write(EU, "key", "changed");
            IntStream.range(0, 3).forEach(region -> script.getNode(EU, region).crash(/* losesPower= */ true));
            script.waitUntilSettled();
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);

            Response repeat = sendRepeat(script, US, createWrite(script, 2, BATCH));

            assertThat(repeat.getFailure().getImportReceipt().getVersion())
                    .isPositive()
                    .isEqualTo(version);
            assertThat(script.read(US, "key")).isEqualTo("changed");
        });
    }

    @Test
    void overwriteIgnoresOnlyReceiptOfAnotherOverwriteId() {
        FaultScript.run(script -> {
            ImportBatch overwrite = BATCH.toBuilder().setOverwriteId(5).build();
            assertThat(script.call(EU, createWrite(script, 1, BATCH))).matches(Response::hasTransaction);

            assertThat(script.call(EU, createWrite(script, 1, overwrite))).matches(Response::hasTransaction);

            assertThat(sendRepeat(script, EU, createWrite(script, 1, overwrite))
                            .getFailure()
                            .getImportReceipt()
                            .getBatch())
                    .isEqualTo(overwrite);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void seedHasReceiptOnlyWithItsRecords(boolean seedsAfterImport) {
        BackupScript.run(backups -> {
            FaultScript script = backups.script;
            long timeBefore = backups.waitForRestorePoint(EU);
            assertThat(script.call(EU, createWrite(script, 1, BATCH))).matches(Response::hasTransaction);
            script.write(EU, "key", "changed");
            long timeAfter = backups.waitForRestorePoint(EU);
            backups.restoreJurisdiction(EU, seedsAfterImport ? timeAfter : timeBefore);

            Response repeat = sendRepeat(script, EU, createWrite(script, 2, BATCH));

            assertThat(repeat.getFailure().hasImportReceipt()).isEqualTo(seedsAfterImport);
            assertThat(backups.readExactValues(EU, backups.waitForRestorePoint(EU)))
                    .containsExactly(seedsAfterImport ? "changed" : "imported");
        });
    }

    /** The model of the history has no receipts, so it could not explain the refusal. */
    private static Response sendRepeat(FaultScript script, int jurisdiction, Request request) {
        return script.await(script.startUnrecordedCall(jurisdiction, request));
    }

    private static Request createWrite(FaultScript script, long runId, ImportBatch batch) {
        return script.createPut("key", "imported").toBuilder()
                .setImportRunId(runId)
                .setImportBatch(batch)
                .build();
    }
}
