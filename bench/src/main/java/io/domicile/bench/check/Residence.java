package io.domicile.bench.check;

import io.domicile.bench.check.Violation.Kind;
import org.jspecify.annotations.Nullable;

/**
 * Where a customer is served and where its bytes may be. Jurisdictions are indexes in the topology, and a set of them
 * is a bit mask.
 */
public final class Residence {
    private static final int NONE = -1;

    private int jurisdiction;
    private int home;
    private int destination = NONE;
    private int destinationHome;
    private long holderMask;

    /** Rises at the start and at the end of each re-home and move, so it is odd during one. */
    private int changeStamp;

    private int latestMoveStamp = NONE;

    public Residence(int jurisdiction, int home) {
        this.jurisdiction = jurisdiction;
        this.home = home;
        holderMask = 1L << jurisdiction;
    }

    public int getJurisdiction() {
        return jurisdiction;
    }

    /** Returns the index of the home region in its jurisdiction. */
    public int getHome() {
        return home;
    }

    /** Returns the home that the customer has or will have in {@code candidate}, or else an arbitrary one. */
    public int getHomeIn(int candidate) {
        return candidate == destination ? destinationHome : home;
    }

    /** Starts the time in which the stall limits judge the customer's requests instead of the latency limits. */
    public void beginChange(boolean isMove) {
        changeStamp++;
        if (isMove) {
            latestMoveStamp = changeStamp;
        }
    }

    public void endChange() {
        changeStamp++;
    }

    public boolean isChanging() {
        return changeStamp % 2 == 1;
    }

    public int getChangeStamp() {
        return changeStamp;
    }

    /** Returns whether a re-home or a move was in progress at any time since {@link #getChangeStamp}. */
    public boolean hasChangedSince(int stamp) {
        return isChanging() || changeStamp != stamp;
    }

    /** Returns whether a move was in progress at any time since {@link #getChangeStamp}. */
    public boolean hasMovedSince(int stamp) {
        return latestMoveStamp >= stamp;
    }

    public void setHome(int home) {
        this.home = home;
    }

    /** Returns the jurisdictions that may serve the customer now. A request takes it as its snapshot. */
    public long getServingMask() {
        return 1L << jurisdiction | (destination == NONE ? 0 : 1L << destination);
    }

    /** Returns whether a move was requested and neither its cutover nor its abort has been seen. */
    public boolean isMoving() {
        return destination != NONE;
    }

    /** Returns whether the files of a jurisdiction may hold the customer's contents. */
    public boolean canHoldCopy(int candidate) {
        return (holderMask & 1L << candidate) != 0;
    }

    public void beginMove(int newJurisdiction, int newHome) {
        destination = newJurisdiction;
        destinationHome = newHome;
        holderMask |= 1L << newJurisdiction;
    }

    /** Records the cutover of the current move, unless it is already recorded. */
    public void commitMove() {
        if (destination != NONE) {
            jurisdiction = destination;
            home = destinationHome;
            destination = NONE;
        }
    }

    /** Records that the move is {@code done} (after {@link #commitMove}), {@code aborted}, or refused. */
    public void finishMove() {
        destination = NONE;
        holderMask = 1L << jurisdiction;
    }

    /** Checks that {@code servingJurisdiction} may have served a request. An answer from a destination is a cutover. */
    public @Nullable Violation checkServed(long snapshotMask, int servingJurisdiction) {
        if (((snapshotMask | getServingMask()) & 1L << servingJurisdiction) == 0) {
            return new Violation(
                    Kind.WRONG_JURISDICTION,
                    "jurisdiction number " + servingJurisdiction + " served a resident of number " + jurisdiction);
        }
        // A late answer from an earlier stay in the destination is no evidence for the current move.
        if (servingJurisdiction == destination && snapshotMask == getServingMask()) {
            commitMove();
        }
        return null;
    }

    /** Checks a {@code wrong_jurisdiction} from {@code refusingJurisdiction}. */
    public @Nullable Violation checkRefused(long snapshotMask, int refusingJurisdiction) {
        return (snapshotMask | getServingMask()) == 1L << refusingJurisdiction
                ? new Violation(
                        Kind.WRONG_JURISDICTION,
                        "jurisdiction number " + refusingJurisdiction + " refused its own resident")
                : null;
    }
}
