package io.domicile.transport;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;

/** Creates the event loops on which connections run. */
public final class EventLoops {
    private EventLoops() {}

    /** Returns epoll loops on daemon threads whose names start with {@code name}. */
    public static EventLoopGroup createGroup(String name, int threadCount) {
        return new MultiThreadIoEventLoopGroup(
                threadCount, new DefaultThreadFactory(name, true), EpollIoHandler.newFactory());
    }
}
