package io.domicile.server.net;

import io.domicile.transport.TlsContexts;

/**
 * The two trust domains of a node. They share no authority, so a connection of one kind cannot be opened to or from a
 * node that needs the other kind.
 *
 * @param local for clients, HTTP callers and peers
 * @param border for nodes of other jurisdictions
 * @param unlistedJurisdictions those whose nodes {@code border} has refused
 */
public record NodeTls(TlsContexts local, TlsContexts border, UnlistedJurisdictions unlistedJurisdictions) {
    /** Uses the certificates of {@code renewed} for new connections. */
    public void replaceCertificates(NodeTls renewed) {
        local.replaceCertificates(renewed.local);
        border.replaceCertificates(renewed.border);
    }
}
