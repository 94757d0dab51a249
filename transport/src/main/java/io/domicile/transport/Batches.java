package io.domicile.transport;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import io.domicile.protocol.codec.Slice;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;

/** Reads frames that consist of one repeated message field, as {@code RequestFrame} and {@code ResponseFrame} do. */
public final class Batches {
    static final int FIELD_NUMBER = 1;

    static final int TAG = FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;

    /** Four bytes of a varint, which cover the frame limit. */
    private static final int MAX_LENGTH_BITS = 28;

    /** An empty message of two bytes becomes an array of sixteen. */
    private static final int MAX_MESSAGE_COUNT = 1 << 19;

    private Batches() {}

    /**
     * Copies each message of {@code frame} into an array of its own. A receiver can then parse a message just before it
     * uses it, and share the array without retaining the contents of another customer.
     */
    public static List<byte[]> splitFrame(Slice bytes) throws InvalidProtocolBufferException {
        ByteBuf frame = Unpooled.wrappedBuffer(bytes.getArray(), bytes.getOffset(), bytes.getLength());
        List<byte[]> messages = new ArrayList<>();
        while (frame.isReadable()) {
            if (frame.readByte() != TAG) {
                throw new InvalidProtocolBufferException("message " + messages.size() + " has an unexpected tag");
            }

            if (messages.size() == MAX_MESSAGE_COUNT) {
                throw new InvalidProtocolBufferException("the frame has more than " + MAX_MESSAGE_COUNT + " messages");
            }
            byte[] message = new byte[readLength(frame)];
            frame.readBytes(message);
            messages.add(message);
        }
        return messages;
    }

    private static int readLength(ByteBuf frame) throws InvalidProtocolBufferException {
        int length = 0;
        for (int shift = 0; shift < MAX_LENGTH_BITS && frame.isReadable(); shift += 7) {
            byte next = frame.readByte();
            length |= (next & 0x7F) << shift;
            if (next >= 0) {
                if (length > frame.readableBytes()) {
                    break;
                }
                return length;
            }
        }
        throw new InvalidProtocolBufferException("the length of a message exceeds its frame");
    }
}
