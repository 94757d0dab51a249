package io.domicile.core.request;

import com.google.protobuf.ByteString;
import io.domicile.core.customer.SystemKeys;
import io.domicile.protocol.Digest;
import io.domicile.protocol.IdempotencyKeys;
import io.domicile.protocol.Requests;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.Request;
import io.domicile.storage.RecordStore;

/** Reads the records that a request will need, so that the store can tell which of them it must load first. */
final class TrialReads {
    private TrialReads() {}

    static void readRecords(RecordStore store, Digest digest, Request request) {
        if (request.hasScan()) {
            ScanPage.read(store, digest, request.getScan());
        }
        for (Operation operation : request.getTransaction().getOperationsList()) {
            if (TransactionEvaluator.needsRecord(operation)) {
                store.getRecord(digest, operation.getKey());
            }
        }
        CustomerHeader header = Requests.isWrite(request) ? store.getHeader(digest) : null;
        if (header != null && request.getRequestId().getCreatedAtMillis() <= header.getLatestRequestMillis()) {
            store.getRecord(digest, SystemKeys.forRequestId(request.getRequestId()));
        }
        if (request.hasStartMove()) {
            store.getRecord(digest, SystemKeys.CREATION);
        }
        if (!request.getIdempotencyKey().isEmpty()) {
            store.getRecord(digest, SystemKeys.forIdempotencyKey(request.getIdempotencyKey()));
            ByteString otherSpelling = IdempotencyKeys.findOtherSpelling(request.getIdempotencyKey());
            if (otherSpelling != null) {
                store.getRecord(digest, SystemKeys.forIdempotencyKey(otherSpelling));
            }
        }
    }
}
