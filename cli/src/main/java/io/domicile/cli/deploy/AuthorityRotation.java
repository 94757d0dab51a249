package io.domicile.cli.deploy;

import static io.domicile.cli.console.CommandException.requireArgument;

import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.server.pki.CertificateAuthority;
import io.domicile.server.pki.PemFiles;
import io.domicile.transport.Credentials;
import io.domicile.transport.Identity;
import io.domicile.transport.KeyFiles;
import io.domicile.transport.TlsContexts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Replaces the authority of one jurisdiction in a cluster directory. Each step can be repeated after an interruption. */
record AuthorityRotation(ClusterDirectory directory, String jurisdiction) {
    /** Makes the new authority the issuer, and trusts it beside the others. Returns the files to deploy. */
    List<Path> addAuthority(Path certFile, Path keyFile) throws IOException {
        requireAgentFiles();
        X509Certificate certificate =
                CertificateAuthority.read(certFile, keyFile).getCertificate();
        String clusterId = directory.topology().clusterId();
        requireArgument(
                CertificateAuthority.isAuthorityOf(certificate, clusterId, jurisdiction),
                "the subject of %s must have O=%s and ST=%s".formatted(certFile, clusterId, jurisdiction));
        requireArgument(certificate.getNotAfter().toInstant().isAfter(Instant.now()), certFile + " has expired");
        List<Path> files =
                writeTrustFiles(prependCertificate(certificate, directory.readTrustedAuthorities(jurisdiction)));
        Path allFile = directory.getAuthorityCertificateFile(jurisdiction);
        PemFiles.writeCertificates(allFile, prependCertificate(certificate, Credentials.readCertificates(allFile)));
        PemFiles.writePrivateKey(
                directory.getAuthorityKeyFile(jurisdiction),
                KeyFiles.readPrivateKey(keyFile, certificate.getPublicKey()));
        return files;
    }

    /** Trusts only the issuing authority. Returns the files to deploy. */
    List<Path> dropEarlierAuthorities() throws IOException {
        requireAgentFiles();
        X509Certificate issuer = directory.readAuthority(jurisdiction).getCertificate();
        for (Path file : new CertificateRenewer(directory).listCertificateFiles()) {
            X509Certificate certificate = PemFiles.readCertificate(file);
            requireArgument(
                    !Identity.parseCertificate(certificate).jurisdiction().equals(jurisdiction)
                            || TlsContexts.isSignedBy(certificate, issuer),
                    file + " is from an earlier authority; run 'cert renew' and deploy its files first");
        }
        PemFiles.writeCertificates(
                directory.getFormerAuthoritiesFile(jurisdiction),
                Credentials.readCertificates(directory.getAuthorityCertificateFile(jurisdiction)));
        return writeTrustFiles(List.of(issuer));
    }

    /** An agent that misses a step can be reached neither by the nodes nor by any command. */
    private void requireAgentFiles() {
        List<String> problems = new CertificateRenewer(directory)
                .describeMissingAgentFiles(
                        directory.topology().findJurisdiction(jurisdiction).orElseThrow());
        requireArgument(problems.isEmpty(), String.join("; ", problems));
    }

    private List<Path> writeTrustFiles(List<X509Certificate> authorities) throws IOException {
        PemFiles.writeCertificates(directory.getTrustedAuthoritiesFile(jurisdiction), authorities);
        List<Path> files = new ArrayList<>();
        for (Topology.Location location : directory.topology().listRegions()) {
            boolean isOwn = location.jurisdiction().name().equals(jurisdiction);
            location.getRegion()
                    .nodes()
                    .forEach(node -> files.add(directory
                            .getNodeDirectory(node)
                            .resolve(isOwn ? "ca.pem" : "ca-" + jurisdiction + ".pem")));
            if (isOwn) {
                files.add(directory
                        .getCredentialFiles(location.getRegion().name(), Role.ADMIN)
                        .ca());
            }
        }
        directory
                .topology()
                .findJurisdiction(jurisdiction)
                .orElseThrow()
                .listActiveBackups()
                .forEach(backup ->
                        files.add(directory.getAgentFiles(backup.name()).getCaFile()));
        files.removeIf(Files::notExists);
        for (Path file : files) {
            PemFiles.writeCertificates(file, authorities);
        }
        return files;
    }

    private static List<X509Certificate> prependCertificate(X509Certificate first, List<X509Certificate> others) {
        return Stream.concat(Stream.of(first), others.stream()).distinct().toList();
    }
}
