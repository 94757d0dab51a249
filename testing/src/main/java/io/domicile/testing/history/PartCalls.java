package io.domicile.testing.history;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Requests;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.RequestFrame;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.TransactionPart;
import io.domicile.protocol.wire.TransactionResult;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Records a transaction across customers as one {@link Call} per part. They have the same id, and their requests have a
 * {@code part} whose fingerprint is equal in all calls that share one effect.
 */
public final class PartCalls {
    private static final Failure OTHER_PART_FAILED =
            Requests.createFailure(FailureCode.FAILURE_CODE_UNAVAILABLE, "another part has failed");

    private PartCalls() {}

    /** Returns the requests to record for call {@code id}. Only the first of {@code parts} may have an idempotency key. */
    public static List<Request> markRequests(long id, List<Request> parts) {
        boolean ignoresKey = parts.stream().noneMatch(Requests::isWrite);
        String effect = ignoresKey || parts.getFirst().getIdempotencyKey().isEmpty()
                ? "call " + id
                : UUID.nameUUIDFromBytes(RequestFrame.newBuilder()
                                .addAllRequests(parts)
                                .build()
                                .toByteArray())
                        .toString();
        TransactionPart mark = TransactionPart.newBuilder()
                .setPartCount(parts.size())
                .setFingerprint(ByteString.copyFromUtf8(effect))
                .build();
        return parts.stream()
                .map(part -> ignoresKey ? part.toBuilder().clearIdempotencyKey() : part.toBuilder())
                .map(part -> part.setPart(mark).build())
                .toList();
    }

    /** Returns the response to record for the part at {@code index}. It is empty if a replay has omitted the part's result. */
    public static Response createResponse(int index, List<TransactionResult> results, @Nullable Failure failure) {
        if (failure == null) {
            return index < results.size()
                    ? Response.newBuilder().setTransaction(results.get(index)).build()
                    : Response.getDefaultInstance();
        }
        boolean concernsPart =
                failure.getCode() == FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN || failure.getPartIndex() == index;
        return Response.newBuilder()
                .setFailure(concernsPart ? failure : OTHER_PART_FAILED)
                .build();
    }
}
