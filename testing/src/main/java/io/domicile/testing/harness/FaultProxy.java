package io.domicile.testing.harness;

import io.domicile.protocol.Role;
import io.domicile.transport.Credentials;
import io.domicile.transport.EventLoops;
import io.domicile.transport.Identity;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import java.io.File;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;

/**
 * A loopback proxy in front of node ports. It holds the test cluster's keys, so it terminates TLS as the node and
 * connects onward as the initiator. It reports the markers in the plaintext and applies {@link NetworkFault}s.
 *
 * <p>It does as much TLS work as all nodes together, so it has one event loop per processor. Both channels of a
 * connection share a loop.
 */
final class FaultProxy implements AutoCloseable {
    /** Called concurrently on the proxy's threads, just before the bytes of a marker are forwarded. */
    interface MarkerListener {
        void receiveMarker(Identity sender, Identity receiver, Marker marker, long sentNanos);
    }

    private final Map<Identity, SslContext> serverContexts = new ConcurrentHashMap<>();
    private final Map<Identity, SslContext> clientContexts = new ConcurrentHashMap<>();
    private final MarkerListener listener;
    private final EventLoopGroup loops =
            EventLoops.createGroup("fault-proxy", Runtime.getRuntime().availableProcessors());
    private final List<NetworkFault> faults = new CopyOnWriteArrayList<>();

    /** Each set is confined to its loop. */
    private final Map<EventExecutor, Set<ProxyStream>> streamsByLoop = new ConcurrentHashMap<>();

    FaultProxy(MarkerListener listener) {
        this.listener = listener;
    }

    /** Lets the holder of {@code credentials} be one end of a connection. */
    void addCredentials(Credentials credentials) throws SSLException {
        // Both ends verify the certificates that the proxy presents. Verifying theirs too would only cost CPU time.
        File certificateFile = credentials.certificateFile().toFile();
        File keyFile = credentials.keyFile().toFile();
        serverContexts.put(
                credentials.identity(),
                SslContextBuilder.forServer(certificateFile, keyFile)
                        .clientAuth(ClientAuth.REQUIRE)
                        .sslProvider(SslProvider.OPENSSL)
                        .trustManager(InsecureTrustManagerFactory.INSTANCE)
                        .build());
        clientContexts.put(
                credentials.identity(),
                SslContextBuilder.forClient()
                        .keyManager(certificateFile, keyFile)
                        .endpointIdentificationAlgorithm(null)
                        .sslProvider(SslProvider.OPENSSL)
                        .trustManager(InsecureTrustManagerFactory.INSTANCE)
                        .build());
    }

    /**
     * Forwards {@code listenPort} to {@code nodePort}. With {@code isHttp} it reports no markers, because a plain HTTP
     * caller may send contents to any node of its own jurisdiction.
     */
    void addRoute(Identity node, int listenPort, int nodePort, boolean isHttp) {
        new ServerBootstrap()
                .group(loops)
                .channel(EpollServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.AUTO_READ, false)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        connectNode(channel, node, nodePort, isHttp);
                    }
                })
                .bind(NetUtil.LOCALHOST4, listenPort)
                .syncUninterruptibly();
    }

    void addFault(NetworkFault fault) {
        faults.add(fault);
        applyFaults();
    }

    void removeFault(NetworkFault fault) {
        faults.remove(fault);
        applyFaults();
    }

    @Override
    public void close() {
        loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }

    /** Returns once every stream has applied the current {@link #faults}. */
    private void applyFaults() {
        List<Future<?>> futures = new ArrayList<>();
        streamsByLoop.forEach((loop, streams) ->
                futures.add(loop.submit(() -> List.copyOf(streams).forEach(ProxyStream::forwardBytes))));
        futures.forEach(Future::syncUninterruptibly);
    }

    /** If the node is down, the initiator learns it before any TLS handshake, unless a fault hides the whole region. */
    private void connectNode(Channel initiatorChannel, Identity node, int nodePort, boolean isHttp) {
        ChannelFuture connecting = new Bootstrap()
                .group(initiatorChannel.eventLoop())
                .channel(EpollSocketChannel.class)
                .handler(new ClosingHandler())
                .connect(NetUtil.LOCALHOST4, nodePort);
        connecting.addListener(_ -> {
            boolean isRefusalLost = faults.stream()
                    .anyMatch(fault -> clientContexts.keySet().stream()
                            .allMatch(receiver -> fault.links().test(node, receiver)));
            if (!connecting.isSuccess() && !isRefusalLost) {
                initiatorChannel.close();
                return;
            }
            initiatorChannel
                    .pipeline()
                    .addLast(
                            Objects.requireNonNull(serverContexts.get(node)).newHandler(initiatorChannel.alloc()),
                            new HandshakeHandler(node, connecting.channel(), isHttp));
            initiatorChannel.config().setAutoRead(true);
        });
    }

    private ProxyStream createStream(
            Identity sender, Identity receiver, Channel output, MarkerListener streamListener) {
        ProxyStream stream = new ProxyStream(sender, receiver, output, faults, streamListener);
        Set<ProxyStream> streams = streamsByLoop.computeIfAbsent(output.eventLoop(), _ -> new HashSet<>());
        streams.add(stream);
        output.closeFuture().addListener(_ -> streams.remove(stream));
        return stream;
    }

    /** Closes its channel on an error, since resets are routine here. */
    private static class ClosingHandler extends ChannelInboundHandlerAdapter {
        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }
    }

    /** Starts TLS with the node once the initiator's certificate is known. */
    private final class HandshakeHandler extends ClosingHandler {
        private final Identity node;
        private final Channel nodeChannel;
        private final boolean isHttp;

        HandshakeHandler(Identity node, Channel nodeChannel, boolean isHttp) {
            this.isHttp = isHttp;
            this.node = node;
            this.nodeChannel = nodeChannel;
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) throws SSLException {
            if (!(event instanceof SslHandshakeCompletionEvent completion) || !completion.isSuccess()) {
                return;
            }
            Identity initiator = Identity.parseCertificate((X509Certificate) context.pipeline()
                    .get(SslHandler.class)
                    .engine()
                    .getSession()
                    .getPeerCertificates()[0]);
            MarkerListener streamListener = listener;
            if (isHttp) {
                streamListener = (_, _, _, _) -> {};
            } else if (initiator.role() == Role.NODE) {
                GatewayDetector detector = new GatewayDetector(initiator, listener);
                context.pipeline().addBefore(context.name(), null, detector);
                streamListener = detector;
            }
            ProxyStream toNode = createStream(initiator, node, nodeChannel, streamListener);
            ProxyStream toInitiator = createStream(node, initiator, context.channel(), streamListener);
            if (nodeChannel.isActive()) {
                SslHandler tls =
                        Objects.requireNonNull(clientContexts.get(initiator)).newHandler(context.alloc());
                // A paused node completes the handshake late, and a timeout would reset the initiator's connection.
                tls.setHandshakeTimeoutMillis(0);
                nodeChannel.pipeline().addLast(tls, new StreamHandler(toInitiator, toNode));
            }
            nodeChannel.closeFuture().addListener(_ -> toInitiator.closeInput());
            context.channel().closeFuture().addListener(_ -> toNode.closeInput());
            context.pipeline().replace(this, null, new StreamHandler(toNode, toInitiator));
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            nodeChannel.close();
        }
    }

    /** Connects one channel to the stream that it feeds and to the stream that writes to it. */
    private static final class StreamHandler extends SimpleChannelInboundHandler<ByteBuf> {
        private final ProxyStream inbound;
        private final ProxyStream outbound;

        StreamHandler(ProxyStream inbound, ProxyStream outbound) {
            this.inbound = inbound;
            this.outbound = outbound;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
            inbound.receiveBytes(bytes);
        }

        @Override
        public void channelWritabilityChanged(ChannelHandlerContext context) {
            context.executor().execute(outbound::forwardBytes);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }
    }
}
