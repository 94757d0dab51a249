package io.domicile.core.customer;

import io.domicile.protocol.Requests;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Response;

/** Builds failure responses. Their details never hold contents. */
public final class Failures {
    private Failures() {}

    public static Response.Builder create(FailureCode code, String detail) {
        return Response.newBuilder().setFailure(Requests.createFailure(code, detail));
    }

    public static Response.Builder createInvalid(String detail) {
        return create(FailureCode.FAILURE_CODE_INVALID_ARGUMENT, detail);
    }

    public static Response.Builder createMismatch() {
        return create(
                FailureCode.FAILURE_CODE_IDEMPOTENCY_MISMATCH,
                "the idempotency key was already used with a different request");
    }

    public static Response.Builder createUndone() {
        Response.Builder undone = create(
                FailureCode.FAILURE_CODE_IDEMPOTENCY_MISMATCH,
                "a restore has undone the write of this idempotency key; send it with a new key if it should take effect");
        undone.getFailureBuilder().setWriteUndone(true);
        return undone;
    }

    public static Response.Builder createPossiblyUndone() {
        return markPermanent(create(
                FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN,
                "the write of this idempotency key has run, and a restore may have undone it; check the records"));
    }

    /** Marks the failure in {@code response} as one that every attempt gets, so that the client sends no further attempt. */
    public static Response.Builder markPermanent(Response.Builder response) {
        response.getFailureBuilder().setFenced(true);
        return response;
    }

    public static Response.Builder createUnavailable(String detail) {
        return create(FailureCode.FAILURE_CODE_UNAVAILABLE, detail);
    }
}
