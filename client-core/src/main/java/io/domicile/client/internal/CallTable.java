package io.domicile.client.internal;

import io.domicile.protocol.Requests;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The unfinished calls. It bounds them, times them out, and decides whether a failure is definite. All calls have the
 * same timeout, so one list in order of admission replaces a timer per call.
 */
final class CallTable {
    /**
     * A partition may have at most this many calls per free slot. The calls of a slow node then cannot fill the table,
     * and the other nodes' customers are still served.
     */
    private static final int MAX_PARTITION_CALLS_PER_FREE_SLOT = 4;

    private static final int TICKS_PER_STEP_CALL_SEARCH = 5;

    private final int[] partitionCallCounts;
    private final ClientSettings settings;
    private final RequestIds requestIds;
    private final ClientNetwork network;
    private final Failure timeoutFailure;
    private final Failure overloadFailure;
    private @Nullable Call oldest;
    private @Nullable Call newest;
    private int callCount;
    private long byteCount;
    private boolean mayHaveStepCalls;
    private int tickCount;

    CallTable(ClientSettings settings, RequestIds requestIds, int partitionCount, ClientNetwork network) {
        this.network = network;
        partitionCallCounts = new int[partitionCount];
        this.requestIds = requestIds;
        this.settings = settings;
        overloadFailure = Requests.createFailure(
                FailureCode.FAILURE_CODE_OVERLOADED,
                "the client's unfinished requests have reached the limit of " + settings.maxOutstandingRequests()
                        + " or of " + settings.maxOutstandingBytes() + " bytes, or the share of this one's partition");
        timeoutFailure = Requests.createFailure(
                FailureCode.FAILURE_CODE_UNAVAILABLE,
                "no replica served the request within " + settings.requestTimeoutMillis() + " ms");
    }

    int getCallCount() {
        return callCount;
    }

    /** Returns how many calls of one throttled customer may wait. They leave room for the others of its partition. */
    int getMaxCustomerCalls() {
        return settings.maxOutstandingRequests() / 2;
    }

    /** Adds {@code call}, whose partition is set, or rejects it as overloaded and returns false. */
    boolean admitCall(Call call) {
        int size = call.getRequestBytes();
        long freeSlotCount = settings.maxOutstandingRequests() - (long) callCount;
        if (partitionCallCounts[call.partition] >= MAX_PARTITION_CALLS_PER_FREE_SLOT * freeSlotCount
                || byteCount + size > settings.maxOutstandingBytes()) {
            call.reject(overloadFailure);
            return false;
        }
        call.timeoutMillis = Math.toIntExact(settings.requestTimeoutMillis());
        callCount++;
        mayHaveStepCalls |= call instanceof StepCall;
        partitionCallCounts[call.partition]++;
        byteCount += size;
        call.older = newest;
        if (newest == null) {
            oldest = call;
        } else {
            newest.newer = call;
        }
        newest = call;
        return true;
    }

    /** Completes {@code call} with a result, or with a failure that covers all its attempts. */
    void completeCall(Call call, ResponseView response) {
        call.isDone = true;
        requestIds.releaseSlot(call);
        callCount--;
        partitionCallCounts[call.partition]--;
        byteCount -= call.getRequestBytes();
        if (call.older == null) {
            oldest = call.newer;
        } else {
            call.older.newer = call.newer;
        }
        if (call.newer == null) {
            newest = call.older;
        } else {
            call.newer.older = call.older;
        }
        call.older = null;
        call.newer = null;
        call.complete(response);
    }

    /** Fails {@code call} for a reason that says nothing about its earlier attempts. */
    void failCall(Call call, Failure failure) {
        if (call.isInFlight) {
            call.abandonAttempt();
        }
        Failure.Builder reported = failure.toBuilder().clearFenced();
        if (call.hasUnknownOutcome) {
            reported.setCode(FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN)
                    .setDetail("an attempt may have taken effect; the last error was: " + failure.getDetail())
                    .clearOperationIndex();
        } else if (failure.getCode() == FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN) {
            reported.setCode(FailureCode.FAILURE_CODE_UNAVAILABLE);
        }
        String certificateError =
                failure.getCode() == FailureCode.FAILURE_CODE_UNAVAILABLE ? network.findCertificateError() : null;
        if (certificateError != null) {
            reported.setDetail(certificateError + ", so the nodes refuse its connections; " + reported.getDetail());
        }
        completeCall(call, ResponseView.of(reported.build()));
    }

    void expireCalls(long nowNanos) {
        long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(settings.requestTimeoutMillis());
        while (oldest != null && nowNanos - oldest.startNanos >= timeoutNanos) {
            expireCall(oldest);
        }
        if (mayHaveStepCalls && ++tickCount % TICKS_PER_STEP_CALL_SEARCH == 0) {
            expireStepCalls(nowNanos - timeoutNanos);
        }
    }

    /** A {@link StepCall} started before its admission, so it can expire before the calls that precede it in the list. */
    private void expireStepCalls(long maxStartNanos) {
        mayHaveStepCalls = false;
        for (Call call = oldest; call != null; ) {
            Call next = call.newer;
            mayHaveStepCalls |= call instanceof StepCall;
            if (maxStartNanos - call.startNanos >= 0) {
                expireCall(call);
            }
            call = next;
        }
    }

    private void expireCall(Call call) {
        Call probe = call.awaitedProbe;
        Failure failure = probe != null && probe.lastFailure != null ? probe.lastFailure : call.lastFailure;
        failCall(call, failure == null ? timeoutFailure : failure);
    }

    void failAllCalls(Failure failure) {
        while (oldest != null) {
            failCall(oldest, failure);
        }
    }
}
