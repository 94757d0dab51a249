package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Scan;
import io.domicile.protocol.wire.ScanResult;
import io.domicile.protocol.wire.Transaction;
import org.junit.jupiter.api.Test;

/** A replica that is behind every log receives only what it missed, and the deletion markers for that slow no scan. */
class DeltaCatchUpTest {
    private static final int VALUE_BYTES = 1_000;
    private static final int STORED_COUNT = 300;
    private static final int MISSED_COUNT = 20;
    private static final ShardSettings SETTINGS = ShardSettings.DEFAULT.withBufferBytes(5_000, 5_000);

    @Test
    void mergeCopiesOnlyMissedChangesAfterBothSendersRestarted() {
        FaultScript.run(SETTINGS, script -> {
            for (int index = 0; index < STORED_COUNT; index++) {
                script.write(EU, "stored" + index, "v".repeat(VALUE_BYTES));
            }
            script.runForMillis(2_000);
            SimulatedNode absentNode = script.getNode(EU, 0);
            absentNode.holdDown(false);

            // Half of the oldest run becomes garbage, so the survivors merge the deletions into it.
            deleteRecords(script, "stored", 0, STORED_COUNT / 2);
            for (int index = 0; index < MISSED_COUNT; index++) {
                script.write(EU, "missed" + index, "w".repeat(VALUE_BYTES));
            }
            for (int region = 1; region <= 2; region++) {
                script.runForMillis(3_000);
                script.getNode(EU, region).holdDown(false);
                script.getNode(EU, region).release();
            }
            script.runForMillis(3_000);
            absentNode.release();
            script.waitUntilSettled();

            assertThat(script.getCounter(absentNode, "deltas_received")).isPositive();
            assertThat(script.getCounter(absentNode, "deltas_unavailable")).isZero();
            assertThat(script.getCounter(absentNode, "copy_bytes_received"))
                    .isLessThan(2L * MISSED_COUNT * VALUE_BYTES);
            assertThat(script.read(EU, "stored0")).isEmpty();
            assertThat(script.read(EU, "stored" + STORED_COUNT / 2)).hasSize(VALUE_BYTES);
            assertThat(script.read(EU, "missed0")).hasSize(VALUE_BYTES);
        });
    }

    @Test
    void onlyTheFirstScanOfManyMarkersTakesSeveralSteps() {
        FaultScript.run(script -> {
            deleteRecords(script, "deleted", 0, 3_000);
            Request scan = script.customer
                    .createRequest()
                    .setScan(Scan.newBuilder().setLimit(1))
                    .build();
            SimulatedNode leader = script.getNode(EU, 0);
            ScanResult page = script.call(EU, scan).getScan();
            assertThat(page.getRecords(0).getValue()).isEqualTo(ByteString.copyFromUtf8("old"));
            long stepCount = script.getCounter(leader, "scans_interrupted");
            assertThat(stepCount).isPositive();

            assertThat(script.call(EU, scan).getScan()).isEqualTo(page);
            assertThat(script.getCounter(leader, "scans_interrupted")).isEqualTo(stepCount);
        });
    }

    private static void deleteRecords(FaultScript script, String prefix, int fromIndex, int toIndex) {
        Transaction.Builder transaction = Transaction.newBuilder();
        for (int index = fromIndex; index < toIndex; index++) {
            transaction.addOperations(script.createOperation(OperationType.OPERATION_TYPE_DELETE, prefix + index));
            if (transaction.getOperationsCount() == 50 || index == toIndex - 1) {
                Request request = script.customer
                        .createRequest()
                        .setTransaction(transaction)
                        .build();
                assertThat(script.call(EU, request).hasTransaction()).isTrue();
                transaction.clear();
            }
        }
    }
}
