package io.domicile.server.pki;

import io.domicile.protocol.Role;
import io.domicile.transport.TlsContexts;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.x500.RDN;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.AuthorityKeyIdentifier;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.SubjectKeyIdentifier;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/**
 * The certificate authority of one jurisdiction. It issues ECDSA P-256 certificates with the subject {@code
 * O=<cluster id>, ST=<jurisdiction>, L=<region>, OU=<role>, CN=<name>}.
 */
public final class CertificateAuthority {
    public static final Duration AUTHORITY_VALIDITY = Duration.ofDays(20 * 365);
    public static final Duration DEFAULT_VALIDITY = Duration.ofDays(2 * 365);
    private static final Duration CLOCK_SKEW_ALLOWANCE = Duration.ofDays(1);
    private static final int SERIAL_NUMBER_BITS = 127;
    private static final SecureRandom RANDOM = new SecureRandom();

    private final Credential credential;

    private CertificateAuthority(Credential credential) {
        this.credential = credential;
    }

    /** Creates a new self-signed authority. */
    public static CertificateAuthority create(String clusterId, String jurisdiction) {
        X500Name subject = new X500NameBuilder()
                .addRDN(BCStyle.O, clusterId)
                .addRDN(BCStyle.ST, jurisdiction)
                .addRDN(BCStyle.CN, "Domicile CA " + jurisdiction)
                .build();
        try {
            KeyPair keys = generateKeyPair();
            X509v3CertificateBuilder builder = createBuilder(subject, subject, keys.getPublic(), AUTHORITY_VALIDITY)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
            return new CertificateAuthority(
                    new Credential(signCertificate(builder, keys.getPrivate()), keys.getPrivate()));
        } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
            throw new IllegalStateException("cannot create the authority of jurisdiction " + jurisdiction, e);
        }
    }

    /** Reads an authority that {@link #write} stored. */
    public static CertificateAuthority read(Path certFile, Path keyFile) throws IOException {
        Credential credential = Credential.read(certFile, keyFile);
        if (credential.certificate().getBasicConstraints() < 0) {
            throw new IOException(certFile + " is not the certificate of an authority");
        }
        return new CertificateAuthority(credential);
    }

    /** Writes both files. The key file gets mode 600. */
    public void write(Path certFile, Path keyFile) throws IOException {
        credential.write(certFile, keyFile);
    }

    public X509Certificate getCertificate() {
        return credential.certificate();
    }

    /**
     * Issues a node's certificate, for both ends of a connection and for signing erasure statements.
     *
     * @param hosts the DNS names and IP addresses under which HTTP callers reach the node; at least one
     */
    public Credential issueNodeCredential(String region, String nodeName, List<String> hosts, Duration validity) {
        if (hosts.isEmpty()) {
            throw new IllegalArgumentException("hosts is empty for node " + nodeName);
        }
        return issueCredential(region, Role.NODE, nodeName, hosts, validity);
    }

    /** Issues a backup agent's certificate, which also serves its HTTP port and signs erasure statements. */
    public Credential issueBackupCredential(String region, String agentName, String host, Duration validity) {
        return issueCredential(region, Role.BACKUP, agentName, List.of(host), validity);
    }

    /** Issues a client certificate with any role but {@code NODE}. */
    public Credential issueUserCredential(String region, Role role, String userName, Duration validity) {
        if (role == Role.NODE) {
            throw new IllegalArgumentException("role must not be node");
        }
        return issueCredential(region, role, userName, List.of(), validity);
    }

    /**
     * Returns a certificate with the subject, key and host names of {@code certificate}, and a new validity period.
     *
     * @throws GeneralSecurityException if none of {@code issuers} issued {@code certificate}
     */
    public X509Certificate renewCertificate(
            X509Certificate certificate, List<X509Certificate> issuers, Duration validity)
            throws GeneralSecurityException, IOException {
        return renewCertificate(certificate, issuers, validity, List.of());
    }

    /** The result is also valid for {@code addedHosts}. */
    public X509Certificate renewCertificate(
            X509Certificate certificate, List<X509Certificate> issuers, Duration validity, List<String> addedHosts)
            throws GeneralSecurityException, IOException {
        if (issuers.stream().noneMatch(issuer -> TlsContexts.isSignedBy(certificate, issuer))) {
            throw new GeneralSecurityException("the certificate has another issuer");
        }
        X509CertificateHolder original = new JcaX509CertificateHolder(certificate);
        X509v3CertificateBuilder builder = createBuilder(
                        getSubject(getCertificate()), original.getSubject(), certificate.getPublicKey(), validity)
                .addExtension(Extension.authorityKeyIdentifier, false, createKeyIdentifier());
        if (!addedHosts.isEmpty()) {
            GeneralNames present =
                    GeneralNames.fromExtensions(original.getExtensions(), Extension.subjectAlternativeName);
            GeneralName[] names = Stream.concat(
                            Stream.ofNullable(present).flatMap(each -> Stream.of(each.getNames())),
                            addedHosts.stream().map(CertificateAuthority::encodeHost))
                    .distinct()
                    .toArray(GeneralName[]::new);
            builder.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
        }
        for (ASN1ObjectIdentifier identifier : original.getExtensions().getExtensionOIDs()) {
            if (!builder.hasExtension(identifier)) {
                builder.addExtension(original.getExtension(identifier));
            }
        }
        try {
            return signCertificate(builder, credential.key());
        } catch (OperatorCreationException e) {
            throw new IllegalStateException("cannot renew the certificate of " + original.getSubject(), e);
        }
    }

    /** Returns whether {@code certificate} names itself the authority of this cluster and jurisdiction. */
    public static boolean isAuthorityOf(X509Certificate certificate, String clusterId, String jurisdiction) {
        return certificate.getBasicConstraints() >= 0
                && getSubjectAttribute(certificate, BCStyle.O).equals(clusterId)
                && getSubjectAttribute(certificate, BCStyle.ST).equals(jurisdiction);
    }

    /** Returns the value of one subject attribute, or the empty string unless it occurs exactly once. */
    static String getSubjectAttribute(X509Certificate certificate, ASN1ObjectIdentifier attribute) {
        RDN[] names = getSubject(certificate).getRDNs(attribute);
        return names.length == 1 ? names[0].getFirst().getValue().toString() : "";
    }

    private Credential issueCredential(String region, Role role, String name, List<String> hosts, Duration validity) {
        X509Certificate authority = credential.certificate();
        X500Name subject = new X500NameBuilder()
                .addRDN(BCStyle.O, getSubjectAttribute(authority, BCStyle.O))
                .addRDN(BCStyle.ST, getSubjectAttribute(authority, BCStyle.ST))
                .addRDN(BCStyle.L, region)
                .addRDN(BCStyle.OU, role.getRoleName())
                .addRDN(BCStyle.CN, name)
                .build();
        KeyPurposeId[] purposes = !hosts.isEmpty()
                ? new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth}
                : new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth};
        try {
            KeyPair keys = generateKeyPair();
            X509v3CertificateBuilder builder = createBuilder(getSubject(authority), subject, keys.getPublic(), validity)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                    .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                    .addExtension(Extension.authorityKeyIdentifier, false, createKeyIdentifier());
            if (!hosts.isEmpty()) {
                GeneralName[] names =
                        hosts.stream().map(CertificateAuthority::encodeHost).toArray(GeneralName[]::new);
                builder.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
            }
            return new Credential(signCertificate(builder, credential.key()), keys.getPrivate());
        } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
            throw new IllegalStateException("cannot issue a certificate for " + name, e);
        }
    }

    private static GeneralName encodeHost(String host) {
        return new GeneralName(IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host);
    }

    /** The issuer of an intermediate authority may have derived its identifier in any way. */
    private AuthorityKeyIdentifier createKeyIdentifier() throws GeneralSecurityException {
        SubjectKeyIdentifier identifier =
                SubjectKeyIdentifier.fromExtensions(new JcaX509CertificateHolder(getCertificate()).getExtensions());
        return identifier != null
                ? new AuthorityKeyIdentifier(identifier.getKeyIdentifier())
                : new JcaX509ExtensionUtils()
                        .createAuthorityKeyIdentifier(getCertificate().getPublicKey());
    }

    private static X500Name getSubject(X509Certificate certificate) {
        return X500Name.getInstance(certificate.getSubjectX500Principal().getEncoded());
    }

    private static KeyPair generateKeyPair() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
        return generator.generateKeyPair();
    }

    private static X509v3CertificateBuilder createBuilder(
            X500Name issuer, X500Name subject, PublicKey key, Duration validity)
            throws GeneralSecurityException, IOException {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        new BigInteger(SERIAL_NUMBER_BITS, RANDOM).add(BigInteger.ONE),
                        Date.from(now.minus(CLOCK_SKEW_ALLOWANCE)),
                        Date.from(now.plus(validity)),
                        subject,
                        key)
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
    }

    private static X509Certificate signCertificate(X509v3CertificateBuilder builder, PrivateKey issuerKey)
            throws GeneralSecurityException, OperatorCreationException {
        return new JcaX509CertificateConverter()
                .getCertificate(
                        builder.build(new JcaContentSignerBuilder(Credential.SIGNATURE_ALGORITHM).build(issuerKey)));
    }
}
