package io.domicile.server;

import static java.util.Objects.requireNonNullElse;

import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.server.NodeConfig.AddressOverride;
import io.domicile.server.json.InvalidJsonException;
import io.domicile.server.json.StrictJson;
import io.domicile.server.net.NodeTls;
import io.domicile.server.pki.CertificateAuthority;
import io.domicile.server.pki.Credential;
import io.domicile.transport.Credentials;
import io.domicile.transport.Identity;
import io.domicile.transport.TlsContexts;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The files that a {@link NodeConfig} names, read and checked against each other before any port is opened. */
final class NodeSetup {
    private static final int MIN_SECRET_BYTES = 16;

    final NodeConfig config;
    final Topology topology;

    /** The topology with the addresses at which this node reaches the others. */
    final Topology dialTopology;

    /** This node, with the address to bind. */
    final Topology.Node node;

    final Topology.Location location;
    final byte[] clusterSecret;
    final Credential credential;
    final NodeTls tls;

    /** Reads the files. A mismatch is an {@link IllegalArgumentException} whose message is for the operator. */
    NodeSetup(NodeConfig config) throws IOException {
        this.config = config;
        topology = readTopology(config.topologyFile());
        node = applyOverride(findNode("node", config.node()), config.listen());
        location = topology.locateNode(node.id());
        Map<String, AddressOverride> dialOverrides = requireNonNullElse(config.dialOverrides(), Map.of());
        dialOverrides.keySet().forEach(name -> findNode("dial_overrides", name));
        dialTopology = applyOverrides(topology, dialOverrides);
        clusterSecret = readClusterSecret(config.clusterSecretFile());
        credential = Credential.read(config.certFile(), config.keyFile());
        Credentials credentials = Credentials.load(config.caFile(), config.certFile(), config.keyFile());
        checkCertificate(credentials.identity());
        checkForeignAuthorities();
        tls = new NodeTls(
                TlsContexts.createLocal(credentials),
                config.foreignCaFiles().isEmpty()
                        ? null
                        : TlsContexts.createBorder(credentials, config.foreignCaFiles()));
    }

    private Topology.Node findNode(String field, String name) {
        return topology.findNode(name)
                .orElseThrow(() -> new IllegalArgumentException(
                        field + " names '" + name + "', which is not a node of " + config.topologyFile()));
    }

    private void checkCertificate(Identity actual) {
        Identity expected = new Identity(
                topology.clusterId(),
                location.jurisdiction().name(),
                location.getRegion().name(),
                Role.NODE,
                node.name());
        if (!actual.equals(expected)) {
            throw new IllegalArgumentException(config.certFile() + " is for " + actual + ", not " + expected);
        }
        X509Certificate certificate = credential.certificate();
        try {
            certificate.checkValidity();
        } catch (CertificateException e) {
            throw new IllegalArgumentException(config.certFile() + " is not valid now: " + e.getMessage(), e);
        }
        if (Credentials.readCertificates(config.caFile()).stream()
                .noneMatch(authority -> isIssuedBy(certificate, authority))) {
            throw new IllegalArgumentException(config.certFile() + " was not issued by " + config.caFile());
        }
        checkAuthority(config.caFile(), expected.jurisdiction());
    }

    private void checkForeignAuthorities() {
        Set<String> expected = new TreeSet<>();
        topology.jurisdictions().forEach(jurisdiction -> expected.add(jurisdiction.name()));
        expected.remove(location.jurisdiction().name());
        if (!expected.equals(config.foreignCaFiles().keySet())) {
            throw new IllegalArgumentException("foreign_ca_files must name the jurisdictions " + expected + ", not "
                    + config.foreignCaFiles().keySet());
        }
        config.foreignCaFiles().forEach((jurisdiction, file) -> checkAuthority(file, jurisdiction));
    }

    private void checkAuthority(Path file, String jurisdiction) {
        for (X509Certificate authority : Credentials.readCertificates(file)) {
            if (!CertificateAuthority.isAuthorityOf(authority, topology.clusterId(), jurisdiction)) {
                throw new IllegalArgumentException(file + " holds " + authority.getSubjectX500Principal()
                        + ", not the authority of jurisdiction " + jurisdiction + " in cluster "
                        + topology.clusterId());
            }
        }
    }

    private static boolean isIssuedBy(X509Certificate certificate, X509Certificate authority) {
        try {
            certificate.verify(authority.getPublicKey());
            return true;
        } catch (GeneralSecurityException otherIssuer) {
            return false;
        }
    }

    private static Topology readTopology(Path file) throws IOException {
        try {
            return StrictJson.parse(Files.readAllBytes(file), Topology.class);
        } catch (InvalidJsonException e) {
            throw new IllegalArgumentException("topology " + file + ": " + e.getMessage(), e);
        }
    }

    private static byte[] readClusterSecret(Path file) throws IOException {
        String text = Files.readString(file, StandardCharsets.ISO_8859_1).strip();
        if (!text.matches("(\\p{XDigit}{2}){" + MIN_SECRET_BYTES + ",64}")) {
            throw new IllegalArgumentException(
                    file + " must hold a secret of " + MIN_SECRET_BYTES + " to 64 bytes, in hexadecimal");
        }
        return HexFormat.of().parseHex(text);
    }

    static Topology applyOverrides(Topology topology, Map<String, AddressOverride> overrides) {
        List<Topology.Jurisdiction> jurisdictions = topology.jurisdictions().stream()
                .map(jurisdiction -> new Topology.Jurisdiction(
                        jurisdiction.name(),
                        jurisdiction.regions().stream()
                                .map(region -> applyOverrides(region, overrides))
                                .toList()))
                .toList();
        return new Topology(
                topology.clusterId(),
                topology.partitionCount(),
                topology.shardCount(),
                jurisdictions,
                topology.emulatedDelays());
    }

    private static Topology.Region applyOverrides(Topology.Region region, Map<String, AddressOverride> overrides) {
        return new Topology.Region(
                region.name(),
                region.nodes().stream()
                        .map(node -> applyOverride(node, overrides.get(node.name())))
                        .toList());
    }

    private static Topology.Node applyOverride(Topology.Node node, @Nullable AddressOverride override) {
        return override == null
                ? node
                : new Topology.Node(
                        node.id(),
                        node.name(),
                        requireNonNullElse(override.host(), node.host()),
                        requireNonNullElse(override.port(), node.port()),
                        requireNonNullElse(override.borderPort(), node.borderPort()),
                        requireNonNullElse(override.httpPort(), node.httpPort()));
    }
}
