package io.domicile.client.internal;

import static io.domicile.client.internal.ScriptedCluster.createRead;
import static io.domicile.client.internal.ScriptedCluster.createWrite;
import static io.domicile.client.internal.ScriptedCluster.fail;
import static io.domicile.client.internal.ScriptedCluster.serve;
import static io.domicile.protocol.wire.FailureCode.FAILURE_CODE_OVERLOADED;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.client.internal.ScriptedCluster.RecordedCall;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.ResponseFrame;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OverloadTest {
    private static final int TICKS_PER_SECOND = 100;
    private static final long TIMEOUT_MILLIS = 1_800;

    private ScriptedCluster cluster = new ScriptedCluster(new ClientSettings(TIMEOUT_MILLIS, 10_000, 1 << 20, 16));

    @BeforeEach
    void confirmResidence() {
        cluster.runCall(createRead(1));
        cluster.runCall(createRead(2));
    }

    @Test
    void sendsTheSameDeadlineWithEveryAttempt() {
        cluster.attempts.clear();
        cluster.answerRequests(attempt -> fail(FAILURE_CODE_OVERLOADED));
        cluster.runCall(createRead(1));
        cluster.advanceMillis(500);

        assertThat(cluster.attempts.stream().map(attempt -> attempt.request().getDeadlineMillis()))
                .hasSizeGreaterThan(1)
                .containsOnly(1 + TIMEOUT_MILLIS);
    }

    @Test
    void failsAWriteBeyondTheWindowDefinitelyAndStillRenewsTheLease() {
        List<ScriptedCluster.Attempt> renewals = new ArrayList<>();
        cluster.leaseScript = attempt -> {
            renewals.add(attempt);
            return null;
        };
        extendWindow(1);
        List<RecordedCall> calls = submitWrites(2);
        cluster.advanceMillis(TIMEOUT_MILLIS);

        assertThat(calls.get(0).hasSucceeded()).isTrue();
        assertThat(calls.get(1).getAttemptCount()).isZero();
        assertThat(calls.get(1).getFailureCode()).isEqualTo(FAILURE_CODE_OVERLOADED);
        assertThat(renewals).isNotEmpty();
    }

    @Test
    void sendsTheNewestCallFirstOnceTheOldestIsOverdue() {
        cluster.leaseScript = attempt -> null;
        cluster.advanceMillis(10);
        cluster.runCall(createRead(1));
        extendWindow(0);
        List<RecordedCall> calls = submitWrites(4);
        extendWindow(1);
        cluster.advanceMillis(TIMEOUT_MILLIS / 2);
        extendWindow(1);
        cluster.advanceMillis(TIMEOUT_MILLIS / 6);
        extendWindow(1);

        assertThat(calls).map(RecordedCall::hasSucceeded).containsExactly(true, true, false, true);
    }

    @Test
    void reportsNoOverloadForACallThatWaitedAndThenGotNoResponse() {
        extendWindow(0);
        cluster.answerRequests(attempt -> null);
        RecordedCall call = cluster.runCall(createRead(1));
        extendWindow(1);
        cluster.advanceMillis(TIMEOUT_MILLIS);

        assertThat(call.getFailureCode()).isEqualTo(FailureCode.FAILURE_CODE_UNAVAILABLE);
    }

    @ParameterizedTest
    @CsvSource({"3, FAILURE_CODE_OVERLOADED", "2, FAILURE_CODE_UNAVAILABLE", "0, FAILURE_CODE_UNAVAILABLE"})
    void keepsTheEarlierFailureOnlyIfARefusalArrivesAtTheDeadline(long remainingMillis, FailureCode expectedCode) {
        cluster.answerRequests(attempt -> null);
        long deadlineMillis = cluster.nowMillis + TIMEOUT_MILLIS;
        RecordedCall call = cluster.runCall(createRead(1));
        cluster.sendResponse(getLastAttempt(), fail(FailureCode.FAILURE_CODE_UNAVAILABLE));
        cluster.advanceMillis(TIMEOUT_MILLIS - ClientCore.TICK_MILLIS);
        cluster.nowMillis = deadlineMillis - remainingMillis;
        cluster.sendResponse(getLastAttempt(), fail(FAILURE_CODE_OVERLOADED));
        cluster.advanceMillis(ClientCore.TICK_MILLIS);

        assertThat(call.getFailureCode()).isEqualTo(expectedCode);
    }

    @Test
    void keepsTheOrderOfACallWhoseConfirmationWasRenewedWhileItWaited() {
        cluster = new ScriptedCluster(ClientSettings.DEFAULT);
        confirmResidence();
        cluster.leaseScript = attempt -> null;
        cluster.advanceMillis(10);
        cluster.runCall(createRead(1));
        extendWindow(0);
        List<RecordedCall> calls = new ArrayList<>(submitWrites(2));
        cluster.advanceMillis(1_000);
        extendWindow(1);
        calls.addAll(submitWrites(1));
        cluster.advanceMillis(1_000);
        extendWindow(1);

        assertThat(calls).map(RecordedCall::hasSucceeded).containsExactly(true, true, false);
    }

    @Test
    void boundsRetriesWhileNothingSucceedsAndThenServesTheBacklog() {
        cluster.answerRequests(attempt -> fail(FAILURE_CODE_OVERLOADED));
        List<RecordedCall> calls = submitWrites(1_000);
        cluster.attempts.clear();
        cluster.advanceMillis(1_000);
        assertThat(cluster.attempts).hasSizeBetween(1, TICKS_PER_SECOND + 1);

        cluster.answerRequests(attempt -> serve(attempt, 0));
        cluster.advanceMillis(200);
        assertThat(calls).allMatch(RecordedCall::hasSucceeded);
    }

    @Test
    void throttlesTheFirstAttemptsOfAHotCustomerOnly() {
        Response.Builder refusal = fail(FAILURE_CODE_OVERLOADED);
        refusal.getFailureBuilder().setHotCustomer(true);
        cluster.answerRequests(attempt -> attempt.request().getDigestLow() == 1 ? refusal : serve(attempt, 0));
        submitWrites(1);
        cluster.attempts.clear();

        List<RecordedCall> calls = submitWrites(1_000);
        assertThat(cluster.attempts).isEmpty();
        assertThat(cluster.runCall(createRead(2)).hasSucceeded()).isTrue();

        cluster.answerRequests(attempt -> serve(attempt, 0));
        cluster.advanceMillis(100);
        assertThat(calls).allMatch(RecordedCall::hasSucceeded);
    }

    @Test
    void checksTheResidenceOfAHotDeciderWithoutAToken() {
        Response.Builder refusal = fail(FAILURE_CODE_OVERLOADED);
        refusal.getFailureBuilder().setHotCustomer(true);
        cluster.answerRequests(attempt -> refusal);
        Call write = submitWrites(1).get(0);
        List<Boolean> failureFlags = new ArrayList<>();

        cluster.core.submit(new ResidenceCheck(
                write.getDigest(),
                write.getIssuer(),
                cluster.getMonotonicNanos(),
                (call, response) -> failureFlags.add(response.hasFailure())));
        cluster.deliverEvents();

        assertThat(failureFlags).containsExactly(false);
    }

    @Test
    void sendsAStepThatReleasesLocksBeforeOlderCalls() {
        cluster.leaseScript = attempt -> null;
        cluster.advanceMillis(10);
        cluster.runCall(createRead(1));
        extendWindow(0);
        List<RecordedCall> calls = new ArrayList<>(submitWrites(2));
        cluster.advanceMillis(10);
        RecordedCall step = cluster.submitCall(createWrite(1));
        step.releasesLocks = true;
        calls.add(step);
        cluster.deliverEvents();
        extendWindow(1);

        assertThat(calls).map(RecordedCall::hasSucceeded).containsExactly(false, false, true);
    }

    @Test
    void sendsAProbeThatLaterCallsKeepAtTheHeadOfAThrottledQueue() {
        cluster.leaseScript = attempt -> {
            cluster.attempts.add(attempt);
            return null;
        };
        extendWindow(0);
        for (int step = 0; step < 60; step++) {
            cluster.submitCall(createRead(3));
            cluster.submitCall(createLocate());
            cluster.submitCall(createLocate());
            cluster.advanceMillis(100);
            extendWindow(step < 35 ? 0 : 1);
        }

        assertThat(cluster.attempts).anyMatch(attempt -> attempt.request().getDigestLow() == 3);
    }

    @Test
    void releasesATimedOutCallBehindAWaitingProbe() {
        extendWindow(0);
        cluster.runCall(createRead(3));
        WeakReference<RecordedCall> timedOutCall = new WeakReference<>(cluster.runCall(createWrite(1)));
        for (int step = 0; step < 30; step++) {
            cluster.submitCall(createRead(3));
            cluster.advanceMillis(100);
        }
        System.gc();

        assertThat(timedOutCall.get()).isNull();
    }

    /** Returns a request that needs no confirmation of residence. */
    private static Request.Builder createLocate() {
        Request.Builder request = ScriptedCluster.createRequest(1);
        request.getLocateBuilder();
        return request;
    }

    private List<RecordedCall> submitWrites(int count) {
        List<RecordedCall> calls = Stream.generate(() -> cluster.submitCall(createWrite(1)))
                .limit(count)
                .toList();
        cluster.deliverEvents();
        return calls;
    }

    private ScriptedCluster.Attempt getLastAttempt() {
        return cluster.attempts.get(cluster.attempts.size() - 1);
    }

    private void extendWindow(int callCount) {
        ResponseFrame frame = ResponseFrame.newBuilder()
                .setMaxCallId(getLastAttempt().request().getCallId() + callCount)
                .build();
        cluster.core.receiveFrame(new ShardAddress(0, 0), new Slice().wrap(frame.toByteArray()));
        cluster.deliverEvents();
    }
}
