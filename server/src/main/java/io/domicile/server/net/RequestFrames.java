package io.domicile.server.net;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.RequestFrame;
import io.domicile.transport.Batches;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.List;

/** Splits client frames into requests. A two-byte field becomes an object of about 100 bytes, so their number is bounded first. */
final class RequestFrames {
    static final int MAX_FIELD_COUNT = 1 << 19;
    private static final int MIN_FIELD_BYTES = 2;

    /** The field that leads to repeated messages, at each depth: frame, request. */
    private static final int[] NESTED_FIELD_NUMBERS = {
        RequestFrame.REQUESTS_FIELD_NUMBER, Request.TRANSACTION_FIELD_NUMBER
    };

    private RequestFrames() {}

    static List<byte[]> splitFrame(ByteBuf frame) throws IOException {
        if (frame.readableBytes() > MAX_FIELD_COUNT * MIN_FIELD_BYTES
                && countFields(CodedInputStream.newInstance(frame.nioBuffer()), 0) > MAX_FIELD_COUNT) {
            throw new InvalidProtocolBufferException("the frame has more than " + MAX_FIELD_COUNT + " fields");
        }
        return Batches.splitFrame(frame);
    }

    private static int countFields(CodedInputStream input, int depth) throws IOException {
        int count = 0;
        for (int tag = input.readTag(); tag != 0 && count <= MAX_FIELD_COUNT; tag = input.readTag()) {
            count++;
            if (depth < NESTED_FIELD_NUMBERS.length
                    && WireFormat.getTagFieldNumber(tag) == NESTED_FIELD_NUMBERS[depth]
                    && WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
                int outerLimit = input.pushLimit(input.readRawVarint32());
                count += countFields(input, depth + 1);
                if (count > MAX_FIELD_COUNT) {
                    break;
                }
                input.popLimit(outerLimit);
            } else {
                input.skipField(tag);
            }
        }
        return count;
    }
}
