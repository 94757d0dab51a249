package io.domicile.transport;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.domicile.protocol.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.io.UncheckedIOException;

/** The framing of every connection: a 32-bit big-endian length, then at most {@link Limits#MAX_FRAME_BYTES}. */
public final class Frames {
    static final int HEADER_BYTES = Integer.BYTES;

    private Frames() {}

    /** Parses a frame. The message does not refer to {@code frame}. */
    public static <T> T parseMessage(Parser<T> parser, ByteBuf frame) throws InvalidProtocolBufferException {
        return parser.parseFrom(frame.nioBuffer());
    }

    public static ByteString copyBytes(ByteBuf frame) {
        return ByteString.copyFrom(frame.nioBuffer());
    }

    static ByteBuf encodeFrame(ByteBufAllocator allocator, MessageLite message) {
        int size = message.getSerializedSize();
        ByteBuf frame = allocateFrame(allocator, size);
        try {
            CodedOutputStream output = createOutput(frame);
            message.writeTo(output);
            output.flush();
        } catch (IOException e) {
            frame.release();
            throw new UncheckedIOException("a message exceeded its computed size of " + size + " bytes", e);
        }
        return frame;
    }

    static ByteBuf encodeFrame(ByteBufAllocator allocator, ByteString bytes) {
        ByteBuf frame = allocateFrame(allocator, bytes.size());
        bytes.copyTo(frame.nioBuffer(HEADER_BYTES, bytes.size()));
        return frame;
    }

    /** Returns a writer of the payload of {@code frame}. */
    static CodedOutputStream createOutput(ByteBuf frame) {
        return CodedOutputStream.newInstance(frame.nioBuffer(HEADER_BYTES, frame.writerIndex() - HEADER_BYTES));
    }

    static ByteBuf setLength(ByteBuf frame, int size) {
        return frame.setInt(0, size).writerIndex(HEADER_BYTES + size);
    }

    static ByteBuf allocateFrame(ByteBufAllocator allocator, int size) {
        if (size > Limits.MAX_FRAME_BYTES) {
            throw new IllegalArgumentException(
                    "a frame has " + size + " bytes; the limit is " + Limits.MAX_FRAME_BYTES);
        }
        return setLength(allocator.directBuffer(HEADER_BYTES + size), size);
    }
}
