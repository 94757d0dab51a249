package io.domicile.server.http;

import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.unix.RawUnixChannelOption;
import io.netty.handler.ssl.SslHandler;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.TimeUnit;

/**
 * Finds out when a request arrived. The kernel keeps receiving while this process is paused, but records only the time
 * of a connection's last data. That is the time of a request only if no input follows it, so this handler precedes TLS
 * and counts the bytes that were read.
 */
final class ArrivalTracker extends ChannelInboundHandlerAdapter {
    private final Channel channel;
    private long readByteCount;

    /** Every request that has not been executed arrived after this time. */
    private long earliestArrivalNanos = System.nanoTime();

    /** Fields of Linux's {@code struct tcp_info}. Netty's {@code EpollTcpInfo} lacks {@code tcpi_bytes_received}. */
    private record TcpInfo(boolean isEstablished, long lastDataAgeMillis, long receivedByteCount) {
        private static final int IPPROTO_TCP = 6;
        private static final int TCP_INFO = 11;
        private static final int TCP_ESTABLISHED = 1;
        private static final int STATE_OFFSET = 0;
        private static final int LAST_DATA_RECV_OFFSET = 52;
        private static final int BYTES_RECEIVED_OFFSET = 128;
        private static final RawUnixChannelOption OPTION =
                new RawUnixChannelOption("TCP_INFO", IPPROTO_TCP, TCP_INFO, BYTES_RECEIVED_OFFSET + Long.BYTES);

        static TcpInfo readFromSocket(Channel socket) {
            ByteBuffer fields = socket.config().getOption(OPTION).order(ByteOrder.nativeOrder());
            return new TcpInfo(
                    fields.get(STATE_OFFSET) == TCP_ESTABLISHED,
                    Integer.toUnsignedLong(fields.getInt(LAST_DATA_RECV_OFFSET)),
                    fields.getLong(BYTES_RECEIVED_OFFSET));
        }
    }

    /** Creates the tracker of {@code channel}, from which nothing has been read yet. */
    ArrivalTracker(Channel channel) {
        this.channel = channel;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        readByteCount += ((ByteBuf) message).readableBytes();
        context.fireChannelRead(message);
    }

    /**
     * Returns the earliest {@link System#nanoTime} at which the last decoded request may have arrived. It must not run
     * during a read, in which TLS may hold further records.
     *
     * @throws DomicileException {@code unavailable} if the caller has stopped waiting for the response, or may have
     */
    long readArrivalNanos() {
        long nowNanos = System.nanoTime();
        TcpInfo info = channel.isOpen() ? TcpInfo.readFromSocket(channel) : null;
        if (info == null
                || !info.isEstablished()
                || channel.pipeline().get(SslHandler.class).sslCloseFuture().isDone()) {
            throw new DomicileException(ErrorCode.UNAVAILABLE, "the caller has closed the connection");
        }
        if (info.lastDataAgeMillis() > HttpApi.REQUEST_TIMEOUT.toMillis()) {
            throw new DomicileException(
                    ErrorCode.UNAVAILABLE, "the request waited " + info.lastDataAgeMillis() + " ms for this node");
        }
        return hasPendingInput(info)
                ? earliestArrivalNanos
                : nowNanos - TimeUnit.MILLISECONDS.toNanos(info.lastDataAgeMillis());
    }

    /** If no request is waiting, records that the next one is younger than the command that has just ended. */
    void advanceEarliestArrival() {
        long nowNanos = System.nanoTime();
        if (channel.isOpen() && !hasPendingInput(TcpInfo.readFromSocket(channel))) {
            earliestArrivalNanos = nowNanos;
        }
    }

    private boolean hasPendingInput(TcpInfo info) {
        return info.receivedByteCount() > readByteCount
                || channel.pipeline().get(RequestDecoder.class).hasBufferedInput();
    }
}
