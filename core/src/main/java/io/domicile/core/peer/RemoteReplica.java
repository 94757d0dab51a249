package io.domicile.core.peer;

import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.wire.Append;
import io.domicile.protocol.wire.AppendReply;
import io.domicile.protocol.wire.PeerFrame;
import io.domicile.protocol.wire.PeerMessage;
import org.jspecify.annotations.Nullable;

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

    /** Sends once the write-ahead log is durable up to its present end, unless either session ends first. */
    public void sendWhenDurable(PeerMessage.Builder message) {
        if (getSession() != 0) {
            boolean isVote = message.hasVoteRequest() || message.hasVoteReply();
            ProtoWriter frame = isVote ? peer.reserveDeferredVote() : peer.reserveDeferredMessage();
            frame.writeMessage(PeerFrame.MESSAGES_FIELD_NUMBER, address(message).build());
        }
    }

    /** Like {@link #sendWhenDurable}, without allocation. */
    public void acknowledgeWhenDurable(int home, AppendReply.Builder reply) {
        if (getSession() != 0) {
            ProtoWriter frame = peer.reserveDeferredMessage();
            int messageOffset = beginMessage(frame, home);
            int replyOffset = frame.beginMessage(PeerMessage.APPEND_REPLY_FIELD_NUMBER);
            AppendCodec.writeReply(reply, frame);
            frame.endMessage(replyOffset);
            frame.endMessage(messageOffset);
        }
    }

    /**
     * Starts an append, and returns the frame to which the caller adds the entries, or null if there is no session.
     *
     * @param entryBytes the size of the entries with their tags and lengths
     */
    public @Nullable ProtoWriter beginAppend(
            int home, Append.Builder header, int entryBytes, int maxDelayMillis, boolean isBulk) {
        if (getSession() == 0) {
            return null;
        }
        ProtoWriter frame =
                isBulk ? peer.reserveBulkMessage(entryBytes) : peer.reserveMessage(entryBytes, maxDelayMillis);
        int messageOffset = beginMessage(frame, home);
        int appendOffset = frame.beginMessage(PeerMessage.APPEND_FIELD_NUMBER);
        AppendCodec.writeHeader(header, frame);
        frame.endMessage(appendOffset, entryBytes);
        frame.endMessage(messageOffset, entryBytes);
        return frame;
    }

    public boolean isReachable() {
        return peer.isReachable();
    }

    public long getSession() {
        return peer.getSession();
    }

    private int beginMessage(ProtoWriter frame, int home) {
        int messageOffset = frame.beginMessage(PeerFrame.MESSAGES_FIELD_NUMBER);
        frame.writeVarint(PeerMessage.PARTITION_FIELD_NUMBER, partition);
        frame.writeVarint(PeerMessage.HOME_FIELD_NUMBER, home);
        frame.writeVarint(PeerMessage.FROM_REPLICA_ID_FIELD_NUMBER, localId);
        frame.writeVarint(PeerMessage.TO_REPLICA_ID_FIELD_NUMBER, id);
        return messageOffset;
    }

    private PeerMessage.Builder address(PeerMessage.Builder message) {
        return message.setPartition(partition).setFromReplicaId(localId).setToReplicaId(id);
    }
}
