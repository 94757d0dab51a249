package io.domicile.server.net;

import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.BackupRequest;
import io.domicile.transport.Dialer;
import io.domicile.transport.HandshakeException;
import io.domicile.transport.Identity;
import io.domicile.transport.TlsContexts;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A connection for one HTTP request to a node, or for successive ones to a backup agent. It reaches and authenticates the server as
 * the Java client does.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure completes the result, which closes the connection.
public final class HttpCall extends SimpleChannelInboundHandler<FullHttpResponse> {
    public static final String AGENT_PATH = "/v1/backup";

    private static final int HANDSHAKE_TIMEOUT_MILLIS = 5_000;
    private static final int MAX_RESPONSE_BYTES = 256 << 20;

    private final TlsContexts tls;
    private final FullHttpRequest firstRequest;
    private final Predicate<Identity> isExpectedServer;
    private final Runnable onSend;

    /** Receives this connection after each response. With null, the connection is closed instead. */
    private final @Nullable Queue<HttpCall> idleCalls;

    private volatile CompletableFuture<Result> result = new CompletableFuture<>();
    private volatile @Nullable Channel channel;

    @SuppressWarnings("ArrayRecordComponent") // Results are never compared.
    public record Result(int status, byte[] body) {}

    private HttpCall(
            TlsContexts tls,
            FullHttpRequest firstRequest,
            Predicate<Identity> isExpectedServer,
            Runnable onSend,
            @Nullable Queue<HttpCall> idleCalls) {
        this.isExpectedServer = isExpectedServer;
        this.onSend = onSend;
        this.tls = tls;
        this.firstRequest = firstRequest;
        this.idleCalls = idleCalls;
    }

    /** Sends a GET if {@code body} is empty, and otherwise a POST. {@code onSend} runs before the request leaves. */
    public static CompletableFuture<Result> sendRequest(
            EventLoop loop, TlsContexts tls, Topology.Node node, String path, byte[] body, Runnable onSend) {
        FullHttpRequest request = createRequest(node.host(), node.httpPort(), path, body);
        return new HttpCall(tls, request, server -> server.role() == Role.NODE, onSend, null)
                .connectServer(loop, node.host(), node.httpPort());
    }

    /** Uses a connection of {@code idleCalls}, a thread-safe queue for this {@code backup}, or adds one. With null, it uses a new one once. */
    public static CompletableFuture<Result> sendRequest(
            EventLoop loop,
            TlsContexts tls,
            Topology.Backup backup,
            BackupRequest body,
            @Nullable Queue<HttpCall> idleCalls) {
        FullHttpRequest request = createRequest(backup.host(), backup.port(), AGENT_PATH, body.toByteArray());
        HttpCall idleCall = idleCalls == null ? null : idleCalls.poll();
        if (idleCall != null) {
            return idleCall.sendNextRequest(request);
        }
        Predicate<Identity> isAgent =
                server -> server.role() == Role.BACKUP && server.name().equals(backup.name());
        return new HttpCall(tls, request, isAgent, () -> {}, idleCalls)
                .connectServer(loop, backup.host(), backup.port());
    }

    private static FullHttpRequest createRequest(String host, int port, String path, byte[] body) {
        FullHttpRequest request = new DefaultFullHttpRequest(
                HttpVersion.HTTP_1_1,
                body.length == 0 ? HttpMethod.GET : HttpMethod.POST,
                path,
                Unpooled.wrappedBuffer(body));
        request.headers().set("Host", NetUtil.toSocketAddressString(host, port)).setInt("Content-Length", body.length);
        return request;
    }

    private CompletableFuture<Result> connectServer(EventLoop loop, String host, int port) {
        CompletableFuture<Result> firstResult = result;
        Dialer.dialHost(loop, host, port, this::initChannel).addListener(dialing -> {
            if (!dialing.isSuccess()) {
                firstResult.completeExceptionally(dialing.cause());
            }
        });
        return firstResult;
    }

    private CompletableFuture<Result> sendNextRequest(FullHttpRequest request) {
        CompletableFuture<Result> nextResult = new CompletableFuture<>();
        Channel openChannel = Objects.requireNonNull(channel);
        result = nextResult;
        closeWhenUnusable(openChannel);
        openChannel.writeAndFlush(request).addListener(write -> {
            if (!write.isSuccess()) {
                nextResult.completeExceptionally(write.cause());
            }
        });
        return nextResult;
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) throws HandshakeException {
        if (event instanceof SslHandshakeCompletionEvent completion) {
            if (!completion.isSuccess()) {
                result.completeExceptionally(completion.cause());
            } else if (!isExpectedServer.test(
                    tls.authenticatePeer(context.pipeline().get(SslHandler.class)))) {
                throw new HandshakeException("the server's certificate is not that of the node or agent");
            } else {
                onSend.run();
                context.writeAndFlush(firstRequest);
            }
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
        boolean isAwaited =
                result.complete(new Result(response.status().code(), ByteBufUtil.getBytes(response.content())));
        if (isAwaited && idleCalls != null) {
            idleCalls.add(this);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (idleCalls != null) {
            idleCalls.remove(this);
        }
        result.completeExceptionally(new IOException("the node closed the connection"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        result.completeExceptionally(error);
        context.close();
    }

    private void initChannel(Channel newChannel) {
        channel = newChannel;
        SslHandler handler = tls.getClientContext().newHandler(newChannel.alloc());
        handler.setHandshakeTimeoutMillis(HANDSHAKE_TIMEOUT_MILLIS);
        newChannel
                .pipeline()
                .addLast(handler, new HttpClientCodec(), new HttpObjectAggregator(MAX_RESPONSE_BYTES), this);
        closeWhenUnusable(newChannel);
    }

    private void closeWhenUnusable(Channel openChannel) {
        result.whenComplete((_, error) -> {
            if (error != null || idleCalls == null) {
                openChannel.close();
            }
        });
    }
}
