package io.domicile.server.pki;

import com.google.protobuf.ByteString;
import io.domicile.core.host.Signer;
import io.domicile.protocol.wire.CertificateState;
import io.domicile.protocol.wire.Signed;
import io.domicile.transport.KeyFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.time.Instant;

/** A certificate and its private key. Thread-safe. */
public record Credential(X509Certificate certificate, PrivateKey key) implements Signer {
    static final String SIGNATURE_ALGORITHM = "SHA256withECDSA";

    /** Reads both files, and checks that the key is an ECDSA key that belongs to the certificate. */
    public static Credential read(Path certFile, Path keyFile) throws IOException {
        X509Certificate certificate = PemFiles.readCertificate(certFile);
        Credential credential =
                new Credential(certificate, KeyFiles.readPrivateKey(keyFile, certificate.getPublicKey()));
        if (!credential.key.getAlgorithm().startsWith("EC")
                || !KeyFiles.isKeyPair(credential.key, certificate.getPublicKey())) {
            throw new IOException(keyFile + " is not the ECDSA key of certificate " + certFile);
        }
        return credential;
    }

    /** Writes both files. The key file gets mode 600. */
    public void write(Path certFile, Path keyFile) throws IOException {
        PemFiles.writePrivateKey(keyFile, key);
        PemFiles.writeCertificate(certFile, certificate);
    }

    @Override
    public Signed sign(ByteString body) {
        try {
            Signature signature = Signature.getInstance(SIGNATURE_ALGORITHM);
            signature.initSign(key);
            signature.update(body.asReadOnlyByteBuffer());
            return Signed.newBuilder()
                    .setBody(body)
                    .setSignature(ByteString.copyFrom(signature.sign()))
                    .setCertificate(ByteString.copyFrom(certificate.getEncoded()))
                    .build();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot sign with the key of " + this, e);
        }
    }

    @Override
    public CertificateState getCertificateState(long wallMillis) {
        return getCertificateState(certificate, wallMillis);
    }

    static CertificateState getCertificateState(X509Certificate certificate, long wallMillis) {
        Instant time = Instant.ofEpochMilli(wallMillis);
        if (time.isBefore(certificate.getNotBefore().toInstant())) {
            return CertificateState.CERTIFICATE_STATE_NOT_YET_VALID;
        }
        return time.isAfter(certificate.getNotAfter().toInstant())
                ? CertificateState.CERTIFICATE_STATE_EXPIRED
                : CertificateState.CERTIFICATE_STATE_VALID;
    }

    /** Returns whether the key of {@code certificate} made the signature of {@code signed}. */
    static boolean hasValidSignature(Signed signed, X509Certificate certificate) {
        try {
            Signature signature = Signature.getInstance(SIGNATURE_ALGORITHM);
            signature.initVerify(certificate.getPublicKey());
            signature.update(signed.getBody().asReadOnlyByteBuffer());
            return signature.verify(signed.getSignature().toByteArray());
        } catch (GeneralSecurityException e) {
            return false;
        }
    }

    /** Omits the key. */
    @Override
    public String toString() {
        return certificate.getSubjectX500Principal().getName();
    }
}
