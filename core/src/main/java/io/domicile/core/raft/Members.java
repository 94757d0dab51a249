package io.domicile.core.raft;

import io.domicile.protocol.Topology.Replica;
import io.domicile.protocol.wire.Membership;
import io.domicile.protocol.wire.Voter;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The replicas of a group: the voters of the membership in force, and those that only the directory lists. */
final class Members {
    private final Replica localReplica;
    private final PersistentState state;
    private final ReplicaDirectory directory;

    /** The inputs from which the two lists below were computed. Both are immutable, and rarely replaced. */
    private Membership cachedMembership = Membership.getDefaultInstance();

    private List<Replica> cachedListed = List.of();
    private List<Replica> otherVoters = List.of();
    private List<Replica> remoteReplicas = List.of();

    Members(Replica localReplica, PersistentState state, ReplicaDirectory directory) {
        this.localReplica = localReplica;
        this.state = state;
        this.directory = directory;
    }

    boolean isLocalVoter() {
        return Quorums.isVoter(state.getMembership(), localReplica.id());
    }

    boolean isLocalListed() {
        return directory.getListed().contains(localReplica);
    }

    /** Returns whether this replica is a listed voter, the directory lists only voters, and none is being replaced. */
    boolean isStable() {
        return isLocalVoter()
                && isLocalListed()
                && !state.getMembership().hasIncoming()
                && findRestart() == null
                && listRemoteReplicas().size() == listOtherVoters().size();
    }

    @Nullable
    GroupRestart findRestart() {
        return directory.findRestart();
    }

    /** Lists the replicas on other nodes: voters, learners and those that are leaving. */
    List<Replica> listRemoteReplicas() {
        refreshLists();
        return remoteReplicas;
    }

    List<Replica> listOtherVoters() {
        refreshLists();
        return otherVoters;
    }

    List<Replica> listOtherVoters(Membership membership) {
        return Quorums.listVoters(membership).stream()
                .filter(voter -> voter.getNodeId() != localReplica.nodeId())
                .map(voter -> new Replica(voter.getReplicaId(), voter.getNodeId(), voter.getRegion()))
                .toList();
    }

    /**
     * Returns whether {@code learner} should become the voter of its region in place of {@code voter}. That is the newest
     * listed replica. If it is on the node of {@code voter}, it cannot open before that has been replaced, by any other.
     */
    boolean isSuccessor(Replica learner, Voter voter) {
        int voterId = voter.getReplicaId();
        return learner.id() != voterId
                && (learner.id() > voterId || directory.hasLeft(voterId))
                && directory.getListed().stream()
                        .filter(other -> other.region() == learner.region())
                        .max(Comparator.comparingInt(Replica::id))
                        .filter(newest -> newest.id() > learner.id() && newest.nodeId() != voter.getNodeId())
                        .isEmpty();
    }

    private void refreshLists() {
        List<Replica> listed = directory.getListed();
        if (!state.getMembership().equals(cachedMembership) || !listed.equals(cachedListed)) {
            otherVoters = listOtherVoters(state.getMembership());
            Set<Replica> others = new LinkedHashSet<>(listed);
            others.removeIf(replica -> replica.nodeId() == localReplica.nodeId());
            others.addAll(otherVoters);
            remoteReplicas = List.copyOf(others);
        }
        cachedMembership = state.getMembership();
        cachedListed = listed;
    }
}
