package io.domicile.testing.history;

import static io.domicile.protocol.wire.FailureCode.FAILURE_CODE_CONDITION_FAILED;
import static io.domicile.protocol.wire.FailureCode.FAILURE_CODE_CUSTOMER_EXISTS;
import static io.domicile.protocol.wire.FailureCode.FAILURE_CODE_CUSTOMER_NOT_FOUND;
import static io.domicile.protocol.wire.FailureCode.FAILURE_CODE_IDEMPOTENCY_MISMATCH;
import static io.domicile.protocol.wire.FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN;
import static io.domicile.protocol.wire.FailureCode.FAILURE_CODE_UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Requests;
import io.domicile.protocol.wire.CreateCustomer;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.MoveStatus;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.OperationResult;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.PlacementResult;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.Scan;
import io.domicile.protocol.wire.ScanResult;
import io.domicile.protocol.wire.StartMove;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.protocol.wire.Transaction;
import io.domicile.protocol.wire.TransactionResult;
import io.domicile.testing.history.Violation.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryCheckerTest {
    private static final Response UNKNOWN = createFailure(FAILURE_CODE_OUTCOME_UNKNOWN);
    private static final Request CREATE = Request.newBuilder()
            .setCreateCustomer(CreateCustomer.getDefaultInstance())
            .build();
    private static final Response CREATED = Response.newBuilder()
            .setPlacement(PlacementResult.getDefaultInstance())
            .build();
    private static final Request ERASE =
            Request.newBuilder().setStartMove(StartMove.getDefaultInstance()).build();
    private static final Request GET = createRequest(createOperation(OperationType.OPERATION_TYPE_GET));
    private static final Request DELETE = createRequest(createOperation(OperationType.OPERATION_TYPE_DELETE));
    private static final Request DEBIT = createRequest(
            createOperation(OperationType.OPERATION_TYPE_ADD).setAmount(-5).setMin(0));
    private static final Request SCAN =
            Request.newBuilder().setScan(Scan.newBuilder().setLimit(10)).build();

    private final List<Call> calls = new ArrayList<>();

    @BeforeEach
    void createCustomer() {
        addCall(0, 1, CREATE, CREATED);
    }

    @Test
    void acceptsConcurrentReadsOfEitherStateAndSkippedVersions() {
        addCall(10, 20, createPut("a"), createResult(7, ""));
        addCall(11, 12, GET, createResult(0, ""));
        addCall(11, 13, GET, createResult(7, "a"));
        addCall(30, 31, SCAN, createPage(7, "a"));
        assertThat(findKinds()).isEmpty();
    }

    @Test
    void rejectsStaleRead() {
        addCall(10, 11, createPut("a"), createResult(1, ""));
        addCall(12, 13, createPut("b"), createResult(2, ""));
        addCall(14, 15, GET, createResult(1, "a"));
        assertThat(HistoryChecker.findViolations(calls))
                .singleElement()
                .returns(Kind.NOT_LINEARIZABLE, Violation::kind)
                .returns(3L, Violation::callId);
    }

    @Test
    void rejectsReadsThatGoBackDuringOneWrite() {
        addCall(10, 99, createPut("a"), createResult(1, ""));
        addCall(12, 13, GET, createResult(1, "a"));
        addCall(14, 15, GET, createResult(0, ""));
        assertThat(findKinds()).containsExactly(Kind.NOT_LINEARIZABLE);
    }

    @Test
    void rejectsVersionsAgainstRealTime() {
        addCall(10, 11, createPut("a"), createResult(2, ""));
        addCall(12, 13, createPut("b"), createResult(1, ""));
        assertThat(findKinds()).containsExactly(Kind.NOT_LINEARIZABLE);
    }

    @Test
    void rejectsRepeatedVersion() {
        addCall(10, 20, createPut("a"), createResult(1, ""));
        addCall(10, 20, createPut("b"), createResult(1, ""));
        assertThat(findKinds()).containsExactly(Kind.REPEATED_VERSION);
    }

    @Test
    void rejectsScanThatMissesRecord() {
        addCall(10, 11, createPut("a"), createResult(1, ""));
        addCall(
                12,
                13,
                SCAN,
                Response.newBuilder().setScan(ScanResult.getDefaultInstance()).build());
        assertThat(findKinds()).containsExactly(Kind.NOT_LINEARIZABLE);
    }

    @Test
    void acceptsUnknownWritesThatTakeEffectLateOrNever() {
        addCall(10, 11, createPut("a"), UNKNOWN);
        addCall(10, 11, createPut("b"), UNKNOWN);
        addCall(10, 11, DELETE, UNKNOWN);
        addCall(20, 21, GET, createResult(0, ""));
        addCall(30, 31, GET, createResult(4, "b"));
        addCall(40, 41, GET, createResult(0, ""));
        assertThat(findKinds()).isEmpty();
    }

    @Test
    void rejectsUnknownWriteWithoutUnusedVersion() {
        addCall(10, 11, createAdd(5), createResult(1, "5"));
        addCall(12, 13, createAdd(5), UNKNOWN);
        addCall(14, 15, createAdd(1), createResult(2, "11"));
        assertThat(findKinds()).containsExactly(Kind.NOT_LINEARIZABLE);
    }

    @Test
    void rejectsEffectOfDefiniteFailure() {
        addCall(10, 11, createPut("a"), createFailure(FAILURE_CODE_UNAVAILABLE));
        addCall(12, 13, GET, createResult(1, "a"));
        assertThat(findKinds()).containsExactly(Kind.UNEXPLAINED_VERSION);
    }

    @Test
    void rejectsUnknownPaymentAppliedTwice() {
        addCall(10, 11, createAdd(5), UNKNOWN);
        addCall(12, 13, GET, createResult(2, "10"));
        assertThat(findKinds()).containsExactly(Kind.NOT_LINEARIZABLE, Kind.MONEY_NOT_CONSERVED);
    }

    @Test
    void rejectsLostPayment() {
        addCall(10, 11, createAdd(5), createResult(1, "5"));
        addCall(12, 13, GET, createResult(0, ""));
        assertThat(findKinds()).contains(Kind.MONEY_NOT_CONSERVED);
    }

    @Test
    void checksFailedConditions() {
        addCall(10, 11, DEBIT, createFailure(FAILURE_CODE_CONDITION_FAILED));
        addCall(12, 13, createAdd(5), createResult(1, "5"));
        assertThat(findKinds()).isEmpty();
        addCall(14, 15, DEBIT, createFailure(FAILURE_CODE_CONDITION_FAILED));
        assertThat(findKinds()).containsExactly(Kind.NOT_LINEARIZABLE);
    }

    @Test
    void rejectsSuccessOfFalseCondition() {
        addCall(10, 11, createPut("a"), createResult(1, ""));
        addCall(
                12,
                13,
                createRequest(createOperation(OperationType.OPERATION_TYPE_PUT).setIfAbsent(true)),
                createResult(2, ""));
        assertThat(findKinds()).containsExactly(Kind.NOT_LINEARIZABLE);
    }

    @Test
    void checksIdempotencyKeys() {
        addCall(10, 11, addKey(createAdd(5)), UNKNOWN);
        addCall(12, 13, createAdd(1), createResult(2, "6"));
        addCall(14, 15, addKey(createAdd(5)), createResult(1, "5"));
        addCall(16, 17, addKey(createAdd(6)), createFailure(FAILURE_CODE_IDEMPOTENCY_MISMATCH));
        assertThat(findKinds()).isEmpty();
        addCall(18, 19, addKey(createAdd(5)), createResult(3, "11"));
        assertThat(findKinds()).containsExactly(Kind.APPLIED_TWICE);
    }

    @Test
    void requiresReplayOfFailedCondition() {
        addCall(10, 11, addKey(DEBIT), createFailure(FAILURE_CODE_CONDITION_FAILED));
        addCall(12, 13, createAdd(5), createResult(1, "5"));
        addCall(14, 15, addKey(DEBIT), createFailure(FAILURE_CODE_CONDITION_FAILED));
        addCall(9, 11, addKey(createAdd(6)), createFailure(FAILURE_CODE_IDEMPOTENCY_MISMATCH));
        assertThat(findKinds()).isEmpty();
        addCall(18, 19, addKey(DEBIT), createResult(2, "0"));
        assertThat(findKinds()).containsExactly(Kind.APPLIED_TWICE);
    }

    @Test
    void acceptsReplayOnlyOfConditionThatCanHaveFailed() {
        addCall(12, 13, createAdd(5), createResult(1, "5"));
        addCall(14, 15, addKey(DEBIT), createFailure(FAILURE_CODE_CONDITION_FAILED));
        assertThat(findKinds()).containsExactly(Kind.NOT_LINEARIZABLE);
        addCall(10, 11, addKey(DEBIT), UNKNOWN);
        assertThat(findKinds()).isEmpty();
    }

    @Test
    void rejectsEffectOfUnknownRepeatOfFailedCondition() {
        addCall(10, 11, addKey(DEBIT), createFailure(FAILURE_CODE_CONDITION_FAILED));
        addCall(12, 13, createAdd(5), createResult(1, "5"));
        addCall(14, 15, addKey(DEBIT), UNKNOWN);
        addCall(16, 17, GET, createResult(2, "0"));
        assertThat(findKinds()).contains(Kind.UNEXPLAINED_VERSION);
    }

    @Test
    void acceptsMismatchAfterUnknownWriteWhoseConditionFails() {
        addCall(10, 11, addKey(DEBIT), UNKNOWN);
        addCall(12, 13, addKey(createAdd(6)), createFailure(FAILURE_CODE_IDEMPOTENCY_MISMATCH));
        addCall(14, 15, createAdd(5), createResult(1, "5"));
        assertThat(findKinds()).isEmpty();
        addCall(16, 17, GET, createResult(2, "0"));
        assertThat(findKinds()).containsExactly(Kind.NOT_LINEARIZABLE);
    }

    @Test
    void rejectsSecondMoveWithOneIdempotencyKey() {
        Request move = addKey(Request.newBuilder()
                .setStartMove(StartMove.newBuilder().setDestinationJurisdiction("br"))
                .build());
        for (String moveId : List.of("1", "1", "2")) {
            assertThat(findKinds()).isEmpty();
            addCall(
                    10,
                    11,
                    move,
                    Response.newBuilder()
                            .setMove(MoveStatus.newBuilder().setMoveId(moveId))
                            .build());
        }
        assertThat(findKinds()).containsExactly(Kind.APPLIED_TWICE);
    }

    @Test
    void rejectsMismatchOfUnusedIdempotencyKey() {
        addCall(10, 11, addKey(createAdd(5)), createFailure(FAILURE_CODE_UNAVAILABLE));
        addCall(12, 13, addKey(createAdd(6)), createFailure(FAILURE_CODE_IDEMPOTENCY_MISMATCH));
        assertThat(findKinds()).containsExactly(Kind.NOT_LINEARIZABLE);
    }

    @Test
    void rejectsSecondCreation() {
        addCall(10, 11, CREATE, createFailure(FAILURE_CODE_CUSTOMER_EXISTS));
        assertThat(findKinds()).isEmpty();
        addCall(12, 13, CREATE, CREATED);
        assertThat(findKinds()).containsExactly(Kind.APPLIED_TWICE);
    }

    @Test
    void rejectsMissingCustomerAfterAbortedErase() {
        addCall(10, 11, ERASE, createMoveStatus(MoveState.MOVE_STATE_ABORTED));
        addCall(12, 13, GET, createFailure(FAILURE_CODE_CUSTOMER_NOT_FOUND));
        assertThat(findKinds()).containsExactly(Kind.NOT_LINEARIZABLE);
    }

    @Test
    void rejectsReadAfterErase() {
        addCall(10, 20, ERASE, createMoveStatus(MoveState.MOVE_STATE_DONE));
        addCall(11, 12, GET, createResult(0, ""));
        addCall(13, 14, GET, createFailure(FAILURE_CODE_CUSTOMER_NOT_FOUND));
        assertThat(findKinds()).isEmpty();
        addCall(15, 16, GET, createResult(0, ""));
        assertThat(findKinds()).containsExactly(Kind.NOT_LINEARIZABLE);
    }

    @Test
    void checksLongConcurrentHistoryWithUnknownOutcomes() {
        SplittableRandom random = new SplittableRandom(1);
        long balance = 0;
        long version = 0;
        for (long time = 1000; time < 201_000; time++) {
            long invokeNanos = time - random.nextInt(50);
            long completeNanos = time + random.nextInt(50);
            if (version > 0 && random.nextBoolean()) {
                addCall(invokeNanos, completeNanos, GET, createResult(version, Long.toString(balance)));
                continue;
            }
            long amount = random.nextInt(1_000_000);
            boolean isUnknown = random.nextInt(2000) == 0;
            if (!isUnknown || random.nextBoolean()) {
                balance += amount;
                version++;
            }
            Response response = isUnknown ? UNKNOWN : createResult(version, Long.toString(balance));
            addCall(invokeNanos, completeNanos, createAdd(amount), response);
        }
        assertThat(findKinds()).isEmpty();
    }

    /** Without pruning by the scan, the search tries each subset of the adds, and exceeds its budget. */
    @Test
    void checksScanAfterManyUnknownAdds() {
        int addCount = 24;
        for (int index = 0; index < addCount; index++) {
            addCall(10, 11, createAdd(1L << index), UNKNOWN);
        }
        addCall(12, 13, SCAN, createPage(1, Long.toString(1L << (addCount - 1))));
        assertThat(findKinds()).isEmpty();
        addCall(14, 15, SCAN, createPage(2, "3"));
        assertThat(findKinds()).contains(Kind.NOT_LINEARIZABLE);
    }

    @Test
    void readsWrittenFileAndNamesMalformedLine(@TempDir Path directory) throws IOException {
        addCall(10, 11, addKey(createPut("a\n\"")), UNKNOWN);
        addCall(12, 13, SCAN, createPage(1, "a\n\""));
        Path file = directory.resolve("history.jsonl");
        HistoryFile.writeCalls(file, calls);
        assertThat(HistoryFile.readCalls(file)).isEqualTo(calls);
        Files.writeString(file, "{\"id\": 3}\n", StandardOpenOption.APPEND);
        assertThatThrownBy(() -> HistoryFile.readCalls(file)).hasMessageContaining("line 5");
    }

    private List<Kind> findKinds() {
        return HistoryChecker.findViolations(calls).stream()
                .map(Violation::kind)
                .toList();
    }

    private void addCall(long invokeNanos, long completeNanos, Request request, Response response) {
        calls.add(new Call(calls.size(), "client", "eu:1", invokeNanos, completeNanos, request, response));
    }

    private static Operation.Builder createOperation(OperationType type) {
        return Operation.newBuilder().setType(type).setKey(ByteString.copyFromUtf8("key"));
    }

    private static Request createRequest(Operation.Builder operation) {
        return Request.newBuilder()
                .setTransaction(Transaction.newBuilder().addOperations(operation))
                .build();
    }

    private static Request createPut(String value) {
        return createRequest(
                createOperation(OperationType.OPERATION_TYPE_PUT).setValue(ByteString.copyFromUtf8(value)));
    }

    private static Request createAdd(long amount) {
        return createRequest(createOperation(OperationType.OPERATION_TYPE_ADD).setAmount(amount));
    }

    private static Request addKey(Request request) {
        return request.toBuilder()
                .setIdempotencyKey(ByteString.copyFromUtf8("payment"))
                .build();
    }

    private static Response createResult(long version, String value) {
        return Response.newBuilder()
                .setTransaction(TransactionResult.newBuilder()
                        .setVersion(version)
                        .addResults(OperationResult.newBuilder()
                                .setVersion(version)
                                .setValue(ByteString.copyFromUtf8(value))))
                .build();
    }

    private static Response createPage(long version, String value) {
        return Response.newBuilder()
                .setScan(ScanResult.newBuilder()
                        .addRecords(StoredRecord.newBuilder()
                                .setKey(ByteString.copyFromUtf8("key"))
                                .setVersion(version)
                                .setValue(ByteString.copyFromUtf8(value))))
                .build();
    }

    private static Response createMoveStatus(MoveState state) {
        return Response.newBuilder()
                .setMove(MoveStatus.newBuilder().setState(state))
                .build();
    }

    private static Response createFailure(FailureCode code) {
        return Response.newBuilder()
                .setFailure(Requests.createFailure(code, ""))
                .build();
    }
}
