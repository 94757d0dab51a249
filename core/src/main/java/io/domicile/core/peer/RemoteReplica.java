package io.domicile.core.peer;

import io.domicile.protocol.wire.PeerMessage;

/**
 * Another replica of a partition, as the replica {@code localId} addresses it. Messages name both replicas, so those of a
 * replica that has left a node cannot be taken for those of a later one there.
 */
public record RemoteReplica(int partition, int localId, int id, int region, Peer peer) {
    public void send(PeerMessage.Builder message) {
        peer.send(address(message));
    }

    public void sendBulk(PeerMessage.Builder message) {
        peer.sendBulk(address(message));
    }

    public void sendWhenDurable(PeerMessage.Builder message) {
        peer.sendWhenDurable(address(message));
    }

    public boolean isReachable() {
        return peer.isReachable();
    }

    public long getSession() {
        return peer.getSession();
    }

    private PeerMessage.Builder address(PeerMessage.Builder message) {
        return message.setPartition(partition).setFromReplicaId(localId).setToReplicaId(id);
    }
}
