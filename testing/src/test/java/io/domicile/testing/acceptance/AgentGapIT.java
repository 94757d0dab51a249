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

/** A seed beside two agents, of which the first has a gap at the seed's time. */
class AgentGapIT {
    private static final String FIRST = "eu-backup-0";

    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension("eu=1");

    @Test
    void seedTakesTheAgentThatHasEveryCustomerAtItsTime() throws IOException {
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
        CLUSTER.runCommand("feed", "enable", "--region=eu-1", "--retention=5").requireSuccess();
        Curl app = new Curl(CLUSTER, "eu-1", "app");
        app.createCustomer("eu:ada");
        createRestorePoint(FIRST);
        createRestorePoint("second");
        CLUSTER.runLocal("kill", FIRST);
        app.putRecord("eu:ada", "balance", "200");
        String time = createRestorePoint("second");
        Curl feed = new Curl(CLUSTER, "eu-1", "feed");
        String laterChanges = "eu:ada/changes?after_version="
                + feed.sendRequest("GET", "eu:ada/changes").requireStatus(200).getField("version");
        ClusterExtension.waitUntil("the expiry of the next change", () -> {
            app.putRecord("eu:ada", "balance", "300");
            return feed.sendRequest("GET", laterChanges)
                    .requireStatus(200)
                    .parseBody()
                    .required("has_gap")
                    .asBoolean();
        });
        CLUSTER.runLocal("restart", FIRST);
        createRestorePoint(FIRST);
        assertThat(CLUSTER.runCommand("backup", "export", "eu:ada", "--at", time, "--agent", FIRST)
                        .stderr())
                .contains("lacks the customer's history");
        List.of("eu-1", "eu-2", "eu-3").forEach(region -> CLUSTER.runLocal("kill", region));
        CommandFiles.clearDirectory(Path.of(CLUSTER.getNodeField("eu-1", "data_directory")));
        Path nodeDirectory = Path.of(CLUSTER.getNodeField("eu-1", "directory"));
        Files.copy(
                CLUSTER.getDirectory().resolve("cluster.json"),
                nodeDirectory.resolve("cluster.json"),
                StandardCopyOption.REPLACE_EXISTING);

        JsonNode result = ClusterExtension.MAPPER.readTree(CommandResult.runInProcess(
                        "backup",
                        "seed",
                        "--config=" + nodeDirectory.resolve("node.json"),
                        "--at",
                        time,
                        "--output=json")
                .requireSuccess()
                .stdout());

        assertThat(result.required("earlier_customer_count").asInt()).isZero();
        assertThat(result.required("agent").asText()).isEqualTo("second");
    }

    private static String createRestorePoint(String agent) throws IOException {
        return CLUSTER.runForJson("backup", "create", "--region=eu-1", "--agent=" + agent)
                .required("restore_point")
                .asText();
    }
}
