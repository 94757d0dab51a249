package io.domicile.core.request;

import io.domicile.core.customer.Failures;
import io.domicile.core.move.Locator;
import io.domicile.protocol.Quarantine;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.Residence;
import io.domicile.protocol.wire.Response;

/** Describes why a quarantined or absent customer is not served. */
final class Refusals {
    private Refusals() {}

    static Response.Builder describeQuarantine(Placement placement) {
        return Failures.create(
                FailureCode.FAILURE_CODE_RECORDS_DAMAGED,
                "the customer is " + QuarantineCommands.describeMark(placement));
    }

    /** Says why a customer who is not resident cannot be served. Only the issuer knows that an id is unused. */
    static Response.Builder describeAbsence(CustomerHeader header, String issuer, String localJurisdiction) {
        Placement placement = header.getPlacement();
        if (placement.getResidence() == Residence.RESIDENCE_PREPARED) {
            return Failures.create(FailureCode.FAILURE_CODE_MOVING, "the customer is moving into " + localJurisdiction);
        }
        if (placement.getLost()) {
            return Locator.describeLoss(localJurisdiction);
        }
        String hint = placement.getHintJurisdiction().isEmpty() ? issuer : placement.getHintJurisdiction();
        if (placement.getErased() || hint.equals(localJurisdiction)) {
            return Failures.create(FailureCode.FAILURE_CODE_CUSTOMER_NOT_FOUND, "the customer does not exist");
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
