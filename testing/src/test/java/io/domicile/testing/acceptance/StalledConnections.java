package io.domicile.testing.acceptance;

import io.domicile.protocol.Digest;
import io.domicile.protocol.Digester;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.ConnectionKind;
import io.domicile.transport.Connection;
import io.domicile.transport.ConnectionListener;
import io.domicile.transport.Connector;
import io.domicile.transport.Credentials;
import io.domicile.transport.EventLoops;
import io.domicile.transport.TlsContexts;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;

/** A client's connections to the node of one region. They send what they are given, and read nothing. */
final class StalledConnections implements AutoCloseable {
    private static final int SLICE_BYTES = 64 << 10;

    private final EventLoopGroup loops = EventLoops.createGroup("stalled", 1);
    private final List<Channel> channels = new ArrayList<>();
    private final SslContext httpTls;
    private final Connector connector;
    private final Connector.ClusterDescription description;
    private final Topology.Node node;

    StalledConnections(ClusterExtension cluster, String region, String role)
            throws IOException, InterruptedException, ExecutionException {
        var caFile = cluster.getCredentialFile(region, role, "ca");
        var certFile = cluster.getCredentialFile(region, role, "cert");
        var keyFile = cluster.getCredentialFile(region, role, "key");
        httpTls = SslContextBuilder.forClient()
                .trustManager(caFile.toFile())
                .keyManager(certFile.toFile(), keyFile.toFile())
                .build();
        connector = new Connector(TlsContexts.createLocal(Credentials.load(caFile, certFile, keyFile)));
        URI endpoint = URI.create("//" + cluster.getNodeField(region, "endpoint"));
        description = connector
                .describeCluster(loops.next(), endpoint.getHost(), endpoint.getPort())
                .get();
        node = description
                .getTopology()
                .findNode(cluster.getNodeField(region, "name"))
                .orElseThrow();
    }

    Topology.Node getNode() {
        return node;
    }

    Digest computeDigest(String customerId) {
        return new Digester(description.getClusterSecret()).computeDigest(customerId);
    }

    /** Opens a TCP connection that never starts its TLS handshake. */
    Channel openTcpConnection(int port) {
        return connectChannel(port, new ChannelInboundHandlerAdapter());
    }

    void openHttpConnection() {
        SslHandler tls = httpTls.newHandler(Unpooled.EMPTY_BUFFER.alloc(), node.host(), node.httpPort());
        Channel channel = connectChannel(node.httpPort(), tls);
        tls.handshakeFuture().syncUninterruptibly();
        channels.add(channel);
    }

    /** Opens a connection of the Java client's protocol to the shard of {@code digest}. */
    void openClientConnection(Digest digest) {
        Topology topology = description.getTopology();
        Connection connection = connector
                .connectNode(
                        loops.next(),
                        topology,
                        node,
                        ConnectionKind.CONNECTION_KIND_CLIENT,
                        topology.getShard(topology.getPartition(digest)),
                        0,
                        _ -> new IgnoringListener())
                .syncUninterruptibly()
                .getNow();
        channels.add(connection.getChannel());
    }

    /** Sends {@code bytes} on every authenticated connection, and returns once each has sent them or is closed. */
    void sendToAll(byte[] bytes) {
        for (Channel channel : channels) {
            channel.config().setAutoRead(false);
        }
        // In slices, so that this process does not buffer what the node does not read.
        for (int offset = 0; offset < bytes.length; offset += SLICE_BYTES) {
            ByteBuf slice = Unpooled.wrappedBuffer(bytes, offset, Math.min(SLICE_BYTES, bytes.length - offset));
            channels.stream()
                    .map(channel -> channel.writeAndFlush(slice.retainedDuplicate()))
                    .toList()
                    .forEach(write -> write.awaitUninterruptibly());
        }
    }

    /** Sends TLS's {@code close_notify} on every authenticated connection, and leaves its socket open. */
    void closeTlsOutput() {
        for (Channel channel : channels) {
            channel.pipeline().get(SslHandler.class).closeOutbound().awaitUninterruptibly();
        }
    }

    void resetAll() {
        loops.submit(() -> channels.forEach(Connection::resetChannel)).syncUninterruptibly();
        channels.clear();
    }

    @Override
    public void close() {
        resetAll();
        loops.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
    }

    private Channel connectChannel(int port, ChannelHandler handler) {
        return new Bootstrap()
                .group(loops)
                .channel(EpollSocketChannel.class)
                .handler(handler)
                .connect(node.host(), port)
                .syncUninterruptibly()
                .channel();
    }

    /** Discards the frames of a connection. */
    static final class IgnoringListener implements ConnectionListener {
        @Override
        public void receiveFrame(Slice frame) {}

        @Override
        public void handleClose(Throwable cause) {}
    }
}
