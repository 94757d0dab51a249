package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.cli.directory.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The only founding jurisdiction and the cluster directory return to copies that predate {@code jurisdiction add}. */
class ForgottenJurisdictionIT {
    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension("eu=1");

    @Test
    void customerHasOneHome(@TempDir Path directory) throws IOException {
        RecoverySteps steps = new RecoverySteps(CLUSTER, directory);
        steps.openAccount("eu:ada");
        steps.copyDisks("eu");
        Map<Path, byte[]> oldConfigs = readConfigFiles();
        steps.runCommand("jurisdiction add --topology=" + NewJurisdictionIT.writeTopologyFile(directory, "uk"));
        CLUSTER.runLocal("restart", "eu");
        CLUSTER.startAllNodes();
        CLUSTER.refreshStatus();
        steps.runCommand("jurisdiction enable uk");
        steps.runCommand("customer move eu:ada --home=uk-1 --wait");
        CLUSTER.runLocal("kill", "eu");
        Map<Path, byte[]> newConfigs = readConfigFiles();

        CommandResult recovery;
        try {
            writeFiles(oldConfigs);
            steps.installCopies("eu");
            recovery = RecoverySteps.repeatWhileUnavailable(() -> steps.tryCommand(
                    "region recover eu-1 --accept-data-loss --highest-recovery=0 --accept-lost-erasures"));
        } finally {
            // 'local stop' finds the nodes of uk only in the new file.
            writeFiles(newConfigs);
        }

        assertThat(recovery.stderr()).contains("nothing was changed", "jurisdiction uk");

        CLUSTER.runLocal("kill", "eu");
        CLUSTER.runLocal("restart", "eu");
        steps.recoverEurope("--accept-lost-erasures");
        assertThat(steps.findBalance("uk", "eu:ada")).isPresent();
        assertThat(steps.findBalance("eu", "eu:ada"))
                .as("the balance that eu serves beside uk")
                .isEmpty();
    }

    private static Map<Path, byte[]> readConfigFiles() throws IOException {
        List<Path> files = new ArrayList<>(List.of(CLUSTER.getDirectory().resolve(ClusterDirectory.TOPOLOGY_FILE)));
        for (String region : List.of("eu-1", "eu-2", "eu-3")) {
            Path directory = Path.of(CLUSTER.getNodeField(region, "directory"));
            files.addAll(List.of(directory.resolve(ClusterDirectory.TOPOLOGY_FILE), directory.resolve("node.json")));
        }
        Map<Path, byte[]> contents = new HashMap<>();
        for (Path file : files) {
            contents.put(file, Files.readAllBytes(file));
        }
        return contents;
    }

    private static void writeFiles(Map<Path, byte[]> contents) throws IOException {
        for (Map.Entry<Path, byte[]> entry : contents.entrySet()) {
            Files.write(entry.getKey(), entry.getValue());
        }
    }
}
