package io.domicile.core.raft;

import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.runtime.Counter;
import io.domicile.protocol.wire.Append;
import io.domicile.protocol.wire.Empty;
import io.domicile.protocol.wire.Membership;
import io.domicile.protocol.wire.TermReply;
import io.domicile.protocol.wire.Trust;
import io.domicile.protocol.wire.Voter;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Gives the right to vote to a replica that is new, or whose disk is empty, old or damaged.
 *
 * <p>Every vote and acknowledgement that it forgot involved another voter, so their terms bound the terms in which it
 * acted. It adopts the highest one without a free vote, then copies the log of a leader of at least that term up to the
 * leader's end. That log holds every entry that was committed with this replica's help.
 *
 * <p>That argument fails if a voter of another region has forgotten too. Its answer counts only on an operator's order.
 */
final class Recovery {
    private static final long QUERY_INTERVAL_MILLIS = 100;

    private final RaftGroup group;
    private final BitSet answeredReplicas = new BitSet();

    /** The newest membership that any replica has reported. */
    private Membership membership = Membership.getDefaultInstance();

    private boolean termsKnown;
    private long nextQueryMillis;
    private long targetTerm;
    private long targetIndex;

    /** The store may lack the effect of the entries up to here, until a merge has restored it. */
    private long missingIndex;

    Recovery(RaftGroup group) {
        this.group = group;
    }

    void reset() {
        answeredReplicas.clear();
        termsKnown = false;
        targetTerm = 0;
    }

    void requireMerge(long index) {
        missingIndex = index;
    }

    /** Notes that the store durably holds the effect of all entries up to {@code index}. */
    void observeMerge(long index) {
        missingIndex = index >= missingIndex ? 0 : missingIndex;
    }

    boolean awaitsMerge() {
        return missingIndex > 0;
    }

    void tick() {
        if (group.isRecovering() && !termsKnown && group.context.getNowMillis() >= nextQueryMillis) {
            nextQueryMillis = group.context.getNowMillis() + QUERY_INTERVAL_MILLIS;
            Set<RemoteReplica> targets = new LinkedHashSet<>(group.listRemoteReplicas());
            listOtherVoters().forEach(voter -> targets.add(group.replicas.resolve(voter)));
            targets.forEach(replica -> replica.send(group.createMessage().setTermQuery(Empty.getDefaultInstance())));
        }
    }

    void receiveTermQuery(RemoteReplica from) {
        TermReply.Builder reply = TermReply.newBuilder()
                .setTerm(group.state.getTerm())
                .setMembership(group.state.getMembership())
                .setRecovering(group.isRecovering())
                .setOrdered(group.stateMachine.isRecoveryOrdered());
        from.send(group.createMessage().setTermReply(reply));
    }

    void receiveTermReply(RemoteReplica from, TermReply reply) {
        if (!group.isRecovering() || termsKnown) {
            return;
        }
        for (Membership known : List.of(group.state.getMembership(), reply.getMembership())) {
            membership = known.getVersion() > membership.getVersion() ? known : membership;
        }
        boolean counts = !reply.getRecovering()
                || from.region() == group.context.getRegion()
                || (reply.getOrdered() && group.stateMachine.isRecoveryOrdered());
        if (counts && !answeredReplicas.get(from.id())) {
            answeredReplicas.set(from.id());
            group.observeTerm(reply.getTerm());
            if (group.state.getVotedReplicaId() == PersistentState.NO_VOTE) {
                giveUpVote();
            }
        }
        termsKnown = membership.getVersion() > 0 && hasEnoughAnswers();
    }

    /** Returns whether this replica may process {@code append}, whose term is its own. */
    boolean mayAppend(RemoteReplica leader, Append append) {
        if (termsKnown && awaitsMerge()) {
            group.stateMachine.requestMerge(leader);
        }
        if (group.isRecovering() && termsKnown && targetTerm != append.getTerm()) {
            targetTerm = append.getTerm();
            targetIndex = append.getLastIndex();
        }
        return !group.isRecovering() || termsKnown;
    }

    void observeMatch(long matchIndex) {
        if (group.isRecovering() && matchIndex >= targetIndex && !awaitsMerge()) {
            finish();
        }
    }

    void finish() {
        // A vote that it gave while recovering may repeat a forgotten one, so it must not be given again as trusted.
        giveUpVote();
        group.state.setTrust(Trust.TRUST_FULL);
        missingIndex = 0;
        group.context.count(Counter.GROUPS_RECOVERED);
    }

    private void giveUpVote() {
        group.state.setTermAndVote(group.state.getTerm(), group.getReplicaId());
    }

    /**
     * A voter must hear from all the others. A learner needs only a quorum, so that one lost region cannot stop it: any
     * quorum that it helped to form as an incoming voter included two of these voters, and one of them has answered.
     */
    private boolean hasEnoughAnswers() {
        return Quorums.isVoter(membership, group.getReplicaId())
                ? listOtherVoters().stream().allMatch(voter -> answeredReplicas.get(voter.getReplicaId()))
                : Quorums.computeQuorumValue(membership, id -> answeredReplicas.get(id) ? 1 : 0) == 1;
    }

    private List<Voter> listOtherVoters() {
        return Quorums.listVoters(membership).stream()
                .filter(other ->
                        other.getNodeId() != group.context.getIdentity().nodeId())
                .toList();
    }
}
