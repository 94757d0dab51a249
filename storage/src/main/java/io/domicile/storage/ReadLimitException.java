package io.domicile.storage;

/** A read would have exceeded the limit that its caller has set. It has changed nothing. */
public final class ReadLimitException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public ReadLimitException() {
        super(null, null, false, false);
    }
}
