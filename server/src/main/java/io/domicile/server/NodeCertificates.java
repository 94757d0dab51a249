package io.domicile.server;

import com.google.protobuf.ByteString;
import io.domicile.core.host.Signer;
import io.domicile.protocol.wire.CertificateState;
import io.domicile.protocol.wire.Signed;
import io.domicile.server.net.NodeTls;
import io.domicile.server.net.UnlistedJurisdictions;
import io.domicile.server.pki.CertificateAuthority;
import io.domicile.server.pki.Credential;
import io.domicile.server.pki.ExpiryWarner;
import io.domicile.transport.Credentials;
import io.domicile.transport.Identity;
import io.domicile.transport.TlsContexts;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Date;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's key, certificate and trusted authorities, which follow their files. Thread-safe. */
final class NodeCertificates implements Signer {
    private static final Logger LOG = LoggerFactory.getLogger(NodeCertificates.class);

    /** The checked contents of the files. {@code expiries} has the keys {@code node} and {@code ca-<jurisdiction>}. */
    private record Snapshot(Credential credential, NodeTls tls, Map<String, Instant> expiries) {}

    private final NodeConfig config;
    private final Identity identity;
    private final Map<String, Path> caFiles;
    private final UnlistedJurisdictions unlistedJurisdictions;
    private final NodeTls tls;
    private final ExpiryWarner expiryWarner = new ExpiryWarner(LOG);
    private volatile Snapshot current;
    private List<Optional<ByteString>> lastFileContents;
    private volatile boolean hasRejectedFiles;

    /** Reads the files. A mismatch is an {@link IllegalArgumentException} whose message is for the operator. */
    NodeCertificates(NodeConfig config, Identity identity) throws IOException {
        this.config = config;
        this.identity = identity;
        unlistedJurisdictions = new UnlistedJurisdictions(identity);
        caFiles = new HashMap<>(config.foreignCaFiles());
        caFiles.put(identity.jurisdiction(), config.caFile());
        lastFileContents = readFileContents();
        current = loadSnapshot(Instant.now());
        tls = current.tls();
    }

    /** Returns contexts that always use the current files. */
    NodeTls getTls() {
        return tls;
    }

    Map<String, Instant> getExpiries() {
        return current.expiries();
    }

    boolean hasRejectedFiles() {
        return hasRejectedFiles;
    }

    @Override
    public Signed sign(ByteString body) {
        return current.credential().sign(body);
    }

    @Override
    public CertificateState getCertificateState(long wallMillis) {
        return current.credential().getCertificateState(wallMillis);
    }

    /** Adopts the files if they have changed and are valid together. It blocks. */
    synchronized void reloadChangedFiles(Instant now) {
        List<Optional<ByteString>> contents = readFileContents();
        boolean hasChanged = !contents.equals(lastFileContents);
        // Rejected files are tried again, because a certificate can become valid without a change.
        if (!hasChanged && !hasRejectedFiles) {
            return;
        }
        try {
            Snapshot renewed = loadSnapshot(now);
            // Loading reads each file several times, so a concurrent change could have bypassed the checks.
            if (!contents.equals(readFileContents())) {
                return;
            }
            tls.replaceCertificates(renewed.tls());
            current = renewed;
            hasRejectedFiles = false;
            expiryWarner.resetInterval();
            LOG.info("Reloaded the certificate files; expiries: {}", renewed.expiries());
        } catch (IOException | RuntimeException e) {
            hasRejectedFiles = true;
            if (hasChanged) {
                LOG.error(
                        "The changed certificate files are invalid, so the previous ones stay in use: {}",
                        e.toString());
            }
        }
        lastFileContents = contents;
    }

    void warnBeforeExpiry(Instant now) {
        expiryWarner.warnBeforeExpiry(getExpiries(), now);
    }

    /** An element is empty if its file is unreadable. */
    private List<Optional<ByteString>> readFileContents() {
        List<Path> files = new ArrayList<>(List.of(config.certFile(), config.keyFile()));
        files.addAll(caFiles.values());
        return Credentials.readFileContents(files);
    }

    private Snapshot loadSnapshot(Instant now) throws IOException {
        Credential credential = Credential.read(config.certFile(), config.keyFile());
        Credentials credentials = Credentials.load(config.caFile(), config.certFile(), config.keyFile());
        checkCertificate(credential.certificate(), credentials.identity(), now);
        Map<String, Instant> expiries = new TreeMap<>();
        expiries.put("node", credential.certificate().getNotAfter().toInstant());
        caFiles.forEach((jurisdiction, file) -> {
            List<X509Certificate> authorities = Credentials.readCertificates(file);
            authorities.forEach(authority -> checkAuthority(file, authority, jurisdiction));
            expiries.put(
                    "ca-" + jurisdiction,
                    authorities.stream()
                            .map(authority -> authority.getNotAfter().toInstant())
                            .max(Comparator.naturalOrder())
                            .orElseThrow());
        });
        NodeTls contexts = new NodeTls(
                TlsContexts.createLocal(credentials),
                TlsContexts.createBorder(credentials, caFiles, unlistedJurisdictions::recordRefusal),
                unlistedJurisdictions);
        return new Snapshot(credential, contexts, expiries);
    }

    private void checkCertificate(X509Certificate certificate, Identity actual, Instant now) {
        if (!actual.equals(identity)) {
            throw new IllegalArgumentException(config.certFile() + " is for " + actual + ", not " + identity);
        }
        try {
            certificate.checkValidity(Date.from(now));
        } catch (CertificateException e) {
            throw new IllegalArgumentException(config.certFile() + " is not valid now: " + e.getMessage(), e);
        }
        if (Credentials.readCertificates(config.caFile()).stream()
                .noneMatch(authority -> TlsContexts.isSignedBy(certificate, authority))) {
            throw new IllegalArgumentException(config.certFile() + " was not issued by " + config.caFile());
        }
    }

    private void checkAuthority(Path file, X509Certificate authority, String jurisdiction) {
        if (!CertificateAuthority.isAuthorityOf(authority, identity.clusterId(), jurisdiction)) {
            throw new IllegalArgumentException(file + " holds " + authority.getSubjectX500Principal()
                    + ", not the authority of jurisdiction " + jurisdiction + " in cluster " + identity.clusterId());
        }
    }
}
