package io.domicile.cli.deploy;

import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.CommandFiles;
import io.domicile.cli.console.ProgressThrottle;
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
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes the files of a new {@link ClusterDirectory}. */
public final class ClusterProvisioner {
    private static final int SECRET_BYTES = 32;
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final List<String> SUBDIRECTORIES =
            List.of(ClusterDirectory.AUTHORITIES, ClusterDirectory.CREDENTIALS, ClusterDirectory.NODES);

    private final ClusterDirectory directory;
    private final int memoryMib;
    private final @Nullable Path logFile;
    private final Map<String, CertificateAuthority> authorities = new TreeMap<>();
    private final byte[] clusterSecret = new byte[SECRET_BYTES];

    /**
     * Creates a provisioner for one call of {@link #provision}.
     *
     * @param memoryMib the store memory of each node
     * @param logFile relative to a node's directory; null to log to standard error
     */
    public ClusterProvisioner(ClusterDirectory directory, int memoryMib, @Nullable Path logFile) {
        this.directory = directory;
        this.memoryMib = memoryMib;
        this.logFile = logFile;
        RANDOM.nextBytes(clusterSecret);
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

    private void writeFiles(ProgressThrottle progress) throws IOException {
        Topology topology = directory.topology();
        for (Topology.Jurisdiction jurisdiction : topology.jurisdictions()) {
            String name = jurisdiction.name();
            CertificateAuthority authority = CertificateAuthority.create(topology.clusterId(), name);
            Files.createDirectory(directory.getAuthorityDirectory(name));
            authority.write(directory.getAuthorityCertificateFile(name), directory.getAuthorityKeyFile(name));
            authorities.put(name, authority);
        }
        for (Topology.Location location : topology.listRegions()) {
            CertificateAuthority authority =
                    authorities.get(location.jurisdiction().name());
            writeUserCredentials(location.getRegion().name(), Objects.requireNonNull(authority));
            for (Topology.Node node : location.getRegion().nodes()) {
                progress.reportProgress(() -> "writing the directory of node " + node.name());
                writeNode(location, node, authority);
            }
        }
        CommandFiles.writeJson(directory.root().resolve(ClusterDirectory.TOPOLOGY_FILE), topology);
    }

    private void writeUserCredentials(String region, CertificateAuthority authority) throws IOException {
        Files.createDirectory(directory.getCredentialDirectory(region));
        for (Role role : List.of(Role.APP, Role.ADMIN)) {
            String userName = role.name().toLowerCase(Locale.ROOT) + "-" + region;
            directory
                    .getCredentialFiles(region, role)
                    .write(
                            authority,
                            authority.issueUserCredential(
                                    region, role, userName, CertificateAuthority.DEFAULT_VALIDITY));
        }
    }

    private void writeNode(Topology.Location location, Topology.Node node, CertificateAuthority authority)
            throws IOException {
        Path nodeDirectory = Files.createDirectory(directory.getNodeDirectory(node));
        Map<String, Path> foreignCaFiles = new TreeMap<>();
        for (Map.Entry<String, CertificateAuthority> entry : authorities.entrySet()) {
            if (!entry.getKey().equals(location.jurisdiction().name())) {
                Path file = Path.of("ca-" + entry.getKey() + ".pem");
                PemFiles.writeCertificate(
                        nodeDirectory.resolve(file), entry.getValue().getCertificate());
                foreignCaFiles.put(entry.getKey(), file);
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
                null);
        config.write(directory.getConfigFile(node));
        config = NodeConfig.read(directory.getConfigFile(node));
        new CredentialFiles(config.caFile(), config.certFile(), config.keyFile())
                .write(
                        authority,
                        authority.issueNodeCredential(
                                location.getRegion().name(),
                                node.name(),
                                listHostNames(node),
                                CertificateAuthority.DEFAULT_VALIDITY));
        CommandFiles.writeJson(config.topologyFile(), directory.topology());
        Files.createFile(
                config.clusterSecretFile(),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        Files.writeString(
                config.clusterSecretFile(), HexFormat.of().formatHex(clusterSecret) + "\n", StandardOpenOption.SYNC);
        new FirstStart(directory.getConfigFile(node)).createMarker();
    }
}
