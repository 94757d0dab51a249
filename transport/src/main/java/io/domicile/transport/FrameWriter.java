package io.domicile.transport;

import com.google.protobuf.CodedOutputStream;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import org.jspecify.annotations.Nullable;

/** Packs a connection's frames into buffers of one TLS record. A larger frame gets a buffer of its own. */
final class FrameWriter {
    private static final int BUFFER_BYTES = 16 << 10;
    private static final int NO_BATCH = -1;

    private final Channel channel;
    private @Nullable ByteBuf buffer;
    /** The offset in {@link #buffer} of the header of the frame that takes further messages. */
    private int batchOffset = NO_BATCH;

    FrameWriter(Channel channel) {
        this.channel = channel;
    }

    /** Starts a frame, and returns the buffer to which the caller appends exactly {@code byteCount} bytes. */
    ByteBuf beginFrame(int byteCount) {
        Frames.checkLength(byteCount);
        batchOffset = NO_BATCH;
        return reserveBytes(Frames.HEADER_BYTES + byteCount).writeInt(byteCount);
    }

    /** Like {@link #beginFrame}, for one message of a frame that {@link Batches} describes. */
    ByteBuf beginBatchedMessage(int byteCount) {
        int fieldBytes = 1 + CodedOutputStream.computeUInt32SizeNoTag(byteCount) + byteCount;
        Frames.checkLength(fieldBytes);
        ByteBuf target = reserveBytes(Frames.HEADER_BYTES + fieldBytes);
        if (batchOffset == NO_BATCH) {
            batchOffset = target.writerIndex();
            target.writeInt(0);
        }
        target.setInt(batchOffset, target.writerIndex() - batchOffset - Frames.HEADER_BYTES + fieldBytes);
        target.writeByte(Batches.TAG);
        int remainingBits = byteCount;
        for (; remainingBits > Byte.MAX_VALUE; remainingBits >>>= 7) {
            target.writeByte(remainingBits | 0x80);
        }
        return target.writeByte(remainingBits);
    }

    int getBufferedBytes() {
        return buffer == null ? 0 : buffer.readableBytes();
    }

    /** Passes a full buffer to the channel, so that a large frame affects its writability at once. */
    void writeBufferIfFull() {
        if (buffer != null && !buffer.isWritable()) {
            writeBuffer();
        }
    }

    /** Passes the buffered frames to the channel, which releases them even if it is closed. */
    @SuppressWarnings("FutureReturnValueIgnored") // A void promise reports failures to exceptionCaught.
    void writeBuffer() {
        ByteBuf finished = buffer;
        if (finished != null) {
            buffer = null;
            batchOffset = NO_BATCH;
            channel.write(finished, channel.voidPromise());
        }
    }

    void discardBuffer() {
        if (buffer != null) {
            buffer.release();
            buffer = null;
            batchOffset = NO_BATCH;
        }
    }

    private ByteBuf reserveBytes(int byteCount) {
        if (buffer != null && buffer.writableBytes() >= byteCount) {
            return buffer;
        }
        writeBuffer();
        buffer = channel.alloc().directBuffer(Math.max(byteCount, BUFFER_BYTES));
        return buffer;
    }
}
