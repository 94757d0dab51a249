package io.domicile.server.net;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Request;
import io.domicile.transport.Batches;
import java.io.IOException;
import java.util.List;

/** Splits client frames into requests. A two-byte field becomes an object of about 100 bytes, so their number is bounded first. */
final class RequestFrames {
    static final int MAX_FIELD_COUNT = 1 << 19;
    private static final int MIN_FIELD_BYTES = 2;

    private RequestFrames() {}

    static List<byte[]> splitFrame(Slice frame) throws IOException {
        boolean isLarge = frame.getLength() > MAX_FIELD_COUNT * MIN_FIELD_BYTES;
        List<byte[]> requests = Batches.splitFrame(frame);
        int fieldCount = requests.size();
        for (int index = 0; isLarge && index < requests.size(); index++) {
            fieldCount += countFields(CodedInputStream.newInstance(requests.get(index)), true);
            if (fieldCount > MAX_FIELD_COUNT) {
                throw new InvalidProtocolBufferException("the frame has more than " + MAX_FIELD_COUNT + " fields");
            }
        }
        return requests;
    }

    /** Counts the fields of a request and of its transaction. */
    private static int countFields(CodedInputStream input, boolean isRequest) throws IOException {
        int count = 0;
        for (int tag = input.readTag(); tag != 0 && count <= MAX_FIELD_COUNT; tag = input.readTag()) {
            count++;
            if (isRequest
                    && WireFormat.getTagFieldNumber(tag) == Request.TRANSACTION_FIELD_NUMBER
                    && WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
                int outerLimit = input.pushLimit(input.readRawVarint32());
                count += countFields(input, false);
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
