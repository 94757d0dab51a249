package io.domicile.core.host;

import com.google.protobuf.ByteString;
import io.domicile.protocol.codec.Slice;

/**
 * Sends frames to the shard of the same index on another node. Calls never block. A frame may be lost, repeated or
 * reordered. The host discards the frames of a connection that has made no progress for 1.5 s, and those of a process
 * that has ended, instead of sending them later. A slow connection can take any time, which {@link #getPendingMillis}
 * reveals.
 */
public interface Network {
    /** A message reaches the network at the end of its batch, which is at most this much later. */
    long MAX_BATCH_MILLIS = 700;

    /** A separate connection, so that one kind of traffic cannot delay another. */
    enum Lane {
        HEARTBEAT,
        REPLICATION,
        BULK
    }

    /** A separate connection to a node of another jurisdiction. */
    enum BorderLane {
        /** Every message without contents. */
        CONTROL,
        /** The last chunk of a frozen customer, whose writes wait for it. */
        CUTOVER,
        BULK
    }

    /** Sends to a node of this jurisdiction. The host refuses any other node, and may keep a frame above 1 MiB. */
    void sendPeerFrame(int nodeId, Lane lane, Slice frame);

    /** Sends to a node of another jurisdiction. */
    void sendBorderFrame(int nodeId, BorderLane lane, ByteString frame);

    /** Returns the age of the oldest frame, to any node, that may still be delivered, or 0 if there is none. */
    long getPendingMillis();

    /** Returns whether a slow link may still deliver a message that the shard sent {@code ageMillis} ago or earlier. */
    default boolean hasPendingMessages(long ageMillis) {
        long pendingMillis = getPendingMillis();
        return pendingMillis > 0 && ageMillis < pendingMillis + MAX_BATCH_MILLIS;
    }

    /**
     * Returns the age of the oldest undelivered frame to {@code nodeId} on a connection that is slow but makes progress.
     * Returns 0 if every connection to that node is fast, idle or silent.
     */
    long getBacklogMillis(int nodeId);

    /** Returns whether {@link Lane#REPLICATION} to {@code nodeId} is slow, in the sense of {@link #getBacklogMillis}. */
    boolean hasReplicationBacklog(int nodeId);
}
