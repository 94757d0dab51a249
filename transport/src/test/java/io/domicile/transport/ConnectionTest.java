package io.domicile.transport;

import static io.domicile.protocol.wire.ConnectionKind.CONNECTION_KIND_BORDER;
import static io.domicile.protocol.wire.ConnectionKind.CONNECTION_KIND_CLIENT;
import static io.domicile.protocol.wire.ConnectionKind.CONNECTION_KIND_PEER;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Digester;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.ConnectionKind;
import io.domicile.protocol.wire.Hello;
import io.domicile.protocol.wire.Welcome;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.codec.TooLongFrameException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Connects to an echoing node {@code eu-1-0} over loopback. */
@Timeout(60)
class ConnectionTest {
    private static final String HOST = "127.0.0.1";
    private static final byte[] SECRET = {1, 2, 3};
    private static final int ROUND_TRIP_MILLIS = 20;
    private static final String APP = "O=bank,ST=eu,L=eu-1,OU=app,CN=teller";
    private static final String US_NODE = "O=bank,ST=us,L=us-1,OU=node,CN=us-1-0";

    private final EventLoopGroup acceptorGroup = EventLoops.createGroup("acceptor", 1);
    private final EventLoopGroup shardGroup = EventLoops.createGroup("shard", 2);
    private final List<EventLoop> shardLoops = List.of(shardGroup.next(), shardGroup.next());
    private final BlockingQueue<Connection> acceptedConnections = new LinkedBlockingQueue<>();
    private final CompletableFuture<Optional<Throwable>> serverCloseCause = new CompletableFuture<>();
    private final BlockingQueue<ByteString> echoedFrames = new LinkedBlockingQueue<>();
    private TestAuthority eu;
    private TestAuthority us;
    private TestAuthority br;
    private Map<String, Path> caFiles;
    private byte[] initiatorSecret = SECRET;
    private int port;
    private int borderPort;

    @BeforeEach
    void startNode(@TempDir Path directory) throws Exception {
        eu = new TestAuthority(directory, "eu");
        us = new TestAuthority(directory, "us");
        br = new TestAuthority(directory, "br");
        caFiles = Map.of("eu", eu.caFile, "us", us.caFile, "br", br.caFile);
        Credentials node = eu.issueCredentials("O=bank,ST=eu,L=eu-1,OU=node,CN=eu-1-0");
        port = bindPort(TlsContexts.createLocal(node));
        borderPort = bindPort(TlsContexts.createBorder(node, caFiles));
    }

    @AfterEach
    void stopLoops() {
        acceptorGroup.shutdownGracefully(0, 0, SECONDS).syncUninterruptibly();
        shardGroup.shutdownGracefully(0, 0, SECONDS).syncUninterruptibly();
    }

    @Test
    void deliversFramesOfEverySizeOnTheLoopOfTheRequestedShard() throws Exception {
        Connection connection = connectLocal(APP, CONNECTION_KIND_CLIENT);

        Connection accepted = acceptedConnections.take();
        assertThat(accepted.getPeer()).isEqualTo(new Identity("bank", "eu", "eu-1", Role.APP, "teller"));
        assertThat(accepted.getHello().getLane()).isEqualTo(2);
        assertThat((Object) accepted.getChannel().eventLoop()).isSameAs(shardLoops.get(1));
        for (int size : new int[] {0, 1, 70_000, Limits.MAX_FRAME_BYTES}) {
            byte[] bytes = new byte[size];
            new Random(size).nextBytes(bytes);
            sendFrame(connection, ByteString.copyFrom(bytes));
            assertThat(echoedFrames.take().equals(ByteString.copyFrom(bytes))).isTrue();
        }
    }

    @Test
    void letsSmallFramesOvertakeAFragmentedOneOnlyForAClient() throws Exception {
        int largeBytes = 4 * Connection.MAX_UNFRAGMENTED_BYTES + 1;
        Connection peer = connectLocal("O=bank,ST=eu,L=eu-2,OU=node,CN=eu-2-0", CONNECTION_KIND_PEER);

        assertThat(echoFrames(connectLocal(APP, CONNECTION_KIND_CLIENT), largeBytes, 0, 300_000, largeBytes + 1))
                .containsExactly(0, 300_000, largeBytes, largeBytes + 1);
        assertThat(echoFrames(peer, largeBytes, 0, 300_000, largeBytes + 1))
                .containsExactly(largeBytes, 0, 300_000, largeBytes + 1);
    }

    /** The guard is checked once per fragment, so its count shows their size. */
    @ParameterizedTest
    @ValueSource(
            ints = {Frames.SHORT_FRAGMENT_BYTES + 1, 3 * Frames.SHORT_FRAGMENT_BYTES, Frames.FRAGMENT_BYTES, 4 << 20})
    void sendsGuardedFrameOfClientInShortFragments(int frameBytes) throws Exception {
        Connection connection = connectLocal(APP, CONNECTION_KIND_CLIENT);
        byte[] bytes = new byte[frameBytes];
        new Random(frameBytes).nextBytes(bytes);
        AtomicInteger checkCount = new AtomicInteger();

        connection.getChannel().eventLoop().execute(() -> {
            connection.setFragmentGuard(() -> checkCount.incrementAndGet() > 0);
            connection.sendGuarded(new Slice().wrap(bytes));
            connection.flush();
        });

        assertThat(echoedFrames.take().equals(ByteString.copyFrom(bytes))).isTrue();
        assertThat(checkCount).hasValue((frameBytes - 1) / Frames.SHORT_FRAGMENT_BYTES + 1);
    }

    @Test
    void refusesFragmentsWithDifferentFrameLengths() throws Exception {
        Connection connection = connectLocal(APP, CONNECTION_KIND_CLIENT);

        connection
                .getChannel()
                .writeAndFlush(Unpooled.buffer()
                        .writeInt(Frames.FRAGMENT_FLAG | 2 * Frames.FRAGMENT_BYTES)
                        .writeZero(Frames.FRAGMENT_BYTES)
                        .writeInt(Frames.FRAGMENT_FLAG | 3 * Frames.FRAGMENT_BYTES));

        assertThat(serverCloseCause.get()).containsInstanceOf(CorruptedFrameException.class);
    }

    @Test
    void refusesAnOversizedFrameFromItsLengthAlone() throws Exception {
        Connection connection = connectLocal(APP, CONNECTION_KIND_CLIENT);

        connection.getChannel().writeAndFlush(Unpooled.copyInt(Limits.MAX_FRAME_BYTES + 1));

        assertThat(serverCloseCause.get()).containsInstanceOf(TooLongFrameException.class);
        connection.getChannel().closeFuture().sync();
    }

    @Test
    void delaysFramesBetweenRegionsByTheRoundTrip() throws Exception {
        Connection connection = connectLocal("O=bank,ST=eu,L=eu-2,OU=node,CN=eu-2-0", CONNECTION_KIND_PEER);

        for (int round = 0; round < 5; round++) {
            long startNanos = System.nanoTime();
            sendFrame(connection, ByteString.EMPTY);
            echoedFrames.take();
            assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(ROUND_TRIP_MILLIS * 1_000_000L);
        }
    }

    @Test
    void connectsFromAnNioLoop() throws Exception {
        Connector connector = new Connector(TlsContexts.createLocal(eu.issueCredentials(APP)));
        EventLoopGroup nioGroup = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        try {
            Connector.ClusterDescription description =
                    connector.describeCluster(nioGroup.next(), HOST, port).get();

            assertThat(description.getClusterSecret()).isEqualTo(SECRET);
        } finally {
            nioGroup.shutdownGracefully(0, 0, SECONDS).syncUninterruptibly();
        }
    }

    @Test
    void refusesClientAndForeignNodeWithAnotherSecret() throws Exception {
        TlsContexts appTls = TlsContexts.createLocal(eu.issueCredentials(APP));
        initiatorSecret = new byte[] {42};

        assertThatThrownBy(() -> connectBorder(us, US_NODE))
                .hasCauseInstanceOf(SettingsMismatchException.class)
                .hasMessageContaining("cluster_secret_file");
        assertThatThrownBy(() -> connectNode(appTls, createTopology(2, port, 0), 0, CONNECTION_KIND_CLIENT))
                .hasMessageContaining("cluster_secret_file");
        assertThat(acceptedConnections).isEmpty();
    }

    @Test
    void describesTheClusterToAClient() throws Exception {
        Connector.ClusterDescription description = new Connector(TlsContexts.createLocal(eu.issueCredentials(APP)))
                .describeCluster(acceptorGroup.next(), HOST, port)
                .get();

        assertThat(description.getTopology().listNodes()).hasSize(9);
        assertThat(description.getClusterSecret()).isEqualTo(SECRET);
    }

    @Test
    void acceptsAForeignNodeOnlyOnTheBorderPortAndOnlyForTheBorderProtocol() throws Exception {
        TlsContexts tls = TlsContexts.createBorder(us.issueCredentials(US_NODE), caFiles);

        assertThatThrownBy(() -> connectNode(tls, createTopology(2, port, port), 0, CONNECTION_KIND_BORDER))
                .isInstanceOf(ExecutionException.class);
        assertThatThrownBy(() -> connectNode(tls, createTopology(2, borderPort, 0), 0, CONNECTION_KIND_PEER))
                .hasMessageContaining("jurisdiction us cannot open a CONNECTION_KIND_PEER");
        assertThatThrownBy(() -> new Connector(tls)
                        .describeCluster(acceptorGroup.next(), HOST, borderPort)
                        .get())
                .hasMessageContaining("jurisdiction us cannot open a CONNECTION_KIND_CLIENT");
        assertThat(acceptedConnections).isEmpty();
        assertThat(connectBorder(us, US_NODE).getPeer().name()).isEqualTo("eu-1-0");
    }

    @Test
    void refusesAValidCertificateOfAnExpiredAuthority(@TempDir Path directory) throws Exception {
        eu = new TestAuthority(directory, "expired", Instant.now().minusSeconds(60));
        port = bindPort(TlsContexts.createLocal(eu.issueCredentials("O=bank,ST=eu,L=eu-1,OU=node,CN=eu-1-0")));

        assertThatThrownBy(() -> connectLocal(APP, CONNECTION_KIND_CLIENT)).hasMessageContaining("has expired");
    }

    @Test
    void refusesWrongIdentities() {
        assertThatThrownBy(() -> connectBorder(br, US_NODE))
                .hasMessageContaining("not signed by a trusted authority of jurisdiction us");
        assertThatThrownBy(() -> connectBorder(us, "O=bank,ST=us,L=us-1,OU=admin,CN=us-1-0"))
                .hasMessageContaining("is not a node of region us-1");
        assertThatThrownBy(() -> connectLocal(APP, CONNECTION_KIND_PEER))
                .hasMessageContaining("teller is not a node of region eu-1");
        assertThatThrownBy(() -> connectLocal("O=other,ST=eu,L=eu-1,OU=app,CN=teller", CONNECTION_KIND_CLIENT))
                .hasMessageContaining("is for cluster bank, not other");
        assertThatThrownBy(() -> connectLocal("O=bank,ST=eu,L=us-1,OU=app,CN=teller", CONNECTION_KIND_CLIENT))
                .hasMessageContaining("jurisdiction eu has no region us-1");
        assertThatThrownBy(() -> eu.issueCredentials("O=bank,ST=eu,OU=app,CN=teller"))
                .hasMessageContaining("exactly one printable L");
        assertThat(acceptedConnections).isEmpty();
    }

    @Test
    void refusesAServerThatIsAnotherNode() throws Exception {
        TlsContexts tls = TlsContexts.createLocal(eu.issueCredentials(APP));

        assertThatThrownBy(() -> connectNode(tls, createTopology(2, port, 0), 1, CONNECTION_KIND_CLIENT))
                .hasCauseInstanceOf(HandshakeException.class)
                .hasMessageContaining("name=eu-2-0");
    }

    @Test
    void refusesAnotherTopology() throws Exception {
        TlsContexts tls = TlsContexts.createLocal(eu.issueCredentials(APP));

        assertThatThrownBy(() -> connectNode(tls, createTopology(3, port, 0), 0, CONNECTION_KIND_CLIENT))
                .hasMessageContaining("the initiator has 6 partitions and 3 shards; this node has 6 and 2");
    }

    @ParameterizedTest
    @CsvSource({"CONNECTION_KIND_CLIENT, 99", "CONNECTION_KIND_PEER, 4"})
    void explainsAFormatVersionMismatch(ConnectionKind kind, int version) throws Exception {
        TlsContexts tls = TlsContexts.createLocal(eu.issueCredentials(APP));
        CompletableFuture<Welcome> welcome = new CompletableFuture<>();
        Channel channel = new Bootstrap()
                .group(acceptorGroup)
                .channel(EpollSocketChannel.class)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        Connection.initChannel(channel, tls.getClientContext(), new SimpleChannelInboundHandler<>() {
                            @Override
                            protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) throws Exception {
                                welcome.complete(Frames.parseMessage(Welcome.parser(), frame));
                            }
                        });
                    }
                })
                .connect(HOST, port)
                .sync()
                .channel();

        channel.writeAndFlush(Frames.encodeFrame(
                channel.alloc(),
                Hello.newBuilder().setKind(kind).setFormatVersion(version).build()));

        assertThat(welcome.get().getRefusal()).contains("format version " + version + " is not supported");
        assertThat(welcome.get().getClusterSecret().size()).isZero();
        channel.closeFuture().sync();
    }

    /** Sends frames of the given sizes in one task, and returns the sizes of the echoed ones. */
    private List<Integer> echoFrames(Connection connection, int... byteCounts) throws InterruptedException {
        connection.getChannel().eventLoop().execute(() -> {
            IntStream.of(byteCounts).forEach(byteCount -> connection.send(new Slice().wrap(new byte[byteCount])));
            connection.flush();
        });
        List<Integer> echoedCounts = new ArrayList<>();
        while (echoedCounts.size() < byteCounts.length) {
            echoedCounts.add(echoedFrames.take().size());
        }
        return echoedCounts;
    }

    private Connection connectLocal(String subject, ConnectionKind kind) throws Exception {
        return connectNode(TlsContexts.createLocal(eu.issueCredentials(subject)), createTopology(2, port, 0), 0, kind);
    }

    private Connection connectBorder(TestAuthority authority, String subject) throws Exception {
        TlsContexts tls = TlsContexts.createBorder(authority.issueCredentials(subject), caFiles);
        return connectNode(tls, createTopology(2, 0, borderPort), 0, CONNECTION_KIND_BORDER);
    }

    private Connection connectNode(TlsContexts tls, Topology topology, int nodeId, ConnectionKind kind)
            throws Exception {
        ConnectionListener listener = new ConnectionListener() {
            @Override
            public void receiveFrame(Slice frame) {
                echoedFrames.add(frame.toByteString());
            }

            @Override
            public void handleClose(@Nullable Throwable cause) {}
        };
        return new Connector(tls, Digester.computeFingerprint(initiatorSecret))
                .connectNode(acceptorGroup.next(), topology, topology.getNode(nodeId), kind, 1, 2, opened -> listener)
                .get();
    }

    private int bindPort(TlsContexts tls) throws InterruptedException {
        Channel channel = new Acceptor(
                        tls, () -> createTopology(2, 0, 0), SECRET, shardLoops::get, this::createEchoListener)
                .bind(acceptorGroup, new InetSocketAddress(HOST, 0))
                .sync()
                .channel();
        return ((InetSocketAddress) channel.localAddress()).getPort();
    }

    private ConnectionListener createEchoListener(Connection connection) {
        acceptedConnections.add(connection);
        return new ConnectionListener() {
            @Override
            public void receiveFrame(Slice frame) {
                assertThat(shardLoops.get(1).inEventLoop()).isTrue();
                connection.send(frame);
                connection.flush();
            }

            @Override
            public void handleClose(@Nullable Throwable cause) {
                serverCloseCause.complete(Optional.ofNullable(cause));
            }
        };
    }

    private static void sendFrame(Connection connection, ByteString frame) {
        connection.getChannel().eventLoop().execute(() -> {
            connection.send(Slice.copyOf(frame));
            connection.flush();
        });
    }

    /** Every node has the same ports. */
    private static Topology createTopology(int shardCount, int port, int borderPort) {
        List<String> names = List.of("eu", "us", "br");
        List<Topology.Jurisdiction> jurisdictions = names.stream()
                .map(name -> new Topology.Jurisdiction(
                        name,
                        IntStream.range(0, 3)
                                .mapToObj(index -> {
                                    String region = name + "-" + (index + 1);
                                    int id = names.indexOf(name) * 3 + index;
                                    return new Topology.Region(
                                            region,
                                            List.of(new Topology.Node(id, region + "-0", HOST, port, borderPort, 0)));
                                })
                                .toList()))
                .toList();
        return new Topology(
                "bank", 6, shardCount, jurisdictions, List.of(new Topology.Delay("eu-1", "eu-2", ROUND_TRIP_MILLIS)));
    }
}
