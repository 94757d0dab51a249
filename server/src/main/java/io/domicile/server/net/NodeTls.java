package io.domicile.server.net;

import io.domicile.transport.TlsContexts;
import org.jspecify.annotations.Nullable;

/**
 * The two trust domains of a node. They share no authority, so a connection of one kind cannot be opened to or from a
 * node that needs the other kind.
 *
 * @param local for clients, HTTP callers and peers
 * @param border for nodes of other jurisdictions; null if the cluster has only one
 */
public record NodeTls(TlsContexts local, @Nullable TlsContexts border) {
    /** Uses the certificates of {@code renewed} for new connections. */
    public void replaceCertificates(NodeTls renewed) {
        local.replaceCertificates(renewed.local);
        if (border != null && renewed.border != null) {
            border.replaceCertificates(renewed.border);
        }
    }
}
