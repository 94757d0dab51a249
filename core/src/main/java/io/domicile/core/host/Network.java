package io.domicile.core.host;

import com.google.protobuf.ByteString;

/**
 * Sends frames to the shard of the same index on another node. Calls never block. A frame may be lost, repeated or
 * reordered, but the host discards one that it could not deliver within 1.5 s instead of sending it later.
 */
public interface Network {
    /** A separate connection, so that one kind of traffic cannot delay another. */
    enum Lane {
        HEARTBEAT,
        REPLICATION,
        BULK
    }

    /** Sends to a node of this jurisdiction. The host refuses any other node. */
    void sendPeerFrame(int nodeId, Lane lane, ByteString frame);

    /** Sends to a node of another jurisdiction. */
    void sendBorderFrame(int nodeId, ByteString frame);
}
