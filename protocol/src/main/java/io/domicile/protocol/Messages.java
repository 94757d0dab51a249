package io.domicile.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;

/** Parses messages without copying their keys and values. */
public final class Messages {
    private Messages() {}

    /**
     * Returns a message whose byte fields share, and therefore retain, all of {@code encoded}. An erasure can release
     * them only if {@code encoded} holds the contents of a single customer.
     */
    public static <T> T parseShared(Parser<T> parser, ByteString encoded) throws InvalidProtocolBufferException {
        CodedInputStream input = encoded.newCodedInput();
        input.enableAliasing(true);
        T message = parser.parseFrom(input);
        input.checkLastTagWas(0);
        return message;
    }

    /** Like {@link #parseShared(Parser, ByteString)}. The caller must not modify {@code encoded} afterwards. */
    public static <T> T parseShared(Parser<T> parser, byte[] encoded) throws InvalidProtocolBufferException {
        return parseShared(parser, UnsafeByteOperations.unsafeWrap(encoded));
    }
}
