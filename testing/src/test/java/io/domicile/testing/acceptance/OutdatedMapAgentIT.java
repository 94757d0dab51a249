package io.domicile.testing.acceptance;

import io.domicile.cli.connection.BackupClient;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.CommandFiles;
import io.domicile.cli.console.Polling;
import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.cli.directory.CredentialFiles;
import io.domicile.protocol.Topology;
import io.domicile.testing.KnownBugException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An agent that restarts beside one node that has missed a revocation, and one on an empty disk. */
class OutdatedMapAgentIT {
    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension("eu=1");

    @Test
    @ExpectedToFail(
            value = "The agent counts a node without a trusted replica",
            withExceptions = KnownBugException.class)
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
            KnownBugException.throwIf(
                    Polling.waitUntil(Duration.ofSeconds(60), Duration.ofMillis(500), () -> isServed(client)),
                    "the agent has answered the revoked user");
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
