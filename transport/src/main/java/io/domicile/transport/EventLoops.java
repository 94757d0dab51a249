package io.domicile.transport;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;

/** Creates the event loops on which connections run. */
public final class EventLoops {
    private EventLoops() {}

    /** Returns epoll loops on daemon threads whose names start with {@code name}. */
    public static EventLoopGroup createGroup(String name, int threadCount) {
        return createGroup(name, threadCount, EpollIoHandler.newFactory());
    }

    /**
     * Returns such loops that poll their sockets at most once per {@code pollInterval}.
     *
     * @param minMeanReadyCount the interval applies only while recent polls found this many ready sockets on average;
     *     with a value above 1, a single connection is never delayed
     */
    public static EventLoopGroup createPacedGroup(
            String name, int threadCount, Duration pollInterval, double minMeanReadyCount) {
        IoHandlerFactory epoll = EpollIoHandler.newFactory();
        return createGroup(
                name,
                threadCount,
                executor -> new PacedIoHandler(
                        epoll.newHandler(executor), new PollPacer(pollInterval.toNanos(), minMeanReadyCount)));
    }

    private static EventLoopGroup createGroup(String name, int threadCount, IoHandlerFactory handlerFactory) {
        return new MultiThreadIoEventLoopGroup(threadCount, new DefaultThreadFactory(name, true), handlerFactory);
    }
}
