package io.domicile.storage.segment;

/** Stored bytes failed verification. The next open drops the affected customers and reports damage. */
public final class CorruptDataException extends RuntimeException {
    private static final long serialVersionUID = 1;

    CorruptDataException(String message) {
        super(message);
    }
}
