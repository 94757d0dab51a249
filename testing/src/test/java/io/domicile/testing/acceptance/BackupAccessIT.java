package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.contentOf;

import com.fasterxml.jackson.databind.JsonNode;
import io.domicile.cli.connection.BackupClient;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.cli.directory.CredentialFiles;
import io.domicile.client.DomicileClient;
import io.domicile.protocol.Topology;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Who can read a backup agent's records, and from which jurisdiction. */
class BackupAccessIT {
    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension();

    @TempDir
    private Path directory;

    @BeforeEach
    void startAgents() {
        CLUSTER.runLocal("add-backup", "eu");
        CLUSTER.runLocal("add-backup", "us");
    }

    @Test
    void restartedAgentServesOnlyNodesUntilItKnowsTheRevocations() {
        CLUSTER.runCommand("cert", "issue", "--role=admin", "--region=eu-1", "--name=alice", "--out=" + directory)
                .requireSuccess();
        CredentialFiles revokedUser = CredentialFiles.resolve(directory, "alice");
        CredentialFiles node = CredentialFiles.resolve(Path.of(CLUSTER.getNodeField("eu-1", "directory")), "node");
        fetchReport("eu", revokedUser);
        CLUSTER.runLocal("kill", "eu-backup-0");
        CLUSTER.runCommand("cert", "revoke", "eu-1", "alice").requireSuccess();
        ClusterExtension.waitUntil(
                "every node to store the revocation",
                () -> Stream.of("eu-1", "eu-2", "eu-3")
                        .map(region -> Path.of(CLUSTER.getNodeField(region, "data_directory"), "topology.json"))
                        .allMatch(file -> contentOf(file.toFile()).contains("alice")));
        List.of("eu-1", "eu-2", "eu-3").forEach(region -> CLUSTER.runLocal("kill", region));

        CLUSTER.runLocal("restart", "eu-backup-0");

        assertThatThrownBy(() -> fetchReport("eu", revokedUser)).hasMessageContaining("may lack revocations");
        fetchReport("eu", node);
        CLUSTER.runLocal("restart", "eu-1");
        assertThatThrownBy(() -> fetchReport("eu", getAdmin("eu-1"))).hasMessageContaining("may lack revocations");
        CLUSTER.startAllNodes();
        assertThatThrownBy(() -> fetchReport("eu", revokedUser)).hasMessageContaining("revoked");
        fetchReport("eu", getAdmin("eu-1"));
    }

    @Test
    void agentThatTheNodesRefuseServesNobody() throws IOException {
        CLUSTER.runLocal("add-backup", "br");
        CredentialFiles node = CredentialFiles.resolve(Path.of(CLUSTER.getNodeField("br-1", "directory")), "node");
        fetchReport("br", node);

        CLUSTER.runCommand("cert", "revoke", "br-3", "br-backup-0", "--unlisted")
                .requireSuccess();

        for (CredentialFiles caller : List.of(node, getAdmin("br-1"))) {
            ClusterExtension.waitUntil("the agent to refuse " + caller.cert(), () -> {
                try {
                    fetchReport("br", caller);
                    return false;
                } catch (CommandException e) {
                    return String.valueOf(e.getMessage()).contains("the nodes refuse");
                }
            });
        }
    }

    @Test
    void agentClosesConnectionsBeyondItsLimit() throws IOException {
        Topology.Backup backup = findAgent("us");
        Path descriptors = Path.of("/proc", findAgentPid(backup), "fd");
        List<Socket> sockets = new ArrayList<>();
        try {
            while (sockets.size() < 3_000) {
                sockets.add(new Socket(backup.host(), backup.port()));
            }
            fetchReport("us", getAdmin("us-1"));

            try (Stream<Path> files = Files.list(descriptors)) {
                assertThat(files.count()).isLessThan(2_000);
            }
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    @Test
    void restoreStaysInTheJurisdictionOfItsFirstCustomer() throws IOException {
        List<String> customerIds = Stream.concat(
                        Stream.of("eu:first"), IntStream.range(0, 15).mapToObj(index -> "us:foreign-" + index))
                .toList();
        try (DomicileClient eu = CLUSTER.openClient("eu-1");
                DomicileClient us = CLUSTER.openClient("us-1")) {
            eu.asBlocking().createCustomer(customerIds.getFirst(), "eu-1");
            customerIds.stream().skip(1).forEach(id -> us.asBlocking().createCustomer(id, "us-1"));
        }
        CLUSTER.runCommand("backup", "create", "--region=us-1").requireSuccess();
        String time = CLUSTER.runForJson("backup", "create", "--region=eu-1")
                .required("restore_point")
                .asText();
        // Without local.json, the directory is that of a cluster on real machines.
        for (String name : List.of(ClusterDirectory.TOPOLOGY_FILE, "cluster.secret", "credentials")) {
            Files.createSymbolicLink(
                    directory.resolve(name), CLUSTER.getDirectory().resolve(name));
        }
        String[] arguments = Stream.concat(
                        Stream.of(
                                "backup",
                                "restore",
                                "--dry-run",
                                "--output=json",
                                "--at=" + time,
                                "--dir=" + directory),
                        customerIds.stream())
                .toArray(String[]::new);

        for (int attempt = 0; attempt < 20; attempt++) {
            CommandResult result = CommandResult.runInProcess(arguments);

            JsonNode outcomes =
                    ClusterExtension.MAPPER.readTree(result.stdout()).required("customers");
            assertThat(outcomes.get(0).required("state").asText())
                    .as("%s", result)
                    .isEqualTo("unchanged");
            assertThat(outcomes.findValuesAsText("code")).hasSize(15).containsOnly("wrong_jurisdiction");
        }
    }

    private static CredentialFiles getAdmin(String region) {
        return CredentialFiles.resolve(
                CLUSTER.getDirectory().resolve("credentials").resolve(region), "admin");
    }

    private static Topology.Backup findAgent(String jurisdiction) {
        return readTopology()
                .findJurisdiction(jurisdiction)
                .orElseThrow()
                .backups()
                .getFirst();
    }

    private static String findAgentPid(Topology.Backup backup) throws IOException {
        return CLUSTER.readStatus()
                .required("backups")
                .valueStream()
                .filter(agent -> agent.required("name").asText().equals(backup.name()))
                .findFirst()
                .orElseThrow()
                .required("pid")
                .asText();
    }

    private static Topology readTopology() {
        return ClusterDirectory.open(CLUSTER.getDirectory()).topology();
    }

    private static void fetchReport(String jurisdiction, CredentialFiles caller) {
        try (BackupClient client = new BackupClient(readTopology(), findAgent(jurisdiction), caller)) {
            client.fetchReport();
        }
    }
}
