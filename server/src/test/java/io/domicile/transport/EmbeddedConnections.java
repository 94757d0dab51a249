package io.domicile.transport;

import io.domicile.protocol.wire.ConnectionKind;
import io.domicile.protocol.wire.Hello;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContext;
import java.util.function.Function;

/** Both ends of a TLS connection between peers, without sockets or threads. The test carries the bytes between them. */
public record EmbeddedConnections(Connection initiator, Connection acceptor) {
    private static final class SkippedHandshake extends SimpleChannelInboundHandler<ByteBuf> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
            throw new IllegalStateException("a frame arrived before the activation");
        }
    }

    public static EmbeddedConnections openPair(
            TlsContexts tls,
            Function<Connection, ConnectionListener> initiatorFactory,
            Function<Connection, ConnectionListener> acceptorFactory) {
        EmbeddedChannel initiator = createChannel(tls.getClientContext());
        EmbeddedChannel acceptor = createChannel(tls.getServerContext());
        while (!initiator.outboundMessages().isEmpty()) {
            acceptor.writeInbound(initiator.<ByteBuf>readOutbound());
            while (!acceptor.outboundMessages().isEmpty()) {
                initiator.writeInbound(acceptor.<ByteBuf>readOutbound());
            }
        }
        return new EmbeddedConnections(
                activateChannel(initiator, tls, initiatorFactory), activateChannel(acceptor, tls, acceptorFactory));
    }

    private static EmbeddedChannel createChannel(SslContext context) {
        EmbeddedChannel channel = new EmbeddedChannel();
        channel.freezeTime();
        Connection.initChannel(channel, context, new SkippedHandshake());
        return channel;
    }

    private static Connection activateChannel(
            EmbeddedChannel channel, TlsContexts tls, Function<Connection, ConnectionListener> listenerFactory) {
        Hello hello =
                Hello.newBuilder().setKind(ConnectionKind.CONNECTION_KIND_PEER).build();
        Connection connection = new Connection(channel, tls.getIdentity(), hello);
        connection.activate(channel.pipeline().get(SkippedHandshake.class), 0, listenerFactory);
        return connection;
    }
}
