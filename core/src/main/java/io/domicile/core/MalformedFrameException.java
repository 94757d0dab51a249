package io.domicile.core;

/** A frame could not be decoded, or names something that the sender may not address. It changed nothing. */
public final class MalformedFrameException extends RuntimeException {
    private static final long serialVersionUID = 1;

    MalformedFrameException(String message) {
        super(message);
    }
}
