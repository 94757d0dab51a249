package io.domicile.server.net;

import io.domicile.core.host.Network.BorderLane;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.ConnectionKind;
import io.domicile.transport.Connection;
import io.domicile.transport.ConnectionListener;
import io.domicile.transport.TlsContexts;

/** A shard's links to nodes of other jurisdictions, one per node and lane. They trust only the other authorities. */
final class BorderLinks extends LinkSet {
    private static final long MAX_UNACKNOWLEDGED_BYTES = 48 << 20;

    BorderLinks(LinkContext context, Topology topology, TlsContexts borderTls) {
        super(ConnectionKind.CONNECTION_KIND_BORDER, context, topology, borderTls);
    }

    void sendBorderFrame(int nodeId, BorderLane lane, Slice frame) {
        sendFrame(nodeId, lane.ordinal(), MAX_UNACKNOWLEDGED_BYTES, frame);
        if (lane == BorderLane.BULK) {
            // A cutover follows, and the customer's writes must not wait for handshakes.
            connectLane(nodeId, BorderLane.CUTOVER);
            connectLane(nodeId, BorderLane.CONTROL);
        }
    }

    ConnectionListener acceptBorder(Connection connection, ShardInput shard) {
        return acceptConnection(connection, shard::receiveBorderFrame);
    }

    private void connectLane(int nodeId, BorderLane lane) {
        OutboundLink link = findLink(nodeId, lane.ordinal(), MAX_UNACKNOWLEDGED_BYTES);
        if (link != null) {
            link.ensureConnected();
        }
    }
}
