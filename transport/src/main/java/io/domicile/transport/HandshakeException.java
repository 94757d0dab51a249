package io.domicile.transport;

import java.io.IOException;

/** The remote end has the wrong identity, format version or topology, or has refused ours. */
public sealed class HandshakeException extends IOException permits SettingsMismatchException {
    private static final long serialVersionUID = 1;

    public HandshakeException(String message) {
        super(message);
    }
}
