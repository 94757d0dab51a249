package io.domicile.core.move;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.domicile.core.customer.SystemKeys;
import io.domicile.core.routing.OwnedCustomer;
import io.domicile.core.runtime.Incarnations;
import io.domicile.core.state.Completion;
import io.domicile.core.state.Export;
import io.domicile.core.stream.StreamSender;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.MoveChunk;
import io.domicile.protocol.wire.ResumePoint;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.RecordStore;
import org.jspecify.annotations.Nullable;

/**
 * Lets a new stream continue a large copy. The leader regularly commits how far the destination has acknowledged the scan.
 * A successor sends the delta since the start of the copy, and then scans on from there. The position is a record key,
 * which no reply may carry, so it is one of the customer's records.
 */
final class ResumePoints {
    private static final long INTERVAL_MILLIS = 500;

    /** The record outlasts an abort by this time. */
    private static final long RETENTION_MILLIS = 3_600_000;

    private final LocalClock clock;
    private final @Nullable ResumePoint resumedPoint;

    /** The fields that are the same in all points of the stream. */
    private final ResumePoint template;

    /** It is committed once its chunks are acknowledged. */
    private @Nullable ResumePoint pendingPoint;

    private long nextPointMillis;

    /** Resumes the copy if {@code mayResume}, and if its point is still valid. */
    ResumePoints(
            LocalClock clock,
            Incarnations incarnations,
            RecordStore store,
            OwnedCustomer customer,
            Move move,
            boolean mayResume) {
        this.clock = clock;
        nextPointMillis = clock.getNowMillis() + INTERVAL_MILLIS;
        ResumePoint stored = mayResume ? readPoint(customer) : null;
        // A recovery on either side may have lost changes that the other side has seen.
        boolean resumes = stored != null
                && stored.getAttempt() == move.getAttempt()
                && stored.getHighestIncarnation() == incarnations.getHighest()
                && store.hasDelta(customer.getDigest(), stored.getBaseSequence());
        resumedPoint = resumes ? stored : null;
        template = resumedPoint != null
                ? resumedPoint
                : ResumePoint.newBuilder()
                        .setAttempt(move.getAttempt())
                        .setHighestIncarnation(incarnations.getHighest())
                        .setBaseSequence(customer.getHeader().getSequence())
                        .setBaseVersion(customer.getHeader().getVersion())
                        .build();
    }

    /** Returns what the destination has already, or null if the copy starts from the beginning. */
    Export.@Nullable Base getBase() {
        return resumedPoint == null
                ? null
                : new Export.Base(
                        resumedPoint.getBaseSequence(), resumedPoint.getBaseVersion(), resumedPoint.getEndKey());
    }

    /** Adds the resumed position to the stream's first chunk. */
    void markFirstChunk(MoveChunk.Builder chunk) {
        if (resumedPoint != null) {
            chunk.setResumedStream(resumedPoint.getStream()).setResumedChunkCount(resumedPoint.getChunkCount());
        }
    }

    /** Takes or commits a point if one is due. Returns whether it has proposed a change. */
    boolean tryProposePoint(OwnedCustomer customer, StreamSender<?> stream, Export export) {
        ResumePoint point = pendingPoint;
        if (point == null) {
            ByteString endKey = export.findEndKey();
            if (endKey != null && stream.getNextIndex() > 1 && clock.getNowMillis() >= nextPointMillis) {
                nextPointMillis = export.isScanned() ? Long.MAX_VALUE : clock.getNowMillis() + INTERVAL_MILLIS;
                pendingPoint = template.toBuilder()
                        .setStream(stream.getStreamId())
                        .setChunkCount(stream.getNextIndex())
                        .setEndKey(endKey)
                        .build();
            }
            return false;
        }
        if (stream.getAcknowledgedCount() < point.getChunkCount() || !customer.admitsContents()) {
            return false;
        }
        pendingPoint = null;
        Change.Builder change = customer.createChange();
        change.addMutations(StoredRecord.newBuilder()
                .setKey(SystemKeys.RESUME_POINT)
                .setValue(point.toByteString())
                .setVersion(change.getHeader().getVersion() + 1)
                .setExpiresAtMillis(change.getHeader().getWatermarkMillis() + RETENTION_MILLIS));
        customer.propose(change, Completion.IGNORE);
        return true;
    }

    private static @Nullable ResumePoint readPoint(OwnedCustomer customer) {
        StoredRecord record = customer.getAppliedRecord(SystemKeys.RESUME_POINT);
        try {
            return record == null ? null : ResumePoint.parseFrom(record.getValue());
        } catch (InvalidProtocolBufferException _) {
            // The record came with an earlier move, whose batches are not checked for this.
            return null;
        }
    }
}
