package io.domicile.testing.simulation;

import io.domicile.core.customer.Moves;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Quarantine;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.QuarantineReason;
import io.domicile.protocol.wire.Residence;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** The events of one customer that can justify its quarantine as {@code unproven_copy} in one jurisdiction. */
final class UnprovenCopyEvidence {
    /** The attempts of the committed moves to here whose sources' agents may still have the customer's history. */
    private final Set<Integer> backedUpAttempts = new HashSet<>();

    /** The highest of those that was unfinished during a loss. */
    private int lastBackedUpAttempt;

    /** The version of the first complete copy here, by the attempt of its move. */
    private final Map<Integer, Long> preparedVersions = new HashMap<>();

    /** The committed moves whose customer was written after that copy. */
    private final Set<Integer> rewrittenAttempts = new HashSet<>();

    /** The first header of each stay here, by its arrival generation. */
    private final Map<Integer, CustomerHeader> firstHeaders = new HashMap<>();

    /** The committed moves from other jurisdictions, by attempt. */
    private final Map<Integer, Move> foreignDepartures = new HashMap<>();

    private long maxForeignVersion;
    private int lastArrivalAttempt;
    private int lastPurgeAttempt;
    private boolean wasDuplicate;

    /** The header of each erasure that a disk has logged. */
    private final Set<CustomerHeader> loggedErasures = new HashSet<>();

    /** A recovery has quarantined the customer in place of one of those. */
    private boolean hasDeferredErasure;

    /** No release or restore has ended that quarantine since the last loss. */
    private boolean mayKeepErasureMark;

    void observeLoggedHeader(CustomerHeader header) {
        if (header.getPlacement().getErased()) {
            loggedErasures.add(header);
        }
    }

    /** The change that supersedes a deferred erasure precedes the reconciliation, which raises the version. */
    void observeAppliedHeader(CustomerHeader header) {
        if (hasMark(header)
                && loggedErasures.stream()
                        .anyMatch(erasure -> erasure.getSequence() <= header.getSequence()
                                && erasure.getVersion() >= header.getVersion())) {
            hasDeferredErasure = true;
            mayKeepErasureMark = true;
        }
    }

    /** {@code header} is the newest of a jurisdiction that is not recovering. */
    void observeSettledHeader(CustomerHeader header) {
        mayKeepErasureMark &= hasMark(header);
    }

    private static boolean hasMark(CustomerHeader header) {
        return header.getPlacement()
                .getQuarantineReasonsList()
                .contains(QuarantineReason.QUARANTINE_REASON_UNPROVEN_COPY);
    }

    void observeLocalHeader(CustomerHeader header) {
        lastPurgeAttempt = Math.max(lastPurgeAttempt, header.getPlacement().getPurgeGeneration());
        if (header.getPlacement().getResidence() == Residence.RESIDENCE_PREPARED) {
            preparedVersions.putIfAbsent(header.getGeneration(), header.getVersion());
        }
        wasDuplicate |= Quarantine.isDuplicate(header.getPlacement());
        firstHeaders.putIfAbsent(Moves.getArrivalGeneration(header), header);
    }

    void observeForeignHeader(CustomerHeader header) {
        maxForeignVersion = Math.max(maxForeignVersion, header.getVersion());
        header.getPlacement().getMovesList().stream()
                .filter(move -> Moves.isCommitted(move) && !move.getPurge())
                .forEach(move -> foreignDepartures.merge(
                        move.getAttempt(), move, (first, next) -> first.getHasNoLinks() ? next : first));
    }

    /** Returns whether the records are of an earlier stay, and a later one abroad is not known to have had no transaction. */
    private boolean mayPrecedeForeignTransaction(CustomerHeader header) {
        int generation = Moves.getArrivalGeneration(header);
        CustomerHeader first = firstHeaders.get(generation);
        return generation < lastArrivalAttempt
                && first.getVersion() < maxForeignVersion
                && foreignDepartures.values().stream()
                        .anyMatch(move -> move.getAttempt() > generation
                                && (!move.getHasNoLinks()
                                        || move.getDepartureTime() - first.getCommitTime()
                                                > Limits.MIN_LINK_LIFETIME_MICROS));
    }

    /** {@code move} is the record of a move to this jurisdiction in {@code sourceHeader}. */
    void observeArrival(CustomerHeader sourceHeader, Move move, boolean sourceHasAgent) {
        if (TrackedMove.isCommitted(move.getState())) {
            lastArrivalAttempt = Math.max(lastArrivalAttempt, move.getAttempt());
        }
        if (move.getDecisionSequence() == sourceHeader.getSequence()
                && sourceHeader.getVersion() > preparedVersions.getOrDefault(move.getAttempt(), Long.MAX_VALUE)) {
            rewrittenAttempts.add(move.getAttempt());
        }
        if (sourceHasAgent && move.getState() == MoveState.MOVE_STATE_ERASING && !move.hasReceipt()) {
            backedUpAttempts.add(move.getAttempt());
        } else {
            backedUpAttempts.remove(move.getAttempt());
        }
    }

    /** The jurisdiction has lost state, and its recovery has not ended. */
    void observeLoss() {
        mayKeepErasureMark = hasDeferredErasure;
        lastBackedUpAttempt = backedUpAttempts.stream().reduce(lastBackedUpAttempt, Math::max);
    }

    /** After one loss, the intact jurisdictions prove that the records of an earlier stay are those of the same customer. */
    boolean justifiesQuarantine(CustomerHeader header, boolean followsSeveralLosses) {
        return mayKeepErasureMark
                || mayPrecedeForeignTransaction(header)
                || rewrittenAttempts.contains(header.getGeneration())
                || header.getGeneration() < Math.max(lastPurgeAttempt, lastBackedUpAttempt)
                || (followsSeveralLosses && (wasDuplicate || Moves.getArrivalGeneration(header) < lastArrivalAttempt));
    }
}
