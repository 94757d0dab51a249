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

    private static final byte[] ZEROS = new byte[MAX_PLAINTEXT_BYTES];

    private record Buffers(ByteBuffer plaintext, ByteBuffer ciphertext) {}

    private static final FastThreadLocal<Buffers> BUFFERS = new FastThreadLocal<>() {
        @Override
        protected Buffers initialValue() {
            // The JDK's engine demands room for the largest record that it accepts.
            return new Buffers(
                    ByteBuffer.allocateDirect(MAX_PLAINTEXT_BYTES), ByteBuffer.allocateDirect(3 * MAX_PLAINTEXT_BYTES));
        }
    };

    private final ChannelHandlerContext tlsContext;
    private final SSLEngine engine;

    TlsRecordWriter(ChannelHandlerContext tlsContext) {
        this.tlsContext = tlsContext;
        engine = ((SslHandler) tlsContext.handler()).engine();
    }

    /** Queues the first {@code byteCount} bytes of {@code array}. A failure goes to the pipeline's handlers. */
    @SuppressWarnings("FutureReturnValueIgnored") // A void promise reports failures to exceptionCaught.
    void writeRecord(byte[] array, int byteCount) {
        Buffers buffers = BUFFERS.get();
        try {
            for (int offset = 0; offset < byteCount && tlsContext.channel().isActive(); ) {
                SSLEngineResult result = engine.wrap(
                        buffers.plaintext()
                                .clear()
                                .put(array, offset, byteCount - offset)
                                .flip(),
                        buffers.ciphertext().clear());
                if (result.getStatus() != SSLEngineResult.Status.OK || result.bytesProduced() == 0) {
                    throw new SSLException("cannot encrypt " + (byteCount - offset) + " bytes: " + result);
                }
                offset += result.bytesConsumed();
                ByteBuf record = tlsContext.alloc().directBuffer(result.bytesProduced());
                tlsContext.write(record.writeBytes(buffers.ciphertext().flip()), tlsContext.voidPromise());
            }
        } catch (SSLException e) {
            tlsContext.fireExceptionCaught(e);
        } finally {
            buffers.plaintext().clear().put(ZEROS, 0, byteCount);
        }
    }

    void flush() {
        tlsContext.flush();
    }
}
