package io.domicile.client;

import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.LeaseRenewal;
import io.domicile.protocol.wire.PlacementResult;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.RequestFrame;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.ResponseFrame;
import io.domicile.transport.Acceptor;
import io.domicile.transport.Connection;
import io.domicile.transport.ConnectionListener;
import io.domicile.transport.Credentials;
import io.domicile.transport.EventLoops;
import io.domicile.transport.Sections;
import io.domicile.transport.TlsContexts;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The three nodes of jurisdiction {@code eu} on loopback, with real TLS and scripted responses. */
final class LoopbackCluster implements AutoCloseable {
    private static final String HOST = "127.0.0.1";

    final Topology topology;

    /** What the nodes tell a client that connects. */
    volatile Topology servedTopology;

    volatile Function<Request, Response.Builder> script;
    volatile boolean isResident = true;

    volatile long readNanosPerByte;
    volatile int sharedIntervalMicros;
    volatile boolean ignoresSharedFrames;
    final AtomicInteger sharedConnectionCount = new AtomicInteger();
    final AtomicInteger sectionCount = new AtomicInteger();

    /** Receives the length of each frame when its header arrives. */
    volatile IntConsumer frameListener = byteCount -> {};

    private final Path directory;
    private X509Bundle root = createAuthority();
    private final List<TlsContexts> nodeContexts = new ArrayList<>();
    private final List<Connection> connections = new CopyOnWriteArrayList<>();
    private final List<EventLoopGroup> nodeLoops = new ArrayList<>();

    LoopbackCluster(Path directory) throws Exception {
        this(directory, /* acceptsSharedConnections= */ false);
    }

    LoopbackCluster(Path directory, boolean acceptsSharedConnections) throws Exception {
        this.directory = directory;
        List<ServerSocket> reservations = new ArrayList<>();
        List<Topology.Jurisdiction> jurisdictions = new ArrayList<>();
        for (String jurisdiction : List.of("eu", "us")) {
            List<Topology.Region> regions = new ArrayList<>();
            for (int number = 1; number <= 3; number++) {
                ServerSocket reservation = new ServerSocket(0, 1, InetAddress.getByName(HOST));
                reservations.add(reservation);
                String region = jurisdiction + "-" + number;
                Topology.Node node =
                        new Topology.Node(reservations.size(), region + "-0", HOST, reservation.getLocalPort(), 0, 0);
                regions.add(new Topology.Region(region, List.of(node)));
            }
            jurisdictions.add(new Topology.Jurisdiction(jurisdiction, regions));
        }
        topology = new Topology("bank", 4, 2, jurisdictions, List.of());
        servedTopology = topology;
        for (Topology.Region region : jurisdictions.get(0).regions()) {
            Topology.Node node = region.nodes().get(0);
            EventLoopGroup loops = EventLoops.createGroup(node.name(), 1);
            nodeLoops.add(loops);
            TlsContexts tls = TlsContexts.createLocal(issueCredentials(region.name(), "node", node.name()));
            nodeContexts.add(tls);
            Acceptor acceptor =
                    new Acceptor(tls, () -> servedTopology, new byte[] {1}, shard -> loops.next(), Responder::new);
            if (acceptsSharedConnections) {
                acceptor.acceptSharedConnections(loops.next());
            }
            reservations.remove(0).close();
            acceptor.bind(loops, new InetSocketAddress(HOST, node.port())).sync();
        }
        for (ServerSocket reservation : reservations) {
            reservation.close();
        }
    }

    /** Returns a builder for a client in {@code eu-1} that knows all three endpoints. */
    ClientBuilder createBuilder() throws Exception {
        Credentials credentials = issueCredentials("eu-1", "admin", "operator");
        return DomicileClient.builder()
                .setCredentials(credentials.caFile(), credentials.certificateFile(), credentials.keyFile())
                .setEndpoints(topology.listNodes().subList(0, 3).stream()
                        .map(node -> HOST + ":" + node.port())
                        .toList());
    }

    Path getFile(String name) {
        return directory.resolve(name);
    }

    /** Replaces the authority in the nodes and in the client's files, and closes the open connections. */
    void rotateAuthority() throws Exception {
        root = createAuthority();
        for (TlsContexts tls : nodeContexts) {
            tls.replaceCertificates(TlsContexts.createLocal(issueCredentials(
                    tls.getIdentity().region(), "node", tls.getIdentity().name())));
        }
        issueCredentials("eu-1", "admin", "operator");
        connections.forEach(connection -> connection.getChannel().close().syncUninterruptibly());
    }

    Credentials issueExpiredCredentials() throws Exception {
        return issueCredentials(
                new CertificateBuilder().notBefore(Instant.EPOCH).notAfter(Instant.parse("2020-01-01T00:00:00Z")),
                "eu-1",
                "admin",
                "operator");
    }

    void stopNode(int regionIndex) {
        nodeLoops.get(regionIndex).shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
    }

    @Override
    public void close() {
        for (int index = 0; index < nodeLoops.size(); index++) {
            stopNode(index);
        }
    }

    private Credentials issueCredentials(String region, String role, String name) throws Exception {
        return issueCredentials(new CertificateBuilder(), region, role, name);
    }

    private static X509Bundle createAuthority() throws Exception {
        return new CertificateBuilder()
                .subject("CN=eu")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
    }

    private Credentials issueCredentials(CertificateBuilder builder, String region, String role, String name)
            throws Exception {
        X509Bundle bundle = builder.subject("O=bank,ST=eu,L=" + region + ",OU=" + role + ",CN=" + name)
                .buildIssuedBy(root);
        return Credentials.load(
                Files.writeString(directory.resolve("ca.pem"), root.getCertificatePEM()),
                Files.writeString(directory.resolve(name + ".pem"), bundle.getCertificatePEM()),
                Files.writeString(directory.resolve(name + ".key"), bundle.getPrivateKeyPEM()));
    }

    private final class Responder implements ConnectionListener {
        private final Connection connection;

        Responder(Connection connection) {
            this.connection = connection;
            connections.add(connection);
            sharedConnectionCount.addAndGet(connection.getHello().getIsShared() ? 1 : 0);
            connection.getChannel().pipeline().addFirst(new ReadThrottle(connection));
        }

        @Override
        public void receiveFrame(Slice frame) throws IOException {
            if (!connection.getHello().getIsShared()) {
                connection.send(answerRequests(frame));
            } else if (frame.isEmpty()) {
                if (!ignoresSharedFrames) {
                    connection.send(frame);
                }
            } else {
                sectionCount.incrementAndGet();
                Slice body = new Slice();
                long header = Sections.splitSection(frame, topology.shardCount(), body);
                if (!ignoresSharedFrames) {
                    connection.sendSection(
                            header, Slice.copyOf(answerRequests(body).toByteString()));
                }
            }
            connection.flush();
        }

        private ResponseFrame answerRequests(Slice frame) {
            ResponseFrame.Builder responses = ResponseFrame.newBuilder();
            if (sharedIntervalMicros > 0) {
                responses.setSharedIntervalMicros(sharedIntervalMicros);
            }
            for (Request request : frame.parseMessage(RequestFrame.parser()).getRequestsList()) {
                if (request.hasProbe() && !isResident) {
                    responses
                            .addResponsesBuilder()
                            .setCallId(request.getCallId())
                            .getFailureBuilder()
                            .setCode(FailureCode.FAILURE_CODE_CUSTOMER_NOT_FOUND);
                    continue;
                }
                Response.Builder response = request.hasProbe()
                        ? Response.newBuilder().setPlacement(PlacementResult.getDefaultInstance())
                        : request.hasRenewLease() || request.hasRenewLeases() || request.hasGetNonResidents()
                                ? Response.newBuilder().setLeaseRenewal(LeaseRenewal.getDefaultInstance())
                                : script.apply(request);
                responses.addResponses(response.setResident(isResident).setCallId(request.getCallId()));
            }
            return responses.build();
        }

        @Override
        public boolean admitFrame(int byteCount) {
            frameListener.accept(byteCount);
            return true;
        }

        @Override
        public void handleClose(@Nullable Throwable cause) {}
    }

    /** Applies {@link #readNanosPerByte}. Like a node, it reports progress while a large frame arrives. */
    private final class ReadThrottle extends ChannelInboundHandlerAdapter {
        private final Connection connection;

        ReadThrottle(Connection connection) {
            this.connection = connection;
            connection.getChannel().config().setOption(ChannelOption.SO_RCVBUF, 128 << 10);
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            if (readNanosPerByte > 0) {
                connection.send(ResponseFrame.getDefaultInstance());
                connection.flush();
                LockSupport.parkNanos(readNanosPerByte * ((ByteBuf) message).readableBytes());
            }
            context.fireChannelRead(message);
        }
    }
}
