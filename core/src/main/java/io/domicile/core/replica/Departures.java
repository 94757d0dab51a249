package io.domicile.core.replica;

import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.peer.ReplicaSet;
import io.domicile.core.raft.Quorums;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.wire.Empty;
import io.domicile.protocol.wire.PeerMessage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Drops the replicas that have left the map. The map is no evidence that their successors still have the data, so each
 * waits until a listed replica of its own region confirms that it has all records, and that the partition serves without it.
 * The other regions cannot know that: a successor also acknowledges entries that a purge has scrubbed.
 */
public final class Departures {
    /** By then, every leader knows that the replica is not ready, and its followers have any promotion that it has begun. */
    private static final long PROMOTION_EXPIRY_MILLIS = 1_500;

    private final LocalShard localShard;
    private final LocalClock clock;
    private final Partitions partitions;
    private final ReplicaLifecycle lifecycle;
    private final Map<Partition, Long> firstQueryMillis = new HashMap<>();

    public Departures(LocalShard localShard, LocalClock clock, Partitions partitions, ReplicaLifecycle lifecycle) {
        this.localShard = localShard;
        this.clock = clock;
        this.partitions = partitions;
        this.lifecycle = lifecycle;
    }

    public void sendQueries() {
        firstQueryMillis.keySet().removeIf(partition -> !partition.equals(partitions.find(partition.getIndex())));
        for (Partition partition : partitions.getActive()) {
            if (hasLeftMap(partition)
                    && clock.getNowMillis()
                            >= firstQueryMillis.computeIfAbsent(partition, this::computeFirstQueryMillis)) {
                listConfirmingReplicas(partition)
                        .forEach(other ->
                                other.send(PeerMessage.newBuilder().setDepartureQuery(Empty.getDefaultInstance())));
            }
        }
    }

    public void receiveQuery(Partition partition, RemoteReplica from) {
        if (partition.getReplicas().findRestart() == null
                && partition.hasAllRecords()
                && partition.getGroups().stream().allMatch(group -> servesWithout(group, from.id()))) {
            from.send(PeerMessage.newBuilder().setDepartureConfirmation(Empty.getDefaultInstance()));
        }
    }

    public void receiveConfirmation(Partition partition) {
        if (hasLeftMap(partition)) {
            lifecycle.dropReplica(partition);
        }
    }

    /** A new replica on this node cannot open before the departure, so the other regions confirm if its own region cannot. */
    private List<RemoteReplica> listConfirmingReplicas(Partition partition) {
        List<RemoteReplica> others = partition.getReplicas().getListedOthers();
        List<RemoteReplica> successors = others.stream()
                .filter(other -> other.region() == localShard.getRegion())
                .toList();
        boolean blocksNewReplica = partition.getReplicas().getListed().stream()
                .anyMatch(replica -> replica.nodeId() == localShard.getNodeId());
        return blocksNewReplica && successors.stream().noneMatch(RemoteReplica::isReachable) ? others : successors;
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

    /** Only the target of a reverted move can still be promoted. Its id exceeds all listed ones of its region. */
    private long computeFirstQueryMillis(Partition partition) {
        boolean isRevertedTarget = partition.getReplicas().getListed().stream()
                .noneMatch(replica -> replica.region() == localShard.getRegion()
                        && replica.id() > partition.getReplicas().getLocalId());
        return clock.getNowMillis() + (isRevertedTarget ? PROMOTION_EXPIRY_MILLIS : 0);
    }
}
