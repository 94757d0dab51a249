package io.domicile.core.move;

import io.domicile.core.customer.Moves;
import io.domicile.core.partition.Completion;
import io.domicile.core.partition.OwnedCustomer;
import io.domicile.core.time.LocalClock;
import io.domicile.core.time.ReplyTimer;
import io.domicile.protocol.wire.BorderMessage;
import io.domicile.protocol.wire.ErasureNotice;
import io.domicile.protocol.wire.Placement;
import java.util.List;

/**
 * One leader's report of a committed erasure to the other jurisdictions, which keep the digest for a recovery of this one.
 * It ends when one of them has committed it. The erasure never waits for it, so it needs no other jurisdiction.
 */
final class ErasureAnnouncement {
    private final LocalClock clock;
    private final Border border;
    private int sendCount;
    private long nextSendMillis;
    private boolean isWitnessed;

    ErasureAnnouncement(LocalClock clock, Border border) {
        this.clock = clock;
        this.border = border;
    }

    void receiveReply() {
        isWitnessed = true;
    }

    /** Takes the next step. Returns the delay until the one after it, or {@link MoveDriver#PROPOSED}. */
    long advanceAnnouncement(OwnedCustomer customer) {
        List<String> witnesses = border.listForeignJurisdictions();
        if (isWitnessed || witnesses.isEmpty()) {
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
            for (String witness : witnesses) {
                border.sendControl(
                        witness,
                        customer.getDigest(),
                        customer.getDigest().getInitialHome(),
                        BorderMessage.newBuilder().setErasureNotice(ErasureNotice.getDefaultInstance()),
                        sendCount);
            }
            nextSendMillis = clock.getNowMillis() + ReplyTimer.computeRetryMillis(++sendCount);
        }
        return nextSendMillis - clock.getNowMillis();
    }
}
