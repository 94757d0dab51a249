package io.domicile.testing.history;

import io.domicile.protocol.Requests;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;

/**
 * One call of a client with all its internal retries, as the application saw it.
 *
 * <p>A call without an answer is recorded as an {@code OUTCOME_UNKNOWN} failure. An erase is a {@code start_move}
 * without a destination whose response is the last status seen: it took effect before {@code completeNanos} in the
 * states {@code ERASING} and {@code DONE}, never in {@code ABORTING} and {@code ABORTED}, and possibly in the others.
 *
 * @param id unique in the history
 * @param invokeNanos taken before the call, on a clock that all clients share
 * @param completeNanos taken after the call, on the same clock
 * @param request only the command and the idempotency key are used
 */
public record Call(
        long id,
        String client,
        String customerId,
        long invokeNanos,
        long completeNanos,
        Request request,
        Response response) {
    /** What the response says about the effect of the call. */
    public enum Outcome {
        SUCCEEDED,
        FAILED,
        UNKNOWN
    }

    public Call {
        if (completeNanos < invokeNanos) {
            throw new IllegalArgumentException(
                    "call " + id + " has complete_nanos " + completeNanos + " before invoke_nanos " + invokeNanos);
        }
    }

    public boolean isErase() {
        return request.hasStartMove()
                && request.getStartMove().getDestinationJurisdiction().isEmpty();
    }

    /** Returns whether the response is the one that every repeat with the same idempotency key must get. */
    public boolean hasStoredResult() {
        return Requests.isWrite(request)
                && !request.getIdempotencyKey().isEmpty()
                && (!response.hasFailure() || hasFailure(FailureCode.FAILURE_CODE_CONDITION_FAILED));
    }

    public boolean hasFailure(FailureCode code) {
        return response.hasFailure() && response.getFailure().getCode() == code;
    }

    public Outcome getOutcome() {
        if (response.hasFailure()) {
            return response.getFailure().getCode() == FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN
                    ? Outcome.UNKNOWN
                    : Outcome.FAILED;
        }
        if (!isErase()) {
            return Outcome.SUCCEEDED;
        }
        return switch (response.getMove().getState()) {
            case MOVE_STATE_ERASING, MOVE_STATE_DONE -> Outcome.SUCCEEDED;
            case MOVE_STATE_ABORTING, MOVE_STATE_ABORTED -> Outcome.FAILED;
            default -> Outcome.UNKNOWN;
        };
    }
}
