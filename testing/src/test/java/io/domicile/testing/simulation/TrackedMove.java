package io.domicile.testing.simulation;

import io.domicile.protocol.wire.MoveState;

/** One move attempt, in the furthest state that any replica has applied. */
final class TrackedMove {
    /** The destination of an erase, and the owner of an erased customer. */
    static final int NOWHERE = -1;

    final Customer customer;
    final int attempt;
    final int source;
    final int destination;
    MoveState state = MoveState.MOVE_STATE_COPYING;

    TrackedMove(Customer customer, int attempt, int source, int destination) {
        this.customer = customer;
        this.attempt = attempt;
        this.source = source;
        this.destination = destination;
    }

    static boolean isCommitted(MoveState state) {
        return state == MoveState.MOVE_STATE_ERASING || state == MoveState.MOVE_STATE_DONE;
    }

    static boolean isAborted(MoveState state) {
        return state == MoveState.MOVE_STATE_ABORTING || state == MoveState.MOVE_STATE_ABORTED;
    }

    static boolean isFinished(MoveState state) {
        return state == MoveState.MOVE_STATE_DONE || state == MoveState.MOVE_STATE_ABORTED;
    }

    /** Returns the set that holds only {@code jurisdiction}, or the empty set for {@link #NOWHERE}. */
    static int getJurisdictionMask(int jurisdiction) {
        return jurisdiction == NOWHERE ? 0 : 1 << jurisdiction;
    }

    int getParticipantMask() {
        return getJurisdictionMask(source) | getJurisdictionMask(destination);
    }

    @Override
    public String toString() {
        return "move " + attempt + " of " + customer + " from " + Scenario.JURISDICTIONS.get(source) + " to "
                + (destination == NOWHERE ? "nowhere" : Scenario.JURISDICTIONS.get(destination)) + " in " + state;
    }
}
