package io.domicile.transport;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The PEM files of a node or user, and the identity that the certificate states. The key is in PKCS#8. */
public record Credentials(Path caFile, Path certificateFile, Path keyFile, Identity identity) {
    private static final Pattern KEY_BLOCK =
            Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]+)-----END PRIVATE KEY-----");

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
     * Returns the key of {@code keyFile}. Netty's own parser would load Bouncy Castle if it is on the class path, which
     * delays the first request by 0.3 s.
     */
    PrivateKey readPrivateKey(String algorithm) throws IOException, GeneralSecurityException {
        Matcher block = KEY_BLOCK.matcher(Files.readString(keyFile, StandardCharsets.ISO_8859_1));
        if (!block.find()) {
            throw new InvalidKeySpecException("the file does not hold an unencrypted PKCS#8 key");
        }
        return KeyFactory.getInstance(algorithm)
                .generatePrivate(new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(block.group(1))));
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
