package io.domicile.transport;

import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.FeatureState;
import io.domicile.protocol.Json;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.ConnectionKind;
import io.domicile.protocol.wire.Hello;
import io.domicile.protocol.wire.MapOffer;
import io.domicile.protocol.wire.NodeFeatures;
import io.domicile.protocol.wire.Welcome;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Opens connections to nodes. Thread-safe. */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure ends in the promise of the handshake.
public final class Connector {

    /** Long, because a process that has just started handles many TLS handshakes with cold code. */
    private static final int HANDSHAKE_TIMEOUT_MILLIS = 10_000;

    private final TlsContexts tls;
    private final String secretFingerprint;
    private final @Nullable EventLoop dialLoop;

    /** A node's answer to a {@link MapOffer}. {@code maps} are those that it has newer. */
    public record MapReply(
            Map<String, Long> versions,
            List<Topology.Jurisdiction> maps,
            List<Topology.User> revokedUsers,
            boolean hasTrustedReplica,
            boolean hasVerifiedSecret,
            FeatureState features) {}

    /** What a client needs to route requests. */
    public static final class ClusterDescription {
        private final Topology topology;
        private final byte[] clusterSecret;
        private final boolean lacksTrustedReplica;

        private ClusterDescription(Welcome welcome) throws IOException {
            topology = Json.createTopologyReader().readValue(welcome.getTopologyJson());
            clusterSecret = welcome.getClusterSecret().toByteArray();
            lacksTrustedReplica = !welcome.getMaps().getHasTrustedReplica();
        }

        /** Returns whether the node says that its disk is new or restored, so that its topology can lack revocations. */
        public boolean lacksTrustedReplica() {
            return lacksTrustedReplica;
        }

        public Topology getTopology() {
            return topology;
        }

        public byte[] getClusterSecret() {
            return clusterSecret.clone();
        }
    }

    /** Creates a connector for a client that does not know the cluster secret. */
    public Connector(TlsContexts tls) {
        this(tls, "");
    }

    /** Creates a connector that only nodes with the secret of {@code secretFingerprint} accept. */
    public Connector(TlsContexts tls, String secretFingerprint) {
        this(tls, secretFingerprint, null);
    }

    /** TLS handshakes take milliseconds of CPU time. They run on {@code dialLoop}, or if it is null on each connection's loop. */
    public Connector(TlsContexts tls, String secretFingerprint, @Nullable EventLoop dialLoop) {
        this.dialLoop = dialLoop;
        this.secretFingerprint = secretFingerprint;
        this.tls = tls;
    }

    /**
     * Connects to a shard of {@code node}, whose certificate must have that node's name and location. The factory is
     * called on {@code loop} just before the future succeeds. The caller reconnects after a failure.
     */
    public Future<Connection> connectNode(
            EventLoop loop,
            Topology topology,
            Topology.Node node,
            ConnectionKind kind,
            int shardIndex,
            int lane,
            Function<Connection, ConnectionListener> listenerFactory) {
        return openConnection(
                loop,
                topology,
                node,
                createHello(topology, kind)
                        .setShardIndex(shardIndex)
                        .setLane(lane)
                        .build(),
                listenerFactory);
    }

    /** Like {@link #connectNode}, for a connection that carries {@link Sections} of all shards. */
    public Future<Connection> connectShared(
            EventLoop loop,
            Topology topology,
            Topology.Node node,
            ConnectionKind kind,
            Function<Connection, ConnectionListener> listenerFactory) {
        return openConnection(
                loop,
                topology,
                node,
                createHello(topology, kind).setIsShared(true).build(),
                listenerFactory);
    }

    private Future<Connection> openConnection(
            EventLoop loop,
            Topology topology,
            Topology.Node node,
            Hello hello,
            Function<Connection, ConnectionListener> listenerFactory) {
        Identity expected = createIdentity(topology, node);
        int roundTripMillis =
                topology.getEmulatedRoundTripMillis(tls.getIdentity().region(), expected.region());
        Handshake<Connection> handshake = new Handshake<>(loop, hello, expected) {
            @Override
            Connection finishHandshake(Connection connection, Welcome welcome) throws HandshakeException {
                if (hello.getIsShared() && welcome.getConnectionNumber() == 0) {
                    throw new HandshakeException("node " + node.name() + " accepts no shared connection");
                }
                connection.applyWelcome(welcome);
                connection.activate(this, roundTripMillis, listenerFactory);
                return connection;
            }
        };
        return handshake.start(node.host(), getPort(node, hello.getKind()));
    }

    /**
     * Compares map versions with {@code node}, and returns its reply. If {@code topology} has newer
     * ones, a second handshake delivers them, so no map is sent to a node that has it.
     */
    public CompletableFuture<MapReply> exchangeMaps(EventLoop loop, Topology topology, Topology.Node node) {
        Identity remote = createIdentity(topology, node);
        MapOffer versions = MapOffers.createOffer(topology, tls.getIdentity(), remote, Map.of());
        return sendOffer(loop, topology, node, versions).thenCompose(reply -> {
            MapOffer offer = MapOffers.createOffer(topology, tls.getIdentity(), remote, reply.versions());
            return offer.getMapsJsonCount() == 0
                    ? CompletableFuture.completedFuture(reply)
                    : sendOffer(
                                    loop,
                                    topology,
                                    node,
                                    offer.toBuilder()
                                            .putAllVersions(reply.versions())
                                            .build())
                            .thenApply(ignored -> reply);
        });
    }

    /** Returns the revocations in the copy that {@code node} has of this jurisdiction's map. */
    public CompletableFuture<List<Topology.User>> fetchRevokedUsers(
            EventLoop loop, Topology topology, Topology.Node node) {
        MapOffer request = MapOffer.newBuilder().setRequestsRevokedUsers(true).build();
        return sendOffer(loop, topology, node, request).thenApply(MapReply::revokedUsers);
    }

    /** Asks any node of the own jurisdiction for the topology and the cluster secret, at every address of {@code host}. */
    public Future<ClusterDescription> describeCluster(EventLoop loop, String host, int port) {
        Promise<ClusterDescription> result = loop.newPromise();
        TimerThread.addTimeout(
                        Dialer.resolveAddresses(loop, host, port),
                        TimeUnit.MILLISECONDS.toNanos(HANDSHAKE_TIMEOUT_MILLIS))
                .thenAcceptAsync(addresses -> requestDescriptions(loop, addresses, result), loop)
                .exceptionally(error -> {
                    result.tryFailure(
                            error.getCause() instanceof TimeoutException
                                    ? new UnknownHostException("no address within " + HANDSHAKE_TIMEOUT_MILLIS + " ms")
                                    : error.getCause());
                    return null;
                });
        return result;
    }

    /** The addresses may be of different nodes, and the kernel of a paused one still accepts connections. */
    private void requestDescriptions(
            EventLoop loop, List<InetSocketAddress> addresses, Promise<ClusterDescription> result) {
        List<Throwable> failures = new ArrayList<>();
        for (InetSocketAddress address : addresses) {
            Future<ClusterDescription> answer =
                    requestDescription(loop, address.getAddress().getHostAddress(), address.getPort());
            answer.addListener(done -> {
                if (answer.isSuccess()) {
                    result.trySuccess(answer.getNow());
                    return;
                }
                // A node's refusal explains more than an address that accepts no connection.
                failures.add(answer.cause() instanceof SocketException ? failures.size() : 0, answer.cause());
                if (failures.size() == addresses.size()) {
                    result.tryFailure(failures.get(0));
                }
            });
        }
    }

    private Future<ClusterDescription> requestDescription(EventLoop loop, String host, int port) {
        Handshake<ClusterDescription> handshake =
                new Handshake<>(loop, createHello().build(), null) {
                    @Override
                    ClusterDescription finishHandshake(Connection connection, Welcome welcome) throws IOException {
                        ClusterDescription description = new ClusterDescription(welcome);
                        connection.getChannel().eventLoop().execute(connection.getChannel()::close);
                        return description;
                    }
                };
        return handshake.start(host, port);
    }

    private CompletableFuture<MapReply> sendOffer(
            EventLoop loop, Topology topology, Topology.Node node, MapOffer offer) {
        Identity expected = createIdentity(topology, node);
        ConnectionKind kind = expected.jurisdiction().equals(tls.getIdentity().jurisdiction())
                ? ConnectionKind.CONNECTION_KIND_PEER
                : ConnectionKind.CONNECTION_KIND_BORDER;
        Handshake<MapReply> handshake =
                new Handshake<>(loop, createHello(topology, kind).setMaps(offer).build(), expected) {
                    @Override
                    MapReply finishHandshake(Connection connection, Welcome welcome) throws HandshakeException {
                        loop.execute(connection.getChannel()::close);
                        return new MapReply(
                                welcome.getMaps().getVersionsMap(),
                                MapOffers.parseMaps(welcome.getMaps(), expected, tls.getIdentity()),
                                MapOffers.listRevocations(welcome.getMaps(), topology),
                                welcome.getMaps().getHasTrustedReplica(),
                                welcome.getHasVerifiedSecret(),
                                FeatureState.decode(welcome.getFeatures()));
                    }
                };
        CompletableFuture<MapReply> result = new CompletableFuture<>();
        Future<MapReply> reply = handshake.start(node.host(), getPort(node, kind));
        reply.addListener(done -> {
            if (reply.isSuccess()) {
                result.complete(reply.getNow());
            } else {
                result.completeExceptionally(reply.cause());
            }
        });
        return result;
    }

    private static Identity createIdentity(Topology topology, Topology.Node node) {
        Topology.Location location = topology.locateNode(node.id());
        return new Identity(
                topology.clusterId(),
                location.jurisdiction().name(),
                location.getRegion().name(),
                Role.NODE,
                node.name());
    }

    private static int getPort(Topology.Node node, ConnectionKind kind) {
        return kind == ConnectionKind.CONNECTION_KIND_BORDER ? node.borderPort() : node.port();
    }

    private Hello.Builder createHello(Topology topology, ConnectionKind kind) {
        Hello.Builder hello = createHello()
                .setFormatVersion(Connection.getFormatVersion(kind))
                .setKind(kind);
        if (kind != ConnectionKind.CONNECTION_KIND_CLIENT) {
            hello.setFeatures(MapOffers.encodeFeatures(topology, tls.getIdentity()));
        }
        return SettingsComparison.addSettings(hello, topology, secretFingerprint);
    }

    private static Hello.Builder createHello() {
        return Hello.newBuilder()
                .setFeatures(NodeFeatures.newBuilder().setSupported(FeatureSet.HIGHEST.encode()))
                .setFormatVersion(Connection.FORMAT_VERSION)
                .setAcceptsNewMapFields(true)
                .setAcceptsFrameInterval(true);
    }

    private abstract class Handshake<T> extends SimpleChannelInboundHandler<ByteBuf> {
        private final EventLoop loop;
        private final Hello hello;
        private final @Nullable Identity expected;
        private final Promise<T> promise;
        private @Nullable Identity peer;

        Handshake(EventLoop loop, Hello hello, @Nullable Identity expected) {
            this.loop = loop;
            this.hello = hello;
            this.expected = expected;
            this.promise = loop.newPromise();
        }

        abstract T finishHandshake(Connection connection, Welcome welcome) throws IOException;

        Future<T> start(String host, int port) {
            Future<?> timeout = loop.schedule(
                    () -> promise.tryFailure(
                            new SocketTimeoutException("no handshake within " + HANDSHAKE_TIMEOUT_MILLIS + " ms")),
                    HANDSHAKE_TIMEOUT_MILLIS,
                    TimeUnit.MILLISECONDS);
            promise.addListener(done -> timeout.cancel(false));
            try {
                Dialer.dialHost(Objects.requireNonNullElse(dialLoop, loop), host, port, this::initChannel)
                        .addListener(dialing -> {
                            if (!dialing.isSuccess()) {
                                promise.tryFailure(dialing.cause());
                            }
                        });
            } catch (RejectedExecutionException dialLoopStopped) {
                promise.tryFailure(dialLoopStopped);
            }
            return promise;
        }

        private void initChannel(Channel channel) {
            Connection.initChannel(channel, tls.getClientContext(), this);
            promise.addListener(done -> {
                if (!done.isSuccess()) {
                    channel.close();
                }
            });
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) throws HandshakeException {
            if (event instanceof SslHandshakeCompletionEvent completion) {
                if (completion.isSuccess()) {
                    peer = authenticateNode(context);
                    sendHello(context.channel());
                } else {
                    promise.tryFailure(completion.cause());
                }
            }
        }

        /** Moves the channel to {@link #loop} first. The node sends no frame before the hello. */
        private void sendHello(Channel channel) {
            if (loop.inEventLoop()) {
                channel.writeAndFlush(Frames.encodeFrame(channel.alloc(), hello));
                return;
            }
            channel.deregister()
                    .addListener(deregistered -> loop.register(channel).addListener(registered -> {
                        if (registered.isSuccess()) {
                            sendHello(channel);
                        } else {
                            promise.tryFailure(registered.cause());
                        }
                    }));
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) throws IOException {
            if (peer == null || promise.isDone()) {
                return;
            }
            Welcome welcome = Frames.parseMessage(Welcome.parser(), frame);
            if (!welcome.getRefusal().isEmpty()) {
                String message = "node " + peer.name() + " refused the connection: " + welcome.getRefusal();
                throw welcome.getHasOtherSettings()
                        ? new SettingsMismatchException(message, welcome.getRefutesSecret())
                        : new HandshakeException(message);
            }
            if (welcome.getFormatVersion() != hello.getFormatVersion()) {
                throw new HandshakeException("node " + peer.name() + " speaks format version "
                        + welcome.getFormatVersion() + ", not " + hello.getFormatVersion());
            }
            ReleaseCheck.checkAcceptor(peer, hello, welcome);
            promise.trySuccess(finishHandshake(new Connection(context.channel(), peer, hello), welcome));
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            promise.tryFailure(new IOException("the node closed the connection during the handshake"));
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            promise.tryFailure(cause);
        }

        private Identity authenticateNode(ChannelHandlerContext context) throws HandshakeException {
            Identity actual = tls.authenticatePeer(context.pipeline().get(SslHandler.class));
            if (actual.role() != Role.NODE || (expected != null && !actual.equals(expected))) {
                throw new HandshakeException("the server's certificate is " + actual + ", not "
                        + (expected == null ? "a node's" : expected));
            }
            return actual;
        }
    }
}
