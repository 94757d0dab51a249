package io.domicile.transport;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.domicile.protocol.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;

/**
 * The framing of every connection: a 32-bit big-endian length, then at most {@link Limits#MAX_FRAME_BYTES}. One frame at a
 * time may be sent in fragments, with whole frames between them. Each fragment has the frame's length plus {@link
 * #FRAGMENT_FLAG}, and then the next {@link #FRAGMENT_BYTES} or the rest. If the node has agreed in its handshake, a client may
 * add {@link #SHORT_FRAGMENT_FLAG}, and send {@link #SHORT_FRAGMENT_BYTES} instead.
 */
final class Frames {
    static final int HEADER_BYTES = Integer.BYTES;
    static final int FRAGMENT_FLAG = 1 << 30;
    static final int FRAGMENT_BYTES = 256 << 10;
    static final int SHORT_FRAGMENT_FLAG = 1 << 29;

    /** With its header, it fills two TLS records. */
    static final int SHORT_FRAGMENT_BYTES = 2 * TlsRecordWriter.MAX_PLAINTEXT_BYTES - HEADER_BYTES;

    private Frames() {}

    /** Parses a frame. The message does not refer to {@code frame}. */
    static <T> T parseMessage(Parser<T> parser, ByteBuf frame) throws InvalidProtocolBufferException {
        return parser.parseFrom(frame.nioBuffer());
    }

    static ByteBuf encodeFrame(ByteBufAllocator allocator, MessageLite message) {
        int size = message.getSerializedSize();
        checkLength(size);
        return allocator.directBuffer(HEADER_BYTES + size).writeInt(size).writeBytes(message.toByteArray());
    }

    static void checkLength(int byteCount) {
        if (byteCount > Limits.MAX_FRAME_BYTES) {
            throw new IllegalArgumentException(describeOversizedFrame(byteCount));
        }
    }

    static String describeOversizedFrame(int byteCount) {
        return "a frame has " + Integer.toUnsignedString(byteCount) + " bytes; the limit is " + Limits.MAX_FRAME_BYTES;
    }
}
