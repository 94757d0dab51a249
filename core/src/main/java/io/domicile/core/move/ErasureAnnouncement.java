package io.domicile.core.move;

import io.domicile.core.customer.Moves;
import io.domicile.core.routing.OwnedCustomer;
import io.domicile.core.runtime.Floors;
import io.domicile.core.state.Completion;
import io.domicile.core.time.LocalClock;
import io.domicile.core.time.ReplyTimer;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.BorderMessage;
import io.domicile.protocol.wire.ErasureNotice;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.Placement;
import io.domicile.storage.LogPriority;
import java.util.ArrayList;
import java.util.List;

/**
 * One leader's report of a committed erasure to the other jurisdictions, which keep the digest for a recovery of this one.
 * The erasure is done only after one of them has committed it. The report goes on until all have, since one can lose its disks.
 */
final class ErasureAnnouncement {
    /** Each region of a jurisdiction is asked twice. */
    private static final int MAX_UNANSWERED_SENDS = 2 * Topology.REGION_COUNT;

    private final LocalClock clock;
    private final Border border;
    private final List<String> pendingWitnesses;
    private int sendCount;
    private long nextSendMillis;
    private boolean isWitnessed;

    ErasureAnnouncement(LocalClock clock, Border border) {
        this.clock = clock;
        this.border = border;
        pendingWitnesses = new ArrayList<>(border.listForeignJurisdictions());
    }

    /** Returns whether all moves are finished, and only the report remains. */
    static boolean isOnlyStep(Placement placement) {
        return placement.getNeedsWitness() && placement.getMovesList().stream().allMatch(Moves::isFinished);
    }

    void receiveReply(String jurisdiction) {
        isWitnessed |= pendingWitnesses.remove(jurisdiction);
    }

    /** Lists the jurisdictions of which one must commit the digest before {@code move} is done. */
    List<String> listAwaitedWitnesses(Placement placement, Move move) {
        boolean isErasure =
                Moves.isCommitted(move) && move.getDestinationJurisdiction().isEmpty();
        return isErasure && placement.getNeedsWitness() && !isWitnessed ? pendingWitnesses : List.of();
    }

    boolean hasTimedOut() {
        return sendCount >= MAX_UNANSWERED_SENDS && clock.getNowMillis() >= nextSendMillis;
    }

    /** Takes the next step. Returns the delay until the one after it, or {@link MoveDriver#PROPOSED}. */
    long advanceAnnouncement(OwnedCustomer customer) {
        if (pendingWitnesses.isEmpty()) {
            if (!customer.admitsChange(LogPriority.ADMITTED_CHANGE)) {
                return Settlement.MAX_HOLDER_POLL_MILLIS;
            }
            Placement placement = customer.getPlacement();
            customer.propose(
                    Moves.setMoves(
                            customer.createChange(),
                            placement.toBuilder().clearNeedsWitness(),
                            placement.getMovesList()),
                    Completion.IGNORE);
            return MoveDriver.PROPOSED;
        }
        if (clock.getNowMillis() >= nextSendMillis) {
            for (String witness : pendingWitnesses) {
                border.sendControl(
                        witness,
                        customer.getDigest(),
                        customer.getDigest().getInitialHome(),
                        BorderMessage.newBuilder()
                                .setErasureNotice(ErasureNotice.newBuilder()
                                        .setIncarnation(Floors.getIncarnation(
                                                customer.getHeader().getVersion()))),
                        sendCount);
            }
            nextSendMillis = clock.getNowMillis() + ReplyTimer.computeRetryMillis(++sendCount);
        }
        return nextSendMillis - clock.getNowMillis();
    }
}
