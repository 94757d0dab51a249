package io.domicile.transport;

/** A node has refused a handshake because its cluster secret or topology file differs from the initiator's. */
public final class SettingsMismatchException extends HandshakeException {
    private static final long serialVersionUID = 1;

    private final boolean refutesSecret;

    SettingsMismatchException(String message, boolean refutesSecret) {
        super(message);
        this.refutesSecret = refutesSecret;
    }

    /** Returns whether the refusing node has verified its own secret, and the initiator's is another. */
    public boolean refutesSecret() {
        return refutesSecret;
    }
}
