package io.domicile.cli.deploy;

import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.CommandFiles;
import io.domicile.cli.console.ProgressThrottle;
import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.cli.directory.CredentialFiles;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.server.NodeConfig;
import io.domicile.server.pki.CertificateAuthority;
import io.domicile.server.pki.PemFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes the files of a new {@link ClusterDirectory}, and those of nodes and regions that are added later. */
public final class ClusterProvisioner {
    private static final int SECRET_BYTES = 32;
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final List<String> SUBDIRECTORIES =
            List.of(ClusterDirectory.AUTHORITIES, ClusterDirectory.CREDENTIALS, ClusterDirectory.NODES);

    private final ClusterDirectory directory;
    private final int memoryMib;
    private final Map<String, NodeConfig.Cpus> cpusByNode = new TreeMap<>();
    private final @Nullable Path logFile;

    /**
     * Creates a provisioner for the topology of {@code directory}.
     *
     * @param memoryMib the store memory of each node
     * @param logFile relative to a node's directory; null to log to standard error
     */
    public ClusterProvisioner(ClusterDirectory directory, int memoryMib, @Nullable Path logFile) {
        this.directory = directory;
        this.memoryMib = memoryMib;
        this.logFile = logFile;
    }

    /** Returns the names under which callers may reach {@code node}. */
    static List<String> listHostNames(Topology.Node node) {
        List<String> loopbackNames = List.of("127.0.0.1", "localhost");
        return loopbackNames.contains(node.host()) ? loopbackNames : List.of(node.host());
    }

    /** Writes every file, or none. It overwrites nothing. */
    public void provision(Consumer<String> progress) throws IOException {
        Path root = directory.root();
        for (String name : Stream.concat(Stream.of(ClusterDirectory.TOPOLOGY_FILE), SUBDIRECTORIES.stream())
                .toList()) {
            CommandException.requireArgument(
                    !Files.exists(root.resolve(name), LinkOption.NOFOLLOW_LINKS),
                    root.resolve(name) + " already exists and is never overwritten; choose another --dir");
        }
        Files.createDirectories(root);
        // Of two concurrent calls, one fails here, before it can delete the files of the other.
        for (String name : SUBDIRECTORIES) {
            Files.createDirectory(root.resolve(name));
        }
        try {
            writeFiles(new ProgressThrottle(progress));
        } catch (IOException | RuntimeException e) {
            SUBDIRECTORIES.forEach(name -> CommandFiles.deleteRecursively(root.resolve(name)));
            throw e;
        }
    }

    /** Fails unless the files from which a node of {@code jurisdiction} is provisioned can be read. */
    public void requireAuthority(String jurisdiction) throws IOException {
        directory.readAuthority(jurisdiction);
        Files.readString(directory.getSecretFile());
    }

    /** Writes what is missing for a node that joins a running cluster, so an interrupted call can be repeated. */
    public void provisionAddedNode(Topology.Node node) throws IOException {
        Topology.Location location = directory.topology().locateNode(node.id());
        CertificateAuthority authority =
                directory.readAuthority(location.jurisdiction().name());
        String region = location.getRegion().name();
        if (!Files.exists(directory.getCredentialFiles(region, Role.ADMIN).key())) {
            writeUserCredentials(region, authority, Role.listUserRoles());
        }
        if (!Files.exists(directory.getNodeDirectory(node).resolve(ClusterDirectory.TOPOLOGY_FILE))) {
            writeNode(location, node, authority);
        }
    }

    /** Writes what is missing for an added jurisdiction and its nodes, so an interrupted call can be repeated. */
    void provisionAddedJurisdiction(Topology.Jurisdiction map) throws IOException {
        if (!Files.exists(directory.getAuthorityKeyFile(map.name()))
                || !Files.exists(directory.getAuthorityCertificateFile(map.name()))) {
            writeAuthority(map.name());
        }
        for (Topology.Node node : map.listMembers()) {
            if (!Files.exists(directory.getNodeDirectory(node).resolve(ClusterDirectory.TOPOLOGY_FILE))) {
                Files.createDirectories(directory.getNodeDirectory(node));
                new FirstStart(directory.getConfigFile(node)).createMarker();
            }
            provisionAddedNode(node);
        }
    }

    private void writeAuthority(String jurisdiction) throws IOException {
        Files.createDirectories(directory.getAuthorityDirectory(jurisdiction));
        CertificateAuthority.create(directory.topology().clusterId(), jurisdiction)
                .write(
                        directory.getAuthorityCertificateFile(jurisdiction),
                        directory.getAuthorityKeyFile(jurisdiction));
    }

    /** Writes the credentials of the roles that the directory's version did not have. */
    public void provisionMissingRoles() throws IOException {
        for (Topology.Location location : directory.topology().listRegions()) {
            String region = location.getRegion().name();
            List<Role> missingRoles = Role.listUserRoles().stream()
                    .filter(role -> !Files.exists(
                            directory.getCredentialFiles(region, role).cert()))
                    .toList();
            if (!missingRoles.isEmpty()) {
                writeUserCredentials(
                        region, directory.readAuthority(location.jurisdiction().name()), missingRoles);
            }
        }
    }

    private void writeFiles(ProgressThrottle progress) throws IOException {
        Topology topology = directory.topology();
        new IssuedUsers(directory).createList();
        byte[] clusterSecret = new byte[SECRET_BYTES];
        RANDOM.nextBytes(clusterSecret);
        writeSecret(directory.getSecretFile(), HexFormat.of().formatHex(clusterSecret) + "\n");
        for (Topology.Jurisdiction jurisdiction : topology.jurisdictions()) {
            writeAuthority(jurisdiction.name());
        }
        for (Topology.Location location : topology.listRegions()) {
            CertificateAuthority authority =
                    directory.readAuthority(location.jurisdiction().name());
            writeUserCredentials(location.getRegion().name(), authority, Role.listUserRoles());
            for (Topology.Node node : location.getRegion().nodes()) {
                progress.reportProgress(() -> "writing the directory of node " + node.name());
                writeNode(location, node, authority);
                new FirstStart(directory.getConfigFile(node)).createMarker();
            }
        }
        CommandFiles.writeJson(directory.root().resolve(ClusterDirectory.TOPOLOGY_FILE), topology);
    }

    private void writeUserCredentials(String region, CertificateAuthority authority, List<Role> roles)
            throws IOException {
        Files.createDirectories(directory.getCredentialDirectory(region));
        for (Role role : roles) {
            String userName = role.getRoleName() + "-" + region;
            new IssuedUsers(directory).addUser(region, userName);
            directory
                    .getCredentialFiles(region, role)
                    .write(
                            directory.readTrustedAuthorities(directory
                                    .locateRegion(region)
                                    .jurisdiction()
                                    .name()),
                            authority.issueUserCredential(
                                    region, role, userName, CertificateAuthority.DEFAULT_VALIDITY));
        }
    }

    /** Makes the configuration of {@code node}, which is written later, reserve {@code cpus}. */
    public void reserveCpus(Topology.Node node, NodeConfig.Cpus cpus) {
        cpusByNode.put(node.name(), cpus);
    }

    private void writeNode(Topology.Location location, Topology.Node node, CertificateAuthority authority)
            throws IOException {
        Path nodeDirectory = Files.createDirectories(directory.getNodeDirectory(node));
        // The data directory is created below it, with the permissions of the node's umask.
        Files.setPosixFilePermissions(nodeDirectory, PosixFilePermissions.fromString("rwx------"));
        Map<String, Path> foreignCaFiles = new TreeMap<>();
        for (Topology.Jurisdiction jurisdiction : directory.topology().jurisdictions()) {
            String name = jurisdiction.name();
            if (!name.equals(location.jurisdiction().name())) {
                Path file = Path.of("ca-" + name + ".pem");
                PemFiles.writeCertificates(nodeDirectory.resolve(file), directory.readTrustedAuthorities(name));
                foreignCaFiles.put(name, file);
            }
        }
        // Relative paths let the operator put the directory anywhere on the node's machine.
        NodeConfig config = new NodeConfig(
                NodeConfig.FORMAT_VERSION,
                node.name(),
                Path.of(ClusterDirectory.TOPOLOGY_FILE),
                Path.of("cluster.secret"),
                Path.of("data"),
                logFile,
                "info",
                Path.of("ca.pem"),
                Path.of("node.pem"),
                Path.of("node.key"),
                foreignCaFiles,
                memoryMib,
                null,
                null,
                null,
                // A restore of the data directory must not remove the evidence of later erasures.
                Path.of("audit"),
                null,
                null,
                cpusByNode.get(node.name()));
        config.write(directory.getConfigFile(node));
        config = NodeConfig.read(directory.getConfigFile(node));
        new CredentialFiles(config.caFile(), config.certFile(), config.keyFile())
                .write(
                        directory.readTrustedAuthorities(location.jurisdiction().name()),
                        authority.issueNodeCredential(
                                location.getRegion().name(),
                                node.name(),
                                listHostNames(node),
                                CertificateAuthority.DEFAULT_VALIDITY));
        writeSecret(config.clusterSecretFile(), Files.readString(directory.getSecretFile()));
        // Written last, so it marks a complete node directory.
        CommandFiles.writeJson(config.topologyFile(), directory.topology());
    }

    static void writeSecret(Path file, String secret) throws IOException {
        Files.deleteIfExists(file);
        Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        Files.writeString(file, secret, StandardOpenOption.SYNC);
    }
}
