package io.domicile.client;

import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;

/** Creates errors with a hint and a trace, which only this package can. */
public final class ClientErrors {
    private ClientErrors() {}

    public static DomicileException createRefusal(String hintJurisdiction, RequestTrace trace) {
        return new DomicileException(
                Failure.newBuilder()
                        .setCode(FailureCode.FAILURE_CODE_WRONG_JURISDICTION)
                        .setHintJurisdiction(hintJurisdiction)
                        .build(),
                trace);
    }
}
