package io.domicile.transport;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;

/** The PEM files of a node or user, and the identity that the certificate states.  */
public record Credentials(Path caFile, Path certificateFile, Path keyFile, Identity identity) {

    /**
     * Reads the identity from {@code certificateFile}.
     *
     * @throws IllegalArgumentException if the file is unreadable or is not a Domicile certificate
     */
    public static Credentials load(Path caFile, Path certificateFile, Path keyFile) {
        X509Certificate certificate = readCertificates(certificateFile).get(0);
        try {
            return new Credentials(caFile, certificateFile, keyFile, Identity.parseCertificate(certificate));
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(certificateFile + ": " + e.getMessage(), e);
        }
    }

    /**
     * Returns the certificates of a PEM file, at least one.
     *
     * @throws IllegalArgumentException if the file is unreadable or holds no certificate
     */
    public static List<X509Certificate> readCertificates(Path file) {
        try (InputStream input = Files.newInputStream(file)) {
            List<X509Certificate> certificates =
                    CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
                            .map(X509Certificate.class::cast)
                            .toList();
            if (certificates.isEmpty()) {
                throw new CertificateException("the file is empty");
            }
            return certificates;
        } catch (IOException | CertificateException e) {
            throw new IllegalArgumentException("cannot read a certificate from " + file + ": " + e, e);
        }
    }
}
