package io.domicile.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** Opens TCP connections to hosts that may have several addresses. */
public final class Dialer {
    /** Bounds the TCP connect, so that a lost SYN is not retried with the kernel's growing backoff. */
    private static final int CONNECT_TIMEOUT_MILLIS = 2_000;

    /** A host name lookup blocks, so it must not run on an event loop. */
    private static final Executor RESOLVER =
            Executors.newCachedThreadPool(new DefaultThreadFactory("domicile-resolver", true));

    private Dialer() {}

    /** Tries the addresses in the resolver's order. {@code initializer} fills the pipeline of the one that connects. */
    public static Future<Channel> dialHost(EventLoop loop, String host, int port, Consumer<Channel> initializer) {
        Promise<Channel> promise = loop.newPromise();
        resolveAddresses(loop, host, port)
                .thenAcceptAsync(addresses -> connectToNext(loop, addresses.iterator(), initializer, promise), loop)
                .exceptionally(error -> {
                    promise.tryFailure(error.getCause());
                    return null;
                });
        return promise;
    }

    static CompletableFuture<List<InetSocketAddress>> resolveAddresses(EventLoop loop, String host, int port) {
        boolean isLiteral = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
        return CompletableFuture.supplyAsync(() -> resolveHost(host, port), isLiteral ? loop : RESOLVER);
    }

    private static List<InetSocketAddress> resolveHost(String host, int port) {
        try {
            return Arrays.stream(InetAddress.getAllByName(host))
                    .map(address -> new InetSocketAddress(address, port))
                    .toList();
        } catch (UnknownHostException e) {
            throw new CompletionException(e);
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // addListener returns the same future.
    private static void connectToNext(
            EventLoop loop,
            Iterator<InetSocketAddress> addresses,
            Consumer<Channel> initializer,
            Promise<Channel> promise) {
        new Bootstrap()
                .group(loop)
                .channel(EventLoops.getSocketChannelType(loop))
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .handler(new ChannelInboundHandlerAdapter() {
                    @Override
                    public void channelActive(ChannelHandlerContext context) {
                        context.pipeline().remove(this);
                        initializer.accept(context.channel());
                        promise.trySuccess(context.channel());
                    }
                })
                .connect(addresses.next())
                .addListener(connecting -> {
                    if (!connecting.isSuccess() && addresses.hasNext()) {
                        connectToNext(loop, addresses, initializer, promise);
                    } else if (!connecting.isSuccess()) {
                        promise.tryFailure(connecting.cause());
                    }
                });
    }
}
