package io.domicile.core.result;

import io.domicile.core.customer.EvidenceHorizons;
import io.domicile.core.customer.Failures;
import io.domicile.core.customer.RecordReader;
import io.domicile.core.customer.ResultKeys;
import io.domicile.core.routing.OwnedCustomer;
import io.domicile.core.transaction.PartExecutor;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.Conflict;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.StoredResult;
import io.domicile.protocol.wire.TransactionPart;
import io.domicile.protocol.wire.TransactionResult;
import org.jspecify.annotations.Nullable;

/**
 * Detects the repeat of a keyed transaction with another first part, whose customer does not have the idempotency key. Every
 * part stores a <em>marker</em> under {@link TransactionPart#getMarker}. It has the format of a stored result, with the
 * part's fingerprint, which is empty except in the first part.
 */
final class KeyMarkers {
    static final Failure FIRST_KEY_OMITTED = PartExecutor.createConflict(
            "the confirmation of the first customer's residence has expired",
            Conflict.newBuilder().setLacksFirstKey(true));
    static final Failure FIRST_KEY_FOUND = PartExecutor.createConflict(
            "the customer has used the same idempotency key",
            Conflict.newBuilder().setHasFirstKey(true));
    static final Failure REORDERED = Failures.create(
                    FailureCode.FAILURE_CODE_IDEMPOTENCY_MISMATCH,
                    "the idempotency key was already used with the same parts in another order")
            .getFailure();
    static final Failure POSSIBLY_REORDERED = Failures.create(
                    FailureCode.FAILURE_CODE_IDEMPOTENCY_MISMATCH,
                    "this customer has used the idempotency key before an export or a restore, possibly with the same parts in another order; check the records")
            .getFailure();

    private KeyMarkers() {}

    /** Returns the failure of the request's part if its transaction has already run in another order, or null. */
    static @Nullable Failure findMismatch(RecordReader reader, RequestView request) {
        TransactionPart part = request.getPart();
        RecordView marker = new RecordView();
        return !part.getMarker().isEmpty()
                        && reader.readRecord(ResultKeys.encodeMarker(part.getMarker()), marker)
                        && !marker.getValue().hasSameBytes(encodeValue(part))
                ? REORDERED
                : null;
    }

    /** Answers a part without the idempotency key that asks for the outcome of an earlier call. Returns null if none has committed. */
    static Response.@Nullable Builder findReplay(OwnedCustomer customer, RequestView request) {
        TransactionPart part = request.getPart();
        if (!part.hasFailure() || !part.getFingerprint().isEmpty()) {
            return null;
        }
        RecordView marker = new RecordView();
        if (!customer.readLatestRecord(ResultKeys.encodeMarker(part.getMarker()), marker)) {
            return EvidenceHorizons.mayLackResults(
                            customer.getPlacement(), customer.getNextHeader().getWatermarkMillis())
                    ? Failures.markPermanent(Failures.create(
                            FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN,
                            "a restore may have lost the customer's marker of an earlier call; check the records"))
                    : null;
        }
        Response.Builder refusal = RestoredKeys.findRefusal(customer::readLatestRecord, request, marker);
        return refusal != null ? refusal : Response.newBuilder().setTransaction(TransactionResult.getDefaultInstance());
    }

    /** Adds the marker of {@code part}, if it has one, to {@code mutations}. */
    static void writeMarker(TransactionPart part, long version, long expiresAtMillis, ProtoWriter mutations) {
        if (!part.getMarker().isEmpty()) {
            RecordView marker = new RecordView();
            marker.getKey().wrap(ResultKeys.encodeMarker(part.getMarker()));
            marker.getValue().wrap(encodeValue(part));
            marker.setMetadata(version, false, expiresAtMillis);
            marker.writeTo(mutations, Change.MUTATIONS_FIELD_NUMBER);
        }
    }

    private static Slice encodeValue(TransactionPart part) {
        return new Slice()
                .wrap(StoredResult.newBuilder()
                        .setFingerprint(part.getFingerprint())
                        .build()
                        .toByteArray());
    }
}
