package io.domicile.core.partition;

import io.domicile.core.peer.ReplicaSet;
import io.domicile.core.raft.RaftLog;
import io.domicile.core.raft.Transport;
import io.domicile.protocol.Topology.Replica;
import io.domicile.protocol.wire.Append;
import io.domicile.protocol.wire.PeerMessage;

/** Carries the messages of one Raft group over the shard's peer sessions. */
final class GroupTransport implements Transport {
    private final ReplicaSet replicas;
    private final int home;

    GroupTransport(ReplicaSet replicas, int home) {
        this.replicas = replicas;
        this.home = home;
    }

    @Override
    public void send(Replica to, PeerMessage.Builder message) {
        replicas.resolve(to).send(message.setHome(home));
    }

    @Override
    public void sendWhenDurable(Replica to, PeerMessage.Builder message) {
        replicas.resolve(to).sendWhenDurable(message.setHome(home));
    }

    @Override
    public void sendAppend(Replica to, Append.Builder header, RaftLog log, long throughIndex) {
        for (long index = header.getPreviousIndex() + 1; index <= throughIndex; index++) {
            header.addEntries(PartitionEntry.from(log.get(index)).getEncoded());
        }
        send(to, PeerMessage.newBuilder().setAppend(header));
    }

    @Override
    public long getSession(Replica replica) {
        return replicas.resolve(replica).getSession();
    }

    @Override
    public boolean isReachable(Replica replica) {
        return replicas.resolve(replica).isReachable();
    }

    @Override
    public boolean isHealthy(Replica replica) {
        return replicas.resolve(replica).peer().isHealthy();
    }

    @Override
    public long getBacklogMillis(Replica replica) {
        return replicas.resolve(replica).peer().getBacklogMillis();
    }
}
