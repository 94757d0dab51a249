package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.domicile.cli.deploy.FirstStart;
import io.domicile.cli.local.LocalOptions;
import io.domicile.server.DomicileServer;
import io.domicile.server.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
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

    @AfterEach
    void stopNodes() {
        servers.forEach(DomicileServer::close);
        servers.clear();
    }

    @Test
    void revokesUserWhileTheFirstNodeIsPartitioned() throws IOException {
        Path topologyFile = Files.writeString(
                directory.resolve("topology.json"), """
        {"shard_count": 1, "jurisdictions": [{"name": "eu", "regions": [
          {"name": "eu-1", "nodes": [{"name": "eu-1-0", "host": "127.0.0.1", "port": %d}]},
          {"name": "eu-2", "nodes": [{"name": "eu-2-0", "host": "127.0.0.1", "port": %d}]},
          {"name": "eu-3", "nodes": [{"name": "eu-3-0", "host": "127.0.0.1", "port": %d}]}]}]}
        """.formatted(basePort, basePort + 3, basePort + 6));
        String directoryOption = "--dir=" + directory.resolve("bank");
        CommandResult.runInProcess("init", "--topology=" + topologyFile, directoryOption, "--memory-mib=32")
                .requireSuccess();
        startNodes();
        waitForStatus(directoryOption, "\"problems\":[]");
        stopNodes();
        cutLinks("eu-1-0", "eu-2-0", "eu-3-0");
        cutLinks("eu-2-0", "eu-1-0");
        cutLinks("eu-3-0", "eu-1-0");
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

    /** Makes {@code node} dial {@code peers} at a reserved port on which nothing listens. */
    private void cutLinks(String node, String... peers) throws IOException {
        ObjectNode config = (ObjectNode)
                ClusterExtension.MAPPER.readTree(getConfigFile(node).toFile());
        ObjectNode overrides = config.putObject("dial_overrides");
        for (String peer : peers) {
            overrides.putObject(peer).put("port", basePort + 9);
        }
        Files.writeString(getConfigFile(node), config.toString());
    }

    private Path getConfigFile(String node) {
        return directory.resolve("bank/nodes", node, "node.json");
    }
}
