package io.domicile.transport;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import io.domicile.protocol.codec.Slice;
import io.netty.util.concurrent.FastThreadLocal;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Packs a connection's frames into the plaintexts of TLS records. It holds a buffer only while it has unwritten bytes. */
final class FrameWriter {
    private static final byte BATCH_TAG = 1 << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;
    private static final int NO_BATCH = -1;
    private static final int MAX_FREE_BUFFERS = 1024;
    private static final byte[] ZEROS = new byte[TlsRecordWriter.MAX_PLAINTEXT_BYTES];
    /** Zeroed buffers. The one that was freed last is still in the CPU cache. */
    private static final FastThreadLocal<ArrayDeque<ByteBuffer>> FREE_BUFFERS = new FastThreadLocal<>() {
        @Override
        protected ArrayDeque<ByteBuffer> initialValue() {
            return new ArrayDeque<>();
        }
    };

    private final Consumer<ByteBuffer> recordWriter;
    private @Nullable ByteBuffer buffer;
    /** The offset in {@link #buffer} of the header of the frame that takes further messages. */
    private int batchOffset = NO_BATCH;

    /** {@code recordWriter} receives each plaintext in a direct buffer, which is valid during the call. */
    FrameWriter(Consumer<ByteBuffer> recordWriter) {
        this.recordWriter = recordWriter;
    }

    void addFrame(Slice frame) {
        Frames.checkLength(frame.getLength());
        batchOffset = NO_BATCH;
        reserveBytes(Frames.HEADER_BYTES + frame.getLength()).putInt(frame.getLength());
        appendBytes(frame);
    }

    void addSection(long header, Slice body) {
        batchOffset = NO_BATCH;
        int frameBytes = Sections.HEADER_BYTES + body.getLength();
        reserveBytes(Frames.HEADER_BYTES + frameBytes).putInt(frameBytes).putLong(header);
        appendBytes(body);
    }

    void addFragment(int frameBytes, boolean isShort, Slice prefix, Slice body) {
        batchOffset = NO_BATCH;
        reserveBytes(Frames.HEADER_BYTES)
                .putInt(Frames.FRAGMENT_FLAG | (isShort ? Frames.SHORT_FRAGMENT_FLAG : 0) | frameBytes);
        appendBytes(prefix);
        appendBytes(body);
    }

    /** Adds one message of a frame that consists of repeated field 1. Only a frame with one message spans records. */
    void addBatchedMessage(Slice message) {
        int fieldBytes = 1 + CodedOutputStream.computeUInt32SizeNoTag(message.getLength()) + message.getLength();
        Frames.checkLength(fieldBytes);
        ByteBuffer target = reserveBytes(Frames.HEADER_BYTES + fieldBytes);
        if (batchOffset == NO_BATCH) {
            batchOffset = target.position();
            target.putInt(0);
        }
        target.putInt(batchOffset, target.position() - batchOffset - Frames.HEADER_BYTES + fieldBytes);
        target.put(BATCH_TAG);
        int remainingBits = message.getLength();
        for (; remainingBits > Byte.MAX_VALUE; remainingBits >>>= 7) {
            target.put((byte) (remainingBits | 0x80));
        }
        target.put((byte) remainingBits);
        appendBytes(message);
    }

    int getBufferedBytes() {
        return buffer == null ? 0 : buffer.position();
    }

    /** Passes the buffered bytes to the record writer. */
    void finishRecord() {
        ByteBuffer finished = buffer;
        if (finished == null) {
            return;
        }
        // The record writer may close the connection, which discards the buffer.
        buffer = null;
        batchOffset = NO_BATCH;
        int byteCount = finished.position();
        recordWriter.accept(finished.flip());
        recycleBuffer(finished, byteCount);
    }

    void discardBuffer() {
        if (buffer != null) {
            recycleBuffer(buffer, buffer.position());
        }
        buffer = null;
        batchOffset = NO_BATCH;
    }

    private static void recycleBuffer(ByteBuffer used, int usedBytes) {
        used.clear().put(0, ZEROS, 0, usedBytes);
        ArrayDeque<ByteBuffer> freeBuffers = FREE_BUFFERS.get();
        if (freeBuffers.size() < MAX_FREE_BUFFERS) {
            freeBuffers.push(used);
        }
    }

    private void appendBytes(Slice bytes) {
        for (int offset = bytes.getOffset(); offset < bytes.getEndOffset(); ) {
            ByteBuffer target = reserveBytes(1);
            int byteCount = Math.min(target.remaining(), bytes.getEndOffset() - offset);
            target.put(bytes.getArray(), offset, byteCount);
            offset += byteCount;
        }
    }

    /** Returns a buffer that has room for {@code byteCount} bytes, or is empty. */
    private ByteBuffer reserveBytes(int byteCount) {
        if (buffer != null && buffer.remaining() >= byteCount) {
            return buffer;
        }
        finishRecord();
        ByteBuffer free = FREE_BUFFERS.get().poll();
        buffer = free != null ? free : ByteBuffer.allocateDirect(TlsRecordWriter.MAX_PLAINTEXT_BYTES);
        return buffer;
    }
}
