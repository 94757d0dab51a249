package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.cli.directory.CredentialFiles;
import io.domicile.cli.local.LocalOptions;
import io.domicile.server.backup.AgentFiles;
import io.domicile.testing.harness.DataFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** An agent refuses files that are not its complete repository, and that refusal loses nothing. */
class BackupStartIT {
    private static final String AGENT = "eu-backup-0";

    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension();

    @TempDir
    private Path directory;

    private final String customerId = "eu:" + UUID.randomUUID();
    private final String value = "value-" + UUID.randomUUID();
    private Path agentDirectory;
    private String time;

    @BeforeEach
    void stopAgentAfterRestorePoint() throws IOException {
        CLUSTER.runLocal("add-backup", "eu");
        agentDirectory = Path.of(CLUSTER.readStatus().at("/backups/0/directory").asText());
        Curl app = new Curl(CLUSTER, "eu-1", "app");
        app.createCustomer(customerId);
        app.putRecord(customerId, "key", value);
        time = CLUSTER.runForJson("backup", "create", "--region=eu-1")
                .required("restore_point")
                .asText();
        CLUSTER.runLocal("kill", AGENT);
    }

    @Test
    void refusesToStartWithoutAStore() throws IOException {
        assertRefusedWithout(List.of(agentDirectory.resolve("data/store-0")));
    }

    /** Release 0.4.0 wrote no such record. */
    @Test
    void refusesToStartWithoutOneOfTwoStoresAlthoughNoStartIsRecorded() throws IOException {
        Files.delete(agentDirectory.resolve("first-start.json"));
        Path usedStore = findSegments().getFirst().getParent();

        assertRefusedWithout(List.of(usedStore.resolveSibling(usedStore.endsWith("store-0") ? "store-1" : "store-0")));
    }

    @Test
    void refusesToStartWithoutAnyStoreAlthoughNoStartIsRecorded() throws IOException {
        Files.delete(agentDirectory.resolve("first-start.json"));

        assertRefusedWithout(List.of(agentDirectory.resolve("data/store-0"), agentDirectory.resolve("data/store-1")));
    }

    @Test
    void warnsBeforeItsCertificateExpires() throws IOException {
        AgentFiles files = new AgentFiles(agentDirectory);
        new CredentialFiles(files.getCaFile(), files.getCertFile(), files.getKeyFile())
                .write(
                        ClusterDirectory.open(CLUSTER.getDirectory()).readTrustedAuthorities("eu"),
                        ClusterDirectory.open(CLUSTER.getDirectory())
                                .readAuthority("eu")
                                .issueBackupCredential("eu-3", AGENT, "127.0.0.1", Duration.ofDays(10)));

        assertAgentRestores();

        ClusterExtension.waitUntil(
                "the warning",
                () -> CommandResult.runCommand(List.of(
                                        "grep",
                                        "-rqF",
                                        "--include=*.log",
                                        "Certificate 'backup' expires at",
                                        agentDirectory.toString()))
                                .exitCode()
                        == 0);
    }

    @Test
    void keepsItsRepositoryIfASegmentIsZeroedAtOneStart() throws IOException {
        Path segment = findSegments().getFirst();
        byte[] contents = Files.readAllBytes(segment);
        Files.write(segment, new byte[contents.length]);

        assertThat(CLUSTER.runCommand("local", "restart", AGENT).stderr()).contains("damaged");

        Files.write(segment, contents);
        assertAgentRestores();
    }

    @Test
    void keepsItsRepositoryIfASegmentIsAbsentAtOneStart() throws IOException {
        assertRefusedWithout(findSegments());
    }

    @Test
    void keepsItsRepositoryIfTheManifestsAreAbsentAtOneStart() throws IOException {
        Path store = findSegments().getFirst().getParent();
        assertRefusedWithout(List.of(store.resolve("manifest-a"), store.resolve("manifest-b")));
    }

    /** A service user cannot read {@code lost+found}, and root can, so the test shows that its files do not count. */
    @Test
    void looksForSegmentsOnlyInItsStores() throws IOException {
        CLUSTER.runCommand(
                        "backup",
                        "add",
                        "new",
                        "--region=us-1",
                        "--host=127.0.0.1",
                        "--port=" + LocalOptions.createOnFreePorts(1, true).basePort(),
                        "--memory-mib=256")
                .requireSuccess();
        Files.createFile(Files.createDirectory(agentDirectory.resolveSibling("new/data/lost+found"))
                .resolve("segment-0"));

        CLUSTER.runLocal("restart", "new");

        CLUSTER.runCommand("backup", "create", "--region=us-1").requireSuccess();
    }

    /** Without a running node, the agent has nothing to store. */
    @Test
    void restartsBeforeItsFirstCheckpoint() {
        CLUSTER.runCommand(
                        "backup",
                        "add",
                        "empty",
                        "--region=br-1",
                        "--host=127.0.0.1",
                        "--port=" + LocalOptions.createOnFreePorts(1, true).basePort(),
                        "--memory-mib=256")
                .requireSuccess();
        List<String> regions = List.of("br-1", "br-2", "br-3");
        regions.forEach(region -> CLUSTER.runLocal("kill", region));
        CLUSTER.runLocal("restart", "empty");
        CLUSTER.runLocal("kill", "empty");
        regions.forEach(region -> CLUSTER.runLocal("restart", region));

        CLUSTER.runLocal("restart", "empty");

        CLUSTER.runCommand("backup", "create", "--region=br-1").requireSuccess();
    }

    @Test
    void startsOnACopyOnlyOnceTheOriginalIsDestroyed() throws IOException {
        DataFiles.replaceDirectory(agentDirectory.resolve("data"), directory);
        DataFiles.replaceDirectory(directory, agentDirectory.resolve("data"));

        assertThat(CLUSTER.runCommand("local", "restart", AGENT).stderr()).contains("is a copy", "destroy");

        Files.createFile(agentDirectory.resolve("former-volume-destroyed"));
        assertRefusedWithout(List.of(agentDirectory.resolve("data/store-0"), agentDirectory.resolve("data/store-1")));
        assertThat(agentDirectory.resolve("former-volume-destroyed")).doesNotExist();
    }

    @Test
    void replacesADamagedRetentionBeforeItDropsHistory() throws IOException {
        Path mapFile = agentDirectory.resolve("cluster.json");
        JsonNode topology = ClusterExtension.MAPPER.readTree(mapFile.toFile());
        ((ObjectNode) topology.at("/jurisdictions/0/backups/0")).put("retention_seconds", 1);
        ClusterExtension.MAPPER.writeValue(mapFile.toFile(), topology);

        // The agent may listen before it exits.
        CLUSTER.runCommand("local", "restart", AGENT);

        ClusterExtension.waitUntil(
                "the exit of the agent",
                () -> CLUSTER.runLocal("status").stdout().contains("\"down\""));
        assertThat(agentDirectory.resolve("output.log")).content().contains("cluster.json was damaged");
        assertAgentRestores();
    }

    private void assertRefusedWithout(List<Path> paths) throws IOException {
        for (int index = 0; index < paths.size(); index++) {
            Files.move(paths.get(index), directory.resolve("file-" + index));
        }

        assertThat(CLUSTER.runCommand("local", "restart", AGENT).stderr()).contains("nothing was changed");

        for (int index = 0; index < paths.size(); index++) {
            Files.move(directory.resolve("file-" + index), paths.get(index));
        }
        assertAgentRestores();
    }

    private void assertAgentRestores() {
        CLUSTER.runLocal("restart", AGENT);
        CLUSTER.runCommand("backup", "create", "--region=eu-1").requireSuccess();
        assertThat(CLUSTER.runCommand("backup", "export", customerId, "--at", time)
                        .requireSuccess()
                        .stdout())
                .contains(value);
    }

    private List<Path> findSegments() {
        return CommandResult.runCommand(List.of(
                        "grep", "-rlF", value, agentDirectory.resolve("data").toString()))
                .requireSuccess()
                .stdout()
                .lines()
                .map(Path::of)
                .toList();
    }
}
