package io.domicile.transport;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** The PEM files of a node or user, and the identity that the certificate states.  */
public record Credentials(Path caFile, Path certificateFile, Path keyFile, Identity identity) {
    /** The JDK's parser fails at a block that is no certificate. */
    private static final Pattern KEY_BLOCK =
            Pattern.compile("-----BEGIN ([A-Z ]*PRIVATE KEY|EC PARAMETERS)-----.*?-----END \\1-----", Pattern.DOTALL);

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
     * Returns the certificates of a PEM file, at least one. The file may also hold a key.
     *
     * @throws IllegalArgumentException if the file is unreadable or holds no certificate
     */
    public static List<X509Certificate> readCertificates(Path file) {
        try {
            String text = KEY_BLOCK.matcher(Files.readString(file, ISO_8859_1)).replaceAll("");
            InputStream input = new ByteArrayInputStream(text.getBytes(ISO_8859_1));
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

    /** Returns the bytes of {@code files}, to detect a change. An element is empty if its file is unreadable or a pipe. */
    public static List<Optional<ByteString>> readFileContents(List<Path> files) {
        List<Optional<ByteString>> contents = new ArrayList<>();
        for (Path file : files) {
            try {
                contents.add(
                        Files.isRegularFile(file)
                                ? Optional.of(ByteString.copyFrom(Files.readAllBytes(file)))
                                : Optional.empty());
            } catch (IOException reportedWhenLoaded) {
                contents.add(Optional.empty());
            }
        }
        return contents;
    }
}
