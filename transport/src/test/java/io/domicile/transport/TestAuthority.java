package io.domicile.transport;

import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;

/** A certificate authority that signs any subject. */
final class TestAuthority {
    private final Path directory;
    private final X509Bundle root;
    final Path caFile;

    TestAuthority(Path directory, String name) throws Exception {
        this(directory, name, Instant.now().plus(Duration.ofDays(1)));
    }

    TestAuthority(Path directory, String name, Instant expiry) throws Exception {
        this.directory = directory;
        root = new CertificateBuilder()
                .subject("CN=" + name)
                .notAfter(expiry)
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        caFile = writeFile(root.getCertificatePEM());
    }

    Credentials issueCredentials(String subject) throws Exception {
        X509Bundle bundle = new CertificateBuilder().subject(subject).buildIssuedBy(root);
        return Credentials.load(caFile, writeFile(bundle.getCertificatePEM()), writeFile(bundle.getPrivateKeyPEM()));
    }

    private Path writeFile(String text) throws Exception {
        return Files.writeString(Files.createTempFile(directory, "test", ".pem"), text);
    }
}
