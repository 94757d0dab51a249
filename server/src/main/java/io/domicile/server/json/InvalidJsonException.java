package io.domicile.server.json;

/** A JSON document is malformed or does not have the expected shape. The message names fields, never values. */
public final class InvalidJsonException extends IllegalArgumentException {
    private static final long serialVersionUID = 1L;

    public InvalidJsonException(String message) {
        super(message);
    }
}
