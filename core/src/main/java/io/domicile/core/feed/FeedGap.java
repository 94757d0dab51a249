package io.domicile.core.feed;

import io.domicile.core.customer.Moves;
import io.domicile.protocol.Digest;
import io.domicile.protocol.HybridTimes;
import io.domicile.protocol.Requests;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.wire.ChangeEvent;
import io.domicile.protocol.wire.ChangeEventType;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.GapCause;
import io.domicile.protocol.wire.JournalKind;
import io.domicile.protocol.wire.Move;
import org.jspecify.annotations.Nullable;

/** The period (afterTime, endTime] in which a customer may have had writes that a reader gets no change events for. It can be empty. */
record FeedGap(Digest digest, long afterTime, long endTime, GapCause cause) {
    /** What a reader gets in place of a gap that is not empty. */
    enum Handling {
        /** For a backup, which tracks its own gaps, and below feature level 3. */
        OMIT,
        SEND_EVENT,
        FAIL
    }

    /** The customer is not resident, or is quarantined or damaged, so no write up to its {@code header} can be read. */
    static FeedGap createForUnreadableCustomer(Digest digest, HeaderView header, long afterTime) {
        return new FeedGap(digest, afterTime, header.getLastWriteTime(), findCause(header, afterTime));
    }

    /** {@code next} is the first entry after a break in the journal, at which a window that ends at {@code windowEndTime} gets a snapshot. */
    static FeedGap createForBreak(
            Digest digest, HeaderView header, long afterTime, JournalReader.@Nullable Entry next, long windowEndTime) {
        if (next == null || next.isExpired(header) || next.record().getKind() == JournalKind.JOURNAL_KIND_CHANGE) {
            return createForSnapshot(digest, header, afterTime, windowEndTime, GapCause.GAP_CAUSE_EXPIRED);
        }
        return new FeedGap(
                digest,
                afterTime,
                next.isCreation() ? 0 : next.time() - next.record().getWriteAgeMicros(),
                next.record().getIsPurge() ? GapCause.GAP_CAUSE_PURGED : findCause(header, afterTime));
    }

    /** A snapshot as of the end of the window replaces all its writes. */
    static FeedGap createForSnapshot(
            Digest digest, HeaderView header, long afterTime, long windowEndTime, GapCause cause) {
        return new FeedGap(digest, afterTime, Math.min(header.getLastWriteTime(), windowEndTime), cause);
    }

    private static GapCause findCause(HeaderView header, long afterTime) {
        Move departure = Moves.findLastDeparture(header.getPlacement());
        if (departure == null || departure.getDepartureTime() <= afterTime) {
            return GapCause.GAP_CAUSE_QUARANTINED;
        }
        return departure.getDestinationJurisdiction().isEmpty() ? GapCause.GAP_CAUSE_ERASED : GapCause.GAP_CAUSE_MOVED;
    }

    /** A reader without any time of the customer expects a snapshot, and no change before it. */
    boolean isEmpty() {
        return afterTime == 0 || endTime <= afterTime;
    }

    ChangeEvent.Builder toEvent() {
        return ChangeEvent.newBuilder()
                .setType(ChangeEventType.CHANGE_EVENT_TYPE_GAP)
                .setDigestHigh(digest.high())
                .setDigestLow(digest.low())
                .setAfterTime(afterTime)
                .setTime(endTime)
                .setGapCause(cause);
    }

    Failure toFailure() {
        String reason = switch (cause) {
            case GAP_CAUSE_MOVED -> "it has moved abroad";
            case GAP_CAUSE_ERASED -> "it was erased";
            case GAP_CAUSE_PURGED -> "it was purged";
            case GAP_CAUSE_QUARANTINED -> "it was quarantined, damaged or restored";
            case GAP_CAUSE_EXPIRED, UNRECOGNIZED ->
                "they are older than the feed's retention, or the feed was disabled";
        };
        String detail = ("the feed lacks the changes of customer %s after %s and up to %s, because %s;"
                        + " to continue without them, repeat the read with accept_gaps")
                .formatted(digest, HybridTimes.formatTime(afterTime), HybridTimes.formatTime(endTime), reason);
        return Requests.createFailure(FailureCode.FAILURE_CODE_CONDITION_FAILED, detail).toBuilder()
                .setFeedGap(true)
                .build();
    }
}
