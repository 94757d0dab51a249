package io.domicile.testing.simulation;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageOrBuilder;
import com.google.protobuf.TextFormat;
import io.domicile.protocol.wire.BorderMessage;
import io.domicile.protocol.wire.PeerFrame;

/** Formats messages for the trace, one line each, with long strings shortened. */
final class TraceText {
    private TraceText() {}

    static String describeMessage(MessageOrBuilder message) {
        return TextFormat.printer()
                .emittingSingleLine(true)
                .printToString(message)
                .replaceAll("(digest_high|digest_low|issuer): \\S+ ", "")
                .replace("\\\"", "'")
                .replaceAll(": \"([^\"]{36})[^\"]+\"", ": \"$1...\"");
    }

    static String describeFrame(ByteString frame, boolean crossesBorder) {
        try {
            return describeMessage(crossesBorder ? BorderMessage.parseFrom(frame) : PeerFrame.parseFrom(frame));
        } catch (InvalidProtocolBufferException e) {
            return "a malformed frame of " + frame.size() + " bytes";
        }
    }
}
