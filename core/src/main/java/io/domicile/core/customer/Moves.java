package io.domicile.core.customer;

import io.domicile.protocol.Digest;
import io.domicile.protocol.Limits;
import io.domicile.protocol.MoveId;
import io.domicile.protocol.Quarantine;
import io.domicile.protocol.codec.ChangeView;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.MoveSource;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.PlacementOrBuilder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The replicated transitions of a move at its source, each as an edit of the next change:
 *
 * <pre>
 * begin -> COPYING <-> CUTTING_OVER -> ERASING -> DONE
 *             |             |
 *             +-------------+--------> ABORTING -> ABORTED
 * </pre>
 */
public final class Moves {
    /** The attempt of a hint that only keeps an id in use. Every other location outranks it, including the creation's. */
    public static final int RESERVATION_ATTEMPT = -1;

    private Moves() {}

    public static boolean isFinished(Move move) {
        return move.getState() == MoveState.MOVE_STATE_DONE || move.getState() == MoveState.MOVE_STATE_ABORTED;
    }

    /** Returns whether the leader of the owning group has a step to take. */
    public static boolean hasUnfinishedMoves(PlacementOrBuilder placement) {
        return placement.getNeedsWitness() || !placement.getMovesList().stream().allMatch(Moves::isFinished);
    }

    public static boolean isUndecided(Move move) {
        return move.getState() == MoveState.MOVE_STATE_COPYING || move.getState() == MoveState.MOVE_STATE_CUTTING_OVER;
    }

    public static boolean isCommitted(Move move) {
        return move.getState() == MoveState.MOVE_STATE_ERASING || move.getState() == MoveState.MOVE_STATE_DONE;
    }

    /** Returns whether the customer is known to have had {@code epoch} when the committed {@code move} started. */
    public static boolean hasStartEpoch(Move move, long epoch) {
        if (move.getStartEpoch() != 0) {
            return epoch == move.getStartEpoch();
        }
        // During a move only the commit raises the epoch, but a recovery derives it from the destination's.
        return move.getIncarnation() == 0 && epoch == move.getEpoch() - 1;
    }

    public static @Nullable Move find(Placement placement, int attempt) {
        for (Move move : placement.getMovesList()) {
            if (move.getAttempt() == attempt) {
                return move;
            }
        }
        return null;
    }

    /** Returns whether the customer has left or is erased, unless that is known to have happened by the hybrid {@code time}. */
    public static boolean mayHaveLeftAfter(Placement placement, long time) {
        Move last = Objects.requireNonNullElse(find(placement, placement.getAttempt()), Move.getDefaultInstance());
        // An erasure that a recovery repeats has the departure time of the restored state.
        boolean isRecent =
                last.getDepartureTime() > time || last.getStartedAtMillis() > TimeUnit.MICROSECONDS.toMillis(time);
        return placement.getErased()
                ? isRecent
                : !placement.getHintJurisdiction().isEmpty() && (isRecent || last.getDepartureTime() == 0);
    }

    /** Returns the last move or erasure that has taken the customer from this jurisdiction, or null. */
    public static @Nullable Move findLastDeparture(Placement placement) {
        for (Move move : placement.getMovesList().reversed()) {
            if (isCommitted(move) && !move.getPurge()) {
                return move;
            }
        }
        return null;
    }

    /** Returns whether {@code move} has taken the customer abroad, and the backups of its source may still have to keep it. */
    public static boolean mayAwaitDestinationBackup(Move move) {
        return move.getState() == MoveState.MOVE_STATE_ERASING
                && !move.getPurge()
                && !move.getDestinationJurisdiction().isEmpty()
                && !move.hasReceipt();
    }

    /** Returns the move between its begin and its commit or abort. A customer has at most one. */
    public static @Nullable Move findUndecided(Placement placement) {
        for (Move move : placement.getMovesList()) {
            if (isUndecided(move)) {
                return move;
            }
        }
        return null;
    }

    /** Returns the detail of the refusal of a restore from a backup during the {@code undecided} move. */
    public static String describeRestoreRefusal(Digest digest, Move undecided) {
        return "the customer cannot be restored during %s %s; wait for its end, or abort it with 'move abort'"
                .formatted(undecided.getPurge() ? "purge" : "move", new MoveId(digest, undecided.getAttempt()));
    }

    /** Makes {@code change} set {@code placement}, with {@code move} added or replaced. */
    public static Change.Builder putMove(Change.Builder change, Placement.Builder placement, Move.Builder move) {
        List<Move> moves = new ArrayList<>(placement.getMovesList());
        moves.removeIf(other -> other.getAttempt() == move.getAttempt());
        moves.add(move.build());
        moves.sort(Comparator.comparingInt(Move::getAttempt));
        List<Move> finished = moves.stream().filter(Moves::isFinished).toList();
        if (finished.size() > Limits.MAX_RETAINED_MOVES) {
            moves.remove(finished.stream()
                    .filter(other -> other.getAttempt() != move.getAttempt())
                    .findFirst()
                    .orElseThrow());
        }
        return setMoves(change, placement, moves);
    }

    /** Makes {@code change} set {@code placement}, with {@code moves}, which are in the order of their attempts. */
    public static Change.Builder setMoves(Change.Builder change, Placement.Builder placement, Collection<Move> moves) {
        change.getHeaderBuilder()
                .setPlacement(placement.clearMoves().addAllMoves(moves))
                .setHasUnfinishedMoves(hasUnfinishedMoves(placement));
        return change;
    }

    /** Returns the attempt that brought the customer here, or 0 if it was created here. */
    public static int getArrivalAttempt(int generation, PlacementOrBuilder placement) {
        return Math.max(
                placement.getLost() ? 0 : getArrivalGeneration(generation, placement), placement.getArrivalAttempt());
    }

    /** Returns the {@code generation} of a header as if it had had no purge. Other jurisdictions know only this one. */
    public static int getArrivalGeneration(int generation, PlacementOrBuilder placement) {
        return generation == placement.getPurgeGeneration() ? placement.getArrivalGeneration() : generation;
    }

    public static int getArrivalGeneration(CustomerHeader header) {
        return getArrivalGeneration(header.getGeneration(), header.getPlacement());
    }

    public static int getArrivalGeneration(HeaderView header) {
        return getArrivalGeneration(header.getGeneration(), header.getPlacement());
    }

    /** Records that move {@code attempt} came from {@code source}, and drops the sources of finished moves. */
    public static void recordSource(Placement.Builder placement, int attempt, String source) {
        if (placement.getMoveSourcesList().stream().noneMatch(each -> each.getAttempt() == attempt)) {
            placement.addMoveSources(MoveSource.newBuilder().setAttempt(attempt).setJurisdiction(source));
        }
        List<MoveSource> unfinished = placement.getMoveSourcesList().stream()
                .filter(each -> {
                    Move aborted = find(placement.build(), each.getAttempt());
                    return aborted == null ? each.getAttempt() > placement.getSettledAttempt() : !isFinished(aborted);
                })
                .toList();
        placement.clearMoveSources().addAllMoveSources(unfinished);
    }

    /** The only decision point: the customer leaves, and the new generation fences every older content. */
    public static Change.Builder commit(Change.Builder change, Placement placement, Move move) {
        long epoch = placement.getEpoch() + 1;
        change.setClear(true).clearMutations().getHeaderBuilder().setGeneration(move.getAttempt());
        return putMove(
                change,
                PlacementTransition.DEPART
                        .applyTo(Quarantine.clearMark(placement.toBuilder()))
                        .setAttempt(move.getAttempt())
                        .setEpoch(epoch)
                        .setPinned(false)
                        .setHasHolds(placement.getHasHolds()
                                && !move.getDestinationJurisdiction().isEmpty())
                        .setHintJurisdiction(move.getDestinationJurisdiction())
                        .setErased(move.getDestinationJurisdiction().isEmpty())
                        .setNeedsWitness(move.getDestinationJurisdiction().isEmpty()),
                move.toBuilder()
                        .setState(MoveState.MOVE_STATE_ERASING)
                        .setEpoch(epoch)
                        .setDepartureTime(change.getHeader().getCommitTime())
                        .setDepartureVersion(change.getHeader().getVersion())
                        .setDecisionSequence(change.getHeader().getSequence()));
    }

    /**
     * The commit of a purge. It is a change of its own, so its attempt is committed before it becomes a generation. Otherwise a recovery
     * could commit a discarded purge with the generation of a later departure, which would then erase nothing.
     */
    public static Change.Builder commitPurge(Change.Builder change, Placement placement, Move purge) {
        int arrivalGeneration = getArrivalGeneration(change.getHeader().getGeneration(), placement);
        change.setRewritesRecords(true).getHeaderBuilder().setGeneration(purge.getAttempt());
        return putMove(
                change,
                placement.toBuilder().setPurgeGeneration(purge.getAttempt()).setArrivalGeneration(arrivalGeneration),
                purge.toBuilder()
                        .setState(MoveState.MOVE_STATE_ERASING)
                        .setDecisionSequence(change.getHeader().getSequence()));
    }

    public static Change.Builder abort(Change.Builder change, Placement placement, Move move) {
        return putMove(
                change,
                PlacementTransition.UNFREEZE.applyTo(placement.toBuilder()),
                move.toBuilder()
                        .setState(MoveState.MOVE_STATE_ABORTING)
                        .setDecisionSequence(change.getHeader().getSequence()));
    }

    public static Change.Builder setFrozen(Change.Builder change, Placement placement, Move move, boolean frozen) {
        return putMove(
                change,
                (frozen ? PlacementTransition.FREEZE : PlacementTransition.UNFREEZE).applyTo(placement.toBuilder()),
                move.toBuilder().setState(frozen ? MoveState.MOVE_STATE_CUTTING_OVER : MoveState.MOVE_STATE_COPYING));
    }

    public static boolean isDeferredCutover(ChangeView change) {
        return change.isScrubbed() && isCutover(change.getHeader().toMessage());
    }

    /** Returns false for a commit that a recovery has decided, and for the grant of a claim, which removes no records. */
    public static boolean isCutover(CustomerHeader header) {
        Move move = find(header.getPlacement(), header.getGeneration());
        return move != null
                && move.getState() == MoveState.MOVE_STATE_ERASING
                && move.getDecisionSequence() == header.getSequence()
                && move.getIncarnation() == 0
                && !move.getGrantsClaim()
                && !move.getPurge();
    }
}
