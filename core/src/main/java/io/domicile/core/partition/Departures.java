package io.domicile.core.partition;

import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.peer.ReplicaSet;
import io.domicile.core.raft.Quorums;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.runtime.LocalShard;
import io.domicile.protocol.wire.Empty;
import io.domicile.protocol.wire.PeerMessage;

/**
 * Drops the replicas that have left the map. The map is no evidence that their successors still have the data, so each
 * waits until a listed replica confirms that the partition serves without it.
 */
public final class Departures {
    private final LocalShard localShard;
    private final Partitions partitions;
    private final ReplicaLifecycle lifecycle;

    public Departures(LocalShard localShard, Partitions partitions, ReplicaLifecycle lifecycle) {
        this.localShard = localShard;
        this.partitions = partitions;
        this.lifecycle = lifecycle;
    }

    public void sendQueries() {
        for (Partition partition : partitions.getAll()) {
            if (hasLeftMap(partition)) {
                partition
                        .getReplicas()
                        .getListedOthers()
                        .forEach(other ->
                                other.send(PeerMessage.newBuilder().setDepartureQuery(Empty.getDefaultInstance())));
            }
        }
    }

    public void receiveQuery(Partition partition, RemoteReplica from) {
        if (partition.getReplicas().findRestart() == null
                && partition.getGroups().stream().allMatch(group -> servesWithout(group, from.id()))) {
            from.send(PeerMessage.newBuilder().setDepartureConfirmation(Empty.getDefaultInstance()));
        }
    }

    public void receiveConfirmation(Partition partition) {
        if (hasLeftMap(partition)) {
            lifecycle.dropReplica(partition);
        }
    }

    private static boolean servesWithout(RaftGroup group, int replicaId) {
        return group.isServing()
                && !Quorums.isVoter(group.getMembership(), replicaId)
                && !Quorums.isVoter(group.getCommittedMembership(), replicaId);
    }

    private boolean hasLeftMap(Partition partition) {
        return ReplicaSet.hasLeftMap(
                localShard, partition.getIndex(), partition.getReplicas().getLocalId());
    }
}
