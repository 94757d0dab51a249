package io.domicile.server.http;

import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.OperatorCalls;
import io.domicile.protocol.Role;
import io.domicile.server.admin.AdminService;
import io.domicile.server.audit.AuditLog;
import io.domicile.server.console.ConsoleSite;
import io.domicile.server.http.HttpConnection.Drain;
import io.domicile.server.limits.PortLimits;
import io.domicile.server.metrics.NodeMetrics;
import io.domicile.server.metrics.NodeMonitor;
import io.domicile.server.net.RevocationFilter;
import io.domicile.transport.ExpiryTimer;
import io.domicile.transport.HandshakeException;
import io.domicile.transport.Identity;
import io.domicile.transport.KeyUsageLimit;
import io.domicile.transport.TlsContexts;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the HTTP API over mutual TLS. A caller's role comes from its certificate. */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on the result of a close.
public final class HttpApi {
    /** The timeout for the gateway's client. It leaves time to respond within 5 s. */
    public static final Duration REQUEST_TIMEOUT = Duration.ofMillis(4_300);

    private static final long DRAIN_TIMEOUT_MILLIS = 5_000;
    private static final Logger LOG = LoggerFactory.getLogger(HttpApi.class);

    private final TlsContexts tls;
    private final RevocationFilter revocations;
    private final Function<EventLoop, Gateway> gatewayFactory;
    private final Function<EventLoop, DomicileClient> clients;
    private final AtomicLong watchedCustomerCount = new AtomicLong();
    private final NodeMetrics metrics;
    private final ChannelGroup listeners = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);
    private final ChannelGroup connections = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);
    private final PortLimits limits = PortLimits.createForProcess("http_port");

    /** Creates the API of a node. {@code clients} returns the node's client that runs on the given loop. */
    public HttpApi(
            TlsContexts tls,
            RevocationFilter revocations,
            Function<EventLoop, DomicileClient> clients,
            ConsoleSite console,
            AdminService admin,
            byte[] clusterSecret,
            AuditLog auditLog,
            NodeMonitor monitor,
            NodeMetrics metrics) {
        this.tls = tls;
        this.revocations = revocations;
        this.gatewayFactory =
                loop -> new Gateway(clients.apply(loop), console, admin, clusterSecret, auditLog, monitor, metrics);
        this.clients = clients;
        this.metrics = metrics;
    }

    /** Listens on {@code address} until {@code group} shuts down. */
    public ChannelFuture bind(EventLoopGroup group, InetSocketAddress address) {
        limits.startShedding(group);
        return bindListener(group, address, this::acceptChannel);
    }

    /** Serves only {@code /healthz} and {@code /readyz}, without TLS, for probes that have no certificate. */
    public ChannelFuture bindHealthPort(EventLoop loop, InetSocketAddress address) {
        Gateway gateway = gatewayFactory.apply(loop);
        RequestExecutor probes = (caller, head, body) -> {
            if (head.getEndpoint() != Endpoint.GET_HEALTH && head.getEndpoint() != Endpoint.GET_READINESS) {
                throw new DomicileException(
                        ErrorCode.PERMISSION_DENIED, "health_port serves only /healthz and /readyz");
            }
            return gateway.executeRequest(caller, head, body);
        };
        Identity anonymous = new Identity("", "", "", Role.MONITOR, "anonymous");
        PortLimits probeLimits = PortLimits.createAnonymous("health_port");
        return bindListener(loop, address, channel -> {
            connections.add(channel);
            new HttpConnection(channel, anonymous, probes, createWatcher(loop), probeLimits, metrics)
                    .addToPipeline(channel.pipeline());
        });
    }

    private ChannelFuture bindListener(EventLoopGroup group, InetSocketAddress address, Consumer<Channel> acceptor) {
        ChannelFuture binding = new ServerBootstrap()
                .group(group)
                .channel(EpollServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        acceptor.accept(channel);
                    }
                })
                .bind(address);
        listeners.add(binding.channel());
        return binding;
    }

    /** Refuses new connections, and ends each open one with its next response. */
    public void beginDrain() {
        listeners.close().awaitUninterruptibly(DRAIN_TIMEOUT_MILLIS);
        connections.forEach(channel -> channel.pipeline().fireUserEventTriggered(Drain.CLOSE_AFTER_RESPONSE));
    }

    /** Closes the idle connections, and waits at most 5 s for the responses of the others. */
    public void finishDrain() {
        connections.forEach(channel -> channel.pipeline().fireUserEventTriggered(Drain.CLOSE_IF_IDLE));
        connections.newCloseFuture().awaitUninterruptibly(DRAIN_TIMEOUT_MILLIS);
    }

    private DepartureWatcher createWatcher(EventLoop loop) {
        DomicileClient client = clients.apply(loop);
        return new DepartureWatcher(
                (customerId, acceptsLeaseDenial) -> revocations.isInitialized()
                        ? OperatorCalls.probeResidence(client, customerId, acceptsLeaseDenial)
                        : failAsUninitialized(),
                watchedCustomerCount);
    }

    private static <T> CompletableFuture<T> failAsUninitialized() {
        return CompletableFuture.failedFuture(
                new DomicileException(ErrorCode.UNAVAILABLE, RevocationFilter.UNINITIALIZED_DETAIL));
    }

    private RequestExecutor createExecutor(EventLoop loop) {
        Gateway gateway = gatewayFactory.apply(loop);
        return (caller, head, body) ->
                revocations.isInitialized() || head.getEndpoint().isDiagnostic()
                        ? gateway.executeRequest(caller, head, body)
                        : failAsUninitialized();
    }

    private void acceptChannel(Channel channel) {
        connections.add(channel);
        channel.pipeline()
                .addLast(
                        new InputGate(true),
                        new KeyUsageLimit(),
                        tls.getServerContext().newHandler(channel.alloc()),
                        new Authenticator());

        limits.handshakes().addAnonymousChannel(channel);
    }

    /** Replaces itself with the HTTP handlers once the TLS handshake has identified the caller. */
    private final class Authenticator extends ChannelInboundHandlerAdapter {
        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) throws HandshakeException {
            if (event instanceof SslHandshakeCompletionEvent completion && completion.isSuccess()) {
                Identity caller = tls.authenticatePeer(context.pipeline().get(SslHandler.class));
                if (caller.role() != Role.NODE && revocations.isRevoked(caller)) {
                    context.pipeline()
                            .addBefore(context.name(), null, new HttpResponseEncoder())
                            .addBefore(context.name(), null, new RevocationResponder(caller));
                    return;
                }
                Runnable closeAction = () -> context.pipeline().fireUserEventTriggered(Drain.CLOSE_AS_REVOKED);
                if (!revocations.admitChannel(context.channel(), caller, closeAction)) {
                    throw new HandshakeException(caller.describeRevocation());
                }
                ExpiryTimer.closeAtExpiry(context.channel());
                limits.handshakes().removeChannel(context.channel());
                new HttpConnection(
                                context.channel(),
                                caller,
                                createExecutor(context.channel().eventLoop()),
                                createWatcher(context.channel().eventLoop()),
                                limits,
                                metrics)
                        .addToPipeline(context.pipeline());
                context.pipeline().remove(this);
            } else if (event == Drain.CLOSE_IF_IDLE) {
                context.close();
            }
        }

        /** The exception's message may quote a request that was sent without TLS. */
        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
            LOG.debug(
                    "The TLS handshake with {} failed: {}",
                    context.channel().remoteAddress(),
                    error.getClass().getName());
            context.close();
        }
    }
}
