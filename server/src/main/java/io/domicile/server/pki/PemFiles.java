package io.domicile.server.pki;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.domicile.transport.Credentials;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.bouncycastle.openssl.jcajce.JcaMiscPEMGenerator;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.util.io.pem.PemObjectGenerator;
import org.bouncycastle.util.io.pem.PemWriter;

/** Reads certificates, and writes them and PKCS#8 keys, in PEM format. Writes are atomic. */
public final class PemFiles {
    private static final Pattern CERTIFICATE_BLOCK =
            Pattern.compile("-----BEGIN CERTIFICATE-----[^-]*-----END CERTIFICATE-----\\s*");

    private PemFiles() {}

    public static X509Certificate readCertificate(Path file) throws IOException {
        try {
            return Credentials.readCertificates(file).getFirst();
        } catch (IllegalArgumentException e) {
            throw e.getCause() instanceof IOException cause
                    ? cause
                    : new IOException(file + " does not hold a PEM certificate", e);
        }
    }

    public static void writeCertificate(Path file, X509Certificate certificate) throws IOException {
        writeCertificates(file, List.of(certificate));
    }

    public static void writeCertificates(Path file, List<X509Certificate> certificates) throws IOException {
        List<PemObjectGenerator> objects = new ArrayList<>();
        for (X509Certificate certificate : certificates) {
            objects.add(new JcaMiscPEMGenerator(certificate));
        }
        writePem(file, objects, "rw-r--r--");
    }

    /** Replaces the certificates of {@code file}. If it also holds a key, it keeps that and its permissions. */
    public static void replaceCertificate(Path file, X509Certificate certificate) throws IOException {
        String otherText =
                CERTIFICATE_BLOCK.matcher(Files.readString(file, ISO_8859_1)).replaceAll("");
        if (otherText.contains("PRIVATE KEY-----")) {
            writeText(
                    file,
                    encodePem(List.of(new JcaMiscPEMGenerator(certificate))) + otherText,
                    PosixFilePermissions.toString(Files.getPosixFilePermissions(file)));
        } else {
            writeCertificate(file, certificate);
        }
    }

    /** Writes a file that only its owner can read. */
    public static void writePrivateKey(Path file, PrivateKey key) throws IOException {
        writePem(file, List.of(new JcaPKCS8Generator(key, null)), "rw-------");
    }

    /** Decodes DER or PEM. */
    static X509Certificate decodeCertificate(byte[] encoded) throws CertificateException {
        return (X509Certificate)
                CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(encoded));
    }

    private static void writePem(Path file, List<PemObjectGenerator> objects, String permissions) throws IOException {
        writeText(file, encodePem(objects), permissions);
    }

    private static String encodePem(List<PemObjectGenerator> objects) throws IOException {
        StringWriter text = new StringWriter();
        try (PemWriter writer = new PemWriter(text)) {
            for (PemObjectGenerator object : objects) {
                writer.writeObject(object);
            }
        }
        return text.toString();
    }

    private static void writeText(Path file, String text, String permissions) throws IOException {
        Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
        Files.deleteIfExists(temporaryFile);
        Files.createFile(
                temporaryFile, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions)));
        Files.writeString(temporaryFile, text, ISO_8859_1, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    }
}
