package io.domicile.core.state;

import io.domicile.core.customer.Moves;
import io.domicile.core.customer.PlacementTransition;
import io.domicile.core.state.HeldChanges.Held;
import io.domicile.protocol.codec.ChangeView;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.Residence;
import java.util.ArrayList;
import java.util.List;
import java.util.SequencedCollection;

/**
 * Closes a gap in a customer's history that no replica can fill any more.
 *
 * <p>After the loss of two regions, a change can survive in the log of a customer's new home, while the end of the old
 * home's log with the release is lost. Every replica would hold that change for ever. One change in the old home's log
 * stands for all the lost ones, and sets the {@link LossMarks}.
 */
public final class GapRepair {
    private GapRepair() {}

    /** Lists a change for each gap of a customer that the group of {@code home} owns. */
    public static List<Change> listRepairs(Customers customers, HeldChanges heldChanges, int home) {
        List<Change> repairs = new ArrayList<>();
        heldChanges.getAll().forEach((digest, held) -> {
            CustomerHeader header = customers.getHeader(digest);
            // The commit of a purge can wait for its rewrite, without a gap.
            boolean awaitsRewrite = held.getFirst().change().getRewritesRecords()
                    && held.getFirst().getPreviousSequence() == header.getSequence();
            if (header.getPlacement().getHome() == home && !awaitsRewrite) {
                repairs.add(
                        heldChanges.getDetached().contains(held.getFirst())
                                ? createDetachedRepair(header, held)
                                : createRepair(header, held));
            }
        });
        return repairs;
    }

    /** Returns the change that follows {@code previous} and releases at least the first of {@code held}. */
    static Change createRepair(CustomerHeader previous, SequencedCollection<Held> held) {
        Held first = held.getFirst();
        CustomerHeader next = first.change().getHeader();
        boolean hasEarlierRecords = next.getGeneration() == previous.getGeneration()
                && (Customers.isResident(previous)
                        || previous.getPlacement().getResidence() == Residence.RESIDENCE_PREPARED
                        || previous.getSequence() == 0);
        CustomerHeader.Builder header;
        long sequence = first.getPreviousSequence();
        if (hasEarlierRecords && !first.change().getScrubbed() && sequence > previous.getSequence()) {
            Placement placement = previous.getPlacement().getHome() == first.home() && Customers.isResident(previous)
                    ? previous.getPlacement()
                    : createRelease(previous, first.home(), sequence);
            header = next.toBuilder()
                    .setSequence(sequence)
                    .setPlacement(LossMarks.markLoss(previous, placement))
                    .setHasUnfinishedMoves(Moves.hasUnfinishedMoves(placement));
        } else {
            // The held changes would make a customer of a fragment of its records, so the repair supersedes them all.
            header = previous.toBuilder()
                    .setSequence(held.getLast().change().getHeader().getSequence());
            header.getPlacementBuilder().setLost(previous.getPlacement().getLost() || previous.getSequence() == 0);
            DeferredCutovers.markMove(header, first.change());
            if (previous.getPlacement().getErased()
                    && held.stream()
                            .anyMatch(each -> DiscardedTombstones.disprovesTombstone(
                                    each.change().getHeader(), previous))) {
                replaceErasureByLoss(header);
            }
        }
        long offset = holdsOnlyDeferredCutover(previous, held) ? first.change().getSequenceOffset() : 0;
        return Change.newBuilder()
                .setDigestHigh(first.change().getDigestHigh())
                .setDigestLow(first.change().getDigestLow())
                .setHeader(header)
                .setSequenceOffset(offset)
                .setLostChangeCount(header.getSequence() - previous.getSequence() - offset - 1)
                .build();
    }

    /** Like {@link #createRepair}, where {@code held} may start with markers, which stand for lost changes. */
    static Change createDetachedRepair(CustomerHeader previous, SequencedCollection<Held> held) {
        List<Held> survivors =
                held.stream().dropWhile(each -> each.change().getScrubbed()).toList();
        Change.Builder repair = createRepair(previous, survivors.isEmpty() ? held : survivors).toBuilder();
        if (survivors.isEmpty() && Customers.isResident(previous) && !holdsOnlyDeferredCutover(previous, held)) {
            repair.getHeaderBuilder().setPlacement(LossMarks.markLoss(previous, previous.getPlacement()));
        }
        return repair.build();
    }

    /** Such a cutover directly follows {@code previous}, so no change is lost between them. */
    private static boolean holdsOnlyDeferredCutover(CustomerHeader previous, SequencedCollection<Held> held) {
        return held.getFirst().getPreviousSequence() == previous.getSequence()
                && held.stream().allMatch(each -> Moves.isDeferredCutover(ChangeView.copyOf(each.change())));
    }

    /** The erasure has removed the records, because its disk lacked the change that disproves it. */
    private static void replaceErasureByLoss(CustomerHeader.Builder header) {
        Placement.Builder placement = header.getPlacementBuilder();
        Move erasure = Moves.find(placement.build(), placement.getAttempt());
        if (erasure != null && !Moves.isFinished(erasure)) {
            placement
                    .removeMoves(placement.getMovesList().indexOf(erasure))
                    .setArrivalAttempt(erasure.getArrivalAttempt())
                    .clearErased()
                    .clearNeedsWitness()
                    .setLost(true);
            header.setHasUnfinishedMoves(Moves.hasUnfinishedMoves(placement));
        }
    }

    /** Only a creation, a re-home or an arrival changes the owner. Each leaves a resident without an undecided move. */
    private static Placement createRelease(CustomerHeader previous, int home, long sequence) {
        Placement.Builder placement = PlacementTransition.RECOVER_AS_RESIDENT
                .applyTo(previous.getPlacement().toBuilder())
                .setHome(home)
                .setEpoch(previous.getPlacement().getEpoch() + 1)
                .setAttempt(Math.max(previous.getPlacement().getAttempt(), previous.getGeneration()))
                .clearHintJurisdiction()
                .clearStream()
                .clearNextChunk();
        for (Move.Builder move : placement.getMovesBuilderList()) {
            if (Moves.isUndecided(move.build())) {
                move.setState(MoveState.MOVE_STATE_ABORTING).setDecisionSequence(sequence);
            }
        }
        return placement.build();
    }
}
