package io.domicile.server.backup;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.OperatorCalls;
import io.domicile.core.backup.BackupException;
import io.domicile.core.backup.BackupShard;
import io.domicile.protocol.Permission;
import io.domicile.protocol.Requests;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.BackupPage;
import io.domicile.protocol.wire.BackupQuery;
import io.domicile.protocol.wire.BackupReport;
import io.domicile.protocol.wire.BackupRequest;
import io.domicile.server.json.ProblemJson;
import io.domicile.server.json.StrictJson;
import io.domicile.transport.EventLoops;
import io.domicile.transport.HandshakeException;
import io.domicile.transport.Identity;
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
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The HTTP port of an agent, which only the command line uses. An admin or a node of its jurisdiction posts a {@link BackupRequest}. The answer is
 * the encoded result, or a problem.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the connection.
public final class AgentApi {
    public static final String PATH = "/v1/backup";

    private static final int MAX_REQUEST_BYTES = 16 << 10;

    private final TlsContexts tls;
    private final Supplier<Topology> topologySource;
    private final List<AgentShard> shards;

    AgentApi(TlsContexts tls, Supplier<Topology> topologySource, List<AgentShard> shards) {
        this.tls = tls;
        this.topologySource = topologySource;
        this.shards = shards;
    }

    void bindPort(String host, int port) throws IOException {
        ChannelFuture binding = new ServerBootstrap()
                .group(EventLoops.createGroup("backup-http", shards.size()))
                .channel(EpollServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline()
                                .addLast(
                                        tls.getServerContext().newHandler(channel.alloc()),
                                        new HttpServerCodec(),
                                        new HttpServerKeepAliveHandler(),
                                        new HttpObjectAggregator(MAX_REQUEST_BYTES),
                                        new RequestHandler());
                    }
                })
                .bind(host, port)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new IOException(
                    "cannot listen on port " + port + " of " + host + ": " + binding.cause(), binding.cause());
        }
    }

    private CompletableFuture<? extends MessageLite> executeRequest(Identity caller, FullHttpRequest http) {
        Topology topology = topologySource.get();
        if (caller.isRevoked(topology)) {
            throw new DomicileException(ErrorCode.PERMISSION_DENIED, caller.describeRevocation());
        } else if (!caller.role().hasPermission(Permission.RESTORE_DATA)) {
            throw new DomicileException(
                    ErrorCode.PERMISSION_DENIED,
                    caller.role().describeRefusal("a request to a backup agent", Permission.RESTORE_DATA));
        }
        BackupRequest request = parseRequest(http);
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
            case COMMAND_NOT_SET -> throw reportMalformed();
        };
    }

    private static BackupRequest parseRequest(FullHttpRequest http) {
        try {
            return http.uri().equals(PATH)
                    ? BackupRequest.parseFrom(ByteBufUtil.getBytes(http.content()))
                    : BackupRequest.getDefaultInstance();
        } catch (InvalidProtocolBufferException _) {
            throw reportMalformed();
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

    private static void sendResponse(ChannelHandlerContext context, HttpResponseStatus status, byte[] body) {
        FullHttpResponse response =
                new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(body));
        HttpUtil.setContentLength(response, body.length);
        context.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    }

    private static void sendProblem(ChannelHandlerContext context, DomicileException error) {
        sendResponse(context, HttpResponseStatus.BAD_REQUEST, StrictJson.encode(ProblemJson.of(error)));
    }

    private final class RequestHandler extends SimpleChannelInboundHandler<FullHttpRequest> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) throws HandshakeException {
            Identity caller = tls.authenticatePeer(context.pipeline().get(SslHandler.class));
            try {
                // The encoding takes a fifth of a page's time, so it does not run on the shard's thread.
                executeRequest(caller, request)
                        .whenCompleteAsync(
                                (result, error) -> {
                                    if (error instanceof BackupException failure) {
                                        sendProblem(
                                                context,
                                                OperatorCalls.createError(Requests.createFailure(
                                                        failure.getCode(), String.valueOf(failure.getMessage()))));
                                    } else {
                                        sendResponse(context, HttpResponseStatus.OK, result.toByteArray());
                                    }
                                },
                                context.executor());
            } catch (DomicileException e) {
                sendProblem(context, e);
            }
        }

        /** The message may quote a request that was sent without TLS, so it is not logged. */
        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
            context.close();
        }
    }
}
