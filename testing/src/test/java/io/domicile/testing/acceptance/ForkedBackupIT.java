package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.cli.console.CommandFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A recovery loses a payment and a seed brings it back, so the backup has states on two branches of the history. */
class ForkedBackupIT {
    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension("eu=1");

    private static final List<String> REGIONS = List.of("eu-1", "eu-2", "eu-3");

    @Test
    void restoreToOtherBranchUndoesOnlyKeysThatItLacks(@TempDir Path directory) throws IOException {
        CLUSTER.runLocal("add-backup", "eu");
        RecoverySteps steps = new RecoverySteps(CLUSTER, directory);
        List.of("eu:lost", "eu:kept").forEach(steps::openAccount);
        steps.sendPayment("eu:kept").requireStatus(200);
        steps.copyDisks("eu");
        steps.sendPayment("eu:lost").requireStatus(200);
        String timeWithPayment = steps.createRestorePoint();
        steps.installCopies("eu");
        steps.recoverEurope("--highest-recovery=0 --accept-lost-erasures");
        String timeWithoutPayment = steps.createRestorePoint();
        seedNodes(steps, timeWithPayment);
        steps.recoverEurope("--highest-recovery=1 --accept-lost-erasures");
        assertThat(steps.findBalance("eu", "eu:lost")).contains(900L);

        steps.runCommand("backup restore eu:lost eu:kept --yes --at=" + timeWithoutPayment);

        assertThat(steps.findBalance("eu", "eu:lost")).contains(RecoverySteps.INITIAL_BALANCE);
        assertThat(steps.sendPayment("eu:lost").body()).contains("write_undone");
        steps.sendPayment("eu:kept").requireStatus(200);

        steps.runCommand("backup restore eu:lost --yes --at=" + timeWithPayment);

        steps.sendPayment("eu:lost").requireStatus(200);
        assertThat(List.of("eu:lost", "eu:kept"))
                .allSatisfy(id -> assertThat(steps.findBalance("eu", id)).contains(900L));
    }

    private static void seedNodes(RecoverySteps steps, String time) throws IOException {
        REGIONS.forEach(region -> CLUSTER.runLocal("kill", region));
        for (String region : REGIONS) {
            CommandFiles.clearDirectory(Path.of(CLUSTER.getNodeField(region, "data_directory")));
            Path config = Path.of(CLUSTER.getNodeField(region, "directory"), "node.json");
            CommandResult.runDomicile("backup", "seed", "--config=" + config, "--at=" + time)
                    .requireSuccess();
        }
        REGIONS.forEach(region -> CLUSTER.runLocal("restart", region));
    }
}
