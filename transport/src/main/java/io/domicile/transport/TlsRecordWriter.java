package io.domicile.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.FastThreadLocal;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;

/**
 * Encrypts with the engine of an {@link SslHandler} whose handshake is complete, and writes below that handler. That
 * spares each flush the handler's queue, its promises and a pooled buffer of a whole record.
 */
final class TlsRecordWriter {
    static final int MAX_PLAINTEXT_BYTES = 16 << 10;

    private static final FastThreadLocal<ByteBuffer> CIPHERTEXT = new FastThreadLocal<>() {
        @Override
        protected ByteBuffer initialValue() {
            // The JDK's engine demands room for the largest record that it accepts.
            return ByteBuffer.allocateDirect(3 * MAX_PLAINTEXT_BYTES);
        }
    };

    private final ChannelHandlerContext tlsContext;
    private final SSLEngine engine;

    TlsRecordWriter(ChannelHandlerContext tlsContext) {
        this.tlsContext = tlsContext;
        engine = ((SslHandler) tlsContext.handler()).engine();
    }

    /** Queues the remaining bytes of {@code plaintext}. A failure goes to the pipeline's handlers. */
    @SuppressWarnings("FutureReturnValueIgnored") // A void promise reports failures to exceptionCaught.
    void writeRecord(ByteBuffer plaintext) {
        ByteBuffer ciphertext = CIPHERTEXT.get();
        try {
            while (plaintext.hasRemaining() && tlsContext.channel().isActive()) {
                SSLEngineResult result = engine.wrap(plaintext, ciphertext.clear());
                if (result.getStatus() != SSLEngineResult.Status.OK || result.bytesProduced() == 0) {
                    throw new SSLException("cannot encrypt " + plaintext.remaining() + " bytes: " + result);
                }
                ByteBuf record = tlsContext.alloc().directBuffer(result.bytesProduced());
                tlsContext.write(record.writeBytes(ciphertext.flip()), tlsContext.voidPromise());
            }
        } catch (SSLException e) {
            tlsContext.fireExceptionCaught(e);
        }
    }

    void flush() {
        tlsContext.flush();
    }
}
