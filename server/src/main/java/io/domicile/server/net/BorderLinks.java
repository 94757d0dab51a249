package io.domicile.server.net;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.ConnectionKind;
import io.domicile.transport.Connection;
import io.domicile.transport.ConnectionListener;
import io.domicile.transport.TlsContexts;

/** A shard's links to nodes of other jurisdictions, one per node. They trust only the other authorities. */
final class BorderLinks extends LinkSet {
    private static final long MAX_UNACKNOWLEDGED_BYTES = 16 << 20;

    BorderLinks(LinkContext context, Topology topology, TlsContexts borderTls) {
        super(ConnectionKind.CONNECTION_KIND_BORDER, context, topology, borderTls);
    }

    void sendBorderFrame(int nodeId, ByteString frame) {
        sendFrame(nodeId, 0, MAX_UNACKNOWLEDGED_BYTES, frame);
    }

    ConnectionListener acceptBorder(Connection connection, ShardInput shard) {
        return acceptConnection(connection, shard::receiveBorderFrame);
    }
}
