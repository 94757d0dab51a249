package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.cli.connection.BackupClient;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.CommandFiles;
import io.domicile.cli.console.Polling;
import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.cli.directory.CredentialFiles;
import io.domicile.protocol.Topology;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** An agent that restarts beside one node that has missed a revocation, and one on an empty disk. */
class OutdatedMapAgentIT {
    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension("eu=1");

    @Test
    void refusesRevokedUser(@TempDir Path directory) {
        CLUSTER.runLocal("add-backup", "eu");
        CLUSTER.runCommand("cert", "issue", "--role=admin", "--region=eu-1", "--name=alice", "--out=" + directory)
                .requireSuccess();
        List.of("eu-backup-0", "eu-1").forEach(name -> CLUSTER.runLocal("kill", name));
        CLUSTER.runCommand("cert", "revoke", "eu-1", "alice").requireSuccess();
        List.of("eu-2", "eu-3").forEach(name -> CLUSTER.runLocal("kill", name));
        CommandFiles.clearDirectory(Path.of(CLUSTER.getNodeField("eu-2", "data_directory")));

        List.of("eu-1", "eu-2", "eu-backup-0").forEach(name -> CLUSTER.runLocal("restart", name));

        Topology topology = ClusterDirectory.open(CLUSTER.getDirectory()).topology();
        Topology.Backup agent = topology.jurisdictions().getFirst().backups().getFirst();
        try (BackupClient client = new BackupClient(topology, agent, CredentialFiles.resolve(directory, "alice"))) {
            // The agent asks the nodes again for each of these requests.
            assertThat(Polling.waitUntil(Duration.ofSeconds(60), Duration.ofMillis(500), () -> isServed(client)))
                    .as("the agent has answered the revoked user")
                    .isFalse();

            CLUSTER.runLocal("restart", "eu-3");
            CLUSTER.runCommand("backup", "verify").requireSuccess();
            assertThatThrownBy(client::fetchReport).hasMessageContaining("revoked");
        }
    }

    private static boolean isServed(BackupClient client) {
        try {
            client.fetchReport();
            return true;
        } catch (CommandException _) {
            return false;
        }
    }
}
