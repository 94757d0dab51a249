package io.domicile.server.backup;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.OperatorCalls;
import io.domicile.core.backup.BackupException;
import io.domicile.core.backup.BackupShard;
import io.domicile.protocol.Requests;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.BackupPage;
import io.domicile.protocol.wire.BackupQuery;
import io.domicile.protocol.wire.BackupReport;
import io.domicile.protocol.wire.BackupRequest;
import io.domicile.protocol.wire.Empty;
import io.domicile.server.json.ProblemJson;
import io.domicile.server.json.StrictJson;
import io.domicile.server.limits.ConnectionLimit;
import io.domicile.server.limits.PortLimits;
import io.domicile.server.net.HttpCall;
import io.domicile.transport.EventLoops;
import io.domicile.transport.HandshakeException;
import io.domicile.transport.Identity;
import io.domicile.transport.KeyUsageLimit;
import io.domicile.transport.TlsContexts;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * The HTTP port of an agent. An admin or a node of its jurisdiction posts a {@link BackupRequest}. The answer is
 * the encoded result, or a problem.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the connection.
public final class AgentApi {
    private static final int MAX_REQUEST_BYTES = 16 << 10;

    private final TlsContexts tls;
    private final DomicileClient client;
    private final List<AgentShard> shards;
    private final EventLoopGroup loops;
    private final AgentAuthorizer authorizer;
    private final PortLimits limits = PortLimits.createForProcess("port");

    AgentApi(TlsContexts tls, DomicileClient client, AgentAuthorizer authorizer, List<AgentShard> shards) {
        this.tls = tls;
        this.client = client;
        this.shards = shards;
        loops = EventLoops.createGroup("backup-http", shards.size());
        this.authorizer = authorizer;
    }

    void bindPort(String host, int port) throws IOException {
        limits.startShedding(loops);
        ChannelFuture binding = new ServerBootstrap()
                .group(loops)
                .channel(EpollServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline()
                                .addLast(
                                        new KeyUsageLimit(),
                                        tls.getServerContext().newHandler(channel.alloc()),
                                        new HttpServerCodec(),
                                        new HttpServerKeepAliveHandler(),
                                        new HttpObjectAggregator(MAX_REQUEST_BYTES),
                                        new RequestHandler());
                        limits.handshakes().addAnonymousChannel(channel);
                    }
                })
                .bind(host, port)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new IOException(
                    "cannot listen on port " + port + " of " + host + ": " + binding.cause(), binding.cause());
        }
    }

    /** The map of an agent that needs an announcement lacks the node, so only other requests need its authorization. */
    private CompletableFuture<? extends MessageLite> answerRequest(Identity caller, BackupRequest request) {
        if (request.hasAnnouncedNode()) {
            authorizer.receiveAnnouncement(caller, request.getAnnouncedNode());
            return CompletableFuture.completedFuture(Empty.getDefaultInstance());
        }
        return authorizer.authorizeCaller(caller).thenCompose(_ -> executeRequest(request));
    }

    private CompletableFuture<? extends MessageLite> executeRequest(BackupRequest request) {
        Topology topology = client.getTopology();
        return switch (request.getCommandCase()) {
            case QUERY -> {
                BackupQuery query = request.getQuery();
                int partition = topology.getPartition(query.getDigestHigh(), query.getDigestLow());
                yield getShard(partition == topology.getCatalogPartition() ? -1 : topology.getShard(partition))
                        .<BackupPage>callShard((shard, result) -> result.accept(shard.readPage(query)));
            }
            case VERIFIED_SHARD -> getShard(request.getVerifiedShard()).callShard(BackupShard::verifyRepository);
            case REPORTED_SHARD ->
                getShard(request.getReportedShard())
                        .<BackupReport>callShard((shard, result) -> result.accept(shard.createReport()));
            case ANNOUNCED_NODE, COMMAND_NOT_SET -> throw reportMalformed();
        };
    }

    /** A malformed request has no command. */
    private static BackupRequest parseRequest(FullHttpRequest http) {
        try {
            return http.uri().equals(HttpCall.AGENT_PATH)
                    ? BackupRequest.parseFrom(ByteBufUtil.getBytes(http.content()))
                    : BackupRequest.getDefaultInstance();
        } catch (InvalidProtocolBufferException _) {
            return BackupRequest.getDefaultInstance();
        }
    }

    private AgentShard getShard(int index) {
        if (index < 0 || index >= shards.size()) {
            throw reportMalformed();
        }
        return shards.get(index);
    }

    private static DomicileException reportMalformed() {
        return new DomicileException(ErrorCode.INVALID_ARGUMENT, "this port serves only the 'backup' commands");
    }

    private static FullHttpResponse createResponse(HttpResponseStatus status, byte[] body) {
        FullHttpResponse response =
                new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(body));
        HttpUtil.setContentLength(response, body.length);
        return response;
    }

    private static FullHttpResponse createProblem(Throwable error) {
        DomicileException problem = switch (error instanceof CompletionException ? error.getCause() : error) {
            case DomicileException refusal -> refusal;
            case BackupException failure ->
                OperatorCalls.createError(
                        Requests.createFailure(failure.getCode(), String.valueOf(failure.getMessage())));
            case null, default -> new DomicileException(ErrorCode.UNAVAILABLE, "the request has failed: " + error);
        };
        return createResponse(HttpResponseStatus.BAD_REQUEST, StrictJson.encode(ProblemJson.of(problem)));
    }

    /** Serves one request at a time, so a connection retains at most one page. The command line does not pipeline. */
    private final class RequestHandler extends SimpleChannelInboundHandler<FullHttpRequest> {
        private ConnectionLimit.@Nullable Entry limitEntry;
        private boolean hasOpenRequest;

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) throws HandshakeException {
            if (event instanceof SslHandshakeCompletionEvent completion && completion.isSuccess()) {
                Identity caller = authenticateCaller(context);
                limits.handshakes().removeChannel(context.channel());
                limitEntry = limits.addClient(context.channel(), caller);
            }
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpRequest http) throws HandshakeException {
            if (hasOpenRequest) {
                ConnectionLimit.evictChannel(context.channel());
                return;
            }
            hasOpenRequest = true;
            Identity caller = authenticateCaller(context);
            Objects.requireNonNull(limitEntry).markUsed();
            BackupRequest request = parseRequest(http);
            // The encoding takes a fifth of a page's time, so it does not run on the shard's thread.
            answerRequest(caller, request)
                    .whenCompleteAsync(
                            (result, error) -> context.writeAndFlush(
                                            error != null
                                                    ? createProblem(error)
                                                    : createResponse(HttpResponseStatus.OK, result.toByteArray()))
                                    .addListener(ChannelFutureListener.CLOSE_ON_FAILURE)
                                    .addListener(_ -> hasOpenRequest = false),
                            context.executor());
        }

        private Identity authenticateCaller(ChannelHandlerContext context) throws HandshakeException {
            return tls.authenticatePeer(context.pipeline().get(SslHandler.class));
        }

        /** The message may quote a request that was sent without TLS, so it is not logged. */
        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
            context.close();
        }
    }
}
