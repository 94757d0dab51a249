package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.domicile.cli.deploy.FirstStart;
import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.cli.local.LocalOptions;
import io.domicile.client.DomicileClient;
import io.domicile.protocol.Role;
import io.domicile.server.DomicileServer;
import io.domicile.server.NodeConfig;
import io.domicile.server.admin.JurisdictionHealth;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Sends an operator's request while the first node is reachable for the operator, but not for its peers. */
@Timeout(120)
class AdminFailoverIT {
    private static final List<String> NODES = List.of("eu-1-0", "eu-2-0", "eu-3-0");

    private final List<DomicileServer> servers = new ArrayList<>();
    private final int basePort = LocalOptions.createOnFreePorts(1, false).basePort();

    @TempDir
    private Path directory;

    private String directoryOption;

    @AfterEach
    void stopNodes() {
        servers.forEach(DomicileServer::close);
        servers.clear();
    }

    @BeforeEach
    void startCluster() throws IOException {
        Path topologyFile = Files.writeString(
                directory.resolve("topology.json"), """
        {"shard_count": 1, "jurisdictions": [{"name": "eu", "regions": [
          {"name": "eu-1", "nodes": [{"name": "eu-1-0", "host": "127.0.0.1", "port": %d}]},
          {"name": "eu-2", "nodes": [{"name": "eu-2-0", "host": "127.0.0.1", "port": %d}]},
          {"name": "eu-3", "nodes": [{"name": "eu-3-0", "host": "127.0.0.1", "port": %d}]}]}]}
        """.formatted(basePort, basePort + 3, basePort + 6));
        directoryOption = "--dir=" + directory.resolve("bank");
        CommandResult.runInProcess("init", "--topology=" + topologyFile, directoryOption, "--memory-mib=32")
                .requireSuccess();
        startNodes();
        waitForStatus(directoryOption, "\"problems\":[]");
    }

    @Test
    void revokesUserWhileTheFirstNodeCannotWriteItsAuditLog() throws IOException {
        Path auditDirectory = getConfigFile("eu-1-0").resolveSibling("audit");
        Files.move(auditDirectory, directory.resolve("moved-audit"));
        Files.createFile(auditDirectory);

        CommandResult.runInProcess("cert", "revoke", "eu-2", "app-eu-2", directoryOption)
                .requireSuccess();
    }

    /** The first node's connections fail at once, and the surveys of the others wait for it. */
    @Test
    void prefersALateStatusToThatOfAPartitionedNode() throws IOException {
        stopNodes();
        try (ServerSocket silent = new ServerSocket(0, 1_000, InetAddress.getLoopbackAddress())) {
            cutLinks(basePort + 9, "eu-1-0", "eu-2-0", "eu-3-0");
            cutLinks(silent.getLocalPort(), "eu-2-0", "eu-1-0");
            cutLinks(silent.getLocalPort(), "eu-3-0", "eu-1-0");
            startNodes();
            try (DomicileClient client = ClusterDirectory.open(directory.resolve("bank"))
                    .createClientBuilder("eu-2", Role.ADMIN)
                    .build()) {
                ClusterExtension.waitUntil(
                        "eu serves",
                        () -> JurisdictionHealth.fetch(client).join().serving());
            }

            assertThat(CommandResult.runInProcess("status", "-o", "json", directoryOption)
                            .stdout())
                    .containsIgnoringWhitespaces("\"serving\":true");
        }
    }

    @Test
    void revokesUserWhileTheFirstNodeIsPartitioned() throws IOException {
        stopNodes();
        cutLinks(basePort + 9, "eu-1-0", "eu-2-0", "eu-3-0");
        cutLinks(basePort + 9, "eu-2-0", "eu-1-0");
        cutLinks(basePort + 9, "eu-3-0", "eu-1-0");
        startNodes();
        waitForStatus(directoryOption, "\"serving\":true");

        CommandResult.runInProcess("cert", "revoke", "eu-2", "app-eu-2", directoryOption)
                .requireSuccess();

        assertThat(CommandResult.runInProcess("cert", "list-revoked", directoryOption)
                        .stdout())
                .contains("app-eu-2");
    }

    private static void waitForStatus(String directoryOption, String expectedJson) {
        ClusterExtension.waitUntil(
                "status has " + expectedJson,
                () -> CommandResult.runInProcess("status", "-o", "json", directoryOption)
                        .stdout()
                        .replaceAll("\\s", "")
                        .contains(expectedJson));
    }

    private void startNodes() throws IOException {
        for (String node : NODES) {
            new FirstStart(getConfigFile(node)).prepareDataDirectory(false, false);
            servers.add(DomicileServer.start(NodeConfig.read(getConfigFile(node)), false));
        }
    }

    /** Makes {@code node} dial {@code peers} at {@code port}, where no node listens. */
    private void cutLinks(int port, String node, String... peers) throws IOException {
        ObjectNode config = (ObjectNode)
                ClusterExtension.MAPPER.readTree(getConfigFile(node).toFile());
        ObjectNode overrides = config.putObject("dial_overrides");
        for (String peer : peers) {
            overrides.putObject(peer).put("port", port);
        }
        Files.writeString(getConfigFile(node), config.toString());
    }

    private Path getConfigFile(String node) {
        return directory.resolve("bank/nodes", node, "node.json");
    }
}
