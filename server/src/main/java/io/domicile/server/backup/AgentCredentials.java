package io.domicile.server.backup;

import com.google.protobuf.ByteString;
import io.domicile.core.host.Signer;
import io.domicile.protocol.wire.CertificateState;
import io.domicile.protocol.wire.Signed;
import io.domicile.server.pki.Credential;
import io.domicile.server.pki.ExpiryWarner;
import io.domicile.transport.Credentials;
import io.domicile.transport.TlsContexts;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An agent's key, certificate and authorities, which follow their files. Thread-safe. */
final class AgentCredentials implements Signer {
    private static final Logger LOG = LoggerFactory.getLogger(AgentCredentials.class);

    private final AgentFiles files;
    private final TlsContexts tls;
    private final ExpiryWarner expiryWarner = new ExpiryWarner(LOG);
    private volatile Credential credential;
    private List<Optional<ByteString>> lastContents;

    AgentCredentials(AgentFiles files) throws IOException {
        this.files = files;
        lastContents = readContents();
        tls = loadContexts();
        credential = Credential.read(files.getCertFile(), files.getKeyFile());
    }

    TlsContexts getTls() {
        return tls;
    }

    @Override
    public Signed sign(ByteString body) {
        return credential.sign(body);
    }

    @Override
    public CertificateState getCertificateState(long wallMillis) {
        return credential.getCertificateState(wallMillis);
    }

    void warnBeforeExpiry() {
        expiryWarner.warnBeforeExpiry(
                Map.of("backup", credential.certificate().getNotAfter().toInstant()), Instant.now());
    }

    synchronized void reloadChangedFiles() {
        List<Optional<ByteString>> contents = readContents();
        if (contents.equals(lastContents)) {
            return;
        }
        lastContents = contents;
        try {
            Credential renewed = Credential.read(files.getCertFile(), files.getKeyFile());
            tls.replaceCertificates(loadContexts());
            credential = renewed;
            expiryWarner.resetInterval();
            LOG.info("Reloaded the certificate files");
        } catch (IOException | IllegalArgumentException e) {
            LOG.error("The changed certificate files are invalid, so the previous ones stay in use: {}", e.toString());
        }
    }

    private TlsContexts loadContexts() {
        return TlsContexts.createLocal(Credentials.load(files.getCaFile(), files.getCertFile(), files.getKeyFile()));
    }

    private List<Optional<ByteString>> readContents() {
        return Credentials.readFileContents(List.of(files.getCaFile(), files.getCertFile(), files.getKeyFile()));
    }
}
