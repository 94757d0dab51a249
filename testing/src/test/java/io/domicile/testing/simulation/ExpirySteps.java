package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Limits;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.Scan;

/** Requests for records with deadlines. The history checker knows no deadlines, so they are not recorded. */
final class ExpirySteps {
    private ExpirySteps() {}

    static Response sendRequest(FaultScript script, Request request) {
        return script.await(script.startUnrecordedCall(request));
    }

    static Request createPut(FaultScript script, String key, String value, long ttlSeconds) {
        return script.createTransaction(script.createOperation(OperationType.OPERATION_TYPE_PUT, key)
                .setValue(ByteString.copyFromUtf8(value))
                .setTtlSeconds((int) ttlSeconds));
    }

    static void putRecord(FaultScript script, String key, String value, long ttlSeconds) {
        assertThat(sendRequest(script, createPut(script, key, value, ttlSeconds))
                        .hasTransaction())
                .isTrue();
    }

    /** Puts {@link Limits#MAX_OPERATIONS} records per batch, whose keys start with "token". */
    static void putRecords(FaultScript script, int batchCount, String value, long deadlineMillis) {
        putRecords(script, "token", batchCount, value, deadlineMillis);
    }

    static void putRecords(FaultScript script, String keyPrefix, int batchCount, String value, long deadlineMillis) {
        for (int batch = 0; batch < batchCount; batch++) {
            Request.Builder request = script.customer.createRequest();
            for (int index = 0; index < Limits.MAX_OPERATIONS; index++) {
                request.getTransactionBuilder()
                        .addOperations(script.createOperation(
                                        OperationType.OPERATION_TYPE_PUT, keyPrefix + batch + "/" + index)
                                .setValue(ByteString.copyFromUtf8(value))
                                .setDeadlineMillis(deadlineMillis));
            }
            assertThat(sendRequest(script, request.build()).hasTransaction()).isTrue();
        }
    }

    static Request createScan(FaultScript script, String prefix) {
        return script.customer
                .createRequest()
                .setScan(Scan.newBuilder().setLimit(10).setPrefix(ByteString.copyFromUtf8(prefix)))
                .build();
    }

    static void purgeCustomer(FaultScript script) {
        script.waitForMove(PurgeAndHoldTest.startPurge(script), MoveState.MOVE_STATE_DONE);
    }

    static long getWallMillis(FaultScript script) {
        return script.getNode(EU, 0).machine.clock.getUnsteppedWallMillis();
    }
}
