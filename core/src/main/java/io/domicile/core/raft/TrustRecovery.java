package io.domicile.core.raft;

import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Topology.Replica;
import io.domicile.protocol.wire.AppendOrBuilder;
import io.domicile.protocol.wire.Empty;
import io.domicile.protocol.wire.Membership;
import io.domicile.protocol.wire.PeerMessage;
import io.domicile.protocol.wire.TermReply;
import io.domicile.protocol.wire.Trust;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Gives the right to vote to a replica that is new, or whose disk is empty, old or damaged.
 *
 * <p>Every vote and acknowledgement that it forgot involved another voter, so their terms bound the terms in which it
 * acted. It adopts the highest one without a free vote, then copies the log of a leader of at least that term up to the
 * leader's end. That log holds every entry that was committed with this replica's help.
 *
 * <p>That argument fails if a voter of another region has forgotten too. Its answer counts only on an operator's command.
 *
 * <p>An unverified replica needs no terms. Every running leader was elected without it, or by all voters.
 */
final class TrustRecovery {
    private static final long QUERY_INTERVAL_MILLIS = 100;

    private final GroupIdentity identity;
    private final LocalClock clock;
    private final PersistentState state;
    private final Members members;
    private final Transport transport;
    private final StateMachine stateMachine;
    private final LocalNode node;
    private final RoleTransitions transitions;
    private final RaftListener listener;
    private final Set<Integer> answeredReplicas = new HashSet<>();

    /** The reported memberships with the highest version. A discarded one can have the version of a committed one. */
    private final Set<Membership> newestMemberships = new LinkedHashSet<>();

    /** By replica id, the membership in the last answer that it gave as trusted. */
    private final Map<Integer, Membership> trustedMemberships = new HashMap<>();

    private boolean termsKnown;
    private long nextQueryMillis;
    private long targetTerm;
    private long targetIndex;

    /** The store may lack the effect of the entries up to here, until a merge has restored it. */
    private long missingIndex;

    TrustRecovery(
            GroupIdentity identity,
            LocalClock clock,
            PersistentState state,
            Members members,
            Transport transport,
            StateMachine stateMachine,
            LocalNode node,
            RoleTransitions transitions,
            RaftListener listener) {
        this.identity = identity;
        this.clock = clock;
        this.state = state;
        this.members = members;
        this.transport = transport;
        this.stateMachine = stateMachine;
        this.node = node;
        this.transitions = transitions;
        this.listener = listener;
    }

    void reset() {
        answeredReplicas.clear();
        trustedMemberships.clear();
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
        if (state.isRecovering() && !areTermsBounded() && clock.getNowMillis() >= nextQueryMillis) {
            nextQueryMillis = clock.getNowMillis() + QUERY_INTERVAL_MILLIS;
            Set<Replica> targets = new LinkedHashSet<>(members.listRemoteReplicas());
            newestMemberships.forEach(membership -> targets.addAll(members.listOtherVoters(membership)));
            targets.forEach(replica ->
                    transport.send(replica, PeerMessage.newBuilder().setTermQuery(Empty.getDefaultInstance())));
        }
    }

    void receiveTermQuery(Replica from) {
        TermReply.Builder reply = TermReply.newBuilder()
                .setTerm(state.getTerm())
                .setMembership(state.getMembership())
                .setRecovering(state.isRecovering())
                .setCommanded(node.isRecoveryCommanded());
        // The answer lets the sender's disk vote, so a crash must not make this replica forget which disk that is.
        transport.sendWhenDurable(from, PeerMessage.newBuilder().setTermReply(reply));
    }

    void receiveTermReply(Replica from, TermReply reply) {
        if (!state.isRecovering() || termsKnown) {
            return;
        }
        observeMembership(state.getMembership());
        observeMembership(reply.getMembership());
        boolean counts = !reply.getRecovering()
                || from.region() == identity.getRegion()
                || (reply.getCommanded() && node.isRecoveryCommanded());
        if (counts && !answeredReplicas.contains(from.id())) {
            answeredReplicas.add(from.id());
            transitions.observeTerm(reply.getTerm());
            if (state.getVotedReplicaId() == PersistentState.NO_VOTE) {
                state.forfeitVote();
            }
        }
        if (!reply.getRecovering()) {
            trustedMemberships.put(from.id(), reply.getMembership());
        }
        termsKnown = (!newestMemberships.isEmpty() && newestMemberships.stream().allMatch(this::hasEnoughAnswers))
                || trustedMemberships.values().stream().anyMatch(this::isConfirmedByVoters)
                || hasAllParticipantAnswers();
    }

    /** Returns whether this replica may process {@code append}, whose term is its own. */
    boolean mayAppend(Replica leader, AppendOrBuilder append) {
        if (areTermsBounded() && awaitsMerge()) {
            stateMachine.requestMerge(leader);
        }
        if (state.isRecovering() && areTermsBounded() && targetTerm != append.getTerm()) {
            targetTerm = append.getTerm();
            targetIndex = append.getLastIndex();
        }
        return !state.isRecovering() || areTermsBounded();
    }

    /** The leader repeats its append until it gets a trusted acknowledgement. */
    void observeMatch(long matchIndex, long leaderCommitIndex) {
        if (state.isRecovering()
                && matchIndex >= targetIndex
                && !awaitsMerge()
                && (isRestarting() || !stateMachine.lacksContents(leaderCommitIndex))) {
            restoreTrust();
        }
    }

    /** Returns whether an operator restarts the group. Its gaps may then close only by later entries, which need a quorum. */
    boolean isRestarting() {
        GroupRestart restart = members.findRestart();
        return state.getLog().isReconciling() || (restart != null && restart.isUnfinished(state.getMembership()));
    }

    void restoreTrust() {
        // A vote that it gave while recovering may repeat a forgotten one, so it must not be given again as trusted.
        state.forfeitVote();
        state.setTrust(Trust.TRUST_FULL);
        missingIndex = 0;
        listener.countEvent(RaftEvent.TRUST_RECOVERED);
    }

    private boolean areTermsBounded() {
        return termsKnown || state.isUnverified();
    }

    /**
     * A voter must hear from all the others. A learner needs only a quorum, so that one lost region cannot stop it: any
     * quorum that it helped to form as an incoming voter included two of these voters, and one of them has answered.
     */
    private boolean hasEnoughAnswers(Membership membership) {
        return Quorums.isVoter(membership, identity.getReplicaId())
                ? members.listOtherVoters(membership).stream().allMatch(voter -> answeredReplicas.contains(voter.id()))
                : Quorums.computeQuorumValue(membership, id -> answeredReplicas.contains(id) ? 1 : 0) == 1;
    }

    /**
     * Returns whether all other voters of {@code candidate} are trusted and have no later membership. A later one is then
     * uncommitted, so each of its quorums has included one of them, and its incoming voter need not answer.
     */
    private boolean isConfirmedByVoters(Membership candidate) {
        return candidate.getVersion() > 0
                && members.listOtherVoters(candidate).stream()
                        .map(voter -> trustedMemberships.get(voter.id()))
                        .allMatch(reported -> reported != null
                                && (reported.getVersion() < candidate.getVersion() || reported.equals(candidate)));
    }

    private void observeMembership(Membership membership) {
        newestMemberships.removeIf(known -> known.getVersion() < membership.getVersion());
        if (membership.getVersion() > 0
                && newestMemberships.stream().allMatch(known -> known.getVersion() == membership.getVersion())) {
            newestMemberships.add(membership);
        }
    }

    /** The voters that take no part in a restart no longer exist. */
    private boolean hasAllParticipantAnswers() {
        GroupRestart restart = members.findRestart();
        return restart != null
                && node.isRecoveryCommanded()
                && restart.participants().stream()
                        .allMatch(each -> each.id() == identity.getReplicaId() || answeredReplicas.contains(each.id()));
    }
}
