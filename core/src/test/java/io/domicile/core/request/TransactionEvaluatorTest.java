package io.domicile.core.request;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.core.customer.ExpiryContext;
import io.domicile.protocol.Limits;
import io.domicile.protocol.codec.ProtoReader;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.protocol.wire.Transaction;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionEvaluatorTest {
    private static final long STORED_VERSION = 7;
    private static final long NEXT_VERSION = 10;

    private final Map<ByteString, StoredRecord> records = new HashMap<>();
    private final TransactionEvaluator evaluator = new TransactionEvaluator();
    private List<StoredRecord> mutations;

    @Test
    void addTreatsMissingRecordAsZeroAndSeesEarlierOperations() {
        Response response = evaluate(createAdd(500), createAdd(-200).setMin(300));

        assertThat(response.getTransaction().getResultsList())
                .extracting(result -> result.getValue().toStringUtf8())
                .containsExactly("500", "300");
        assertThat(mutations).singleElement().satisfies(mutation -> {
            assertThat(mutation.getValue().toStringUtf8()).isEqualTo("300");
            assertThat(mutation.getVersion()).isEqualTo(NEXT_VERSION);
        });
    }

    @Test
    void addUnderMinNamesItsOperation() {
        storeValue(ByteString.copyFromUtf8("100"));

        assertConditionFailed(evaluate(createAdd(1), createAdd(-102).setMin(0)), 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "1.5", " 1", "1e3", "\u0661\u0662", "9223372036854775807", "9223372036854775808"})
    void addRefusesNonIntegersAndOverflow(String value) {
        storeValue(ByteString.copyFromUtf8(value));

        Response response = evaluate(createAdd(1));

        assertConditionFailed(response, 0);
    }

    @Test
    void versionConditionNeedsTheRecordAtThatVersion() {
        Operation.Builder check = createOperation(OperationType.OPERATION_TYPE_CHECK);
        assertConditionFailed(evaluate(check.setIfVersion(0)), 0);

        storeValue(ByteString.EMPTY);

        assertConditionFailed(evaluate(check.setIfVersion(STORED_VERSION + 1)), 0);
        assertThat(evaluate(check.setIfVersion(STORED_VERSION)).hasTransaction())
                .isTrue();
    }

    @Test
    void deletedRecordIsAbsentForLaterOperations() {
        storeValue(ByteString.copyFromUtf8("old"));

        Response response = evaluate(
                createOperation(OperationType.OPERATION_TYPE_DELETE),
                createOperation(OperationType.OPERATION_TYPE_GET),
                createOperation(OperationType.OPERATION_TYPE_PUT).setIfAbsent(true));

        assertThat(response.getTransaction().getResultsList())
                .extracting(result -> result.getVersion())
                .containsExactly(0L, 0L, NEXT_VERSION);
        assertThat(mutations).singleElement().matches(mutation -> !mutation.getDeleted());
    }

    @Test
    void resultPastTheLimitIsRefused() {
        storeValue(ByteString.copyFrom(new byte[Limits.MAX_VALUE_BYTES]));
        Operation.Builder get = createOperation(OperationType.OPERATION_TYPE_GET);

        assertThat(evaluate(get, get).hasTransaction()).isTrue();
        assertThat(evaluate(get, get, get).getFailure().getCode()).isEqualTo(FailureCode.FAILURE_CODE_TOO_LARGE);
    }

    private static void assertConditionFailed(Response response, int expectedIndex) {
        assertThat(response.getFailure().getCode()).isEqualTo(FailureCode.FAILURE_CODE_CONDITION_FAILED);
        assertThat(response.getFailure().getOperationIndex()).isEqualTo(expectedIndex);
    }

    private static Operation.Builder createOperation(OperationType type) {
        return Operation.newBuilder().setType(type).setKey(ByteString.copyFromUtf8("key"));
    }

    private static Operation.Builder createAdd(long amount) {
        return createOperation(OperationType.OPERATION_TYPE_ADD).setAmount(amount);
    }

    private void storeValue(ByteString value) {
        ByteString key = ByteString.copyFromUtf8("key");
        records.put(
                key,
                StoredRecord.newBuilder()
                        .setKey(key)
                        .setValue(value)
                        .setVersion(STORED_VERSION)
                        .build());
    }

    private Response evaluate(Operation.Builder... operations) {
        Transaction.Builder transaction = Transaction.newBuilder();
        for (Operation.Builder operation : operations) {
            transaction.addOperations(operation);
        }
        RequestView request = RequestView.copyOf(
                Request.newBuilder().setTransaction(transaction).build());
        ProtoWriter response = new ProtoWriter();
        Failure failure =
                evaluator.evaluate(new FixedExpiryContext(0, 0, 0), request, this::readRecord, NEXT_VERSION, response);
        mutations = IntStream.range(0, evaluator.getMutationCount())
                .mapToObj(index -> evaluator.getMutation(index).toMessage())
                .toList();
        evaluator.clear();
        if (failure != null) {
            assertThat(response.getLength()).isZero();
            return Response.newBuilder().setFailure(failure).build();
        }
        return response.getSlice().parseMessage(Response.parser());
    }

    private boolean readRecord(Slice key, RecordView target) {
        StoredRecord record = records.get(key.toByteString());
        if (record != null) {
            target.readFields(new ProtoReader().wrap(Slice.copyOf(record.toByteString())));
        }
        return record != null;
    }

    private record FixedExpiryContext(long getFirstDeadlineMillis, long getExpiryCutoffMillis, long getTtlStartMillis)
            implements ExpiryContext {}
}
