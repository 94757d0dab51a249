package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.domicile.cli.console.CommandFiles;
import io.domicile.cli.local.LocalOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A seed beside two agents, of which the first has missed a write. */
class AgentSelectionIT {
    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension();

    @Test
    void seedTakesTheNewestRestorePointOfAllAgents() throws IOException {
        CLUSTER.runLocal("add-backup", "eu");
        int port = LocalOptions.createOnFreePorts(1, true).basePort();
        CLUSTER.runCommand(
                        "backup",
                        "add",
                        "second",
                        "--region=eu-2",
                        "--host=127.0.0.1",
                        "--port=" + port,
                        "--memory-mib=256")
                .requireSuccess();
        CLUSTER.startAllNodes();
        CLUSTER.runCommand("backup", "create", "--region=eu-1", "--agent=second")
                .requireSuccess();
        String earlyTime = CLUSTER.runForJson("backup", "create", "--region=eu-1", "--agent=eu-backup-0")
                .required("restore_point")
                .asText();
        CLUSTER.runLocal("kill", "eu-backup-0");
        new Curl(CLUSTER, "eu-1", "app").createCustomer("eu:late");
        CLUSTER.runCommand("backup", "create", "--region=eu-1").requireSuccess();
        List.of("eu-1", "eu-2", "eu-3").forEach(region -> CLUSTER.runLocal("kill", region));
        CommandFiles.clearDirectory(Path.of(CLUSTER.getNodeField("eu-1", "data_directory")));
        Path nodeDirectory = Path.of(CLUSTER.getNodeField("eu-1", "directory"));
        Files.copy(
                CLUSTER.getDirectory().resolve("cluster.json"),
                nodeDirectory.resolve("cluster.json"),
                StandardCopyOption.REPLACE_EXISTING);
        String[] seed = {"backup", "seed", "--config=" + nodeDirectory.resolve("node.json"), "--output=json"};
        CLUSTER.runLocal("kill", "second");
        CLUSTER.runLocal("restart", "eu-backup-0");

        assertThat(CommandResult.runInProcess(seed).stderr()).contains("second does not answer", "--agent");

        CLUSTER.runLocal("restart", "second");
        JsonNode result = ClusterExtension.MAPPER.readTree(
                CommandResult.runInProcess(seed).requireSuccess().stdout());
        assertThat(result.required("agent").asText()).isEqualTo("second");
        assertThat(result.required("customer_count").asInt()).isOne();

        CommandFiles.clearDirectory(Path.of(CLUSTER.getNodeField("eu-1", "data_directory")));
        JsonNode earlyResult = ClusterExtension.MAPPER.readTree(
                CommandResult.runInProcess(seed[0], seed[1], seed[2], seed[3], "--at=" + earlyTime)
                        .requireSuccess()
                        .stdout());
        assertThat(earlyResult.required("later_customer_count").asInt())
                .as("%s", earlyResult)
                .isOne();
    }
}
