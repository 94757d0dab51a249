package io.domicile.cli.connection;

import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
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
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** One HTTP request to a node or a backup agent, on a connection of its own. It reaches and authenticates the node as the Java client does. */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure completes the result, which closes the connection.
final class HttpCall extends SimpleChannelInboundHandler<FullHttpResponse> {
    private static final int HANDSHAKE_TIMEOUT_MILLIS = 5_000;
    private static final int MAX_RESPONSE_BYTES = 256 << 20;

    private final TlsContexts tls;
    private final FullHttpRequest request;
    private final Predicate<Identity> isExpectedServer;
    private final Runnable onSend;
    private final CompletableFuture<Result> result = new CompletableFuture<>();

    @SuppressWarnings("ArrayRecordComponent") // Results are never compared.
    record Result(int status, byte[] body) {}

    private HttpCall(TlsContexts tls, FullHttpRequest request, Predicate<Identity> isExpectedServer, Runnable onSend) {
        this.isExpectedServer = isExpectedServer;
        this.onSend = onSend;
        this.tls = tls;
        this.request = request;
    }

    /** Sends a GET if {@code body} is empty, and otherwise a POST. {@code onSend} runs before the request leaves. */
    static CompletableFuture<Result> sendRequest(
            EventLoop loop, TlsContexts tls, Topology.Node node, String path, byte[] body, Runnable onSend) {
        return sendRequest(
                loop, tls, node.host(), node.httpPort(), server -> server.role() == Role.NODE, path, body, onSend);
    }

    static CompletableFuture<Result> sendRequest(
            EventLoop loop, TlsContexts tls, Topology.Backup backup, String path, byte[] body) {
        Predicate<Identity> isAgent =
                server -> server.role() == Role.BACKUP && server.name().equals(backup.name());
        return sendRequest(loop, tls, backup.host(), backup.port(), isAgent, path, body, () -> {});
    }

    private static CompletableFuture<Result> sendRequest(
            EventLoop loop,
            TlsContexts tls,
            String host,
            int port,
            Predicate<Identity> isExpectedServer,
            String path,
            byte[] body,
            Runnable onSend) {
        FullHttpRequest request = new DefaultFullHttpRequest(
                HttpVersion.HTTP_1_1,
                body.length == 0 ? HttpMethod.GET : HttpMethod.POST,
                path,
                Unpooled.wrappedBuffer(body));
        request.headers().set("Host", NetUtil.toSocketAddressString(host, port)).setInt("Content-Length", body.length);
        HttpCall call = new HttpCall(tls, request, isExpectedServer, onSend);
        Dialer.dialHost(loop, host, port, call::initChannel).addListener(dialing -> {
            if (!dialing.isSuccess()) {
                call.result.completeExceptionally(dialing.cause());
            }
        });
        return call.result;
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
                context.writeAndFlush(request);
            }
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
        result.complete(new Result(response.status().code(), ByteBufUtil.getBytes(response.content())));
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        result.completeExceptionally(new IOException("the node closed the connection"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        result.completeExceptionally(error);
    }

    private void initChannel(Channel channel) {
        SslHandler handler = tls.getClientContext().newHandler(channel.alloc());
        handler.setHandshakeTimeoutMillis(HANDSHAKE_TIMEOUT_MILLIS);
        channel.pipeline().addLast(handler, new HttpClientCodec(), new HttpObjectAggregator(MAX_RESPONSE_BYTES), this);
        result.whenComplete((_, _) -> channel.close());
    }
}
