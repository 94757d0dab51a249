package io.domicile.core.raft;

import io.domicile.protocol.Topology.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A leader's replicators, one for each remote replica, and the values that they determine together. */
final class ReplicatorSet {
    /** Creates the replicator for one session with {@code replica}. */
    interface ReplicatorFactory {
        Replicator createReplicator(Replica replica, boolean probing);
    }

    private final ReplicatorFactory factory;
    private final List<Replicator> replicators = new ArrayList<>();

    /** The first replicators assume that the logs match, which saves a round trip after most elections. */
    ReplicatorSet(List<Replica> replicas, ReplicatorFactory factory) {

        this.factory = factory;
        replicas.forEach(replica -> replicators.add(factory.createReplicator(replica, false)));
    }

    List<Replicator> getAll() {
        return replicators;
    }

    @Nullable
    Replicator findReplicator(int replicaId) {
        for (int index = 0; index < replicators.size(); index++) {
            Replicator replicator = replicators.get(index);
            if (replicator.getReplica().id() == replicaId) {
                return replicator;
            }
        }
        return null;
    }

    /** Starts and stops replication, so that it covers exactly {@code replicas}. */
    void updateReplicas(List<Replica> replicas) {
        closeBacklogs(replica -> !replicas.contains(replica));
        replicators.removeIf(replicator -> !replicas.contains(replicator.getReplica()));
        replicas.stream()
                .filter(replica -> findReplicator(replica.id()) == null)
                .forEach(replica -> replicators.add(factory.createReplicator(replica, true)));
    }

    void resetSession(int nodeId) {
        closeBacklogs(replica -> replica.nodeId() == nodeId);
        replicators.replaceAll(replicator -> replicator.getReplica().nodeId() == nodeId
                ? factory.createReplicator(replicator.getReplica(), true)
                : replicator);
    }

    private void closeBacklogs(Predicate<Replica> isSelected) {
        for (Replicator replicator : replicators) {
            if (isSelected.test(replicator.getReplica())) {
                replicator.closeBacklog();
            }
        }
    }

    boolean hasUnsentEntries() {
        for (int index = 0; index < replicators.size(); index++) {
            if (replicators.get(index).hasUnsentEntries()) {
                return true;
            }
        }
        return false;
    }

    boolean hasLaggingFollower() {
        for (int index = 0; index < replicators.size(); index++) {
            if (!replicators.get(index).isStreaming() || replicators.get(index).isLagging()) {
                return true;
            }
        }
        return false;
    }

    void flushAll(boolean announceCommit, boolean batchesAppends) {
        for (int index = 0; index < replicators.size(); index++) {
            replicators.get(index).setBatchesAppends(batchesAppends);
            replicators.get(index).flush(announceCommit);
        }
    }

    /** Returns whether {@link #sendBacklogSlices} may send anything. */
    boolean updatePacing(boolean pacesBacklog) {
        boolean isAnyPaced = false;
        for (Replicator replicator : replicators) {
            isAnyPaced |= replicator.updatePacing(pacesBacklog);
        }
        return isAnyPaced;
    }

    /** Returns whether it has sent anything. */
    boolean sendBacklogSlices() {
        boolean hasSent = false;
        for (Replicator replicator : replicators) {
            hasSent |= replicator.sendBacklogSlice();
        }
        return hasSent;
    }

    /** Returns the highest index, up to {@code lastIndex}, that every follower has. */
    long getReplicatedIndex(long lastIndex) {
        long index = lastIndex;
        for (Replicator replicator : replicators) {
            index = Math.min(index, replicator.getMatchIndex());
        }
        return index;
    }

    /** Returns the highest {@code followerValue}, or 0. */
    long computeMaximum(ToLongFunction<Replicator> followerValue) {
        long maximum = 0;
        for (Replicator replicator : replicators) {
            maximum = Math.max(maximum, followerValue.applyAsLong(replicator));
        }
        return maximum;
    }
}
