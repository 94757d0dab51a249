package io.domicile.core.request;

import com.google.protobuf.ByteString;
import io.domicile.core.partition.OwnedCustomer;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.ShardContext;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.StoredRecord;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a re-home, a move or an erasure from undoing a placement command that took effect after it was sent. The
 * placement version covers the time from the client's last refusal on, without a clock. The command's age covers the
 * time before, in which it may have waited in the socket of a paused node.
 */
final class PlacementFence {
    /** A younger command is concurrent with the others. The margin keeps clock skew from refusing a rapid sequence. */
    private static final long MIN_SUPERSEDED_AGE_MILLIS = 100;

    private final ShardContext context;

    PlacementFence(ShardContext context) {
        this.context = context;
    }

    /**
     * Refuses an attempt that was sent for an earlier placement. Only a call that is still open retries with the version
     * in the refusal. Returns null if the request may proceed.
     */
    Response.@Nullable Builder checkVersion(OwnedCustomer customer, Request request) {
        Placement placement = customer.getPlacement();
        long version = placement.getEpoch() + placement.getAttempt() + placement.getRedundantRehomeCount();
        long expectedVersion = request.getExpectedPlacementVersion();
        if (expectedVersion == version) {
            return null;
        }
        context.count(Counter.PLACEMENT_REQUESTS_SUPERSEDED, expectedVersion == 0 ? 0 : 1);
        Response.Builder refusal = Failures.create(
                FailureCode.FAILURE_CODE_MOVING, "the request does not name the customer's current placement version");
        refusal.getFailureBuilder().setPlacementVersion(version);
        return refusal;
    }

    /**
     * Refuses a command that is older than the last one, or returns null. A recorded time in the future comes from a wrong
     * clock and refuses nothing, so that the fault does not outlast that clock.
     */
    Response.@Nullable Builder checkAge(OwnedCustomer customer, Request request) {
        StoredRecord record = customer.getLatestRecord(SystemKeys.LAST_PLACEMENT_COMMAND);
        if (record == null || request.getAgeMillis() < MIN_SUPERSEDED_AGE_MILLIS) {
            return null;
        }
        long lastAgeMillis = context.getWallMillis()
                - record.getValue().asReadOnlyByteBuffer().getLong();
        if (lastAgeMillis < 0 || lastAgeMillis >= request.getAgeMillis()) {
            return null;
        }
        context.count(Counter.PLACEMENT_REQUESTS_SUPERSEDED);
        return Failures.create(
                FailureCode.FAILURE_CODE_MOVE_IN_PROGRESS,
                "the request was sent " + request.getAgeMillis() + " ms ago, and another placement command took effect "
                        + lastAgeMillis + " ms ago");
    }

    /** Adds the time of a caller's command to its change. As a record, it travels with the customer. */
    void recordCommand(Change.Builder change) {
        change.addMutations(StoredRecord.newBuilder()
                .setKey(SystemKeys.LAST_PLACEMENT_COMMAND)
                .setValue(ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES)
                        .putLong(context.getWallMillis())
                        .flip())));
    }
}
