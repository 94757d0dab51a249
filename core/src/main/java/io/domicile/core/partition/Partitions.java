package io.domicile.core.partition;

import io.domicile.core.peer.Peer;
import io.domicile.core.peer.Session;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.runtime.ShardContext;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Topology;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The partitions of one shard, with their groups and peers. */
public final class Partitions {
    private final Topology topology;
    private final @Nullable Partition[] partitionsByIndex;
    private final List<Partition> partitions = new ArrayList<>();
    private final List<RaftGroup> groups = new ArrayList<>();
    private final Map<Integer, Peer> peersByNodeId = new LinkedHashMap<>();

    public Partitions(
            ShardContext context, Session session, Customers customers, WaitList waitList, PartitionListener listener) {
        topology = context.getTopology();
        partitionsByIndex = new Partition[topology.partitionCount()];
        for (int index : topology.listPartitions(context.getIdentity().nodeId())) {
            if (topology.getShard(index) == context.getIdentity().shardIndex()) {
                Partition partition = new Partition(
                        context, index, createPeers(context, session, index), customers, waitList, listener);
                partitionsByIndex[index] = partition;
                partitions.add(partition);
                groups.addAll(partition.getGroups());
            }
        }
    }

    public List<Partition> getAll() {
        return partitions;
    }

    public List<RaftGroup> getGroups() {
        return groups;
    }

    public Collection<Peer> getPeers() {
        return peersByNodeId.values();
    }

    public @Nullable Peer findPeer(int nodeId) {
        return peersByNodeId.get(nodeId);
    }

    public @Nullable Partition find(int index) {
        return index >= 0 && index < partitionsByIndex.length ? partitionsByIndex[index] : null;
    }

    public boolean contains(Digest digest) {
        return find(topology.getPartition(digest)) != null;
    }

    public Partition get(Digest digest) {
        Partition partition = find(topology.getPartition(digest));
        if (partition == null) {
            throw new IllegalStateException("digest " + digest + " belongs to another shard");
        }
        return partition;
    }

    private List<Peer> createPeers(ShardContext context, Session session, int partition) {
        List<Peer> peers = new ArrayList<>();
        for (int region = 0; region < Topology.REGION_COUNT; region++) {
            if (region != context.getRegion()) {
                int nodeId = topology.getReplica(context.getJurisdiction(), partition, region)
                        .id();
                int peerRegion = region;
                peers.add(peersByNodeId.computeIfAbsent(nodeId, id -> new Peer(context, session, id, peerRegion)));
            }
        }
        return peers;
    }
}
