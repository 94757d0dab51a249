package io.domicile.server.net;

import io.domicile.protocol.codec.Slice;
import io.domicile.transport.Connection;
import io.domicile.transport.Sections;
import org.jspecify.annotations.Nullable;

/** The shared connection of two nodes. Both send their replication lanes on it, so TCP's acknowledgements ride on data. */
final class SharedPeerConnection extends SharedConnection {
    private final int nodeId;

    SharedPeerConnection(NodeIo io, Connection connection, int nodeId) {
        super(io, connection);
        this.nodeId = nodeId;
        OutboundLink.preventLateDelivery(connection);
    }

    /** Any thread may call it. */
    int getNodeId() {
        return nodeId;
    }

    /** A full ring drops the section, so that it blocks no other shard. Raft repeats what is lost. */
    @Override
    void receiveSection(long header, Slice section) {
        io.getRings(Sections.getShardIndex(header)).inbound.tryAddSection(this, header, section);
    }

    /** The cycle of the I/O thread already joins the frames of all shards. */
    @Override
    boolean isFlushDue(long waitedNanos) {
        return true;
    }

    @Override
    public void handleClose(@Nullable Throwable cause) {
        super.handleClose(cause);
        io.removePeerConnection(this);
    }
}
