package io.domicile.server.pki;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaMiscPEMGenerator;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.util.io.pem.PemObjectGenerator;
import org.bouncycastle.util.io.pem.PemWriter;

/** Reads and writes certificates and PKCS#8 keys in PEM format. Writes are atomic. */
public final class PemFiles {
    private PemFiles() {}

    public static X509Certificate readCertificate(Path file) throws IOException {
        try {
            return decodeCertificate(Files.readAllBytes(file));
        } catch (CertificateException e) {
            throw new IOException(file + " does not hold a PEM certificate", e);
        }
    }

    public static PrivateKey readPrivateKey(Path file) throws IOException {
        try (PEMParser parser = new PEMParser(new StringReader(Files.readString(file, StandardCharsets.ISO_8859_1)))) {
            if (parser.readObject() instanceof PrivateKeyInfo key) {
                return new JcaPEMKeyConverter().getPrivateKey(key);
            }
            throw new IOException(file + " does not hold an unencrypted PKCS#8 key");
        }
    }

    public static void writeCertificate(Path file, X509Certificate certificate) throws IOException {
        writePem(file, new JcaMiscPEMGenerator(certificate), "rw-r--r--");
    }

    /** Writes a file that only its owner can read. */
    public static void writePrivateKey(Path file, PrivateKey key) throws IOException {
        writePem(file, new JcaPKCS8Generator(key, null), "rw-------");
    }

    /** Decodes DER or PEM. */
    static X509Certificate decodeCertificate(byte[] encoded) throws CertificateException {
        return (X509Certificate)
                CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(encoded));
    }

    private static void writePem(Path file, PemObjectGenerator object, String permissions) throws IOException {
        StringWriter text = new StringWriter();
        try (PemWriter writer = new PemWriter(text)) {
            writer.writeObject(object);
        }
        Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
        Files.deleteIfExists(temporaryFile);
        Files.createFile(
                temporaryFile, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions)));
        Files.writeString(temporaryFile, text.toString(), StandardOpenOption.WRITE, StandardOpenOption.SYNC);
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    }
}
