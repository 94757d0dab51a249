package io.domicile.core.request;

import com.google.protobuf.ByteString;
import io.domicile.core.customer.SystemKeys;
import io.domicile.protocol.Digest;
import io.domicile.protocol.IdempotencyKeys;
import io.domicile.protocol.Requests;
import io.domicile.protocol.codec.OperationView;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Request;
import io.domicile.storage.RecordStore;

/** Reads the records that a request will need, so that the store can tell which of them it must load first. */
final class TrialReads {
    private TrialReads() {}

    static void readRecords(RecordStore store, RequestView view) {
        RecordView record = new RecordView();
        for (int index = 0; index < view.getOperationCount(); index++) {
            OperationView operation = view.getOperation(index);
            if (operation.needsRecord()) {
                store.readRecord(view.getDigestHigh(), view.getDigestLow(), operation.getKey(), record);
            }
        }
        if (!view.isWrite()) {
            return;
        }
        Request request = view.toMessage();
        Digest digest = Requests.getDigest(request);
        CustomerHeader header = store.getHeader(digest);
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
