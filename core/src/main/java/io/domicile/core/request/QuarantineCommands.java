package io.domicile.core.request;

import io.domicile.core.customer.EvidenceHorizons;
import io.domicile.core.customer.Failures;
import io.domicile.core.customer.Moves;
import io.domicile.core.customer.PlacementTransition;
import io.domicile.protocol.Quarantine;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.PrepareRestore;
import io.domicile.protocol.wire.QuarantineReason;
import io.domicile.protocol.wire.Response;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Evaluates the commands that end a quarantine, and describes its reasons. */
final class QuarantineCommands {
    /** With these, the customer is resident at its only home, and its records are a state that has existed. */
    private static final Set<QuarantineReason> RELEASABLE_REASONS = Set.of(
            QuarantineReason.QUARANTINE_REASON_PARTIAL_TRANSACTION,
            QuarantineReason.QUARANTINE_REASON_UNDONE_MOVE,
            QuarantineReason.QUARANTINE_REASON_UNPROVEN_COPY);

    private QuarantineCommands() {}

    /** Makes {@code change} remove the mark, or else accept the loss of idempotency keys, unless the answer is a failure. It never changes the residence. */
    static Response.Builder releaseCustomer(PlacementCommands placements, Placement placement, Change.Builder change) {
        Placement.Builder released =
                placement.toBuilder().clearQuarantineReasons().setEpoch(placement.getEpoch() + 1);
        if (!Quarantine.isQuarantined(placement)) {
            if (!EvidenceHorizons.refusesUnknownKeys(
                    placement, change.getHeader().getWatermarkMillis())) {
                return Failures.create(FailureCode.FAILURE_CODE_CONDITION_FAILED, "the customer is not quarantined");
            }
            EvidenceHorizons.acceptLostKeys(released);
        }
        if (!RELEASABLE_REASONS.containsAll(Quarantine.getReasons(placement))) {
            return Failures.create(
                    FailureCode.FAILURE_CODE_CONDITION_FAILED,
                    "the customer cannot be released, because it is " + describeMark(placement));
        }
        change.getHeaderBuilder().setPlacement(released);
        return placements.describe(change.getHeader().getPlacement());
    }

    /** Makes {@code change} turn a lost customer into an empty resident, who is refused until a restore has ended. */
    static Response.Builder prepareRestore(
            PlacementCommands placements, Placement placement, PrepareRestore command, Change.Builder change) {
        if (!placement.getLost()) {
            return placements.describe(placement);
        }
        if (!command.getAcceptsLostKeys()) {
            return Failures.create(
                    FailureCode.FAILURE_CODE_RECORDS_DAMAGED,
                    "the customer's idempotency keys were lost with its records, so the retry of an earlier write cannot be recognized");
        }
        // The generation of a resident counts as its arrival, and no source would settle the one that a recovery has
        // set.
        Placement.Builder resident = PlacementTransition.RESTORE
                .applyTo(Quarantine.clearMark(placement.toBuilder()))
                .setEpoch(placement.getEpoch() + 1);
        int generation = change.getHeader().getGeneration();
        if (placement.getSettledAttempt() >= placement.getArrivalAttempt()) {
            resident.setSettledAttempt(Math.max(placement.getSettledAttempt(), generation));
        } else if (generation > placement.getArrivalAttempt()) {
            // The source may keep its backup until this restore, and later moves must still wait for it.
            resident.setPurgeGeneration(generation).setArrivalGeneration(placement.getArrivalAttempt());
        }
        change.getHeaderBuilder()
                .setPlacement(Quarantine.addReason(resident, QuarantineReason.QUARANTINE_REASON_UNFINISHED_RESTORE));
        return placements.describe(resident);
    }

    /**
     * Makes {@code change} erase the records of a duplicate like those of an aborted inbound move, which ends once every holder
     * has purged them. The new generation also fences the moves that were aborted meanwhile.
     */
    static Change.Builder eraseDuplicate(Placement placement, Change.Builder change) {
        change.setClear(true)
                .getHeaderBuilder()
                .setGeneration(Math.max(change.getHeader().getGeneration(), placement.getAttempt()) + 1);
        // The customer was abroad after the attempt of the hint, so no move to this jurisdiction can commit with it.
        Move.Builder purge = Move.newBuilder()
                .setAttempt(placement.getAttempt())
                .setState(MoveState.MOVE_STATE_ABORTING)
                .setInbound(true)
                .setDecisionSequence(change.getHeader().getSequence());
        return Moves.putMove(change, Quarantine.clearMark(placement.toBuilder()), purge);
    }

    /** Names every reason, from the highest one on, with the commands that end it. */
    static String describeMark(Placement placement) {
        return List.copyOf(Quarantine.getReasons(placement)).reversed().stream()
                .map(QuarantineCommands::describeReason)
                .collect(Collectors.joining("; it is also "));
    }

    static String describeReason(QuarantineReason reason) {
        String explanation = switch (reason) {
            case QUARANTINE_REASON_PARTIAL_TRANSACTION ->
                "a recovery or a restore kept only some parts of a transaction across customers; an operator must run"
                        + " 'transaction check', and then 'customer restore' or 'customer release'";
            case QUARANTINE_REASON_GAP ->
                "a recovery lost earlier writes and kept later ones; an operator must run"
                        + " 'export --include-quarantined', correct the records, and run 'customer restore'";
            case QUARANTINE_REASON_UNDONE_MOVE ->
                "it had left this jurisdiction, and its destination has lost it; an operator must run"
                        + " 'customer release' and move it again, or 'customer erase'";
            case QUARANTINE_REASON_UNPROVEN_COPY ->
                "the restored records may be those of an earlier customer with this id, or precede a purge, an erasure"
                        + " or a stay abroad, which 'backup export --departed' reads there;"
                        + " an operator must run 'customer release', 'customer restore' or 'customer erase'";
            case QUARANTINE_REASON_AMBIGUOUS_ERASURE ->
                "this or another customer with its id was erased, so the id is never served again; an operator must run"
                        + " 'customer erase', and can first 'export --include-quarantined' and 'import' under an unused id";
            case QUARANTINE_REASON_UNFINISHED_RESTORE ->
                "a restore is unfinished; an operator must repeat its 'backup restore' or 'customer restore', or run 'customer erase'";
            case QUARANTINE_REASON_DAMAGED ->
                "its records are damaged on every replica; an operator must run 'customer restore' or 'customer erase'";
            case QUARANTINE_REASON_DUPLICATE_ID ->
                "they may belong to another customer with this id; an operator must run"
                        + " 'export --duplicate' and 'customer erase-duplicate'";
            case QUARANTINE_REASON_LOST, QUARANTINE_REASON_NONE, UNRECOGNIZED ->
                "an operator must run 'customer restore' or 'customer erase'";
        };
        return "quarantined as " + Quarantine.getName(reason) + ": " + explanation;
    }
}
