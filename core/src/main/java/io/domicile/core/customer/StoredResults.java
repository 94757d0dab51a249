package io.domicile.core.customer;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Requests;
import io.domicile.protocol.codec.ProtoReader;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.protocol.wire.StoredResult;

/** Reads and edits the records that have a {@link StoredResult}. */
public final class StoredResults {
    private static final int COUNTER_TAG = (StoredResult.COUNTER_FIELD_NUMBER << 3) | ProtoReader.VARINT;

    /** Distinguishes a key of an export page from a marker, which has no response. */
    private static final ByteString EXPORTED_RESPONSE = Response.newBuilder()
            .setFailure(Failure.getDefaultInstance())
            .build()
            .toByteString();

    private StoredResults() {}

    public static Response decodeResponse(StoredRecord record) {
        return Slice.copyOf(decodeResult(record).getResponse()).parseMessage(Response.parser());
    }

    /** Returns a record that still prevents a second execution, and answers it with {@code outcome_unknown}. */
    public static StoredRecord replaceResponse(StoredRecord record, String detail) {
        Response unknown = Response.newBuilder()
                .setFailure(Requests.createFailure(FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN, detail))
                .build();
        StoredResult.Builder result = decodeResult(record).toBuilder().setResponse(unknown.toByteString());
        return record.toBuilder().setValue(result.build().toByteString()).build();
    }

    /** Returns the value for a restore to store. Without the flag, a backup takes a record that is newer than its response for unversioned. */
    public static ByteString markOwnVersion(StoredRecord record) {
        return ResultKeys.isKeyedResult(record) && decodeResponse(record).hasTransaction()
                ? decodeResult(record).toBuilder()
                        .setHasOwnVersion(true)
                        .build()
                        .toByteString()
                : record.getValue();
    }

    /** Returns whether an export has the idempotency key of {@code record}. It omits those of creations, re-homes and moves. */
    public static boolean isExported(StoredRecord record) {
        if (!ResultKeys.isKeyedResult(record)) {
            return false;
        }
        Response response = decodeResponse(record);
        Failure failure = response.getFailure();
        boolean isOperatorDecline = ResultKeys.hasOperatorPrefix(record)
                && failure.getCode() == FailureCode.FAILURE_CODE_CONDITION_FAILED
                && !failure.hasOperationIndex()
                && !failure.hasPartIndex();
        return !response.hasPlacement() && !response.hasMove() && !isOperatorDecline;
    }

    /** Returns whether the idempotency key of {@code record} is known not to be that of a transaction across customers. */
    public static boolean isSingleCustomer(StoredRecord record) {
        return decodeResult(record).getIsSingleCustomer();
    }

    /** Returns what an export page has of {@code record}. */
    public static StoredRecord removeResult(StoredRecord record) {
        StoredResult result = StoredResult.newBuilder()
                .setResponse(EXPORTED_RESPONSE)
                .setIsSingleCustomer(isSingleCustomer(record))
                .build();
        return record.toBuilder()
                .setValue(result.toByteString())
                .clearExpiresAtMillis()
                .build();
    }

    public static StoredRecord dropLargeResponse(StoredRecord record) {
        return replaceResponse(record, "an earlier attempt has run, and a restore has dropped its large result");
    }

    /** Returns {@code StoredResult.counter}, without decoding the response. */
    public static long readCounter(Slice encodedResult) {
        ProtoReader reader = new ProtoReader().wrap(encodedResult);
        while (reader.hasRemaining()) {
            int tag = reader.readTag();
            if (tag == COUNTER_TAG) {
                return reader.readVarint();
            }
            reader.skipField(tag);
        }
        return 0;
    }

    private static StoredResult decodeResult(StoredRecord record) {
        return Slice.copyOf(record.getValue()).parseMessage(StoredResult.parser());
    }
}
