package io.domicile.server.http;

import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.protocol.Permission;
import io.domicile.server.limits.ConnectionLimit;
import io.domicile.server.limits.MemoryBudget;
import io.domicile.server.limits.PortLimits;
import io.domicile.server.metrics.NodeMetrics;
import io.domicile.transport.Identity;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.IdleState;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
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
    private static final String CONSOLE_ADVICE =
            "run 'domicile console', or restart the browser with a certificate from 'cert issue --role operator': ";
    private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

    private final Identity caller;
    private final RequestExecutor executor;
    private final DepartureWatcher departures;
    private final NodeMetrics metrics;
    private final RequestDecoder decoder = new RequestDecoder();
    private final ConnectionLimit.Entry limitEntry;

    /** Holds the request's body until the response exists, and then the response until it is written. */
    private final MemoryBudget.Account account;

    private final MemoryBudget.Account inputAccount;

    /** The request whose body is arriving. */
    private @Nullable Exchange receiving;

    /** A refusal has been sent, and further input is discarded. */
    private boolean closing;

    /** The refusal is an {@link UploadWatch}'s, so the caller may send a body of the usual size before it reads the hint. */
    private boolean isUploadDenied;

    private boolean hasRecentInput;

    /** Runs while the head of a request is incomplete. */
    private @Nullable Future<?> headTimer;

    private boolean isExecuting;
    private boolean isExecutingAdminRequest;
    private boolean isDraining;

    /** The pipeline events that end a connection. */
    enum Drain {
        /** The next response ends the connection, which the caller learns from its headers. */
        CLOSE_AFTER_RESPONSE,
        /** Also, a connection without a request closes now. */
        CLOSE_IF_IDLE,
        /**
         * The connection closes now, unless an admin request is executing. That request takes effect in any case, may be
         * the revocation itself, and has no contents in its response.
         */
        CLOSE_AS_REVOKED
    }

    /** One request and its response. */
    private static final class Exchange {
        final long startNanos = System.nanoTime();
        String label = "unknown";
        boolean isHead;
        boolean keepAlive;
        boolean keepAliveByDefault = true;

        @Nullable
        UploadWatch uploadWatch;

        @Nullable
        RequestHead head;

        @Nullable
        RequestBody body;

        @Nullable
        RuntimeException refusal;

        void discardBody() {
            body = null;
            if (uploadWatch != null) {
                uploadWatch.close();
            }
        }
    }

    HttpConnection(
            Channel channel,
            Identity caller,
            RequestExecutor executor,
            DepartureWatcher departures,
            PortLimits limits,
            NodeMetrics metrics) {
        this.caller = caller;
        this.departures = departures;
        this.metrics = metrics;
        this.limitEntry = limits.addClient(channel, caller);
        this.account = limits.openAccount(channel, caller);
        this.inputAccount = limits.openAccount(channel, caller);
        this.executor = new FairExecutor(executor, limits.transfers(), channel, account);
    }

    /** Appends the HTTP codec and this handler to {@code pipeline}. */
    void addToPipeline(ChannelPipeline pipeline) {
        if (pipeline.get(InputGate.class) == null) {
            pipeline.addLast(new InputGate(false));
        }
        pipeline.get(InputGate.class).setAccount(inputAccount);
        pipeline.addLast(
                decoder,
                new HttpResponseEncoder(),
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
    public void channelReadComplete(ChannelHandlerContext context) {
        hasRecentInput = true;
        watchIncompleteUpload(context);
        context.fireChannelReadComplete();
    }

    /** Watches a request that one read has not completed. A head has a customer's id and keys too. */
    private void watchIncompleteUpload(ChannelHandlerContext context) {
        Exchange exchange = receiving;
        if (exchange == null && headTimer == null && !closing && decoder.hasPartialHead()) {
            headTimer = context.executor()
                    .schedule(() -> refusePartialHead(context), UploadWatch.MAX_UNNAMED_MILLIS, TimeUnit.MILLISECONDS);
        } else if (exchange != null && exchange.head != null && exchange.body != null && exchange.uploadWatch == null) {
            exchange.uploadWatch =
                    new UploadWatch(context.channel(), departures, exchange.head, exchange.body, denial -> {
                        isUploadDenied = true;
                        refuseAndClose(context, denial);
                    });
        }
    }

    private void refusePartialHead(ChannelHandlerContext context) {
        if (!closing) {
            refuseAndClose(
                    context,
                    new DomicileException(
                            ErrorCode.UNAVAILABLE,
                            "the request's head is incomplete after " + UploadWatch.MAX_UNNAMED_MILLIS
                                    + " ms, so the request was not executed"));
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof Drain drain) {
            isDraining = true;
            if ((drain == Drain.CLOSE_IF_IDLE && receiving == null && !isExecuting)
                    || (drain == Drain.CLOSE_AS_REVOKED && !isExecutingAdminRequest)) {
                context.close();
            }
        } else if (event instanceof IdleStateEvent idle) {
            if (idle.state() == IdleState.ALL_IDLE) {
                context.close();
            } else if (receiving != null) {
                refuseAndClose(
                        context,
                        new DomicileException(
                                ErrorCode.UNAVAILABLE,
                                "the request body is incomplete after " + BODY_TIMEOUT_SECONDS
                                        + " s without data, so the request was not executed"));
            }
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        closing = true;
        if (receiving != null) {
            account.close();
            receiving.discardBody();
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
        if (headTimer != null) {
            headTimer.cancel(false);
            headTimer = null;
        }
        limitEntry.markUsed();
        exchange.isHead = request.method().equals(HttpMethod.HEAD);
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
                        ErrorCode.PERMISSION_DENIED,
                        (head.getEndpoint() == Endpoint.GET_CONSOLE ? CONSOLE_ADVICE : "")
                                + caller.role().describeRefusal(exchange.label, permission));
            }
            if (!caller.role().hasPermission(Permission.REHOME)) {
                // The shard sees only this node's role.
                head.keepHome();
            }
            // HTTP/1.1 gives such a request an empty body, which would replace the value that the caller sent.
            if (head.getEndpoint() == Endpoint.PUT_RECORD
                    && !HttpUtil.isContentLengthSet(request)
                    && !HttpUtil.isTransferEncodingChunked(request)) {
                throw RequestHead.reportInvalid(
                        "a record's value needs Content-Length, which is 0 for an empty value, or chunked encoding");
            }
            exchange.body = new RequestBody(head.getEndpoint().getMaxBodyBytes(), account);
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
            if (exchange.uploadWatch != null && exchange.head != null) {
                exchange.head.setDeniedCalls(exchange.uploadWatch.finishBody());
            }
            receiving = null;
            isExecuting = true;
            isExecutingAdminRequest = exchange.head != null && exchange.head.getEndpoint() == Endpoint.ADMINISTER;
            context.pipeline().get(InputGate.class).pauseInput();
            account.setEvictable(false);
            executeRequest(exchange).whenComplete((result, error) -> {
                FullHttpResponse response =
                        admitResponse(exchange, error == null ? result : Responses.createErrorResponse(error));
                // Also on this thread: the next request must not be decoded inside the decoder or the client.
                context.executor().execute(() -> finishExchange(context, exchange, response));
            });
        }
    }

    private CompletableFuture<FullHttpResponse> executeRequest(Exchange exchange) {
        if (exchange.head == null || exchange.body == null) {
            return CompletableFuture.failedFuture(Objects.requireNonNull(exchange.refusal));
        }
        try {
            byte[] body = exchange.body.copyBytes();
            exchange.body = null;
            exchange.head.checkBody(body);
            return executor.executeRequest(caller, exchange.head, body);
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** Runs on the thread that produced {@code response}, so that no response waits in a queue without a charge. */
    private FullHttpResponse admitResponse(Exchange exchange, FullHttpResponse response) {
        boolean fits =
                account.tryResize(exchange.isHead ? 0 : response.content().readableBytes());
        if (!fits) {
            account.tryResize(0);
        }
        account.setEvictable(true);
        if (fits) {
            return omitBodyIfHead(exchange, response);
        }
        boolean isRead = exchange.head != null && exchange.head.getEndpoint().isRead();
        return Responses.createErrorResponse(new DomicileException(
                isRead ? ErrorCode.OVERLOADED : ErrorCode.OUTCOME_UNKNOWN,
                "the node is buffering too many unread responses"));
    }

    private static FullHttpResponse omitBodyIfHead(Exchange exchange, FullHttpResponse response) {
        return exchange.isHead ? response.replace(Unpooled.EMPTY_BUFFER) : response;
    }

    private void finishExchange(ChannelHandlerContext context, Exchange exchange, FullHttpResponse response) {
        exchange.keepAlive &= !isDraining;
        writeResponse(context, exchange, response).addListener(write -> {
            isExecuting = false;
            isExecutingAdminRequest = false;
            account.tryResize(0);
            if (write.isSuccess() && !closing && exchange.keepAlive && !isDraining) {
                readNextRequest(context.pipeline());
                watchIncompleteUpload(context);
            } else {
                context.close();
            }
        });
    }

    private void readNextRequest(ChannelPipeline pipeline) {
        InputGate gate = pipeline.get(InputGate.class);
        decoder.resumeDecoding(pipeline.context(decoder));
        if (!isExecuting) {
            gate.resumeInput(pipeline.context(gate));
        }
        pipeline.channel().config().setAutoRead(!isExecuting || !(decoder.hasHeldInput() || gate.hasHeldInput()));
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
        exchange.discardBody();
        account.close();
        decoder.discardInput(context.channel());
        writeResponse(context, exchange, omitBodyIfHead(exchange, Responses.createErrorResponse(refusal)));
        scheduleClose(context);
    }

    private void scheduleClose(ChannelHandlerContext context) {
        hasRecentInput = false;
        Runnable check = () -> {
            if (isUploadDenied && hasRecentInput) {
                scheduleClose(context);
            } else {
                context.close();
            }
        };
        context.executor().schedule(check, LINGER_SECONDS, TimeUnit.SECONDS);
    }

    private ChannelFuture writeResponse(ChannelHandlerContext context, Exchange exchange, FullHttpResponse response) {
        int status = response.status().code();
        metrics.recordHttpRequest(exchange.label, status, System.nanoTime() - exchange.startNanos);
        LOG.trace("HTTP {} returned {}", exchange.label, status);
        if (!exchange.keepAlive || !exchange.keepAliveByDefault) {
            response.headers().set("Connection", exchange.keepAlive ? "keep-alive" : "close");
        }
        ChannelFuture write = new ResponseWriter(context, account).writeResponse(response);
        List<String> customerIds = exchange.head == null ? List.of() : exchange.head.getServedCustomerIds();
        if (!customerIds.isEmpty() && !write.isDone() && response.status().equals(HttpResponseStatus.OK)) {
            departures.watchResponse(write, customerIds, exchange.startNanos);
        }
        return write;
    }

    private static void checkDecoderResult(HttpObject message) {
        if (message.decoderResult().isSuccess()) {
            return;
        }
        if (message.decoderResult().cause() instanceof TooLongFrameException) {
            throw new DomicileException(
                    ErrorCode.TOO_LARGE,
                    "the request line exceeds " + RequestDecoder.MAX_LINE_BYTES + " bytes, or the headers "
                            + RequestDecoder.MAX_HEADER_BYTES + " bytes or " + RequestDecoder.MAX_HEADER_COUNT
                            + " fields");
        }
        throw new DomicileException(ErrorCode.INVALID_ARGUMENT, "the request is not valid HTTP/1.1");
    }
}
