package io.domicile.core.request;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import io.domicile.core.partition.OwnedCustomer;
import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.ShardContext;
import io.domicile.protocol.IdempotencyKeys;
import io.domicile.protocol.Limits;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.RequestId;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.protocol.wire.StoredResult;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import org.jspecify.annotations.Nullable;

/**
 * Applies each write at most once. A write's result is stored in the same change, as an expiring record of the customer
 * under the idempotency key, or else under the request id. It therefore travels with the customer. Request ids of one slot share a record, which holds the newest result and refuses the older ids.
 */
final class Deduplicator {
    private static final int FINGERPRINT_BYTES = 16;

    private final ShardContext context;
    private final MessageDigest sha256;

    Deduplicator(ShardContext context) {
        this.context = context;
        try {
            sha256 = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the JDK lacks SHA-256", e);
        }
    }

    /** Returns the answer that an earlier request has determined, or null if {@code request} is new. */
    Response.@Nullable Builder findAnswer(OwnedCustomer customer, Request request) {
        CustomerHeader header = customer.getLatestHeader();
        long createdAtMillis = request.getRequestId().getCreatedAtMillis();
        if (createdAtMillis + Limits.REQUEST_ID_RETENTION_MILLIS <= header.getWatermarkMillis()) {
            context.count(Counter.REQUEST_IDS_EXPIRED);
            return Failures.createInvalid("the request id is older than " + Limits.REQUEST_ID_RETENTION_MILLIS
                    + " ms; check the client's clock");
        }
        RequestId id = request.getRequestId();
        StoredResult result = createdAtMillis <= header.getLatestRequestMillis()
                ? findResult(customer, SystemKeys.forRequestId(id))
                : null;
        if (result != null && id.getSlot() != 0 && id.getCounter() != result.getCounter()) {
            if (Long.compareUnsigned(id.getCounter(), result.getCounter()) < 0) {
                context.count(Counter.REQUEST_IDS_SUPERSEDED);
                return Failures.createInvalid("a later request has used the slot of this request id");
            }
            result = null;
        }
        if (result == null && !request.getIdempotencyKey().isEmpty()) {
            result = findKeyedResult(customer, request.getIdempotencyKey());
        }
        return result == null ? null : replay(result, request);
    }

    /** Adds the record that answers every later attempt of {@code request} with {@code response}. */
    void recordAnswer(OwnedCustomer customer, Change.Builder change, Request request, Response response) {
        CustomerHeader.Builder header = change.getHeaderBuilder();
        long createdAtMillis = request.getRequestId().getCreatedAtMillis();
        long wallMillis = context.getWallMillis();
        // A watermark ahead of real time refuses every write, so the earliest clock advances it. The client's clock is
        // no second opinion: the HTTP gateway shares the leader's.
        long earliestClockMillis = Math.min(wallMillis, createdAtMillis);
        for (RemoteReplica replica : customer.getPartition().getReplicas().getListedOthers()) {
            if (replica.isReachable()) {
                earliestClockMillis =
                        Math.min(earliestClockMillis, replica.peer().getWallMillis());
            }
        }
        header.setWatermarkMillis(Math.max(header.getWatermarkMillis(), earliestClockMillis));
        StoredResult.Builder result = StoredResult.newBuilder().setResponse(response.toByteString());
        StoredRecord.Builder record = StoredRecord.newBuilder();
        if (request.getIdempotencyKey().isEmpty() || response.hasFailure()) {
            header.setLatestRequestMillis(Math.max(header.getLatestRequestMillis(), createdAtMillis));
            if (request.getRequestId().getSlot() != 0) {
                result.setCounter(request.getRequestId().getCounter());
            }
            record.setKey(SystemKeys.forRequestId(request.getRequestId()))
                    .setExpiresAtMillis(createdAtMillis + Limits.REQUEST_ID_RETENTION_MILLIS);
        } else {
            long retentionMillis =
                    Math.max(context.getSettings().idempotencyRetentionMillis(), Limits.REQUEST_ID_RETENTION_MILLIS);
            long latestClockMillis = Math.max(header.getWatermarkMillis(), Math.max(wallMillis, createdAtMillis));
            result.setFingerprint(computeFingerprint(request));
            record.setKey(SystemKeys.forIdempotencyKey(request.getIdempotencyKey()))
                    .setExpiresAtMillis(latestClockMillis + retentionMillis);
        }
        change.addMutations(record.setValue(result.build().toByteString()));
    }

    private static @Nullable StoredResult findKeyedResult(OwnedCustomer customer, ByteString idempotencyKey) {
        StoredResult result = findResult(customer, SystemKeys.forIdempotencyKey(idempotencyKey));
        ByteString otherSpelling = result == null ? IdempotencyKeys.findOtherSpelling(idempotencyKey) : null;
        return otherSpelling == null ? result : findResult(customer, SystemKeys.forIdempotencyKey(otherSpelling));
    }

    private static @Nullable StoredResult findResult(OwnedCustomer customer, ByteString key) {
        StoredRecord record = customer.getLatestRecord(key);
        try {
            return record == null ? null : StoredResult.parseFrom(record.getValue());
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("a stored result does not decode", e);
        }
    }

    private Response.Builder replay(StoredResult result, Request request) {
        try {
            if (!result.getFingerprint().isEmpty() && !result.getFingerprint().equals(computeFingerprint(request))) {
                return Failures.create(
                        FailureCode.FAILURE_CODE_IDEMPOTENCY_MISMATCH,
                        "the idempotency key was already used with a different request");
            }
            context.count(Counter.RESULTS_REPLAYED);
            return Response.newBuilder().mergeFrom(result.getResponse());
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("a stored result does not decode", e);
        }
    }

    private ByteString computeFingerprint(Request request) {
        MessageLite command = switch (request.getCommandCase()) {
            case CREATE_CUSTOMER -> request.getCreateCustomer();
            case REHOME -> request.getRehome();
            case START_MOVE -> request.getStartMove();
            default -> request.getTransaction();
        };
        sha256.update((byte) request.getCommandCase().getNumber());
        byte[] hash = sha256.digest(command.toByteArray());
        // Until it is reset, the JDK's implementation keeps the last block of its input, which an erasure would miss.
        sha256.reset();
        return ByteString.copyFrom(hash, 0, FINGERPRINT_BYTES);
    }
}
