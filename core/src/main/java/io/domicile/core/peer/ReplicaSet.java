package io.domicile.core.peer;

import io.domicile.core.raft.ReplicaDirectory;
import io.domicile.core.runtime.LocalShard;
import io.domicile.protocol.Topology;
import java.util.List;

/** The replicas of one partition according to this shard's topology, which may lag behind the groups' memberships. */
public final class ReplicaSet implements ReplicaDirectory {
    private final LocalShard localShard;
    private final Peers peers;
    private final int partition;
    private final int localId;
    private List<Topology.Replica> listed = List.of();
    private List<RemoteReplica> listedOthers = List.of();

    public ReplicaSet(LocalShard localShard, Peers peers, int partition, int localId) {
        this.localShard = localShard;
        this.peers = peers;
        this.partition = partition;
        this.localId = localId;
        refresh();
    }

    /** Returns whether a replica has left for good. Ids only rise, so an older topology never says so wrongly. */
    public static boolean hasLeft(List<Topology.Replica> listed, int replicaId) {
        return replicaId < listed.getLast().id() && listed.stream().noneMatch(replica -> replica.id() == replicaId);
    }

    public int getPartition() {
        return partition;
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

    /** Reads the shard's current topology. */
    public void refresh() {
        listed = localShard.getTopology().listReplicas(localShard.getJurisdiction(), partition);
        listedOthers = listed.stream()
                .filter(replica -> replica.nodeId() != localShard.getNodeId())
                .map(replica -> resolve(replica.id(), peers.get(replica.nodeId()), replica.region()))
                .toList();
    }
}
