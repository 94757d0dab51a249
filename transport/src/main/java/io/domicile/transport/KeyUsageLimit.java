package io.domicile.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;

/**
 * Closes a connection before its sending key has encrypted more than is safe, so that the next connection has new keys. BoringSSL
 * never starts a key update, and {@code jdk.tls.keyLimits} applies only to the JDK's engine. It precedes the TLS handler.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on the results.
public final class KeyUsageLimit extends ChannelOutboundHandlerAdapter {
    /** RFC 8446, section 5.5, allows AES-GCM 2^24.5 full records, which is 362 GiB. */
    private static final long MAX_SENT_BYTES = 256L << 30;

    private long remainingBytes;

    public KeyUsageLimit() {
        this(MAX_SENT_BYTES);
    }

    KeyUsageLimit(long maxSentBytes) {
        remainingBytes = maxSentBytes;
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        if (remainingBytes > 0 && message instanceof ByteBuf records) {
            remainingBytes -= records.readableBytes();
            if (remainingBytes <= 0) {
                // The TLS handler is in the middle of a flush.
                context.executor().execute(context.channel()::close);
            }
        }
        context.write(message, promise);
    }
}
