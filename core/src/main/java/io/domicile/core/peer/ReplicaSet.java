package io.domicile.core.peer;

import io.domicile.core.runtime.ShardContext;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.Voter;
import java.util.List;

/** The replicas of one partition according to this shard's topology, which may lag behind the groups' memberships. */
public final class ReplicaSet {
    private final ShardContext context;
    private final Peers peers;
    private final int partition;
    private final int localId;
    private List<Topology.Replica> listed = List.of();
    private List<RemoteReplica> listedOthers = List.of();

    public ReplicaSet(ShardContext context, Peers peers, int partition, int localId) {
        this.context = context;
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

    /** Returns the listed replicas, this one included. */
    public List<Topology.Replica> getListed() {
        return listed;
    }

    public List<RemoteReplica> getListedOthers() {
        return listedOthers;
    }

    public RemoteReplica resolve(Voter voter) {
        return resolve(voter.getReplicaId(), peers.get(voter.getNodeId()), voter.getRegion());
    }

    public RemoteReplica resolve(int replicaId, Peer peer, int region) {
        return new RemoteReplica(partition, localId, replicaId, region, peer);
    }

    /** Reads the shard's current topology. */
    public void refresh() {
        listed = context.getTopology().listReplicas(context.getJurisdiction(), partition);
        listedOthers = listed.stream()
                .filter(replica -> replica.nodeId() != context.getIdentity().nodeId())
                .map(replica -> resolve(replica.id(), peers.get(replica.nodeId()), replica.region()))
                .toList();
    }
}
