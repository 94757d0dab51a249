package io.domicile.bench.check;

import io.domicile.bench.check.Violation.Kind;
import org.jspecify.annotations.Nullable;

/**
 * Where a customer is served and where its bytes may be. Jurisdictions are indexes in the topology, and a set of them
 * is a bit mask. Thread-safe: one thread begins and ends the changes, and any thread checks answers.
 */
public final class Residence {
    private static final int NONE = -1;

    private volatile int jurisdiction;
    private volatile int home;
    private volatile int destination = NONE;
    private volatile int destinationHome;
    private long holderMask;

    /** Rises at the start and at the end of each re-home and move, so it is odd during one. */
    private volatile int changeStamp;

    private volatile int latestMoveStamp = NONE;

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
    public synchronized void beginChange(boolean isMove) {
        changeStamp++;
        if (isMove) {
            latestMoveStamp = changeStamp;
        }
    }

    public synchronized void endChange() {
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
        // A cutover sets the jurisdiction and then clears the destination, so this order never misses the new one.
        int pending = destination;
        return 1L << jurisdiction | (pending == NONE ? 0 : 1L << pending);
    }

    /** Returns whether a move was requested and neither its cutover nor its abort has been seen. */
    public boolean isMoving() {
        return destination != NONE;
    }

    /** Returns whether the files of a jurisdiction may hold the customer's contents. */
    public synchronized boolean canHoldCopy(int candidate) {
        return (holderMask & 1L << candidate) != 0;
    }

    public synchronized void beginMove(int newJurisdiction, int newHome) {
        destinationHome = newHome;
        destination = newJurisdiction;
        holderMask |= 1L << newJurisdiction;
    }

    /** Records the cutover of the current move, unless it is already recorded. */
    public synchronized void commitMove() {
        if (destination != NONE) {
            jurisdiction = destination;
            home = destinationHome;
            destination = NONE;
        }
    }

    /** Records that the move is {@code done} (after {@link #commitMove}), {@code aborted}, or refused. */
    public synchronized void finishMove() {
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
        if (servingJurisdiction == destination) {
            observeCutover(snapshotMask, servingJurisdiction);
        }
        return null;
    }

    /** A late answer from an earlier stay in the destination is no evidence for the current move. */
    private synchronized void observeCutover(long snapshotMask, int servingJurisdiction) {
        if (servingJurisdiction == destination && snapshotMask == getServingMask()) {
            commitMove();
        }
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
