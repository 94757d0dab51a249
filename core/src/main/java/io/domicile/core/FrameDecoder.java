package io.domicile.core;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.domicile.core.merge.Positions;
import io.domicile.core.move.Border;
import io.domicile.core.move.BorderInbox;
import io.domicile.core.partition.PartitionEntry;
import io.domicile.core.partition.Partitions;
import io.domicile.core.peer.Peer;
import io.domicile.core.peer.Witnesses;
import io.domicile.core.raft.LogEntry;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.BorderMessage;
import io.domicile.protocol.wire.PeerFrame;
import io.domicile.protocol.wire.PeerMessage;
import java.util.ArrayList;
import java.util.List;

/** Decodes and checks a whole frame before any of it takes effect. */
final class FrameDecoder {
    /** A message, with the decoded entries of an append. */
    record Message(PeerMessage body, List<LogEntry> entries) {}

    /** A frame and its messages. */
    record Frame(PeerFrame envelope, List<Message> messages) {}

    private final Partitions partitions;
    private final BorderInbox borderInbox;

    FrameDecoder(Partitions partitions, BorderInbox borderInbox) {
        this.partitions = partitions;
        this.borderInbox = borderInbox;
    }

    Frame decodePeerFrame(Peer from, ByteString encoded) {
        try {
            PeerFrame frame = PeerFrame.parseFrom(encoded);
            List<Message> messages = new ArrayList<>(frame.getMessagesCount());
            for (PeerMessage message : frame.getMessagesList()) {
                if (!partitions.belongsToShard(message.getPartition()) || !isValid(message)) {
                    throw new MalformedFrameException("invalid " + message.getBodyCase() + " message for partition "
                            + message.getPartition() + " from node id " + from.getNodeId());
                }
                List<LogEntry> entries = new ArrayList<>(message.getAppend().getEntriesCount());
                for (ByteString entry : message.getAppend().getEntriesList()) {
                    entries.add(PartitionEntry.decode(entry));
                }
                messages.add(new Message(message, entries));
            }
            return new Frame(frame, messages);
        } catch (InvalidProtocolBufferException e) {
            throw new MalformedFrameException("undecodable peer frame from node id " + from.getNodeId());
        }
    }

    BorderMessage decodeBorderFrame(int fromNodeId, ByteString encoded) {
        try {
            BorderMessage message = BorderMessage.parseFrom(encoded);
            if (message.getOriginNodeId() != fromNodeId || !(Witnesses.isWitnessMessage(message) || isValid(message))) {
                throw new MalformedFrameException(
                        "invalid " + message.getBodyCase() + " border message from node id " + fromNodeId);
            }
            return message;
        } catch (InvalidProtocolBufferException e) {
            throw new MalformedFrameException("undecodable border frame from node id " + fromNodeId);
        }
    }

    private boolean isValid(PeerMessage message) {
        return message.getFromReplicaId() >= 0
                && message.getHome() >= 0
                && message.getHome() < Topology.REGION_COUNT
                && switch (message.getBodyCase()) {
                    case BODY_NOT_SET -> false;
                    case RELAYED_BORDER_MESSAGE ->
                        isValid(message.getRelayedBorderMessage().getMessage());
                    case ERASURE_REQUEST ->
                        partitions.belongsToShard(
                                Positions.getDigest(message.getErasureRequest().getCustomer()));
                    default -> true;
                };
    }

    private boolean isValid(BorderMessage message) {
        return !Witnesses.isWitnessMessage(message)
                && partitions.belongsToShard(Border.getDigest(message))
                && borderInbox.isValid(message);
    }
}
