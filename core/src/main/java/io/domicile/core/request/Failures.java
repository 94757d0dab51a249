package io.domicile.core.request;

import io.domicile.core.move.Locator;
import io.domicile.protocol.Quarantine;
import io.domicile.protocol.Requests;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.Residence;
import io.domicile.protocol.wire.Response;

/** Builds failure responses. Their details never hold contents. */
final class Failures {
    private Failures() {}

    static Response.Builder create(FailureCode code, String detail) {
        return Response.newBuilder().setFailure(Requests.createFailure(code, detail));
    }

    static Response.Builder createInvalid(String detail) {
        return create(FailureCode.FAILURE_CODE_INVALID_ARGUMENT, detail);
    }

    static Response.Builder createMismatch() {
        return create(
                FailureCode.FAILURE_CODE_IDEMPOTENCY_MISMATCH,
                "the idempotency key was already used with a different request");
    }

    /** A client of release 0.3.0 knows no other code for a key that it cannot use. */
    static Response.Builder createUndone() {
        Response.Builder undone = create(
                FailureCode.FAILURE_CODE_IDEMPOTENCY_MISMATCH,
                "a restore has undone the write of this idempotency key; send it with a new key if it should take effect");
        undone.getFailureBuilder().setWriteUndone(true);
        return undone;
    }

    static Response.Builder createPossiblyUndone() {
        return markPermanent(create(
                FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN,
                "the write of this idempotency key has run, and a restore may have undone it; check the records"));
    }

    /** Marks the failure in {@code response} as one that every attempt gets, so that the client sends no further attempt. */
    static Response.Builder markPermanent(Response.Builder response) {
        response.getFailureBuilder().setFenced(true);
        return response;
    }

    static Response.Builder createUnavailable(String detail) {
        return create(FailureCode.FAILURE_CODE_UNAVAILABLE, detail);
    }

    static Response.Builder describeQuarantine(Placement placement) {
        return create(
                FailureCode.FAILURE_CODE_RECORDS_DAMAGED,
                "the customer is " + QuarantineCommands.describeMark(placement));
    }

    /** Says why a customer who is not resident cannot be served. Only the issuer knows that an id is unused. */
    static Response.Builder describeAbsence(CustomerHeader header, String issuer, String localJurisdiction) {
        Placement placement = header.getPlacement();
        if (placement.getResidence() == Residence.RESIDENCE_PREPARED) {
            return create(FailureCode.FAILURE_CODE_MOVING, "the customer is moving into " + localJurisdiction);
        }
        if (placement.getLost()) {
            return Locator.describeLoss(localJurisdiction);
        }
        String hint = placement.getHintJurisdiction().isEmpty() ? issuer : placement.getHintJurisdiction();
        if (placement.getErased() || hint.equals(localJurisdiction)) {
            return create(FailureCode.FAILURE_CODE_CUSTOMER_NOT_FOUND, "the customer does not exist");
        }
        String duplicate = Quarantine.isDuplicate(placement)
                ? "; the restored records here are " + QuarantineCommands.describeMark(placement)
                : "";
        return Response.newBuilder()
                .setFailure(Failure.newBuilder()
                        .setCode(FailureCode.FAILURE_CODE_WRONG_JURISDICTION)
                        .setDetail(
                                "the customer does not reside in " + localJurisdiction + "; ask in " + hint + duplicate)
                        .setHintJurisdiction(hint)
                        .setHintEpoch(placement.getEpoch()));
    }
}
