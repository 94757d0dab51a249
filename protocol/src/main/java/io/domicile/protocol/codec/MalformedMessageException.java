package io.domicile.protocol.codec;

/** Bytes are not a valid protobuf encoding. The message holds no contents. */
public final class MalformedMessageException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public MalformedMessageException(String message) {
        super(message);
    }
}
