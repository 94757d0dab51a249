package io.domicile.server.net;

import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.LinkAcknowledgement;
import io.domicile.transport.Connection;
import io.domicile.transport.ConnectionListener;
import io.netty.channel.epoll.EpollChannelOption;
import java.net.ProtocolException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The receiving end of an {@link OutboundLink}. It sends back only the cumulative counts of received frames and bytes.
 */
final class InboundLink implements ConnectionListener {
    /** Acknowledging every frame would double the socket writes. */
    private static final int ACKNOWLEDGEMENT_INTERVAL_TICKS = 10;

    private static final int KEEPALIVE_IDLE_SECONDS = 60;
    private static final Logger LOG = LoggerFactory.getLogger(InboundLink.class);

    private final Connection connection;
    private final Predicate<Slice> receiver;
    private final LinkCounters counters;
    private long receivedCount;
    private boolean hasProgress;
    private long acknowledgedBytes;
    private int ticksSinceAcknowledgement;
    private boolean closed;

    /** Creates a link whose {@code receiver} returns false for a malformed frame. */
    InboundLink(Connection connection, Predicate<Slice> receiver, LinkCounters counters) {
        this.connection = connection;
        this.receiver = receiver;
        this.counters = counters;
        connection
                .getChannel()
                .config()
                .setOption(EpollChannelOption.TCP_USER_TIMEOUT, OutboundLink.PROGRESS_TIMEOUT_MILLIS);
        // The sender closes an idle link. If its machine is gone, the kernel's probes do.
        connection.getChannel().config().setOption(EpollChannelOption.TCP_KEEPIDLE, KEEPALIVE_IDLE_SECONDS);
    }

    static void reportMalformedFrame(Connection connection, Slice frame) {
        LOG.warn(
                "Closing a connection of node {} after a malformed frame of {} bytes",
                connection.getPeer().name(),
                frame.getLength());
    }

    @Override
    public void receiveFrame(Slice frame) throws ProtocolException {
        receivedCount++;
        if (!receiver.test(frame)) {
            counters.malformedFrames++;
            reportMalformedFrame(connection, frame);
            throw new ProtocolException("malformed frame");
        }
    }

    @Override
    public void finishRead() {
        hasProgress = true;
        if (connection.getReceivedBytes() - acknowledgedBytes >= SendWindow.ACKNOWLEDGEMENT_BYTES) {
            sendAcknowledgement();
        }
    }

    @Override
    public void handleClose(@Nullable Throwable cause) {
        closed = true;
    }

    boolean isClosed() {
        return closed;
    }

    void tick() {
        if (hasProgress && ++ticksSinceAcknowledgement >= ACKNOWLEDGEMENT_INTERVAL_TICKS) {
            sendAcknowledgement();
        }
    }

    private void sendAcknowledgement() {
        if (connection.isWritable()) {
            hasProgress = false;
            acknowledgedBytes = connection.getReceivedBytes();
            ticksSinceAcknowledgement = 0;
            connection.send(LinkAcknowledgement.newBuilder()
                    .setFrameCount(receivedCount)
                    .setByteCount(acknowledgedBytes)
                    .build());
            connection.flush();
        }
    }
}
