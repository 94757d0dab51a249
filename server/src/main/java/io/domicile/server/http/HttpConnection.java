package io.domicile.server.http;

import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.protocol.Permission;
import io.domicile.server.metrics.NodeMetrics;
import io.domicile.transport.Identity;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.flow.FlowControlHandler;
import io.netty.handler.timeout.IdleState;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves one HTTP/1.1 connection. It executes one request at a time and reads the next only after the response has
 * been written, which orders pipelined requests and applies backpressure to a caller that does not read.
 */
// Netty reports a failed write or close through exceptionCaught and channelInactive.
@SuppressWarnings("FutureReturnValueIgnored")
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
    static final int BODY_TIMEOUT_SECONDS = 4;
    static final int IDLE_TIMEOUT_SECONDS = 120;
    private static final int LINGER_SECONDS = 5;
    private static final int MAX_PIPELINED_REQUESTS = 4096;
    private static final int MAX_LINE_BYTES = 8 << 10;
    private static final int MAX_HEADER_BYTES = 16 << 10;
    private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

    private final Identity caller;
    private final RequestExecutor executor;
    private final Semaphore bodyByteBudget;
    private final NodeMetrics metrics;

    /** The request whose body is arriving. */
    private @Nullable Exchange receiving;

    /** A refusal has been sent, and further input is discarded. */
    private boolean closing;

    private boolean isExecuting;
    private boolean isDraining;

    /** The pipeline events of a stopping node. */
    enum Drain {
        /** The next response ends the connection, which the caller learns from its headers. */
        CLOSE_AFTER_RESPONSE,
        /** Also, a connection without a request closes now. */
        CLOSE_IF_IDLE
    }

    /** One request and its response. */
    private static final class Exchange {
        final long startNanos = System.nanoTime();
        String label = "unknown";
        boolean keepAlive;
        boolean keepAliveByDefault = true;

        @Nullable
        RequestHead head;

        @Nullable
        RequestBody body;

        @Nullable
        RuntimeException refusal;

        void releaseBody() {
            if (body != null) {
                body.releaseBudget();
            }
        }
    }

    HttpConnection(Identity caller, RequestExecutor executor, Semaphore bodyByteBudget, NodeMetrics metrics) {
        this.caller = caller;
        this.executor = executor;
        this.bodyByteBudget = bodyByteBudget;
        this.metrics = metrics;
    }

    /** Appends the HTTP codec and this handler to {@code pipeline}. */
    void addToPipeline(ChannelPipeline pipeline) {
        HttpDecoderConfig limits =
                new HttpDecoderConfig().setMaxInitialLineLength(MAX_LINE_BYTES).setMaxHeaderSize(MAX_HEADER_BYTES);
        pipeline.addLast(
                new HttpServerCodec(limits, MAX_PIPELINED_REQUESTS),
                new FlowControlHandler(),
                new IdleStateHandler(true, BODY_TIMEOUT_SECONDS, 0, IDLE_TIMEOUT_SECONDS, TimeUnit.SECONDS),
                this);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
        if (closing) {
            return;
        }
        try {
            checkDecoderResult(message);
            if (message instanceof HttpRequest request) {
                receiveHead(context, request);
            }
            if (message instanceof HttpContent content && receiving != null) {
                receiveContent(context, receiving, content);
            }
        } catch (DomicileException | RouteException e) {
            refuseAndClose(context, e);
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof Drain drain) {
            isDraining = true;
            if (drain == Drain.CLOSE_IF_IDLE && receiving == null && !isExecuting) {
                context.close();
            }
        } else if (event instanceof IdleStateEvent idle) {
            if (idle.state() == IdleState.ALL_IDLE) {
                context.close();
            } else if (receiving != null) {
                refuseAndClose(
                        context,
                        new DomicileException(
                                ErrorCode.INVALID_ARGUMENT,
                                "the request body is incomplete after " + BODY_TIMEOUT_SECONDS + " s without data"));
            }
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        closing = true;
        if (receiving != null) {
            receiving.releaseBody();
            receiving = null;
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        LOG.debug("Closing an HTTP connection after {}", error.getClass().getName());
        context.close();
    }

    private void receiveHead(ChannelHandlerContext context, HttpRequest request) {
        Exchange exchange = new Exchange();
        receiving = exchange;
        exchange.keepAlive = HttpUtil.isKeepAlive(request);
        exchange.keepAliveByDefault = request.protocolVersion().isKeepAliveDefault();
        long contentLength = HttpUtil.getContentLength(request, 0L);
        boolean expectsContinue = HttpUtil.is100ContinueExpected(request);
        try {
            RequestHead head = RequestHead.parse(request);
            exchange.label = head.getEndpoint().getLabel();
            Permission permission = head.getEndpoint().getRequiredPermission();
            if (!caller.role().hasPermission(permission)) {
                throw new DomicileException(
                        ErrorCode.PERMISSION_DENIED, caller.role().describeRefusal(exchange.label, permission));
            }
            exchange.body = new RequestBody(head.getEndpoint().getMaxBodyBytes(), bodyByteBudget);
            exchange.body.checkSize(contentLength);
            exchange.head = head;
        } catch (DomicileException | RouteException e) {
            if (expectsContinue
                    || contentLength > Endpoint.MAX_SMALL_BODY_BYTES
                    || HttpUtil.isTransferEncodingChunked(request)) {
                throw e;
            }
            // Skipping a small body keeps the connection usable.
            exchange.refusal = e;
        }
        if (expectsContinue) {
            context.writeAndFlush(Responses.createEmptyResponse(HttpResponseStatus.CONTINUE));
        }
    }

    private void receiveContent(ChannelHandlerContext context, Exchange exchange, HttpContent content) {
        if (exchange.body != null) {
            exchange.body.appendChunk(content.content());
        }
        if (content instanceof LastHttpContent last) {
            if (!last.trailingHeaders().isEmpty()) {
                throw RequestHead.reportInvalid("trailer fields are not supported; send them as headers");
            }
            receiving = null;
            isExecuting = true;
            context.channel().config().setAutoRead(false);
            executeRequest(exchange)
                    .exceptionally(Responses::createErrorResponse)
                    .thenAcceptAsync(response -> finishExchange(context, exchange, response), context.executor());
        }
    }

    private CompletableFuture<FullHttpResponse> executeRequest(Exchange exchange) {
        if (exchange.head == null || exchange.body == null) {
            return CompletableFuture.failedFuture(Objects.requireNonNull(exchange.refusal));
        }
        try {
            byte[] body = exchange.body.copyBytes();
            exchange.head.checkBody(body);
            return executor.executeRequest(caller, exchange.head, body);
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private void finishExchange(ChannelHandlerContext context, Exchange exchange, FullHttpResponse response) {
        exchange.keepAlive &= !isDraining;
        writeResponse(context, exchange, response).addListener(write -> {
            isExecuting = false;
            if (write.isSuccess() && exchange.keepAlive && !isDraining) {
                context.channel().config().setAutoRead(true);
            } else {
                context.close();
            }
        });
    }

    /**
     * Responds before the body has ended. The rest is discarded for a while, because closing a socket with unread input
     * resets it, and the caller could lose the response.
     */
    private void refuseAndClose(ChannelHandlerContext context, RuntimeException refusal) {
        Exchange exchange = receiving == null ? new Exchange() : receiving;
        receiving = null;
        closing = true;
        exchange.keepAlive = false;
        writeResponse(context, exchange, Responses.createErrorResponse(refusal));
        context.executor().schedule(() -> context.close(), LINGER_SECONDS, TimeUnit.SECONDS);
    }

    private ChannelFuture writeResponse(ChannelHandlerContext context, Exchange exchange, FullHttpResponse response) {
        exchange.releaseBody();
        int status = response.status().code();
        metrics.recordHttpRequest(exchange.label, status, System.nanoTime() - exchange.startNanos);
        LOG.trace("HTTP {} returned {}", exchange.label, status);
        if (!exchange.keepAlive || !exchange.keepAliveByDefault) {
            response.headers().set("Connection", exchange.keepAlive ? "keep-alive" : "close");
        }
        return context.writeAndFlush(response);
    }

    private static void checkDecoderResult(HttpObject message) {
        if (message.decoderResult().isSuccess()) {
            return;
        }
        if (message.decoderResult().cause() instanceof TooLongFrameException) {
            throw new DomicileException(
                    ErrorCode.TOO_LARGE,
                    "the request line exceeds " + MAX_LINE_BYTES + " bytes, or the headers " + MAX_HEADER_BYTES);
        }
        throw new DomicileException(ErrorCode.INVALID_ARGUMENT, "the request is not valid HTTP/1.1");
    }
}
