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

    /** Returns such loops that, under load, poll their sockets at most once per {@code pollInterval}. */
    public static EventLoopGroup createPacedGroup(String name, int threadCount, Duration pollInterval) {
        IoHandlerFactory epoll = EpollIoHandler.newFactory();
        return createGroup(
                name, threadCount, executor -> new PacedIoHandler(epoll.newHandler(executor), pollInterval.toNanos()));
    }

    private static EventLoopGroup createGroup(String name, int threadCount, IoHandlerFactory handlerFactory) {
        return new MultiThreadIoEventLoopGroup(threadCount, new DefaultThreadFactory(name, true), handlerFactory);
    }
}
