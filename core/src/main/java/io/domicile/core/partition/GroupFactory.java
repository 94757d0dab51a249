package io.domicile.core.partition;

import io.domicile.core.peer.ReplicaSet;
import io.domicile.core.raft.DiskCapacity;
import io.domicile.core.raft.GroupIdentity;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.raft.RaftSettings;
import io.domicile.core.runtime.ShardContext;
import io.domicile.protocol.Topology.Replica;

/** Builds Raft groups on a shard's clock, write-ahead log and peers. */
public final class GroupFactory {
    private final ShardContext context;
    private final PartitionListener listener;
    private final RaftSettings raftSettings;

    public GroupFactory(ShardContext context, PartitionListener listener) {
        this.context = context;
        this.listener = listener;
        raftSettings = new RaftSettings(
                context.getSettings().supportMillis(),
                context.getSettings().chunkBytes(),
                context.getSettings().retainedLogBytes());
    }

    RaftGroup createGroup(Partition partition, int home, DiskCapacity capacity) {
        ReplicaSet replicas = partition.getReplicas();
        Replica localReplica =
                new Replica(replicas.getLocalId(), context.getIdentity().nodeId(), context.getRegion());
        // The two other regions alternate between a shard's partitions, so that a takeover splits the load.
        boolean ranksAscending = replicas.getPartition() / context.getTopology().shardCount() % 2 == 0;
        GroupIdentity groupIdentity = new GroupIdentity(replicas.getPartition(), home, localReplica, ranksAscending);
        GroupHost groupHost = new GroupHost(context, partition, home, listener);
        return new RaftGroup(
                groupIdentity,
                raftSettings,
                context.getClock(),
                new GroupStorage(groupIdentity, context.getDurability()),
                new GroupTransport(replicas, home),
                replicas,
                /* stateMachine= */ groupHost,
                /* node= */ groupHost,
                capacity,
                /* admission= */ groupHost,
                /* listener= */ groupHost);
    }
}
