package io.domicile.server.json;

/** A JSON document is malformed or does not have the expected shape. The message names fields, never values. */
public final class InvalidJsonException extends IllegalArgumentException {
    private static final long serialVersionUID = 1L;

    private final boolean tooLarge;

    InvalidJsonException(String message, boolean tooLarge) {
        super(message);
        this.tooLarge = tooLarge;
    }

    /** Returns whether parsing stopped at a size limit, as opposed to an error in the document. */
    public boolean isTooLarge() {
        return tooLarge;
    }
}
