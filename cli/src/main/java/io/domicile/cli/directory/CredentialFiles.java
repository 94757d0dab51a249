package io.domicile.cli.directory;

import io.domicile.client.ClientBuilder;
import io.domicile.client.DomicileClient;
import io.domicile.server.pki.Credential;
import io.domicile.server.pki.PemFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;

/** The PEM files of one end of a mutual TLS connection. */
public record CredentialFiles(Path ca, Path cert, Path key) {
    /** Returns {@code ca.pem}, {@code <name>.pem} and {@code <name>.key} in {@code directory}. */
    public static CredentialFiles resolve(Path directory, String name) {
        return new CredentialFiles(
                directory.resolve("ca.pem"), directory.resolve(name + ".pem"), directory.resolve(name + ".key"));
    }

    public ClientBuilder createClientBuilder(List<String> endpoints) {
        return DomicileClient.builder().setEndpoints(endpoints).setCredentials(ca, cert, key);
    }

    public void write(List<X509Certificate> authorities, Credential credential) throws IOException {
        PemFiles.writeCertificates(ca, authorities);
        credential.write(cert, key);
    }
}
