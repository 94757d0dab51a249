package io.domicile.transport;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProtocols;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** Mutual TLS 1.3 with one own identity and a set of trusted jurisdictions. Thread-safe. */
public final class TlsContexts {
    private final Identity identity;
    private volatile Material material;

    private record Material(
            Map<String, List<X509Certificate>> authorities,
            SslContext serverContext,
            SslContext clientContext,
            X509Certificate certificate) {}

    private TlsContexts(
            Credentials credentials, Map<String, Path> caFiles, @Nullable Consumer<Identity> unknownIdentityListener) {
        identity = credentials.identity();
        Map<String, List<X509Certificate>> authorities = new HashMap<>();
        caFiles.forEach((jurisdiction, file) -> authorities.put(jurisdiction, Credentials.readCertificates(file)));
        try {
            List<X509Certificate> chain = Credentials.readCertificates(credentials.certificateFile());
            PrivateKey key =
                    KeyFiles.readPrivateKey(credentials.keyFile(), chain.get(0).getPublicKey());
            if (!KeyFiles.isKeyPair(key, chain.get(0).getPublicKey())) {
                throw new IOException("the key does not belong to the certificate");
            }
            List<X509Certificate> anchors =
                    authorities.values().stream().flatMap(List::stream).toList();
            SslContextBuilder server =
                    configureProtocol(SslContextBuilder.forServer(key, chain).clientAuth(ClientAuth.REQUIRE));
            SslContext serverContext = unknownIdentityListener == null
                    ? server.trustManager(anchors).build()
                    : server.trustManager(new BorderTrustManager(authorities, unknownIdentityListener))
                            .build();
            // The connector checks the node name in the subject instead of a host name.
            SslContext clientContext = configureProtocol(
                            SslContextBuilder.forClient().keyManager(key, chain).endpointIdentificationAlgorithm(null))
                    .trustManager(anchors)
                    .build();
            material = new Material(authorities, serverContext, clientContext, chain.get(0));
        } catch (IOException | IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    "cannot use certificate " + credentials.certificateFile() + " with key " + credentials.keyFile()
                            + ": " + e,
                    e);
        }
    }

    /** Trusts only the certificate authority of the own jurisdiction. */
    public static TlsContexts createLocal(Credentials credentials) {
        return new TlsContexts(credentials, Map.of(credentials.identity().jurisdiction(), credentials.caFile()), null);
    }

    /** Trusts only the other jurisdictions' authorities, if there are any. An entry for the own jurisdiction is ignored. */
    public static TlsContexts createBorder(Credentials credentials, Map<String, Path> caFilesByJurisdiction) {
        return createBorder(credentials, caFilesByJurisdiction, peer -> {});
    }

    /** Also passes the unverified subject of each refused client of any other jurisdiction to {@code unknownIdentityListener}. */
    public static TlsContexts createBorder(
            Credentials credentials,
            Map<String, Path> caFilesByJurisdiction,
            Consumer<Identity> unknownIdentityListener) {
        Map<String, Path> foreignFiles = new HashMap<>(caFilesByJurisdiction);
        foreignFiles.remove(credentials.identity().jurisdiction());
        return new TlsContexts(credentials, foreignFiles, unknownIdentityListener);
    }

    /** Uses the certificate and authorities of {@code renewed} for new connections. Open ones are unaffected. */
    public void replaceCertificates(TlsContexts renewed) {
        if (!renewed.identity.equals(identity)) {
            throw new IllegalArgumentException("the new certificate is for " + renewed.identity + ", not " + identity);
        }
        material = renewed.material;
    }

    public Identity getIdentity() {
        return identity;
    }

    /** Returns why the own certificate is not valid now, or null if it is valid. */
    public @Nullable String findValidityError() {
        X509Certificate certificate = material.certificate();
        Instant start = certificate.getNotBefore().toInstant();
        Instant expiry = certificate.getNotAfter().toInstant();
        Instant now = Instant.now();
        if (now.isBefore(start)) {
            return "the certificate of " + identity.name() + " is not valid before " + start;
        }
        return now.isAfter(expiry) ? "the certificate of " + identity.name() + " expired at " + expiry : null;
    }

    public SslContext getServerContext() {
        return material.serverContext();
    }

    public SslContext getClientContext() {
        return material.clientContext();
    }

    /**
     * Returns the remote identity after the TLS handshake. It must be of this cluster, and its certificate must be
     * valid now and signed directly by the authority of the jurisdiction that it names:
     * one authority cannot speak for another.
     */
    public Identity authenticatePeer(SslHandler handler) throws HandshakeException {
        X509Certificate certificate;
        Identity peer;
        try {
            certificate = getPeerCertificate(handler);
            // A resumed session presents the certificate of its first handshake, without any check.
            certificate.checkValidity();
            peer = Identity.parseCertificate(certificate);
        } catch (SSLPeerUnverifiedException | CertificateException | IllegalArgumentException e) {
            throw new HandshakeException("the remote certificate is not valid: " + e.getMessage());
        }
        if (!peer.clusterId().equals(identity.clusterId())) {
            throw new HandshakeException("the certificate of " + peer.name() + " is for cluster " + peer.clusterId()
                    + ", not " + identity.clusterId());
        }
        List<X509Certificate> signers = material.authorities().getOrDefault(peer.jurisdiction(), List.of()).stream()
                .filter(authority -> isSignedBy(certificate, authority))
                .toList();
        if (signers.isEmpty()) {
            throw new HandshakeException("the certificate of " + peer.name()
                    + " is not signed by a trusted authority of jurisdiction " + peer.jurisdiction());
        }
        // TLS does not check the validity of a trust anchor.
        if (signers.stream()
                .allMatch(authority -> authority.getNotAfter().toInstant().isBefore(Instant.now()))) {
            throw new HandshakeException(
                    "the authority that signed the certificate of " + peer.name() + " has expired");
        }
        return peer;
    }

    static X509Certificate getPeerCertificate(SslHandler handler) throws SSLPeerUnverifiedException {
        return (X509Certificate) handler.engine().getSession().getPeerCertificates()[0];
    }

    private static SslContextBuilder configureProtocol(SslContextBuilder builder) {
        return builder.sslProvider(OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK)
                .protocols(SslProtocols.TLS_v1_3)
                // The store stays in memory. One of the default type would spend 0.1 s on deriving keys from its empty
                // password.
                .keyStoreType("JKS");
    }

    public static boolean isSignedBy(X509Certificate certificate, X509Certificate authority) {
        try {
            certificate.verify(authority.getPublicKey());
            return true;
        } catch (GeneralSecurityException otherSigner) {
            return false;
        }
    }
}
