package io.domicile.core.recovery;

import io.domicile.core.customer.Moves;
import io.domicile.core.runtime.Floors;
import io.domicile.core.state.Customers;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Quarantine;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.QuarantineReason;
import io.domicile.protocol.wire.Residence;
import java.util.List;
import java.util.Set;

/**
 * What is proven about the local records of a customer. {@link CustomerResolver} decides only where the id lives. A recovery
 * erases or serves the records on a proof of this class, and otherwise quarantines them.
 */
record RestoredCopy(String jurisdiction, CustomerHeader header, List<ForeignRecord> records) {
    static boolean hasRecords(CustomerHeader header) {
        return Customers.isResident(header)
                || header.getPlacement().getResidence() == Residence.RESIDENCE_PREPARED
                || Quarantine.isDuplicate(header.getPlacement());
    }

    /** Returns whether the history of these records continues abroad, with no recovery between them and that stay. */
    boolean provesDeparture() {
        Location local = Location.deduce(header, jurisdiction);
        return local == null
                || !hasRecords(header)
                || (!Quarantine.isDuplicate(header.getPlacement())
                        && records.stream()
                                .flatMapToInt(record -> record.streamAttemptsOutside(jurisdiction))
                                .anyMatch(attempt -> Floors.continuesAttempt(local.attempt(), attempt)));
    }

    /** Returns whether a known erasure is that of these records, since no recovery lies between them. */
    boolean provesErasure(Set<Integer> erasedIncarnations) {
        int incarnation = Floors.getIncarnation(header.getVersion());
        return !hasRecords(header)
                || (!Quarantine.isDuplicate(header.getPlacement()) && erasedIncarnations.contains(incarnation));
    }

    /**
     * Quarantines the {@code resolved} placement of records that stay resident, unless they may be served. {@code
     * finishedAttempt} is the customer's newest move abroad in the operator's receipts, or 0.
     */
    void markUnprovenResident(Placement.Builder resolved, boolean wasErased, int finishedAttempt) {
        int knownAttempt = header.getPlacement().getAttempt();
        if (wasErased) {
            Quarantine.addReason(resolved, QuarantineReason.QUARANTINE_REASON_AMBIGUOUS_ERASURE);
        }
        if (Quarantine.isDuplicate(resolved)
                || (resolved.getArrivalAttempt() > knownAttempt
                        && (!provesDeparture() || mayPrecedeForeignTransaction()))
                || precedesCommittedCopy()
                || precedesForeignBackup()) {
            Quarantine.removeReason(resolved, QuarantineReason.QUARANTINE_REASON_DUPLICATE_ID);
            Quarantine.addReason(resolved, QuarantineReason.QUARANTINE_REASON_UNPROVEN_COPY);
        }
        int arrivalAttempt = Moves.getArrivalAttempt(header.getGeneration(), resolved);
        int undoneAttempt = records.stream()
                .flatMap(record -> record.listDepartures().stream())
                .filter(move ->
                        move.getGrantsClaim() && move.getAttempt() == arrivalAttempt && arrivalAttempt > knownAttempt)
                .mapToInt(grant -> Math.max(finishedAttempt, grant.getArrivalAttempt()))
                .map(attempt -> attempt == 0 ? arrivalAttempt : attempt)
                .findFirst()
                .orElse(finishedAttempt > arrivalAttempt && !provesAbort(finishedAttempt) ? finishedAttempt : 0);
        if (undoneAttempt > resolved.getUndoneAttempt()) {
            Quarantine.addReason(resolved, QuarantineReason.QUARANTINE_REASON_UNDONE_MOVE)
                    .setUndoneAttempt(undoneAttempt);
        }
    }

    /** Returns whether the records can have values that the purge with {@code attempt} has erased. */
    boolean precedesPurge(int attempt) {
        Move purge = Moves.find(header.getPlacement(), attempt);
        return header.getGeneration() < attempt
                && (header.getPlacement().getAttempt() < attempt || (purge != null && Moves.isUndecided(purge)));
    }

    /**
     * Returns whether these records are a prepared copy after which the source has served writes again, and has committed the same move with
     * another copy. The version of a source that has recovered since proves no write.
     */
    private boolean precedesCommittedCopy() {
        Location arrival = new Location(header.getGeneration(), jurisdiction);
        return header.getPlacement().getResidence() == Residence.RESIDENCE_PREPARED
                && records.stream()
                        .filter(record -> record.location().equals(arrival))
                        .mapToLong(record -> record.summary().getVersion())
                        .anyMatch(version -> version > header.getVersion()
                                && Floors.getIncarnation(version) == Floors.getIncarnation(header.getVersion()));
    }

    /** Returns whether a later stay abroad may have had a transaction, whose only link is then at a customer whom no search visits. */
    private boolean mayPrecedeForeignTransaction() {
        return records.stream()
                .filter(record -> record.summary().getVersion() > header.getVersion())
                .flatMap(record -> record.listDepartures().stream())
                .filter(move ->
                        move.getState() == MoveState.MOVE_STATE_ERASING || move.getState() == MoveState.MOVE_STATE_DONE)
                .filter(move -> !move.getGrantsClaim() && move.getAttempt() > header.getGeneration())
                .anyMatch(move -> move.getUnlinkedDepartureTime() == 0
                        || move.getUnlinkedDepartureTime() - header.getCommitTime() > Limits.MIN_LINK_LIFETIME_MICROS);
    }

    /** Returns whether the records precede a move to this jurisdiction whose source may still have the later stay in its backup. */
    private boolean precedesForeignBackup() {
        int knownAttempt = Math.max(header.getPlacement().getAttempt(), header.getGeneration());
        return records.stream()
                .flatMap(record -> record.listDepartures().stream())
                .anyMatch(move -> move.getToRequester() && move.getMayHaveBackup() && move.getAttempt() > knownAttempt);
    }

    /** An abort that a recovery has decided proves nothing about the lost history. */
    private boolean provesAbort(int attempt) {
        Move move = Moves.find(header.getPlacement(), attempt);
        return move != null
                && !move.getInbound()
                && move.getState() == MoveState.MOVE_STATE_ABORTED
                && Floors.continuesAttempt(attempt, header.getPlacement().getAttempt());
    }
}
