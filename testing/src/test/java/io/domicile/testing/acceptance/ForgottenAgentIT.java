package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.cli.local.LocalOptions;
import io.domicile.testing.harness.Marker;
import io.domicile.testing.harness.MarkerScanner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A recovery without the cluster directory, from copies that predate {@code backup add}. */
class ForgottenAgentIT {
    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension("eu=1,us=1");

    private static final String AGENT_NAME = "vault";
    private static final Marker VALUE = new Marker(1, Marker.Field.VALUE);

    @Test
    void moveIsDoneOnlyAfterAgentHasErased(@TempDir Path directory) throws IOException {
        RecoverySteps steps = new RecoverySteps(CLUSTER, directory);
        // Only the map that us has stored shows the agent.
        installCopiesFromBeforeAgent(steps);

        assertThat(recoverWithEndpoints().stderr()).contains("nothing was changed", "--attest-absent " + AGENT_NAME);

        CLUSTER.runLocal("kill", "eu-1");
        Files.copy(
                CLUSTER.getDirectory().resolve("backups").resolve(AGENT_NAME).resolve(ClusterDirectory.TOPOLOGY_FILE),
                Path.of(CLUSTER.getNodeField("eu-1", "directory"), ClusterDirectory.TOPOLOGY_FILE),
                StandardCopyOption.REPLACE_EXISTING);
        CLUSTER.runLocal("restart", "eu-1");
        CLUSTER.runLocal("restart", AGENT_NAME);
        RecoverySteps.listRetireCommands(ClusterExtension.MAPPER.readTree(
                        recoverWithEndpoints().requireSuccess().stdout()))
                .forEach(command -> runWithEndpoints(CLUSTER, command).requireSuccess());
        steps.createCurl("eu").moveCustomer("eu:ada", "us-1");
        assertThat(hasAgentValue(CLUSTER))
                .as("the agent has the value after the move")
                .isFalse();
    }

    /** Leaves the agent stopped, with the value of {@code eu:ada}. */
    static void installCopiesFromBeforeAgent(RecoverySteps steps) throws IOException {
        steps.openAccount("eu:ada");
        steps.runCommand("put eu:ada passport " + VALUE.getText());
        steps.copyDisks("eu");
        // Unlike 'local add-backup', this leaves the cluster.json of each node as it is.
        steps.runCommand("backup add %s --region=eu-3 --host=127.0.0.1 --memory-mib=256 --port=%d"
                .formatted(AGENT_NAME, LocalOptions.createOnFreePorts(1, false).basePort()));
        steps.cluster().runLocal("restart", AGENT_NAME);
        steps.createRestorePoint();
        assertThat(hasAgentValue(steps.cluster())).isTrue();
        steps.cluster().runLocal("kill", AGENT_NAME);
        steps.installCopies("eu");
    }

    private static CommandResult recoverWithEndpoints() {
        return RecoverySteps.repeatWhileUnavailable(
                () -> runWithEndpoints(CLUSTER, "region recover eu-1 --accept-data-loss --output=json"));
    }

    static boolean hasAgentValue(ClusterExtension cluster) throws IOException {
        return MarkerScanner.scanDirectory(
                        cluster.getDirectory().resolve("backups").resolve(AGENT_NAME))
                .values()
                .stream()
                .anyMatch(markers -> markers.contains(VALUE));
    }

    static CommandResult runWithEndpoints(ClusterExtension cluster, String commandLine) {
        List<String> arguments = new ArrayList<>(List.of(commandLine.split(" ")));
        arguments.add("--endpoints=" + cluster.getNodeField("eu-1", "endpoint"));
        Stream.of("ca", "cert", "key")
                .forEach(
                        field -> arguments.add("--" + field + "=" + cluster.getCredentialFile("eu-1", "admin", field)));
        return CommandResult.runInProcess(arguments.toArray(String[]::new));
    }
}
