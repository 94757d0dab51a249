package io.domicile.testing.harness;

import com.google.protobuf.InvalidProtocolBufferException;
import io.domicile.protocol.Role;
import io.domicile.protocol.wire.ConnectionKind;
import io.domicile.protocol.wire.Hello;
import io.domicile.transport.Identity;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;

/**
 * Reads the first frame of a connection that a node initiates. The node's HTTP gateway is a Java client with the node's
 * certificate, so the markers of its connections are reported as those of a client.
 */
final class GatewayDetector extends ByteToMessageDecoder implements FaultProxy.MarkerListener {
    private final Identity initiator;
    private final FaultProxy.MarkerListener listener;
    private boolean isGateway;

    GatewayDetector(Identity initiator, FaultProxy.MarkerListener listener) {
        this.initiator = initiator;
        this.listener = listener;
    }

    @Override
    public void receiveMarker(Identity sender, Identity receiver, Marker marker, long sentNanos) {
        listener.receiveMarker(convertIdentity(sender), convertIdentity(receiver), marker, sentNanos);
    }

    /** Consumes nothing: the removal of the handler passes all bytes on. */
    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
            throws InvalidProtocolBufferException {
        int offset = input.readerIndex();
        if (input.readableBytes() >= Integer.BYTES && input.readableBytes() - Integer.BYTES >= input.getInt(offset)) {
            Hello hello = Hello.parseFrom(input.nioBuffer(offset + Integer.BYTES, input.getInt(offset)));
            isGateway = hello.getKind() == ConnectionKind.CONNECTION_KIND_CLIENT;
            context.pipeline().remove(this);
        }
    }

    /** Compares references, because a gateway also connects to its own node, whose identity is equal. */
    @SuppressWarnings("ReferenceEquality")
    private Identity convertIdentity(Identity identity) {
        return isGateway && identity == initiator
                ? new Identity(
                        identity.clusterId(), identity.jurisdiction(), identity.region(), Role.APP, identity.name())
                : identity;
    }
}
