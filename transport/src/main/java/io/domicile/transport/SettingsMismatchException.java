package io.domicile.transport;

/** A node has refused a handshake because its cluster secret or topology file differs from the initiator's. */
public final class SettingsMismatchException extends HandshakeException {
    private static final long serialVersionUID = 1;

    private final boolean isAcceptorVerified;

    SettingsMismatchException(String message, boolean isAcceptorVerified) {
        super(message);
        this.isAcceptorVerified = isAcceptorVerified;
    }

    /** Returns whether the refusing node has verified its own secret. */
    public boolean isAcceptorVerified() {
        return isAcceptorVerified;
    }
}
