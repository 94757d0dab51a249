package io.domicile.client;

import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * The status of a jurisdiction move, an erasure or a purge.
 *
 * @param destinationJurisdiction empty for an erasure
 * @param destinationHome empty for an erasure, and for a move that {@code region recover} reconstructed
 * @param waitingFor the nodes, jurisdictions or earlier moves that the move waits for
 * @param receipt present in state {@link State#DONE}
 * @param startedAtMillis 0 for a move that {@code region recover} reconstructed
 * @param finishedAtMillis 0 until the move has finished
 * @param isPurge the customer stays, so the destination is the source
 */
public record Move(
        String moveId,
        State state,
        Optional<String> destinationJurisdiction,
        Optional<String> destinationHome,
        List<String> waitingFor,
        Optional<SignedReceipt> receipt,
        long startedAtMillis,
        long finishedAtMillis,
        boolean isPurge) {

    public Move(
            String moveId,
            State state,
            Optional<String> destinationJurisdiction,
            Optional<String> destinationHome,
            List<String> waitingFor,
            Optional<SignedReceipt> receipt,
            long startedAtMillis,
            long finishedAtMillis) {
        this(
                moveId,
                state,
                destinationJurisdiction,
                destinationHome,
                waitingFor,
                receipt,
                startedAtMillis,
                finishedAtMillis,
                false);
    }
    /** The phase of a move. */
    public enum State {
        COPYING,
        CUTTING_OVER,
        ERASING,
        DONE,
        ABORTING,
        ABORTED;

        public boolean isFinished() {
            return this == DONE || this == ABORTED;
        }

        /** Returns the name that the HTTP API and the command line use, such as {@code cutting_over}. */
        public String getStateName() {
            return name().toLowerCase(Locale.ROOT);
        }
    }
}
