package io.domicile.server.net;

import com.google.protobuf.ByteString;
import io.domicile.core.host.Responder;
import io.domicile.protocol.Digester;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.ScanResult;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.server.audit.RequestAuditor;
import io.domicile.server.limits.ConnectionLimit;
import io.domicile.server.limits.MemoryBudget;
import io.domicile.server.limits.PortLimits;
import io.domicile.server.limits.TransferQueue;
import io.domicile.server.metrics.NodeMetrics;
import io.domicile.transport.Acceptor;
import io.domicile.transport.EventLoops;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** The connections of one shard on loopback. It records frames, and answers a scan with {@code limit} KiB. */
final class TestNode implements ShardInput, AutoCloseable {
    static final ByteString MALFORMED = ByteString.copyFromUtf8("malformed");
    private static final byte[] SECRET = {1};
    static final String SECRET_FINGERPRINT = Digester.computeFingerprint(SECRET);
    static final int MAX_CLIENT_COUNT = 8;
    static final int BUDGET_BYTES = 16 << 20;

    final EventLoopGroup group = EventLoops.createGroup("test", 2);
    final EventLoopGroup ioGroup = EventLoops.createGroup("test-io", 1);
    final EventLoop loop = group.next();
    final BlockingQueue<String> receivedFrames = new LinkedBlockingQueue<>();
    final BlockingQueue<Integer> refusingNodeIds = new LinkedBlockingQueue<>();
    final PortLimits limits = new PortLimits(
            new ConnectionLimit("handshakes", MAX_CLIENT_COUNT),
            new ConnectionLimit("clients", MAX_CLIENT_COUNT),
            new MemoryBudget(BUDGET_BYTES, () -> this.budgetNanos),
            new TransferQueue());
    final NodeIo io;
    final LinkContext context;
    final ShardConnections connections;

    /** The clock of the memory budget. */
    volatile long budgetNanos;

    private final Topology topology;
    private final NodeTls tls;
    private Runnable lastAnswer;

    TestNode(Topology topology, NodeTls tls) {
        this.topology = topology;
        this.tls = tls;
        io = new NodeIo(
                ioGroup.next(),
                topology.findNode(tls.local().getIdentity().name())
                        .map(Topology.Node::id)
                        .orElse(-1),
                topology.shardCount());
        // No test sends an order, so there is no audit log.
        context = new LinkContext(
                loop, group.next(), 0, tls, SECRET_FINGERPRINT, refusingNodeIds::add, new LeaseService(), io);
        connections = new ShardConnections(
                context,
                topology,
                new RequestAuditor(null, () -> topology, () -> true, null),
                new NodeMetrics(0),
                this);
    }

    /** Listens on a free port, and returns it. */
    int bindPort(boolean border) {
        Acceptor acceptor = border
                ? new Acceptor(tls.border(), () -> topology, SECRET, index -> loop, connections::acceptBorderConnection)
                : new Acceptor(
                        tls.local(),
                        () -> topology,
                        SECRET,
                        index -> loop,
                        connection -> connection.getHello().getIsShared()
                                ? io.acceptConnection(connection, topology, limits)
                                : connections.acceptLocalConnection(connection, limits));
        if (!border) {
            acceptor.acceptSharedConnections(io.getLoop());
        }
        InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        return ((InetSocketAddress) acceptor.bind(group, address)
                        .syncUninterruptibly()
                        .channel()
                        .localAddress())
                .getPort();
    }

    <T> T callOnLoop(Callable<T> task) {
        return loop.submit(task).syncUninterruptibly().getNow();
    }

    void runOnLoop(Runnable task) {
        loop.submit(task).syncUninterruptibly();
    }

    long getCounter(String name) {
        return callOnLoop(() -> connections.getCounters().get(name));
    }

    String takeFrame() throws InterruptedException {
        return receivedFrames.poll(30, TimeUnit.SECONDS);
    }

    @Override
    public void receiveBatch(List<RequestView> batch, Runnable submitter) {
        submitter.run();
    }

    @Override
    public void receiveRequest(RequestView request, Role role, Responder responder) {
        ByteString value = ByteString.copyFrom(new byte[request.getScan().getLimit() << 10]);
        Slice response = new Slice()
                .wrap(Response.newBuilder()
                        .setCallId(request.getCallId())
                        .setScan(ScanResult.newBuilder()
                                .addRecords(StoredRecord.newBuilder().setValue(value)))
                        .build()
                        .toByteArray());
        lastAnswer = () -> responder.respond(response);
        lastAnswer.run();
    }

    /** Answers the last request again, in a later cycle as for a write. */
    void repeatLastResponse() {
        lastAnswer.run();
    }

    @Override
    public boolean receivePeerFrame(int fromNodeId, Slice frame) {
        receivedFrames.add("peer " + fromNodeId + " " + frame.toByteString().toStringUtf8());
        return !frame.toByteString().equals(MALFORMED);
    }

    @Override
    public boolean receiveBorderFrame(int fromNodeId, Slice frame) {
        return receivedFrames.add(
                "border " + fromNodeId + " " + frame.toByteString().toStringUtf8());
    }

    @Override
    public void requestFlush() {
        loop.execute(() -> {
            connections.runClientRequests();
            connections.flush();
        });
    }

    @Override
    public void close() {
        ioGroup.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
        group.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
    }
}
