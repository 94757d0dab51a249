package io.domicile.transport;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * Packs messages into frames that {@link Batches#splitFrame} reads. Each message is encoded when it is added, while it
 * is still in the CPU cache. Only the connection's event loop may use it.
 */
public final class BatchWriter {
    /** A frame and its header fill one TLS record. A larger message gets a frame of its own. */
    private static final int FRAME_BYTES = (16 << 10) - Frames.HEADER_BYTES;

    private record OpenFrame(ByteBuf buffer, CodedOutputStream output) {}

    private final Connection connection;
    private @Nullable OpenFrame frame;

    public BatchWriter(Connection connection) {
        this.connection = connection;
    }

    /** Adds {@code message}. The caller must later call {@link #finishFrame}, also if the connection has closed. */
    public void addMessage(MessageLite message) {
        int size = CodedOutputStream.computeMessageSize(Batches.FIELD_NUMBER, message);
        if (frame != null && frame.output().spaceLeft() < size) {
            finishFrame();
        }
        if (frame == null) {
            ByteBuf buffer = Frames.allocateFrame(connection.getChannel().alloc(), Math.max(size, FRAME_BYTES));
            frame = new OpenFrame(buffer, Frames.createOutput(buffer));
        }
        try {
            frame.output().writeMessage(Batches.FIELD_NUMBER, message);
        } catch (IOException e) {
            throw new UncheckedIOException("a message exceeded its computed size of " + size + " bytes", e);
        }
        if (size >= FRAME_BYTES) {
            finishFrame();
        }
    }

    /** Queues the added messages until {@link Connection#flush}. */
    public void finishFrame() {
        OpenFrame finished = frame;
        if (finished != null) {
            frame = null;
            connection.writeFrame(
                    Frames.setLength(finished.buffer(), finished.output().getTotalBytesWritten()));
        }
    }
}
