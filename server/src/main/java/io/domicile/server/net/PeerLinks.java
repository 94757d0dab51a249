package io.domicile.server.net;

import io.domicile.core.host.Network.Lane;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.ConnectionKind;
import io.domicile.transport.Connection;
import io.domicile.transport.ConnectionListener;

/** A shard's links to nodes of its own jurisdiction, one per node and lane. They trust only the own authority. */
final class PeerLinks extends LinkSet {
    PeerLinks(LinkContext context, Topology topology) {
        super(
                ConnectionKind.CONNECTION_KIND_PEER,
                context,
                topology,
                context.tls().local());
    }

    void sendPeerFrame(int nodeId, Lane lane, Slice frame) {
        // The second number bounds the unacknowledged bytes.
        switch (lane) {
            case HEARTBEAT -> sendFrame(nodeId, 0, 2 << 20, frame);
            case REPLICATION -> sendFrame(nodeId, 1, 32 << 20, frame);
            case BULK -> sendFrame(nodeId, 2, 32 << 20, frame);
        }
    }

    ConnectionListener acceptPeer(Connection connection, ShardInput shard) {
        return acceptConnection(connection, shard::receivePeerFrame);
    }
}
