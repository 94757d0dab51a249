package io.domicile.server.http;

import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.server.limits.MemoryBudget;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.ByteArrayOutputStream;

/** Collects one request body within its endpoint's limit and the memory budget. */
final class RequestBody {
    /** A body is copied at least once, into the request for the shard. */
    static final int CHARGE_PER_BYTE = 2;

    private final int maxBytes;
    private final MemoryBudget.Account account;
    private final Buffer bytes = new Buffer();

    private static final class Buffer extends ByteArrayOutputStream {
        Buffer() {
            super(0);
        }

        byte[] getArray() {
            return buf;
        }
    }

    RequestBody(int maxBytes, MemoryBudget.Account account) {
        this.maxBytes = maxBytes;
        this.account = account;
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
        long byteCount = (long) bytes.size() + chunk.readableBytes();
        checkSize(byteCount);
        if (!account.tryResize(CHARGE_PER_BYTE * byteCount)) {
            throw new DomicileException(ErrorCode.OVERLOADED, "the node is buffering too many request bodies");
        }
        account.recordTransfer(chunk.readableBytes());
        bytes.writeBytes(ByteBufUtil.getBytes(chunk));
    }

    /** Returns the array whose first {@link #getLength} bytes are the body, until the next chunk. */
    byte[] getArray() {
        return bytes.getArray();
    }

    int getLength() {
        return bytes.size();
    }

    byte[] copyBytes() {
        return bytes.toByteArray();
    }
}
