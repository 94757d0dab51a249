package io.domicile.core.request;

import com.google.protobuf.ByteString;
import io.domicile.core.customer.SystemKeys;
import io.domicile.core.partition.OwnedCustomer;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.StoredRecord;
import java.nio.ByteBuffer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a re-home, a move or an erasure from undoing a placement command that took effect after it was sent. The
 * placement version covers the time from the client's last refusal on, without a clock. The command's age covers the
 * time before, in which it may have waited in the socket of a paused node.
 */
final class PlacementFence {
    /** A younger command is concurrent with the others. The margin keeps clock skew from refusing a rapid sequence. */
    private static final long MIN_SUPERSEDED_AGE_MILLIS = 100;

    /** A clock within this difference of a peer's counts as correct. It exceeds the delay of heartbeats to a leader. */
    private static final long MAX_CLOCK_SKEW_MILLIS = 1_000;

    private final LocalClock clock;
    private final Counters counters;

    PlacementFence(LocalClock clock, Counters counters) {
        this.clock = clock;
        this.counters = counters;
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
        counters.count(Counter.PLACEMENT_REQUESTS_SUPERSEDED, expectedVersion == 0 ? 0 : 1);
        Response.Builder refusal = Failures.create(
                FailureCode.FAILURE_CODE_MOVING, "the request does not name the customer's current placement version");
        refusal.getFailureBuilder().setPlacementVersion(version);
        return refusal;
    }

    /**
     * Refuses a command that is older than the last one, or returns null. A recorded time far in the future comes from
     * wrong clocks and refuses nothing, so that the fault does not outlast them.
     */
    Response.@Nullable Builder checkAge(OwnedCustomer customer, Request request) {
        StoredRecord record = customer.getLatestRecord(SystemKeys.LAST_PLACEMENT_COMMAND);
        if (record == null || request.getAgeMillis() < MIN_SUPERSEDED_AGE_MILLIS) {
            return null;
        }
        long lastAgeMillis = getQuorumWallMillis(customer)
                - record.getValue().asReadOnlyByteBuffer().getLong();
        if (lastAgeMillis < -MAX_CLOCK_SKEW_MILLIS || lastAgeMillis >= request.getAgeMillis()) {
            return null;
        }
        counters.count(Counter.PLACEMENT_REQUESTS_SUPERSEDED);
        return Failures.create(
                FailureCode.FAILURE_CODE_MOVE_IN_PROGRESS,
                "the request was sent " + request.getAgeMillis() + " ms ago, and another placement command took effect "
                        + Math.max(0, lastAgeMillis) + " ms ago");
    }

    /** Adds the time of a caller's command to its change. As a record, it travels with the customer. */
    void recordCommand(OwnedCustomer customer, Change.Builder change) {
        change.addMutations(StoredRecord.newBuilder()
                .setKey(SystemKeys.LAST_PLACEMENT_COMMAND)
                .setValue(ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES)
                        .putLong(getQuorumWallMillis(customer))
                        .flip())));
    }

    /** Returns the local wall clock, or the median of the voters' clocks if that contradicts it. */
    private long getQuorumWallMillis(OwnedCustomer customer) {
        long localMillis = clock.getWallMillis();
        LongStream peerMillis = customer.getPartition().listOtherVoters(customer.getGroup()).stream()
                .mapToLong(voter -> voter.peer().estimateWallMillis());
        long[] readings = LongStream.concat(LongStream.of(localMillis), peerMillis)
                .sorted()
                .toArray();
        long medianMillis = readings[readings.length / 2];
        return Math.abs(medianMillis - localMillis) > MAX_CLOCK_SKEW_MILLIS ? medianMillis : localMillis;
    }
}
