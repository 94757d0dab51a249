package io.domicile.transport;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import io.domicile.protocol.Digester;
import io.domicile.protocol.FeatureState;
import io.domicile.protocol.Json;
import io.domicile.protocol.Permission;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.ConnectionKind;
import io.domicile.protocol.wire.Hello;
import io.domicile.protocol.wire.MapOffer;
import io.domicile.protocol.wire.Welcome;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts connections on one port of a node, checks who may open which kind, and hands each to its shard's loop. */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure ends in a closed channel.
public final class Acceptor {
    private static final Logger LOG = LoggerFactory.getLogger(Acceptor.class);
    private static final long HANDSHAKE_TIMEOUT_SECONDS = 10;
    private static final int MAX_CLIENT_HELLO_BYTES = 16 << 10;
    private static final ObjectMapper MAPPER = Json.createMapper();

    private record EncodedTopology(Topology topology, ByteString json) {}

    private volatile @Nullable EncodedTopology lastEncodedTopology;
    private final TlsContexts tls;
    private final TopologySource topologySource;
    private final ByteString clusterSecret;
    private final String secretFingerprint;
    private final BooleanSupplier hasVerifiedSecret;
    private final IntFunction<EventLoop> shardLoops;
    private final AtomicLong connectionCount = new AtomicLong();
    private volatile @Nullable EventLoop sharedLoop;
    private final Function<Connection, ConnectionListener> listenerFactory;
    private final BiConsumer<Connection, Runnable> admission;

    /** Creates an acceptor that completes every handshake at once. */
    public Acceptor(
            TlsContexts tls,
            TopologySource topologySource,
            byte[] clusterSecret,
            IntFunction<EventLoop> shardLoops,
            Function<Connection, ConnectionListener> listenerFactory) {
        this(
                tls,
                topologySource,
                clusterSecret,
                () -> true,
                shardLoops,
                listenerFactory,
                (connection, activation) -> activation.run());
    }

    /**
     * Creates an acceptor.
     *
     * @param hasVerifiedSecret until it is true, no client receives {@code clusterSecret}
     * @param shardLoops returns the event loop of a shard index
     * @param listenerFactory called on the shard's loop for each accepted connection
     * @param admission called on that loop before; it runs the action there, now or later, to complete the handshake
     */
    public Acceptor(
            TlsContexts tls,
            TopologySource topologySource,
            byte[] clusterSecret,
            BooleanSupplier hasVerifiedSecret,
            IntFunction<EventLoop> shardLoops,
            Function<Connection, ConnectionListener> listenerFactory,
            BiConsumer<Connection, Runnable> admission) {
        this.admission = admission;
        this.tls = tls;
        this.topologySource = topologySource;
        this.clusterSecret = ByteString.copyFrom(clusterSecret);
        this.secretFingerprint = Digester.computeFingerprint(clusterSecret);
        this.hasVerifiedSecret = hasVerifiedSecret;
        this.shardLoops = shardLoops;
        this.listenerFactory = listenerFactory;
    }

    /** Accepts shared connections too. For them, {@code loop} takes the place of a shard's. It must precede {@link #bind}. */
    public void acceptSharedConnections(EventLoop loop) {
        sharedLoop = loop;
    }

    /** Listens on {@code address}. Handshakes run on {@code group}, so that they do not delay the shards. */
    public ChannelFuture bind(EventLoopGroup group, InetSocketAddress address) {
        return bind(group, address, channel -> {});
    }

    /** Like {@link #bind(EventLoopGroup, InetSocketAddress)}, and passes each new channel to {@code onAccept}. */
    public ChannelFuture bind(EventLoopGroup group, InetSocketAddress address, Consumer<Channel> onAccept) {
        // Only clients may fall back to NIO and the JDK's TLS.
        Epoll.ensureAvailability();
        OpenSsl.ensureAvailability();
        return new ServerBootstrap()
                .group(group)
                .channel(EpollServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        Connection.initChannel(channel, tls.getServerContext(), new HelloHandler());
                        channel.pipeline()
                                .get(FrameDecoder.class)
                                .setAdmission(byteCount -> admitHello(channel, byteCount));
                        onAccept.accept(channel);
                    }
                })
                .bind(address);
    }

    /** Only a node's first frame can be large, because it may hold maps. Any other would be buffered without a budget. */
    private boolean admitHello(Channel channel, int byteCount) {
        try {
            require(
                    byteCount <= MAX_CLIENT_HELLO_BYTES
                            || tls.authenticatePeer(channel.pipeline().get(SslHandler.class))
                                            .role()
                                    == Role.NODE,
                    "the first frame has " + byteCount + " bytes; the limit is " + MAX_CLIENT_HELLO_BYTES);
            return true;
        } catch (HandshakeException e) {
            channel.pipeline().fireExceptionCaught(e);
            return false;
        }
    }

    private void checkProtocol(Topology topology, Identity peer, Hello hello) throws HandshakeException {
        require(
                hello.getFormatVersion() == Connection.getFormatVersion(hello.getKind()),
                "format version " + hello.getFormatVersion() + " is not supported; this node speaks version "
                        + Connection.getFormatVersion(hello.getKind()));
        require(
                hello.getKind() != ConnectionKind.UNRECOGNIZED,
                "connection kind " + hello.getKindValue() + " is unknown");
        require(!hello.getIsShared() || sharedLoop != null, "this port accepts no shared connection");
        boolean isForeign = !peer.jurisdiction().equals(tls.getIdentity().jurisdiction());
        require(
                isForeign == (hello.getKind() == ConnectionKind.CONNECTION_KIND_BORDER),
                "a certificate of jurisdiction " + peer.jurisdiction() + " cannot open a " + hello.getKind());
        Optional<String> difference = isBootstrap(hello)
                ? Optional.empty()
                : SettingsComparison.findDifference(hello, topology, secretFingerprint);
        if (difference.isPresent()) {
            throw new SettingsMismatchException(
                    peer.name() + " has other settings: " + difference.get(),
                    hasVerifiedSecret.getAsBoolean()
                            && !hello.getSecretFingerprint().equals(secretFingerprint));
        }
        require(
                hello.getShardIndex() >= 0 && hello.getShardIndex() < topology.shardCount(),
                "shard_index must be less than " + topology.shardCount() + ", not " + hello.getShardIndex());
    }

    private void checkMembership(Topology topology, Identity peer, Hello hello) throws HandshakeException {
        require(
                topology.findRegion(peer.region()).isPresent() || !topologySource.isRevoked(peer),
                peer.describeRevocation());
        Topology.Location location = topology.findRegion(peer.region())
                .filter(each -> each.jurisdiction().name().equals(peer.jurisdiction()))
                .orElseThrow(() -> new HandshakeException(
                        "jurisdiction " + peer.jurisdiction() + " has no region " + peer.region()));
        require(!topologySource.isRevoked(peer), peer.describeRevocation());
        boolean isNode = peer.role() == Role.NODE
                && location.getRegion().nodes().stream()
                        .anyMatch(node -> node.name().equals(peer.name()));
        require(
                isNode || (hello.getKind() == ConnectionKind.CONNECTION_KIND_CLIENT && peer.role() != Role.NODE),
                peer.name() + " is not a node of region " + peer.region());
    }

    /**
     * Answers a map exchange. The peer may be a new node that only its own map lists. A removed node supplies nothing,
     * but learns of its removal.
     */
    private Welcome exchangeMaps(Topology topology, Identity peer, Hello hello) throws HandshakeException {
        require(peer.role() == Role.NODE, "only a node can exchange maps, and " + peer.name() + " is none");
        if (!topologySource.isRevoked(peer)) {
            offerFeatures(hello);
            if (hello.getMaps().getMapsJsonCount() > 0) {
                topologySource.offerMaps(MapOffers.parseMaps(hello.getMaps(), peer, tls.getIdentity()));
            }
        }
        MapOffer.Builder reply = MapOffers.createReply(topology, tls.getIdentity(), peer, hello.getMaps()).toBuilder();
        if (hello.getFeatures().getSupported().getLevel()
                < topology.mergeActiveFeatures().level()) {
            // It could not parse them, and would then miss the features in this reply.
            reply.clearMapsJson();
        }
        return startWelcome(hello)
                .setFeatures(MapOffers.encodeFeatures(topology, tls.getIdentity()))
                .setHasVerifiedSecret(hasVerifiedSecret.getAsBoolean())
                .setMaps(reply.setHasTrustedReplica(topologySource.hasTrustedReplica()))
                .build();
    }

    /** A node of another jurisdiction must not be able to stop this one. */
    private void offerFeatures(Hello hello) {
        if (hello.getKind() == ConnectionKind.CONNECTION_KIND_PEER) {
            topologySource.offerFeatures(FeatureState.decode(hello.getFeatures()));
        }
    }

    /** A refused initiator exchanges maps, after which both peers have the same features, or one has stopped. */
    private void checkFeatures(Topology topology, Hello hello) throws HandshakeException {
        if (hello.getKind() == ConnectionKind.CONNECTION_KIND_PEER) {
            offerFeatures(hello);
            Optional<String> refusal = MapOffers.getFeatures(topology, tls.getIdentity())
                    .findPeerRefusal(FeatureState.decode(hello.getFeatures()));
            require(refusal.isEmpty(), refusal.orElse(""));
        }
    }

    private static Welcome.Builder startWelcome(Hello hello) {
        return Welcome.newBuilder().setFormatVersion(Connection.getFormatVersion(hello.getKind()));
    }

    /** Encodes a topology once for all clients that start with it. */
    @SuppressWarnings("ReferenceEquality") // The instance changes with the maps, and equals would compare every node.
    private ByteString encodeTopology(Topology topology) {
        EncodedTopology encoded = lastEncodedTopology;
        if (encoded == null || encoded.topology() != topology) {
            String json = MAPPER.valueToTree(topology).toString();
            encoded = new EncodedTopology(topology, ByteString.copyFromUtf8(json));
            lastEncodedTopology = encoded;
        }
        return encoded.json();
    }

    private Welcome createWelcome(Topology topology, Hello hello) {
        return isBootstrap(hello)
                ? startWelcome(hello)
                        .setTopologyJsonBytes(encodeTopology(topology))
                        .setClusterSecret(clusterSecret)
                        .setMaps(MapOffer.newBuilder().setHasTrustedReplica(topologySource.hasTrustedReplica()))
                        .build()
                : startWelcome(hello)
                        .setConnectionNumber(sharedLoop == null ? 0 : connectionCount.incrementAndGet())
                        .setAcceptsShortFragments(hello.getKind() == ConnectionKind.CONNECTION_KIND_CLIENT)
                        .build();
    }

    /** The admission may have delayed the handshake until after a revocation, or after the secret's verification. */
    private Optional<String> findRefusalAfterAdmission(Connection connection) {
        if (topologySource.isRevoked(connection.getPeer())) {
            return Optional.of(connection.getPeer().describeRevocation());
        }
        return isBootstrap(connection.getHello()) && !hasVerifiedSecret.getAsBoolean()
                ? Optional.of("it has not verified its cluster secret with the other nodes; /readyz has the details")
                : Optional.empty();
    }

    private static void sendLastFrame(Channel channel, Welcome welcome) {
        channel.writeAndFlush(Frames.encodeFrame(channel.alloc(), welcome)).addListener(ChannelFutureListener.CLOSE);
    }

    private static boolean isBootstrap(Hello hello) {
        return hello.getKind() == ConnectionKind.CONNECTION_KIND_CLIENT && hello.getPartitionCount() == 0;
    }

    private static void require(boolean condition, String refusal) throws HandshakeException {
        if (!condition) {
            throw new HandshakeException(refusal);
        }
    }

    private final class HelloHandler extends SimpleChannelInboundHandler<ByteBuf> {
        /** The timeout task reads it on the first loop, even after the channel has moved. */
        private volatile boolean hasHello;

        @Override
        public void handlerAdded(ChannelHandlerContext context) {
            Channel channel = context.channel();
            Runnable closeIfIdle = () -> {
                if (!hasHello) {
                    channel.close();
                }
            };
            context.executor().schedule(closeIfIdle, HANDSHAKE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) throws IOException {
            require(!hasHello, "a frame arrived before the handshake was complete");
            hasHello = true;
            Channel channel = context.channel();
            Hello hello = Frames.parseMessage(Hello.parser(), frame);
            Topology topology = topologySource.getTopology();
            Identity peer;
            try {
                peer = tls.authenticatePeer(channel.pipeline().get(SslHandler.class));
                if (!peer.role().hasPermission(Permission.CONNECT)) {
                    throw new HandshakeException(peer.role().describeRefusal("this port", Permission.CONNECT));
                }
                checkProtocol(topology, peer, hello);
                ReleaseCheck.checkInitiator(peer, hello);
                if (hello.hasMaps()) {
                    sendLastFrame(channel, exchangeMaps(topology, peer, hello));
                    return;
                }
                checkMembership(topology, peer, hello);
                checkFeatures(topology, hello);
            } catch (HandshakeException e) {
                LOG.warn("Refused a connection from {}: {}", channel.remoteAddress(), e.getMessage());
                Welcome.Builder refusal = startWelcome(hello).setRefusal(String.valueOf(e.getMessage()));
                if (e instanceof SettingsMismatchException mismatch) {
                    refusal.setHasOtherSettings(true).setRefutesSecret(mismatch.refutesSecret());
                }
                sendLastFrame(channel, refusal.build());
                return;
            }
            Welcome welcome = createWelcome(topology, hello);
            Connection connection = new Connection(channel, peer, hello);
            connection.setNumber(welcome.getConnectionNumber());
            EventLoop loop = hello.getIsShared() ? requireNonNull(sharedLoop) : shardLoops.apply(hello.getShardIndex());
            channel.deregister()
                    .addListener(deregistered -> loop.register(channel)
                            .addListener(registered ->
                                    admission.accept(connection, () -> activateConnection(connection, welcome))));
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            LOG.debug("The handshake with {} failed: {}", context.channel().remoteAddress(), cause.toString());
            context.close();
        }

        private void activateConnection(Connection connection, Welcome welcome) {
            Channel channel = connection.getChannel();
            if (!channel.isActive()) {
                return;
            }
            Optional<String> refusal = findRefusalAfterAdmission(connection);
            if (refusal.isPresent()) {
                sendLastFrame(
                        channel,
                        startWelcome(connection.getHello())
                                .setRefusal(refusal.get())
                                .build());
                return;
            }
            // Queued before the listener exists, so that it precedes any frame that the listener sends.
            connection.send(welcome);
            int roundTripMillis = topologySource
                    .getTopology()
                    .getEmulatedRoundTripMillis(
                            tls.getIdentity().region(), connection.getPeer().region());
            try {
                connection.activate(this, roundTripMillis, listenerFactory);
                connection.flush();
                // The nodes' certificates expire together, and closing their links would stop the jurisdiction.
                if (connection.getPeer().role() != Role.NODE) {
                    ExpiryTimer.closeAtExpiry(channel);
                }
            } catch (RuntimeException e) {
                LOG.warn(
                        "Cannot accept the connection of {}",
                        connection.getPeer().name(),
                        e);
                connection.close();
            }
        }
    }
}
