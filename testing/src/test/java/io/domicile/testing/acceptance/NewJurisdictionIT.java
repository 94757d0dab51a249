package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.cli.local.LocalOptions;
import io.domicile.client.DomicileClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A fourth jurisdiction joins a cluster under load. */
class NewJurisdictionIT {
    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension();

    /** Writes the file of {@code jurisdiction add} for three nodes on free ports. */
    static Path writeTopologyFile(Path directory, String name) throws IOException {
        int basePort = LocalOptions.createOnFreePorts(1, true).basePort();
        List<?> regions = IntStream.rangeClosed(1, 3)
                .mapToObj(index -> Map.of(
                        "name",
                        name + "-" + index,
                        "nodes",
                        List.of(Map.of(
                                "name", name + "-" + index + "-0", "host", "127.0.0.1", "port", basePort + 3 * index))))
                .toList();
        return Files.write(
                directory.resolve(name + ".json"),
                ClusterExtension.MAPPER.writeValueAsBytes(
                        Map.of("jurisdictions", List.of(Map.of("name", name, "regions", regions)))));
    }

    @Test
    void addsJurisdictionWithoutFailedRequest(@TempDir Path directory) throws Exception {
        assertThat(CLUSTER.runForJson("upgrade", "status").required("finalized").asBoolean())
                .as("a new cluster")
                .isTrue();
        assertThat(addJurisdiction(writeTopologyFile(directory, "eu-west")).stderr())
                .contains("overlap those of jurisdiction eu");
        Path ukFile = writeTopologyFile(directory, "uk");
        runCommand("customer create eu:ada").requireSuccess();
        runCommand("put eu:ada key value").requireSuccess();
        try (DepositLoad _ = new DepositLoad(CLUSTER, "load-");
                DomicileClient earlierClient = CLUSTER.openClient("eu-1")) {
            addJurisdiction(ukFile).requireSuccess();
            addJurisdiction(ukFile).requireSuccess();
            RollingRestart.restartRegions(CLUSTER, 1, CommandResult::runInProcess);
            assertThat(runCommand("jurisdiction enable uk").stderr())
                    .contains("check_failed", "eu-2-0 runs without jurisdiction uk");
            RollingRestart.restartRegions(CLUSTER, 2, CommandResult::runInProcess);
            RollingRestart.restartRegions(CLUSTER, 3, CommandResult::runInProcess);
            CLUSTER.startAllNodes();
            assertThat(runCommand("customer move eu:ada --home uk-2").stderr())
                    .contains("need 'jurisdiction enable uk'");
            assertThat(addJurisdiction(writeTopologyFile(directory, "ch")).stderr())
                    .contains("jurisdiction uk must be enabled first");

            runCommand("jurisdiction enable uk").requireSuccess();

            Path receipt = Files.writeString(
                    directory.resolve("receipt.json"),
                    runCommand("customer move eu:ada --home uk-2 --wait --output json")
                            .requireSuccess()
                            .stdout());
            runCommand("receipt verify " + receipt).requireSuccess();
            assertThat(runCommand("get eu:ada key").requireSuccess().stdout()).startsWith("value");
            assertThat(earlierClient.asBlocking().locate("eu:ada").home()).isEqualTo("uk-2");
            runCommand("customer create uk:bob").requireSuccess();
            runCommand("put uk:bob key value").requireSuccess();
            runCommand("customer move uk:bob --home br-1 --wait").requireSuccess();
            assertThat(runCommand("get uk:bob key --region us-1")
                            .requireSuccess()
                            .stdout())
                    .startsWith("value");
        }
        CLUSTER.runLocal("kill", "uk-2");
        runCommand("put eu:ada key after-region-loss").requireSuccess();
    }

    private static CommandResult addJurisdiction(Path file) {
        return CLUSTER.runCommand("jurisdiction", "add", "--topology", file.toString());
    }

    private static CommandResult runCommand(String command) {
        return CLUSTER.runCommand(command.split(" "));
    }
}
