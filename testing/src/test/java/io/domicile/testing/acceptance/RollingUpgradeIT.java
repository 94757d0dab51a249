package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Processes of {@link PreviousLevel} and of this version serve together, are rolled back, and are finalized. */
class RollingUpgradeIT {
    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension();

    @TempDir
    private static Path directory;

    private static PreviousLevel previous;

    @BeforeAll
    static void buildPreviousLevel() throws IOException {
        previous = PreviousLevel.buildJars(directory);
        CLUSTER.setCommandLine(previous::runCommand);
    }

    @Test
    void upgradesAndRollsBackWithoutFailedRequest() throws Exception {
        CLUSTER.setCommandLine(CommandResult::runInProcess);
        String ukFile = NewJurisdictionIT.writeTopologyFile(directory, "uk").toString();
        previous.runCommand("local", "add-backup", "eu", "--dir=" + CLUSTER.getDirectory())
                .requireSuccess();
        JsonNode agentStatus = CLUSTER.readStatus().at("/backups/0");
        ProcessHandle agent =
                ProcessHandle.of(agentStatus.required("pid").asLong()).orElseThrow();
        try (DepositLoad _ = new DepositLoad(CLUSTER, "load-")) {
            upgradeRegions(1);
            assertLevels("1", "0", "0");
            assertThat(CLUSTER.runCommand("upgrade", "finalize").stderr())
                    .contains("check_failed", "us-2-0 runs without feature level 1");
            upgradeRegions(2);
            upgradeRegions(3);
            assertThat(CLUSTER.runForJson("upgrade", "status").required("obstacles"))
                    .isEmpty();
            assertThat(CLUSTER.runCommand("jurisdiction", "add", "--topology", ukFile)
                            .stderr())
                    .contains("needs feature level 1", "upgrade finalize");
            // The previous level must read a map, a move and an erasure that this one has written.
            CLUSTER.runCommand("cert", "revoke", "eu-1", "former-user", "--unlisted")
                    .requireSuccess();
            moveCustomer("eu:moved-before", "us-2");

            RollingRestart.restartRegions(CLUSTER, 1, previous::runCommand);

            assertLevels("0", "1", "1");
            moveCustomer("eu:moved-between", "br-1");
            assertThat(previous.runCommand("get", "eu:moved-before", "key", "--dir=" + CLUSTER.getDirectory())
                            .requireSuccess()
                            .stdout())
                    .startsWith("value");
            upgradeRegions(1);
            assertThat(previous.runCommand("upgrade", "finalize", "--dir=" + CLUSTER.getDirectory())
                            .stderr())
                    .contains("use that of the new release");

            JsonNode status = CLUSTER.runForJson("upgrade", "finalize");

            assertThat(status.required("finalized").asBoolean()).isTrue();
            assertThat(status.findValuesAsText("active_level")).hasSize(10).containsOnly("1");
            ClusterExtension.waitUntil("the exit of the agent of the previous level", () -> !agent.isAlive());
            assertThat(Path.of(agentStatus.required("directory").asText(), "output.log"))
                    .content()
                    .contains("requires feature level 1");
            CLUSTER.runCommand("node", "check-restart", "eu-1-0", "--wait").requireSuccess();
            assertThat(previous.runCommand("local", "restart", "eu-1", "--dir=" + CLUSTER.getDirectory())
                            .stderr())
                    .contains("format_version 3", "no way back");
            CLUSTER.startAllNodes();
            CLUSTER.runCommand("jurisdiction", "add", "--topology", ukFile).requireSuccess();
        }
        assertThat(previous.runCommand("status", "--dir=" + CLUSTER.getDirectory())
                        .stderr())
                .as("the reason for the gate")
                .contains("cluster.json", "unknown");
    }

    private static void upgradeRegions(int regionNumber) {
        RollingRestart.restartRegions(CLUSTER, regionNumber, CommandResult::runInProcess);
    }

    private static void moveCustomer(String customerId, String home) {
        CLUSTER.runCommand("customer", "create", customerId).requireSuccess();
        CLUSTER.runCommand("put", customerId, "key", "value").requireSuccess();
        CLUSTER.runCommand("customer", "move", customerId, "--home", home, "--wait")
                .requireSuccess();
    }

    /** Checks the supported level of each jurisdiction's three regions, and that nothing is finalized. */
    private static void assertLevels(String... levelsByRegion) throws IOException {
        CLUSTER.runCommand("node", "check-restart", "eu-2-0", "us-2-0", "br-2-0", "--wait")
                .requireSuccess();
        JsonNode status = CLUSTER.runForJson("upgrade", "status");
        List<String> levels = status.required("nodes").findValuesAsText("supported_level");
        for (int index = 0; index < 9; index += 3) {
            assertThat(levels.subList(index, index + 3)).containsExactly(levelsByRegion);
        }
        assertThat(status.findValuesAsText("required_level")).containsOnly("0");
    }
}
