package io.domicile.core.peer;

import io.domicile.core.raft.GroupRestart;
import io.domicile.core.raft.Quorums;
import io.domicile.core.raft.ReplicaDirectory;
import io.domicile.core.runtime.Incarnations;
import io.domicile.core.runtime.LocalShard;
import io.domicile.protocol.MapRanges;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.Membership;
import io.domicile.protocol.wire.RecoveryPlan;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The replicas of one partition according to this shard's topology, which may lag behind the groups' memberships. */
public final class ReplicaSet implements ReplicaDirectory {
    private final LocalShard localShard;
    private final Peers peers;
    private final Incarnations incarnations;
    private final int partition;
    private final int localId;
    private List<Topology.Replica> listed = List.of();
    private List<RemoteReplica> listedOthers = List.of();
    private @Nullable GroupRestart restart;
    private Runnable refreshListener = () -> {};

    public ReplicaSet(LocalShard localShard, Peers peers, Incarnations incarnations, int partition, int localId) {
        this.incarnations = incarnations;
        this.localShard = localShard;
        this.peers = peers;
        this.partition = partition;
        this.localId = localId;
        refresh();
    }

    /** Returns whether a replica has left for good. Ids only rise, so an older topology says so wrongly only of an id that a release before 0.3.0 issued, and that exceeds all listed ones. */
    public static boolean hasLeftMap(LocalShard localShard, int partition, int replicaId) {
        List<Topology.Replica> assigned =
                localShard.getTopology().listReplicas(localShard.getJurisdiction(), partition);
        return replicaId < Math.max(assigned.getLast().id(), MapRanges.getFirstReplicaId(localShard.getJurisdiction()))
                && assigned.stream().noneMatch(replica -> replica.id() == replicaId);
    }

    /** Returns whether a replica has left the map, and takes no part in a restart. */
    @Override
    public boolean hasLeft(int replicaId) {
        return listed.stream().noneMatch(replica -> replica.id() == replicaId)
                && hasLeftMap(localShard, partition, replicaId);
    }

    @Override
    public @Nullable GroupRestart findRestart() {
        return restart;
    }

    public int getPartition() {
        return partition;
    }

    /** Returns whether this replica and the healthy voters of {@code membership} need no vote of {@code excluded}. */
    public boolean hasQuorumWithout(RemoteReplica excluded, Membership membership) {
        if (membership.getVotersCount() == 0) {
            // An empty replica knows no voters yet.
            return hasHealthyReplica(replicaId -> replicaId != excluded.id());
        }
        IntPredicate isAvailable = voterId -> voterId == localId
                || (voterId != excluded.id() && hasHealthyReplica(replicaId -> replicaId == voterId));
        return Quorums.computeQuorumValue(membership, voterId -> isAvailable.test(voterId) ? 1 : 0) == 1;
    }

    private boolean hasHealthyReplica(IntPredicate idFilter) {
        for (RemoteReplica other : getListedOthers()) {
            if (idFilter.test(other.id()) && other.peer().isHealthy()) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether replication waits on the link to the region of {@code target}, which no quorum needs. */
    public boolean mustPauseCatchUp(RemoteReplica target, Membership membership) {
        for (RemoteReplica other : getListedOthers()) {
            if (other.peer().getRegion() == target.peer().getRegion()
                    && other.peer().hasReplicationBacklog()) {
                return hasQuorumWithout(target, membership);
            }
        }
        return false;
    }

    public int getLocalId() {
        return localId;
    }

    @Override
    public List<Topology.Replica> getListed() {
        return listed;
    }

    @Override
    public String getRegionName(int region) {
        return localShard.getJurisdiction().regions().get(region).name();
    }

    public List<RemoteReplica> getListedOthers() {
        return listedOthers;
    }

    /** Returns the link to {@code replica}. It allocates only for a replica that the topology does not list. */
    public RemoteReplica resolve(Topology.Replica replica) {
        for (int index = 0; index < listedOthers.size(); index++) {
            RemoteReplica other = listedOthers.get(index);
            if (other.id() == replica.id() && other.peer().getNodeId() == replica.nodeId()) {
                return other;
            }
        }
        return resolve(replica.id(), peers.get(replica.nodeId()), replica.region());
    }

    /** Returns the address of a replica on {@code peer}. It allocates only for one that the topology does not list. */
    public Topology.Replica describeReplica(int replicaId, Peer peer) {
        for (int index = 0; index < listed.size(); index++) {
            Topology.Replica replica = listed.get(index);
            if (replica.id() == replicaId && replica.nodeId() == peer.getNodeId()) {
                return replica;
            }
        }
        return peer.describeReplica(replicaId);
    }

    public RemoteReplica resolve(int replicaId, Peer peer, int region) {
        return new RemoteReplica(partition, localId, replicaId, region, peer);
    }

    public void setRefreshListener(Runnable listener) {
        refreshListener = listener;
    }

    /** Reads the shard's current topology and recovery plan. */
    public void refresh() {
        listed = localShard.getTopology().listReplicas(localShard.getJurisdiction(), partition);
        RecoveryPlan plan = incarnations.findPlan(partition);
        restart = plan == null ? null : createRestart(plan);
        if (restart != null) {
            listed = Stream.concat(listed.stream(), restart.participants().stream())
                    .distinct()
                    .sorted(Comparator.comparingInt(Topology.Replica::id))
                    .toList();
        }
        listedOthers = listed.stream()
                .filter(replica -> replica.nodeId() != localShard.getNodeId())
                .map(replica -> resolve(replica.id(), peers.get(replica.nodeId()), replica.region()))
                .toList();
        refreshListener.run();
    }

    private GroupRestart createRestart(RecoveryPlan plan) {
        return new GroupRestart(
                Membership.newBuilder()
                        .setVersion(MapRanges.getFirstVersion(incarnations.getCurrent()))
                        .addAllVoters(plan.getVotersList())
                        .build(),
                plan.getParticipantsList().stream()
                        .map(each -> new Topology.Replica(each.getReplicaId(), each.getNodeId(), each.getRegion()))
                        .toList(),
                plan.getHoldersList());
    }
}
