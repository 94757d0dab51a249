package io.domicile.core.result;

import com.google.protobuf.InvalidProtocolBufferException;
import io.domicile.core.customer.Failures;
import io.domicile.core.customer.SystemKeys;
import io.domicile.core.routing.OwnedCustomer;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.Creation;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.PlacementResult;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.DamagedCustomerException;
import io.domicile.storage.RecordStore;
import org.jspecify.annotations.Nullable;

/**
 * Replays a creation with an idempotency key after the customer has moved. Its stored result has left with the customer,
 * but only the issuer accepts the request. So a move from the issuer copies a summary without contents to the tombstone.
 * Until then the summary is a record, which keeps the headers of resident customers small.
 */
final class CreationResults {
    private CreationResults() {}

    /** Adds the summary to the {@code change} of a successful request, whose last mutation is the stored result. */
    static void recordSummary(OwnedCustomer customer, Request request, String jurisdiction, Change.Builder change) {
        if (!change.getHeaderOrBuilder().hasPlacement()) {
            return;
        }
        Placement.Builder placement = change.getHeaderBuilder().getPlacementBuilder();
        if (request.hasCreateCustomer() && !request.getIdempotencyKeyDigest().isEmpty()) {
            Creation creation = Creation.newBuilder()
                    .setIdempotencyKeyDigest(request.getIdempotencyKeyDigest())
                    .setHome(placement.getHome())
                    .setEpoch(placement.getEpoch())
                    .build();
            change.addMutations(StoredRecord.newBuilder()
                    .setKey(SystemKeys.CREATION)
                    .setVersion(change.getHeader().getVersion() + 1)
                    .setValue(creation.toByteString())
                    .setExpiresAtMillis(change.getMutationsList().getLast().getExpiresAtMillis()));
        } else if (request.hasStartMove() && request.getIssuer().equals(jurisdiction)) {
            StoredRecord record = placement.getErased() ? null : customer.getLatestRecord(SystemKeys.CREATION);
            placement.clearCreation();
            if (record != null) {
                placement.setCreation(decodeCreation(record));
            }
        }
    }

    /**
     * Adds the summary to the {@code change} with which a recovery removes the records from {@code jurisdiction}. Returns
     * false if they are damaged.
     */
    static boolean tryRecordRecoveredSummary(
            RecordStore store, Digest digest, String jurisdiction, Change.Builder change) {
        try {
            StoredRecord record = store.getRecord(digest, SystemKeys.CREATION);
            if (record == null
                    || record.getExpiresAtMillis() <= change.getHeader().getWatermarkMillis()) {
                return true;
            }
            StoredRecord customerId = store.getRecord(digest, SystemKeys.CUSTOMER_ID);
            if (customerId != null && customerId.getValue().toStringUtf8().startsWith(jurisdiction + ":")) {
                change.getHeaderBuilder().getPlacementBuilder().setCreation(decodeCreation(record));
            }
            return true;
        } catch (DamagedCustomerException _) {
            return false;
        }
    }

    /** Returns the answer that the tombstone's {@code placement} keeps for the key of a creation, or null. */
    static Response.@Nullable Builder findAnswer(Placement placement, Request request) {
        Creation creation = placement.getCreation();
        if (!placement.hasCreation() || !creation.getIdempotencyKeyDigest().equals(request.getIdempotencyKeyDigest())) {
            return null;
        }
        if (creation.getHome() != request.getCreateCustomer().getHome()) {
            return Failures.createMismatch();
        }
        return Response.newBuilder()
                .setPlacement(PlacementResult.newBuilder()
                        .setJurisdiction(request.getIssuer())
                        .setHome(creation.getHome())
                        .setEpoch(creation.getEpoch()));
    }

    private static Creation decodeCreation(StoredRecord record) {
        try {
            return Creation.parseFrom(record.getValue().toByteArray());
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("a stored creation does not decode", e);
        }
    }
}
