package io.domicile.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.domicile.protocol.Messages;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.RequestFrame;
import io.domicile.protocol.wire.Transaction;
import java.io.IOException;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class RequestFramesFuzzTest {
    /** Large enough that its fields are counted before it is parsed. */
    private static final RequestFrame FRAME = RequestFrame.newBuilder()
            .addRequests(Request.newBuilder()
                    .setCallId(1)
                    .setTransaction(Transaction.newBuilder()
                            .addOperations(Operation.newBuilder().setKey(ByteString.copyFromUtf8("first")))
                            .addOperations(Operation.newBuilder()
                                    .setValue(ByteString.copyFrom(new byte[2 * RequestFrames.MAX_FIELD_COUNT])))))
            .build();

    @Property(seed = "1", tries = 300)
    void agreesWithTheLibraryOnDamagedFrames(@ForAll @IntRange(max = 32) int index, @ForAll byte replacement)
            throws IOException {
        byte[] bytes = FRAME.toByteArray();
        bytes[index] = replacement;

        RequestFrame expected = parseOrNull(() -> RequestFrame.parseFrom(bytes));
        boolean isValid = expected != null && expected.getUnknownFields().isEmpty();
        assertThat(parseOrNull(() -> splitAndParse(bytes))).isEqualTo(isValid ? expected : null);
    }

    private static RequestFrame splitAndParse(byte[] bytes) throws IOException {
        RequestFrame.Builder frame = RequestFrame.newBuilder();
        for (byte[] request : RequestFrames.splitFrame(new Slice().wrap(bytes))) {
            frame.addRequests(Messages.parseShared(Request.parser(), request));
        }
        return frame.build();
    }

    private interface FrameParser {
        RequestFrame parse() throws IOException;
    }

    private static RequestFrame parseOrNull(FrameParser parser) throws IOException {
        try {
            return parser.parse();
        } catch (InvalidProtocolBufferException refusal) {
            return null;
        }
    }
}
