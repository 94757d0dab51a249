package io.domicile.bench.check;

import io.domicile.client.RequestTrace;
import io.domicile.client.TransactionResult;

/** A checked request that is sent as a transaction. */
public sealed interface CheckedTransaction extends CheckedRequest<TransactionResult>
        permits GetRequest, PaymentRequest, RecordWriteRequest {
    @Override
    default RequestTrace getTrace(TransactionResult result) {
        return result.trace();
    }

    @Override
    default String getJurisdiction(TransactionResult result) {
        return result.jurisdiction();
    }
}
