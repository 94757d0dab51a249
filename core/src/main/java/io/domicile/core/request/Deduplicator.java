package io.domicile.core.request;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import io.domicile.core.customer.SystemKeys;
import io.domicile.core.host.ShardSettings;
import io.domicile.core.partition.OwnedCustomer;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.SteadyClock;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.IdempotencyKeys;
import io.domicile.protocol.Limits;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.RequestId;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.ResponseOrBuilder;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.protocol.wire.StoredResult;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import org.jspecify.annotations.Nullable;

/**
 * Applies each write at most once. A write's result is stored in the same change, as an expiring record of the customer
 * under the idempotency key, or else under the request id. It therefore travels with the customer. Request ids of one
 * slot share a record, which holds the newest result and refuses the older ids.
 *
 * <p>No wall clock can expire a result. The watermark advances only by time that monotonic clocks have measured,
 * and an attempt whose result may have expired must prove that its call is still open.
 */
final class Deduplicator {
    private static final int FINGERPRINT_BYTES = 16;

    private final ShardSettings settings;
    private final LocalClock clock;
    private final Counters counters;
    private final SteadyClock steadyClock;
    private final MessageDigest sha256;

    Deduplicator(ShardSettings settings, LocalClock clock, Counters counters, SteadyClock steadyClock) {
        this.settings = settings;
        this.clock = clock;
        this.counters = counters;
        this.steadyClock = steadyClock;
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
        RequestId id = request.getRequestId();
        StoredResult result = createdAtMillis <= header.getLatestRequestMillis()
                ? findResult(customer, SystemKeys.forRequestId(id))
                : null;
        if (result != null && id.getSlot() != 0 && id.getCounter() != result.getCounter()) {
            if (Long.compareUnsigned(id.getCounter(), result.getCounter()) < 0) {
                counters.count(Counter.REQUEST_IDS_SUPERSEDED);
                return Failures.createInvalid("a later request has used the slot of this request id");
            }
            result = null;
        }
        if (result == null && !request.getIdempotencyKey().isEmpty()) {
            result = findKeyedResult(customer, request.getIdempotencyKey());
        }
        return result == null ? null : replay(result, request);
    }

    /** Returns the answer that the header keeps for the key of a move or an erasure, or null. It needs no records. */
    Response.@Nullable Builder findMoveAnswer(OwnedCustomer customer, Request request) {
        ByteString keyDigest = request.getIdempotencyKeyDigest();
        for (Move move : customer.getPlacement().getMovesList().reversed()) {
            if (!keyDigest.isEmpty() && keyDigest.equals(move.getIdempotencyKeyDigest())) {
                return replay(decodeResult(move.getStoredResult()), request);
            }
        }
        return null;
    }

    /**
     * Refuses an attempt that has no stored result and may be older than the retention of one, or returns null. An id
     * that is newer than every id ever stored was never applied. Any other id, and one that the wall clock contradicts,
     * needs a recent reading of this shard's clock, which a client adds only while the call is open.
     */
    Response.@Nullable Builder checkDelay(OwnedCustomer customer, Request request, long clockReading) {
        long createdAtMillis = request.getRequestId().getCreatedAtMillis();
        if (steadyClock.isRecent(request.getClockReading(), clockReading)
                || (createdAtMillis > customer.getLatestHeader().getLatestRequestMillis()
                        && Math.abs(clock.getWallMillis() - createdAtMillis) <= SteadyClock.MAX_ATTEMPT_DELAY_MILLIS)) {
            return null;
        }
        counters.count(Counter.REQUEST_IDS_EXPIRED);
        Response.Builder refusal = Failures.createUnavailable(
                "the attempt may have been delayed for more than " + SteadyClock.MAX_ATTEMPT_DELAY_MILLIS + " ms");
        refusal.getFailureBuilder().setNeedsClockReading(true);
        return refusal;
    }

    /** Returns whether {@code response} uses up the idempotency key. Any other failure leaves the key free. */
    static boolean isStoredUnderKey(Request request, ResponseOrBuilder response) {
        return !request.getIdempotencyKey().isEmpty()
                && (!response.hasFailure()
                        || response.getFailure().getCode() == FailureCode.FAILURE_CODE_CONDITION_FAILED);
    }

    /** Adds what answers every later attempt of {@code request} with {@code response}. */
    void recordAnswer(Change.Builder change, Request request, Response response) {
        CustomerHeader.Builder header = change.getHeaderBuilder();
        StoredResult.Builder result = StoredResult.newBuilder().setResponse(response.toByteString());
        StoredRecord.Builder record = StoredRecord.newBuilder();
        long retentionMillis = Limits.REQUEST_ID_RETENTION_MILLIS;
        if (isStoredUnderKey(request, response)) {
            retentionMillis = Math.max(retentionMillis, settings.idempotencyRetentionMillis());
            // The watermark follows a monotonic clock, which may be up to 10% fast.
            retentionMillis += retentionMillis / 10;
            result.setFingerprint(computeFingerprint(request));
            record.setKey(SystemKeys.forIdempotencyKey(request.getIdempotencyKey()));
            if (request.hasStartMove() && header.hasPlacement()) {
                header.getPlacementBuilder()
                        .getMovesBuilderList()
                        .getLast()
                        .setIdempotencyKeyDigest(request.getIdempotencyKeyDigest())
                        .setStoredResult(result.build().toByteString());
            }
        } else {
            RequestId id = request.getRequestId();
            header.setLatestRequestMillis(Math.max(header.getLatestRequestMillis(), id.getCreatedAtMillis()));
            if (id.getSlot() != 0) {
                result.setCounter(id.getCounter());
            }
            record.setKey(SystemKeys.forRequestId(id));
        }
        if (!change.getClear()) {
            change.addMutations(record.setValue(result.build().toByteString())
                    .setExpiresAtMillis(header.getWatermarkMillis() + retentionMillis));
        }
    }

    private static @Nullable StoredResult findKeyedResult(OwnedCustomer customer, ByteString idempotencyKey) {
        StoredResult result = findResult(customer, SystemKeys.forIdempotencyKey(idempotencyKey));
        ByteString otherSpelling = result == null ? IdempotencyKeys.findOtherSpelling(idempotencyKey) : null;
        return otherSpelling == null ? result : findResult(customer, SystemKeys.forIdempotencyKey(otherSpelling));
    }

    private static @Nullable StoredResult findResult(OwnedCustomer customer, ByteString key) {
        StoredRecord record = customer.getLatestRecord(key);
        return record == null ? null : decodeResult(record.getValue());
    }

    private static StoredResult decodeResult(ByteString encodedResult) {
        try {
            return StoredResult.parseFrom(encodedResult);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("a stored result does not decode", e);
        }
    }

    private Response.Builder replay(StoredResult result, Request request) {
        try {
            if (!result.getFingerprint().isEmpty() && !result.getFingerprint().equals(computeFingerprint(request))) {
                return Failures.createMismatch();
            }
            counters.count(Counter.RESULTS_REPLAYED);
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
