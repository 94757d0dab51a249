package io.domicile.cli.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.domicile.cli.CommandResult;
import io.domicile.cli.console.CommandFiles;
import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.cli.directory.CredentialFiles;
import io.domicile.core.catalog.BackupEdits;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.server.NodeConfig;
import io.domicile.server.pki.CertificateAuthority;
import io.domicile.server.pki.Credential;
import io.domicile.server.pki.PemFiles;
import io.domicile.storage.directory.DataDirectory;
import io.domicile.storage.directory.ReadOnlyDataDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.X509Certificate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The hosts are documentation addresses. No test here opens a connection. */
class DeployCommandsTest {
    private static final String TOPOLOGY = """
            {"name": "bank", "shard_count": 1, "jurisdictions": [{"name": "ch", "regions": [
              {"name": "zurich", "nodes": [{"name": "zrh-0", "host": "192.0.2.1"}]}, // a comment
              {"name": "geneva", "nodes": [{"name": "gva-0", "host": "192.0.2.2"}]},
              {"name": "bern", "nodes": [{"name": "brn-0", "host": "brn.example", "port": 9000}]},
            ]}]}
            """;

    @TempDir
    Path directory;

    private Path root;
    private Path configFile;

    @BeforeEach
    void resolvePaths() {
        root = directory.resolve("cluster");
        configFile = root.resolve("nodes/zrh-0/node.json");
    }

    @Test
    void initWritesSelfContainedNodeDirectories() throws Exception {
        JsonNode result = runInit(Character.toString(0xFEFF) + TOPOLOGY.replace("\n", "\r\n"), "json")
                .parseOutput();
        Path movedDirectory = Files.move(root.resolve("nodes/brn-0"), directory.resolve("moved"));

        assertThat(result.get("cluster_id").asText()).startsWith("bank-");
        assertThat(result.get("partition_count").asInt()).isEqualTo(6);
        NodeConfig config = NodeConfig.read(movedDirectory.resolve("node.json"));
        assertThat(CommandFiles.readJson(config.topologyFile(), Topology.class).findNode("brn-0"))
                .contains(new Topology.Node(2, "brn-0", "brn.example", 9000, 9002, 9001));
        assertThat(config.dataDirectory()).isEqualTo(movedDirectory.resolve("data"));
        assertThat(config.auditDirectory()).isEqualTo(movedDirectory.resolve("audit"));
        Credential credential = Credential.read(config.certFile(), config.keyFile());
        credential
                .certificate()
                .verify(PemFiles.readCertificate(config.caFile()).getPublicKey());
        assertThat(credential.toString()).contains("ST=ch", "L=bern", "OU=node", "CN=brn-0");
        assertThat(Files.getPosixFilePermissions(config.clusterSecretFile()))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        assertThat(Files.getPosixFilePermissions(movedDirectory))
                .isEqualTo(PosixFilePermissions.fromString("rwx------"));
        assertThat(movedDirectory.resolve("ca.key")).doesNotExist();
        CredentialFiles monitor = ClusterDirectory.open(root).getCredentialFiles("bern", Role.MONITOR);
        assertThat(Credential.read(monitor.cert(), monitor.key()).toString()).contains("OU=monitor", "CN=monitor-bern");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"name": "bern"     | //                     | needs exactly 3
            192.0.2.2           | 192.0.2.1              | 192.0.2.1:7100 is used twice
            brn.example         | 192.0.2.1              | is in regions zurich and bern
            192.0.2.2           | localhost              | loopback host
            192.0.2.2           | 192.0.2.256            | must be an IP address, or a DNS name
            192.0.2.2           | db_2.example           | letters, digits, hyphens and dots
            192.0.2.2           | 0.0.0.0                | must be the DNS name or IP address
            gva-0               | zrh-0                  | is used twice
            gva-0               | ../gva                 | lowercase letters
            9000                | 65535                  | must be from 1 to 65535
            "shard_count": 1    | "shard_count": 0       | shard_count must be from 1
            "shard_count": 1    | "partition_count": 3   | partition_count must be from 4
            "shard_count": 1    | "max_nodes_per_region": 0 | max_nodes_per_region must be from 1
            "shard_count": 1    | "shards": 1            | unknown field 'shards'
            "host": "192.0.2.1" | "port": 1              | nodes[0].host' is missing
            "geneva",           | "geneva"               | line 3
            """)
    void initRefusesTopologyAndWritesNothing(String original, String replacement, String expectedDetail)
            throws IOException {
        runInit(TOPOLOGY.replace(original, replacement), "text").assertFailure("invalid_argument", expectedDetail);

        assertThat(root).doesNotExist();
    }

    @Test
    void initNeverOverwrites() throws IOException {
        runInit(TOPOLOGY, "text").assertSuccess();
        String key = Files.readString(root.resolve("authorities/ch/ca.key"));

        runInit(TOPOLOGY, "text").assertFailure("invalid_argument", "never overwritten");

        assertThat(root.resolve("authorities/ch/ca.key")).hasContent(key);
    }

    @Test
    void firstStartNeedsBootstrapOrRestored() throws IOException {
        runInit(TOPOLOGY, "text").assertSuccess();

        assertThatThrownBy(() -> new FirstStart(configFile).prepareDataDirectory(false, false))
                .hasMessageContaining("add --bootstrap");
        assertThat(configFile.resolveSibling("data")).doesNotExist();
    }

    @Test
    void bootstrapFormatsOnlyOnce() throws IOException {
        runInit(TOPOLOGY, "text").assertSuccess();
        Path dataDirectory = configFile.resolveSibling("data");

        new FirstStart(configFile).prepareDataDirectory(true, false);
        assertThat(DataDirectory.readDiskId(dataDirectory)).isPresent();

        CommandFiles.clearDirectory(dataDirectory);
        new FirstStart(configFile).prepareDataDirectory(true, false);
        assertThat(dataDirectory).isEmptyDirectory();
    }

    @ParameterizedTest
    @ValueSource(strings = {"trust-*", "trust-* shard-0/log/manifest-1", "trust-* shard-*"})
    void repeatedBootstrapCompletesAnInterruptedFormat(String missingPaths) throws Exception {
        Path dataDirectory = interruptBootstrap(missingPaths);

        new FirstStart(configFile).prepareDataDirectory(true, false);

        DataDirectory.Stamp stamp;
        try (ReadOnlyDataDirectory formatted = ReadOnlyDataDirectory.open(dataDirectory)) {
            stamp = formatted.getStamp();
        }
        try (DataDirectory opened = DataDirectory.open(dataDirectory, stamp, false)) {
            assertThat(opened.isUntrusted()).isFalse();
            assertThat(opened.listLogDirectories().getFirst().path().resolve("manifest-1"))
                    .exists();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"shard-0/log/segment", "shard-0/store/segment"})
    void repeatedBootstrapKeepsADirectoryWithData(String dataFile) throws Exception {
        Path dataDirectory = interruptBootstrap("trust-*");
        Files.writeString(dataDirectory.resolve(dataFile), "data");
        long diskId = DataDirectory.readDiskId(dataDirectory).orElseThrow();

        new FirstStart(configFile).prepareDataDirectory(true, false);

        assertThat(dataDirectory.resolve(dataFile)).hasContent("data");
        assertThat(DataDirectory.readDiskId(dataDirectory)).hasValue(diskId);
    }

    private Path interruptBootstrap(String missingPaths) throws Exception {
        runInit(TOPOLOGY, "text").assertSuccess();
        Path dataDirectory = configFile.resolveSibling("data");
        new FirstStart(configFile).prepareDataDirectory(true, false);
        new FirstStart(configFile).createMarker();
        assertThat(new ProcessBuilder("sh", "-c", "rm -r " + missingPaths)
                        .directory(dataDirectory.toFile())
                        .start()
                        .waitFor())
                .isZero();
        return dataDirectory;
    }

    @Test
    void restoredNodeIsNeverFormatted() throws IOException {
        runInit(TOPOLOGY, "text").assertSuccess();

        new FirstStart(configFile).prepareDataDirectory(false, true);
        new FirstStart(configFile).prepareDataDirectory(true, false);

        assertThat(configFile.resolveSibling("data")).doesNotExist();
    }

    @Test
    void certIssueWritesCredentialOnce() throws Exception {
        runInit(TOPOLOGY, "text").assertSuccess();
        Path outputDirectory = directory.resolve("issued");
        Object[] command = {
            "cert",
            "issue",
            "--dir",
            root,
            "--role",
            "admin",
            "--name",
            "ada",
            "--region",
            "geneva",
            "--out",
            outputDirectory
        };

        CommandResult.runCommand(command).assertSuccess();

        Credential credential = Credential.read(outputDirectory.resolve("ada.pem"), outputDirectory.resolve("ada.key"));
        credential
                .certificate()
                .verify(PemFiles.readCertificate(root.resolve("authorities/ch/ca.pem"))
                        .getPublicKey());
        assertThat(credential.toString()).contains("L=geneva", "OU=admin", "CN=ada");
        CommandResult.runCommand(command).assertFailure("invalid_argument", "never overwritten");
    }

    @Test
    void certIssueRefusesUnknownSubject() throws IOException {
        runInit(TOPOLOGY, "text").assertSuccess();

        CommandResult.runCommand("cert", "issue", "--dir", root, "--role", "app", "--name", "a", "--region", "rome")
                .assertFailure("invalid_argument", "[zurich, geneva, bern]");
        CommandResult.runCommand("cert", "issue", "--dir", root, "--role", "node", "--name", "zrh-9")
                .assertFailure("invalid_argument", "no node 'zrh-9'");
    }

    @Test
    void initDerivesPartitionCountFromPlannedSize() throws IOException {
        String topology = TOPOLOGY.replace("\"shard_count\": 1", "\"shard_count\": 8, \"max_nodes_per_region\": 10");

        assertThat(runInit(topology, "json")
                        .parseOutput()
                        .get("partition_count")
                        .asInt())
                .isEqualTo(160);
    }

    @Test
    void certRenewKeepsKeySubjectAndHosts() throws Exception {
        runInit(TOPOLOGY, "text").assertSuccess();
        Path file = configFile.resolveSibling("node.pem");
        X509Certificate original = PemFiles.readCertificate(file);

        JsonNode result = CommandResult.runCommand("cert", "renew", "--dir", root, "--days", 1000, "--output", "json")
                .parseOutput();

        assertThat(result.get("certificates"))
                .hasSize(3 * (1 + Role.listUserRoles().size()));
        X509Certificate renewed = PemFiles.readCertificate(file);
        renewed.verify(
                PemFiles.readCertificate(configFile.resolveSibling("ca.pem")).getPublicKey());
        assertThat(renewed.getNotAfter()).isAfter(original.getNotAfter());
        assertThat(renewed.getPublicKey()).isEqualTo(original.getPublicKey());
        assertThat(renewed.getSubjectX500Principal()).isEqualTo(original.getSubjectX500Principal());
        assertThat(renewed.getSubjectAlternativeNames())
                .containsExactlyElementsOf(original.getSubjectAlternativeNames());
    }

    @Test
    void certRenewRefusesCertificateOfAnotherCluster() throws IOException {
        runInit(TOPOLOGY, "text").assertSuccess();
        Path foreignFile = Files.move(root, directory.resolve("other")).resolve("nodes/zrh-0/node.pem");
        runInit(TOPOLOGY, "text").assertSuccess();
        Path ownFile = configFile.resolveSibling("node.pem");
        String original = Files.readString(ownFile);

        CommandResult.runCommand("cert", "renew", "--dir", root, ownFile, foreignFile)
                .assertFailure("invalid_argument", "was not issued by");

        assertThat(ownFile).hasContent(original);
    }

    @Test
    void rotationRefusesToOmitBackupAgent() throws Exception {
        ClusterDirectory cluster = initWithAgent();
        Path certFile = directory.resolve("new.pem");
        Path keyFile = directory.resolve("new.key");
        CertificateAuthority.create(cluster.topology().clusterId(), "ch").write(certFile, keyFile);

        CommandResult.runCommand("cert", "add-authority", "ch", certFile, keyFile, "--dir", root)
                .assertFailure("invalid_argument", "backup agent vault");
        CommandResult.runCommand("cert", "drop-authorities", "ch", "--dir", root)
                .assertFailure("invalid_argument", "backup agent vault");
        assertThat(cluster.getTrustedAuthoritiesFile("ch")).doesNotExist();
        assertThat(CommandResult.runCommand("cert", "renew", "--dir", root)
                        .assertSuccess()
                        .errorOutput())
                .contains("backup agent vault");
    }

    @Test
    void certIssueGivesBackupAgentItsServerCertificate() throws Exception {
        initWithAgent();
        Path outputDirectory = directory.resolve("issued");

        CommandResult.runCommand(
                        "cert",
                        "issue",
                        "--dir",
                        root,
                        "--role=backup",
                        "--region=bern",
                        "--name=vault",
                        "--out",
                        outputDirectory)
                .assertSuccess();

        assertThat(PemFiles.readCertificate(outputDirectory.resolve("vault.pem"))
                        .getSubjectAlternativeNames())
                .anyMatch(name -> name.contains("vault.example"));
    }

    /** Returns a cluster directory that lists an agent and has none of its files. */
    private ClusterDirectory initWithAgent() throws IOException {
        runInit(TOPOLOGY, "text").assertSuccess();
        ClusterDirectory cluster = ClusterDirectory.open(root);
        Topology.Backup backup =
                new Topology.Backup("vault", "bern", "vault.example", 7190, "0123456789abcdef", 3600, false);
        return cluster.saveTopology(
                cluster.topology().withJurisdiction(BackupEdits.addBackup(cluster.topology(), backup)));
    }

    private CommandResult runInit(String topology, String format) throws IOException {
        Path file = Files.writeString(directory.resolve("topology.json"), topology);
        return CommandResult.runCommand("init", "--topology", file, "--dir", root, "--output", format);
    }
}
