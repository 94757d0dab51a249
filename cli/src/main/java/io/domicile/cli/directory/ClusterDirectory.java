package io.domicile.cli.directory;

import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.CommandFiles;
import io.domicile.cli.console.DirectoryLock;
import io.domicile.client.ClientBuilder;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.server.backup.AgentFiles;
import io.domicile.server.pki.CertificateAuthority;
import io.domicile.transport.Credentials;
import io.domicile.transport.Hosts;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The directory that {@code init} and {@code local start} create.
 *
 * <pre>
 * cluster.json                  the topology as of the last change of nodes; written last, so it marks a complete directory
 * authorities/JURISDICTION/     ca.pem (all authorities, newest first), ca.key, and after a change trusted.pem
 * ca-JURISDICTION.pem           once an authority has been dropped: a copy of that ca.pem, for older receipts
 * users.txt                     the region and name of each user who was issued a certificate
 * authorities/cluster.secret    copied to every new node
 * credentials/REGION/           ca.pem, and ROLE.pem and ROLE.key for each role of users
 * nodes/NODE/                   node.json and every file that it names
 * backups/AGENT/                the files of a backup agent
 * </pre>
 */
public record ClusterDirectory(Path root, Topology topology) {
    /** Only {@code local start} writes this file. */
    public static final String LOCAL_SETTINGS_FILE = "local.json";

    public static final String TOPOLOGY_FILE = "cluster.json";
    public static final String AUTHORITIES = "authorities";
    public static final String CREDENTIALS = "credentials";
    public static final String NODES = "nodes";

    public ClusterDirectory {
        root = root.toAbsolutePath().normalize();
    }

    public static boolean exists(Path root) {
        return Files.exists(root.resolve(TOPOLOGY_FILE));
    }

    /** Returns whether {@code root} holds a cluster whose nodes all run on this machine, under {@code local}. */
    public static boolean isLocal(Path root) {
        return Files.exists(root.resolve(LOCAL_SETTINGS_FILE));
    }

    public static ClusterDirectory open(Path root) {
        CommandException.requireArgument(
                exists(root), "directory " + root + " holds no cluster; 'local start' or 'init' creates one");
        return new ClusterDirectory(root, CommandFiles.readJson(root.resolve(TOPOLOGY_FILE), Topology.class));
    }

    /** Adds the maps of {@code update} that are newer to {@code cluster.json}, and returns the result. */
    public ClusterDirectory saveTopology(Topology update) throws IOException {
        DirectoryLock.runExclusively(
                root,
                () -> CommandFiles.writeJson(
                        root.resolve(TOPOLOGY_FILE),
                        open(root).withTopology(update).topology()));
        return open(root);
    }

    /** Returns this directory with the maps of {@code update} that are newer. It writes nothing. */
    public ClusterDirectory withTopology(Topology update) {
        Topology merged = topology;
        for (Topology.Jurisdiction map : update.jurisdictions()) {
            merged = merged.withJurisdiction(map);
        }
        return new ClusterDirectory(root, merged);
    }

    public Path getNodeDirectory(Topology.Node node) {
        return root.resolve(NODES).resolve(node.name());
    }

    public AgentFiles getAgentFiles(String agentName) {
        return new AgentFiles(root.resolve("backups").resolve(agentName));
    }

    public Path getConfigFile(Topology.Node node) {
        return getNodeDirectory(node).resolve("node.json");
    }

    public Path getAuthorityCertificateFile(String jurisdiction) {
        return getAuthorityDirectory(jurisdiction).resolve("ca.pem");
    }

    public CredentialFiles getCredentialFiles(String region, Role role) {
        return CredentialFiles.resolve(getCredentialDirectory(region), role.getRoleName());
    }

    /**
     * Returns the role for a command that needs {@code required}. A directory that was handed to one team may have only the key of
     * a lesser role, which is then returned.
     */
    public Role selectRole(String region, Role required) {
        List<Role> candidates = switch (required) {
            case APP -> List.of(Role.APP, Role.ADMIN, Role.READER, Role.FEED, Role.OPERATOR);
            case FEED -> List.of(Role.ADMIN, Role.FEED, Role.OPERATOR, Role.READER);
            default -> List.of(required, Role.OPERATOR, Role.FEED, Role.READER, Role.APP, Role.MONITOR);
        };
        return candidates.stream()
                .filter(role -> Files.exists(getCredentialFiles(region, role).key()))
                .findFirst()
                .orElse(required);
    }

    public Topology.Location locateRegion(String region) {
        return locateRegion(topology, region);
    }

    /** Returns the location of {@code region}, or fails with the list of regions. */
    public static Topology.Location locateRegion(Topology topology, String region) {
        return topology.findRegion(region)
                .orElseThrow(() -> CommandException.createInvalidArgument("region '%s' is not one of %s"
                        .formatted(
                                region,
                                topology.listRegions().stream()
                                        .map(location -> location.getRegion().name())
                                        .toList())));
    }

    /** Returns a builder with the credentials of {@code region} and the endpoints of its jurisdiction. */
    public ClientBuilder createClientBuilder(String region, Role role) {
        List<String> endpoints = locateRegion(region).jurisdiction().regions().stream()
                .flatMap(each -> each.nodes().stream())
                .filter(node -> node.state() != Topology.NodeState.REMOVED)
                // Release 0.5.0 has stored mistyped hosts.
                .filter(node -> Hosts.isValid(node.host()))
                .map(node -> NetUtil.toSocketAddressString(node.host(), node.port()))
                .toList();
        return getCredentialFiles(region, role).createClientBuilder(endpoints);
    }

    public CertificateAuthority readAuthority(String jurisdiction) throws IOException {
        return CertificateAuthority.read(getAuthorityCertificateFile(jurisdiction), getAuthorityKeyFile(jurisdiction));
    }

    /** Returns the authorities that connections trust. Receipts can also need earlier ones. */
    public List<X509Certificate> readTrustedAuthorities(String jurisdiction) {
        Path file = getTrustedAuthoritiesFile(jurisdiction);
        return Credentials.readCertificates(Files.exists(file) ? file : getAuthorityCertificateFile(jurisdiction));
    }

    /** Returns every present and former authority in this directory, from which {@code authorities} may be absent. */
    public List<X509Certificate> readReceiptAuthorities(String jurisdiction) {
        Stream<Path> regionFiles = topology.findJurisdiction(jurisdiction).stream()
                .flatMap(map -> map.regions().stream())
                .map(region -> getCredentialFiles(region.name(), Role.ADMIN).ca());
        Stream<Path> completeFiles = topology.findJurisdiction(jurisdiction).stream()
                .flatMap(map ->
                        Stream.of(getAuthorityCertificateFile(map.name()), getFormerAuthoritiesFile(map.name())));
        return Stream.concat(completeFiles, regionFiles)
                .filter(Files::exists)
                .flatMap(file -> Credentials.readCertificates(file).stream())
                .distinct()
                .toList();
    }

    public Path getFormerAuthoritiesFile(String jurisdiction) {
        return root.resolve("ca-" + jurisdiction + ".pem");
    }

    public Path getTrustedAuthoritiesFile(String jurisdiction) {
        return getAuthorityDirectory(jurisdiction).resolve("trusted.pem");
    }

    public Path getAuthorityDirectory(String jurisdiction) {
        return root.resolve(AUTHORITIES).resolve(jurisdiction);
    }

    public Path getAuthorityKeyFile(String jurisdiction) {
        return getAuthorityDirectory(jurisdiction).resolve("ca.key");
    }

    public Path getSecretFile() {
        return root.resolve(AUTHORITIES).resolve("cluster.secret");
    }

    /** Finds a copy of the cluster's secret. Each node's directory has one, as {@code authorities} does. */
    public Optional<Path> findSecretFile() {
        Stream<Path> nodeFiles = topology.listRegions().stream()
                .flatMap(location -> location.getRegion().nodes().stream())
                .map(node -> getNodeDirectory(node).resolve(getSecretFile().getFileName()));
        return Stream.concat(Stream.of(getSecretFile()), nodeFiles)
                .filter(Files::exists)
                .findFirst();
    }

    public Path getCredentialDirectory(String region) {
        return root.resolve(CREDENTIALS).resolve(region);
    }
}
