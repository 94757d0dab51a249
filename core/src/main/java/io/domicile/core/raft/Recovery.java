package io.domicile.core.raft;

import io.domicile.core.peer.Peer;
import io.domicile.core.runtime.Counter;
import io.domicile.protocol.wire.Append;
import io.domicile.protocol.wire.Empty;
import io.domicile.protocol.wire.TermReply;
import io.domicile.protocol.wire.Trust;
import java.util.BitSet;

/**
 * Restores the right to vote of a replica whose disk is empty, old or damaged.
 *
 * <p>Every vote and acknowledgement that it forgot involved one of its two peers, so their terms bound the terms in
 * which it acted. It adopts the higher one without a free vote, then copies the log of a leader of at least that term
 * up to the leader's end. That log holds every entry that was committed with this replica's help.
 */
final class Recovery {
    private static final long QUERY_INTERVAL_MILLIS = 100;

    private final RaftGroup group;
    private final BitSet answeredRegions = new BitSet();
    private long nextQueryMillis;
    private long targetTerm;
    private long targetIndex;

    Recovery(RaftGroup group) {
        this.group = group;
    }

    void reset() {
        answeredRegions.clear();
        targetTerm = 0;
    }

    void tick() {
        if (group.isRecovering() && group.context.getNowMillis() >= nextQueryMillis) {
            nextQueryMillis = group.context.getNowMillis() + QUERY_INTERVAL_MILLIS;
            for (Peer peer : group.peers) {
                if (!answeredRegions.get(peer.getRegion())) {
                    peer.send(group.createMessage().setTermQuery(Empty.getDefaultInstance()));
                }
            }
        }
    }

    void receiveTermQuery(Peer from) {
        from.send(group.createMessage().setTermReply(TermReply.newBuilder().setTerm(group.state.getTerm())));
    }

    void receiveTermReply(Peer from, TermReply reply) {
        if (group.isRecovering() && !answeredRegions.get(from.getRegion())) {
            answeredRegions.set(from.getRegion());
            group.observeTerm(reply.getTerm());
            if (group.state.getVotedRegion() == PersistentState.NO_REGION) {
                group.state.setTermAndVote(group.state.getTerm(), group.context.getRegion());
            }
        }
    }

    /** Returns whether this replica may process {@code append}, whose term is its own. */
    boolean mayAppend(Append append) {
        if (!group.isRecovering()) {
            return true;
        }
        if (answeredRegions.cardinality() < group.peers.size()) {
            return false;
        }
        if (targetTerm != append.getTerm()) {
            targetTerm = append.getTerm();
            targetIndex = append.getLastIndex();
        }
        return true;
    }

    void observeMatch(long matchIndex) {
        if (group.isRecovering() && matchIndex >= targetIndex) {
            finish();
        }
    }

    void finish() {
        // A vote that it gave while recovering may repeat a forgotten one, so it must not be given again as trusted.
        group.state.setTermAndVote(group.state.getTerm(), group.context.getRegion());
        group.state.setTrust(Trust.TRUST_FULL);
        group.context.count(Counter.GROUPS_RECOVERED);
    }
}
