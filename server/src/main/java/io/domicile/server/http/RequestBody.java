package io.domicile.server.http;

import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.ByteArrayOutputStream;
import java.util.concurrent.Semaphore;

/** Collects one request body within its endpoint's limit and a byte budget that all connections share. */
final class RequestBody {
    private final int maxBytes;
    private final Semaphore byteBudget;
    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream(0);

    RequestBody(int maxBytes, Semaphore byteBudget) {
        this.maxBytes = maxBytes;
        this.byteBudget = byteBudget;
    }

    /** Throws {@code too_large} if a body of {@code byteCount} bytes exceeds the limit. */
    void checkSize(long byteCount) {
        if (byteCount > maxBytes) {
            throw new DomicileException(
                    ErrorCode.TOO_LARGE,
                    "the request body has at least " + byteCount + " bytes; the limit is " + maxBytes);
        }
    }

    void appendChunk(ByteBuf chunk) {
        checkSize((long) bytes.size() + chunk.readableBytes());
        if (!byteBudget.tryAcquire(chunk.readableBytes())) {
            throw new DomicileException(ErrorCode.OVERLOADED, "the node is buffering too many request bodies");
        }
        bytes.writeBytes(ByteBufUtil.getBytes(chunk));
    }

    byte[] copyBytes() {
        return bytes.toByteArray();
    }

    /** Returns the body's share of the budget. A second call has no effect. */
    void releaseBudget() {
        byteBudget.release(bytes.size());
        bytes.reset();
    }
}
