package io.domicile.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.FastThreadLocal;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.function.IntPredicate;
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

    private record HeldRecord(ByteBuf ciphertext, int plaintextBytes) {}

    private final ChannelHandlerContext tlsContext;
    private final SSLEngine engine;
    private final ArrayDeque<HeldRecord> heldRecords = new ArrayDeque<>(0);
    private IntPredicate admission = byteCount -> true;

    TlsRecordWriter(ChannelHandlerContext tlsContext) {
        this.tlsContext = tlsContext;
        engine = ((SslHandler) tlsContext.handler()).engine();
    }

    void setAdmission(IntPredicate admission) {
        this.admission = admission;
    }

    /** Queues the remaining bytes of {@code plaintext}. A failure goes to the pipeline's handlers. */
    void writeRecord(ByteBuffer plaintext) {
        ByteBuffer ciphertext = CIPHERTEXT.get();
        try {
            while (plaintext.hasRemaining() && tlsContext.channel().isActive()) {
                SSLEngineResult result = engine.wrap(plaintext, ciphertext.clear());
                if (result.getStatus() != SSLEngineResult.Status.OK || result.bytesProduced() == 0) {
                    throw new SSLException("cannot encrypt " + plaintext.remaining() + " bytes: " + result);
                }
                ByteBuf record = tlsContext.alloc().directBuffer(result.bytesProduced());
                record.writeBytes(ciphertext.flip());
                if (heldRecords.isEmpty() && admission.test(result.bytesConsumed())) {
                    writeCiphertext(record);
                } else {
                    heldRecords.add(new HeldRecord(record, result.bytesConsumed()));
                }
            }
        } catch (SSLException e) {
            tlsContext.fireExceptionCaught(e);
        }
    }

    void flush() {
        tlsContext.flush();
    }

    /** Writes and flushes the held records, as far as they are admitted. */
    void releaseRecords() {
        if (!heldRecords.isEmpty()) {
            while (!heldRecords.isEmpty()
                    && admission.test(heldRecords.element().plaintextBytes())) {
                writeCiphertext(heldRecords.remove().ciphertext());
            }
            flush();
        }
    }

    void discardRecords() {
        while (!heldRecords.isEmpty()) {
            heldRecords.remove().ciphertext().release();
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A void promise reports failures to exceptionCaught.
    private void writeCiphertext(ByteBuf record) {
        tlsContext.write(record, tlsContext.voidPromise());
    }
}
