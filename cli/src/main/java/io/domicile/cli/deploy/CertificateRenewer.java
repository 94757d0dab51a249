package io.domicile.cli.deploy;

import static io.domicile.cli.console.CommandException.requireArgument;

import io.domicile.cli.console.CommandException;
import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.server.backup.AgentFiles;
import io.domicile.server.pki.PemFiles;
import io.domicile.transport.Identity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Extends certificates in place. The key stays, so only one public file has to be deployed again. */
record CertificateRenewer(ClusterDirectory directory) {
    record Renewal(String name, String expiresAt, Path cert) {}

    /** Lists the certificates of the current nodes and regions that are in the cluster directory. */
    List<Path> listCertificateFiles() {
        List<Path> files = new ArrayList<>();
        for (Topology.Location location : directory.topology().listRegions()) {
            for (Role role : Role.listUserRoles()) {
                files.add(directory
                        .getCredentialFiles(location.getRegion().name(), role)
                        .cert());
            }
            location.getRegion().nodes().stream()
                    .filter(node -> node.state() != Topology.NodeState.REMOVED)
                    .forEach(node -> files.add(directory.getNodeDirectory(node).resolve("node.pem")));
        }
        directory.topology().jurisdictions().stream()
                .flatMap(map -> map.listActiveBackups().stream())
                .forEach(backup ->
                        files.add(directory.getAgentFiles(backup.name()).getCertFile()));
        return files.stream().filter(Files::exists).toList();
    }

    /** Returns one message for each agent of {@code map} whose certificate or authorities the cluster directory lacks. */
    List<String> describeMissingAgentFiles(Topology.Jurisdiction map) {
        List<String> problems = new ArrayList<>();
        for (Topology.Backup backup : map.listActiveBackups()) {
            AgentFiles files = directory.getAgentFiles(backup.name());
            if (Files.notExists(files.getCertFile()) || Files.notExists(files.getCaFile())) {
                problems.add(
                        "the certificate of backup agent %s cannot be renewed; copy backup.pem and ca.pem from its host %s to %s, and repeat the command"
                                .formatted(backup.name(), backup.host(), files.directory()));
            }
        }
        return problems;
    }

    /** Changes no file if one of them is refused. */
    List<Renewal> renewCertificates(List<Path> files, Duration validity) throws IOException {
        Map<Path, X509Certificate> certificates = new LinkedHashMap<>();
        for (Path file : files) {
            certificates.put(file.toAbsolutePath(), renewCertificate(file, validity, List.of()));
        }
        List<Renewal> renewals = new ArrayList<>();
        for (Map.Entry<Path, X509Certificate> entry : certificates.entrySet()) {
            X509Certificate certificate = entry.getValue();
            PemFiles.replaceCertificate(entry.getKey(), certificate);
            renewals.add(new Renewal(
                    Identity.parseCertificate(certificate).name(),
                    certificate.getNotAfter().toInstant().toString(),
                    entry.getKey()));
        }
        return renewals;
    }

    /** Returns the new certificate, which is also valid for {@code addedHosts}. */
    X509Certificate renewCertificate(Path file, Duration validity, List<String> addedHosts) throws IOException {
        X509Certificate certificate = PemFiles.readCertificate(file);
        requireArgument(certificate.getBasicConstraints() < 0, file + " is the certificate of an authority");
        Identity identity = Identity.parseCertificate(certificate);
        Topology topology = directory.topology();
        String foreignDetail = file + " was not issued by an authority of cluster " + topology.clusterId();
        requireArgument(topology.findJurisdiction(identity.jurisdiction()).isPresent(), foreignDetail);
        requireArgument(
                identity.role() != Role.NODE
                        || topology.findNode(identity.name())
                                .filter(node -> node.state() == Topology.NodeState.REMOVED)
                                .isEmpty(),
                "node " + identity.name() + " has been removed");
        try {
            return directory
                    .readAuthority(identity.jurisdiction())
                    .renewCertificate(
                            certificate,
                            directory.readTrustedAuthorities(identity.jurisdiction()),
                            validity,
                            addedHosts);
        } catch (GeneralSecurityException e) {
            throw new CommandException(CommandException.INVALID_ARGUMENT, foreignDetail, e);
        }
    }
}
