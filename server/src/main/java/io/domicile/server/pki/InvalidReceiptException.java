package io.domicile.server.pki;

/** A receipt is malformed, altered or incomplete. The message says which check failed. */
public final class InvalidReceiptException extends IllegalArgumentException {
    private static final long serialVersionUID = 1L;

    InvalidReceiptException(String message) {
        super(message);
    }

    InvalidReceiptException(String message, Throwable cause) {
        super(message, cause);
    }
}
