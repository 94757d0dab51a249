package io.domicile.transport;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandle;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;

/** Creates the event loops on which connections run. They use epoll where it is available, and NIO elsewhere. */
public final class EventLoops {
    private EventLoops() {}

    /** Returns loops on daemon threads whose names start with {@code name}. */
    public static EventLoopGroup createGroup(String name, int threadCount) {
        return createGroup(name, threadCount, createHandlerFactory());
    }

    /**
     * Returns such loops that poll their sockets at most once per {@code pollInterval}.
     *
     * @param minMeanReadyCount the interval applies only while recent polls found this many ready sockets on average;
     *     with a value above 1, a single connection is never delayed
     */
    public static EventLoopGroup createPacedGroup(
            String name, int threadCount, Duration pollInterval, double minMeanReadyCount) {
        return createPacedGroup(name, threadCount, pollInterval, pollInterval, minMeanReadyCount);
    }

    /** Returns paced loops whose interval grows with the number of ready sockets, up to {@code maxPollInterval}. */
    public static EventLoopGroup createPacedGroup(
            String name, int threadCount, Duration pollInterval, Duration maxPollInterval, double minMeanReadyCount) {
        IoHandlerFactory handlerFactory = createHandlerFactory();
        return createGroup(
                name,
                threadCount,
                executor -> new PacedIoHandler(
                        handlerFactory.newHandler(executor),
                        new PollPacer(pollInterval.toNanos(), maxPollInterval.toNanos(), minMeanReadyCount)));
    }

    /** Sets whether the calling paced loop spins instead of sleeping or blocking. */
    public static void setSpinning(boolean spinning) {
        PacedIoHandler.setSpinning(spinning);
    }

    /** Makes the calling paced loop run {@code listener} before each poll of its sockets. */
    public static void setPollListener(Runnable listener) {
        PacedIoHandler.setPollListener(listener);
    }

    /** If the calling loop is paced, makes it count {@code count} frames from another thread like ready sockets. */
    public static void addReadyCount(int count) {
        PacedIoHandler.addReadyCount(count);
    }

    /** Raises the interval of the calling paced loop to {@code interval}, until the next call. */
    public static void setMinPollInterval(Duration interval) {
        PacedIoHandler.setMinPollInterval(interval.toNanos());
    }

    /** Returns the total time for which the calling paced loop has spun. */
    public static long getSpinNanos() {
        return PacedIoHandler.getSpinNanos();
    }

    /** Returns the type of socket that can be registered with {@code loop}, which may be the application's. */
    static Class<? extends SocketChannel> getSocketChannelType(EventLoop loop) {
        return loop instanceof IoEventLoop ioLoop && ioLoop.isCompatible(NioIoHandle.class)
                ? NioSocketChannel.class
                : EpollSocketChannel.class;
    }

    private static IoHandlerFactory createHandlerFactory() {
        return Epoll.isAvailable()
                ? executor -> new HalfCloseIoHandler(EpollIoHandler.newFactory().newHandler(executor))
                : NioIoHandler.newFactory();
    }

    private static EventLoopGroup createGroup(String name, int threadCount, IoHandlerFactory handlerFactory) {
        return new MultiThreadIoEventLoopGroup(threadCount, new DefaultThreadFactory(name, true), handlerFactory);
    }
}
