package io.domicile.testing.harness;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.protocol.wire.CreateCustomer;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.OperationResult;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.PlacementResult;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.Transaction;
import io.domicile.protocol.wire.TransactionResult;
import io.domicile.testing.harness.RunLog.Check;
import io.domicile.testing.history.Call;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Plants a violation of each check on calls and progress, next to the closest legal case. */
class CallChecksTest {
    private static final Duration FAST = Duration.ofMillis(1);
    private static final Duration SLOW = CallChecker.MAX_WRITE_STALL.plusMillis(1);

    private final List<Call> history = new ArrayList<>();
    private final List<CallChecker.Outage> outages = new ArrayList<>();
    private long nowNanos;

    @BeforeEach
    void createCustomer() {
        addCall(
                Request.newBuilder().setCreateCustomer(CreateCustomer.getDefaultInstance()),
                Response.newBuilder().setPlacement(PlacementResult.getDefaultInstance()),
                FAST);
    }

    @Test
    void reportsLostPayment() {
        addPayment("first", createSuccess(1, 10), FAST);
        assertThat(listFailedChecks()).isEmpty();

        addPayment("second", createSuccess(2, 10), FAST);
        assertThat(listFailedChecks()).containsOnly(Check.HISTORY);
    }

    @Test
    void reportsPaymentAppliedTwice() {
        addPayment("first", createSuccess(1, 10), FAST);
        addPayment("first", createSuccess(2, 20), FAST);
        assertThat(listFailedChecks()).containsOnly(Check.HISTORY);
    }

    @Test
    void reportsSlowWriteUnlessRefusedAsRetryable() {
        addPayment("first", createFailure(FailureCode.FAILURE_CODE_MOVING), SLOW);
        assertThat(listFailedChecks()).isEmpty();

        addPayment("first", createSuccess(1, 10), SLOW);
        assertThat(listFailedChecks()).containsExactly(Check.WRITE_STALL);
    }

    @Test
    void reportsNewWriteWithTwoRegionsDownButNoReplay() {
        addPayment("first", createSuccess(1, 10), FAST);
        outages.add(new CallChecker.Outage(List.of("eu-1"), nowNanos, Long.MAX_VALUE));
        addPayment("first", createSuccess(1, 10), FAST);
        assertThat(listFailedChecks()).isEmpty();

        addPayment("second", createSuccess(2, 20), FAST);
        assertThat(listFailedChecks()).containsExactly(Check.WRITE_WITHOUT_QUORUM);
    }

    @Test
    void reportsValidRequestRefusedAsInvalid() {
        addPayment("first", createFailure(FailureCode.FAILURE_CODE_INVALID_ARGUMENT), FAST);
        assertThat(listFailedChecks()).containsExactly(Check.UNEXPECTED_ERROR);
    }

    @Test
    void reportsTaskThatThrowsAndTaskThatNeverEnds() throws InterruptedException {
        RunLog log = new RunLog(_ -> {});
        TaskGroup tasks = new TaskGroup(log);
        tasks.startTask("throwing", () -> {
                    throw new IllegalStateException("planted");
                })
                .join();
        Thread blocked = tasks.startTask("blocked", new CountDownLatch(1)::await);
        tasks.joinAll(Duration.ZERO);
        blocked.join();

        assertThat(log.listViolations())
                .extracting(RunLog.Violation::check)
                .containsExactly(Check.UNEXPECTED_ERROR, Check.LIVENESS);
    }

    private List<Check> listFailedChecks() {
        RunLog log = new RunLog(_ -> {});
        CallChecker.checkHistory(history, outages, log);
        return log.listViolations().stream().map(RunLog.Violation::check).toList();
    }

    private void addPayment(String idempotencyKey, Response.Builder response, Duration latency) {
        Operation.Builder deposit = Operation.newBuilder()
                .setType(OperationType.OPERATION_TYPE_ADD)
                .setKey(ByteString.copyFromUtf8("balance"))
                .setAmount(10);
        addCall(
                Request.newBuilder()
                        .setIdempotencyKey(ByteString.copyFromUtf8(idempotencyKey))
                        .setTransaction(Transaction.newBuilder().addOperations(deposit)),
                response,
                latency);
    }

    private void addCall(Request.Builder request, Response.Builder response, Duration latency) {
        long invokeNanos = nowNanos + 1;
        nowNanos = invokeNanos + latency.toNanos();
        history.add(new Call(history.size(), "eu-1", "eu:1", invokeNanos, nowNanos, request.build(), response.build()));
    }

    private static Response.Builder createSuccess(long version, long balance) {
        return Response.newBuilder()
                .setTransaction(TransactionResult.newBuilder()
                        .setVersion(version)
                        .addResults(OperationResult.newBuilder()
                                .setVersion(version)
                                .setValue(ByteString.copyFromUtf8(Long.toString(balance)))));
    }

    private static Response.Builder createFailure(FailureCode code) {
        return Response.newBuilder().setFailure(Failure.newBuilder().setCode(code));
    }
}
