package io.domicile.transport;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** Closes a connection when the remote certificate expires. TLS checks that only in a full handshake. */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on the result of a close.
public final class ExpiryTimer {
    /** The event loop's clock follows neither a step of the wall clock nor a suspension. */
    private static final long MAX_DELAY_MILLIS = 60_000;

    private final Channel channel;
    private final long expiryMillis;
    private @Nullable Future<?> nextCheck;

    private ExpiryTimer(Channel channel, long expiryMillis) {
        this.channel = channel;
        this.expiryMillis = expiryMillis;
    }

    /** Call it after the handshake, on the event loop that keeps {@code channel}. */
    public static void closeAtExpiry(Channel channel) {
        try {
            ExpiryTimer timer = new ExpiryTimer(
                    channel,
                    TlsContexts.getPeerCertificate(channel.pipeline().get(SslHandler.class))
                            .getNotAfter()
                            .toInstant()
                            .toEpochMilli());
            timer.checkExpiry();
            channel.closeFuture().addListener(closed -> timer.cancelCheck());
        } catch (SSLPeerUnverifiedException e) {
            channel.close();
        }
    }

    private void checkExpiry() {
        long remainingMillis = expiryMillis - System.currentTimeMillis();
        if (remainingMillis <= 0) {
            channel.close();
        } else {
            nextCheck = channel.eventLoop()
                    .schedule(this::checkExpiry, Math.min(remainingMillis, MAX_DELAY_MILLIS), TimeUnit.MILLISECONDS);
        }
    }

    private void cancelCheck() {
        if (nextCheck != null) {
            nextCheck.cancel(false);
        }
    }
}
