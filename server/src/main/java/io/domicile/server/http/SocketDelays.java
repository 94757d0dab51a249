package io.domicile.server.http;

import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.util.concurrent.TimeUnit;

/** Asks the kernel when a request arrived. The kernel keeps receiving while this process is paused. */
final class SocketDelays {
    /** From {@code include/net/tcp_states.h} of Linux. */
    private static final int TCP_ESTABLISHED = 1;

    private SocketDelays() {}

    /**
     * Returns the {@link System#nanoTime} at which the last data of {@code channel} arrived.
     *
     * @throws DomicileException {@code unavailable} if the caller has stopped waiting for the response, or may have
     */
    static long readArrivalNanos(Channel channel) {
        if (!(channel instanceof EpollSocketChannel socket)) {
            return System.nanoTime();
        }
        EpollTcpInfo info = socket.isOpen() ? socket.tcpInfo() : null;
        if (info == null || info.state() != TCP_ESTABLISHED) {
            throw new DomicileException(ErrorCode.UNAVAILABLE, "the caller has closed the connection");
        }
        if (info.lastDataRecv() > HttpApi.REQUEST_TIMEOUT.toMillis()) {
            throw new DomicileException(
                    ErrorCode.UNAVAILABLE, "the request waited " + info.lastDataRecv() + " ms for this node");
        }
        return System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(info.lastDataRecv());
    }
}
