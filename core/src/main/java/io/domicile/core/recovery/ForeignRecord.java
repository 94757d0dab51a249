package io.domicile.core.recovery;

import io.domicile.core.customer.Moves;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.CustomerSummary;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.MoveSummary;
import io.domicile.protocol.wire.Residence;
import java.util.List;
import java.util.stream.IntStream;

/** What another jurisdiction has committed about one customer. */
record ForeignRecord(String jurisdiction, Location location, CustomerSummary summary) {
    static int findNewestAttempt(List<ForeignRecord> records, int minAttempt) {
        return records.stream().mapToInt(record -> record.location().attempt()).reduce(minAttempt, Math::max);
    }

    int getHighestAttempt() {
        return Math.max(location.attempt(), summary.getGeneration());
    }

    /** Lists the moves that started in this jurisdiction. */
    List<MoveSummary> listDepartures() {
        return summary.getMovesList().stream()
                .filter(move -> !move.getInbound())
                .toList();
    }

    /** Returns the attempts by which the customer has arrived here. Attempt 0 is its creation. */
    IntStream streamArrivals() {
        // The records of arrival_attempt were lost, but a later move or erasure still waits for its source.
        IntStream current = IntStream.concat(
                IntStream.of(summary.getGeneration()).filter(_ -> isResident()),
                IntStream.of(summary.getArrivalAttempt()).filter(attempt -> attempt > 0));
        return IntStream.concat(listDepartures().stream().mapToInt(MoveSummary::getArrivalAttempt), current)
                .distinct();
    }

    /** Returns the attempts after which the customer, or a complete copy of it, was outside {@code requester}. */
    IntStream streamAttemptsOutside(String requester) {
        return IntStream.concat(
                IntStream.concat(
                                streamArrivals(),
                                IntStream.of(
                                        hasCompleteCopy() ? summary.getGeneration() : 0,
                                        location.jurisdiction().equals(requester) ? 0 : location.attempt()))
                        .filter(attempt -> attempt > 0),
                listDepartures().stream().mapToInt(move -> move.getAttempt() - 1));
    }

    /** Returns whether the customer was created here. A move that a recovery has reconstructed does not show that. */
    boolean provesCreation() {
        return listDepartures().stream().noneMatch(MoveSummary::getReconciled)
                && streamArrivals().anyMatch(attempt -> attempt == 0);
    }

    /** Returns whether the copy of {@code attempt} is incomplete, and was never complete in lost history. */
    boolean isStaging(int attempt) {
        return !summary.getReconciling()
                && summary.getResidence() == Residence.RESIDENCE_STAGING
                && summary.getGeneration() == attempt;
    }

    boolean isResident() {
        return summary.getResidence() == Residence.RESIDENCE_RESIDENT
                || summary.getResidence() == Residence.RESIDENCE_FROZEN;
    }

    /** A jurisdiction that is recovering too waits for the requester anyway, as one with lost disks. */
    boolean needsDuplicateNotice() {
        return !summary.getReconciling() && !summary.getKnowsDuplicate();
    }

    boolean isServingHome() {
        return !summary.getReconciling() && (isResident() || summary.getLost());
    }

    /** Returns whether this jurisdiction is recovering, and has complete records that are newer than those of {@code header}. */
    boolean hasRestoredCopyAfter(CustomerHeader header) {
        return summary.getReconciling() && hasCompleteCopy() && compareCopy(header) > 0;
    }

    /**
     * Returns a positive value if the records here are newer than those of {@code header}. The version comes first, because
     * a copy that a recovery has kept retains its generation, and can get later writes.
     */
    int compareCopy(CustomerHeader header) {
        return summary.getVersion() != header.getVersion()
                ? Long.compare(summary.getVersion(), header.getVersion())
                : Integer.compare(summary.getGeneration(), Moves.getArrivalGeneration(header));
    }

    /** Returns whether the customer is lost here, and no move of it is known. It may have arrived in the lost history. */
    boolean isLostWithoutMoves() {
        return summary.getLost()
                && summary.getMovesCount() == 0
                && summary.getArrivalAttempt() == 0
                && summary.getSettledAttempt() == 0;
    }

    boolean hasCompleteCopy() {
        return isResident() || isPrepared(summary.getGeneration());
    }

    boolean isPrepared(int attempt) {
        return summary.getResidence() == Residence.RESIDENCE_PREPARED && summary.getGeneration() == attempt;
    }

    /** Returns whether {@code attempt} is an unfinished erasure in a jurisdiction that has yet to reconcile. */
    boolean hasRestoredErasure(int attempt) {
        return summary.getReconciling()
                && location.equals(new Location(attempt, jurisdiction))
                && listDepartures().stream()
                        .anyMatch(move ->
                                move.getAttempt() == attempt && move.getState() == MoveState.MOVE_STATE_ERASING);
    }

    boolean hasAborted(int attempt) {
        return summary.getMovesList().stream().anyMatch(move -> move.getInbound() && move.getAttempt() == attempt);
    }

    /** Returns the aborted attempts whose staged records a disk of this jurisdiction may still hold. */
    IntStream streamUnfinishedAborts() {
        return summary.getMovesList().stream()
                .filter(move -> move.getInbound() && move.getState() == MoveState.MOVE_STATE_ABORTING)
                .mapToInt(MoveSummary::getAttempt);
    }

    /** Returns whether this jurisdiction holds a partial or complete copy that {@code source} sent. */
    boolean hasCopyFrom(String source) {
        return location.jurisdiction().equals(source)
                && (summary.getResidence() == Residence.RESIDENCE_STAGING
                        || summary.getResidence() == Residence.RESIDENCE_PREPARED);
    }
}
