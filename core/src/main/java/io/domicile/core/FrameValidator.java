package io.domicile.core;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.domicile.core.merge.ListedCustomers;
import io.domicile.core.merge.Positions;
import io.domicile.core.merge.RequestedCustomers;
import io.domicile.core.move.Border;
import io.domicile.core.move.BorderInbox;
import io.domicile.core.peer.PeerMessageView;
import io.domicile.core.peer.Witnesses;
import io.domicile.core.replica.Partitions;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.BorderMessage;
import io.domicile.protocol.wire.PeerMessage;

/** Checks that the messages of a frame address this shard, and that their fields are within range. */
final class FrameValidator {

    private final Partitions partitions;
    private final BorderInbox borderInbox;

    FrameValidator(Partitions partitions, BorderInbox borderInbox) {
        this.partitions = partitions;
        this.borderInbox = borderInbox;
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

    boolean hasValidAddress(PeerMessageView message) {
        return partitions.belongsToShard(message.getPartition())
                && message.getFromReplicaId() >= 0
                && message.getHome() >= 0
                && message.getHome() < Topology.REGION_COUNT;
    }

    boolean hasValidBody(PeerMessage message) {
        return switch (message.getBodyCase()) {
            case BODY_NOT_SET -> false;
            case RELAYED_BORDER_MESSAGE ->
                isValid(message.getRelayedBorderMessage().getMessage());
            case ERASURE_REQUEST ->
                partitions.belongsToShard(
                        Positions.getDigest(message.getErasureRequest().getCustomer()));
            case COPY_REQUEST -> RequestedCustomers.isValidRequest(message.getCopyRequest());
            case LIST_REPLY ->
                ListedCustomers.isValidPage(message.getListReply())
                        && message.getListReply().getDetachedChangesList().stream()
                                .allMatch(change -> change.getHome() >= 0 && change.getHome() < Topology.REGION_COUNT);
            default -> true;
        };
    }

    private boolean isValid(BorderMessage message) {
        return !Witnesses.isWitnessMessage(message)
                && partitions.belongsToShard(Border.getDigest(message))
                && borderInbox.isValid(message);
    }
}
