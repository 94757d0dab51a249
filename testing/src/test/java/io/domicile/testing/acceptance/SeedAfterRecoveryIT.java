package io.domicile.testing.acceptance;

import static io.domicile.testing.acceptance.RecoverySteps.INITIAL_BALANCE;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.cli.console.CommandFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A jurisdiction loses all its disks twice, and the second seed asks for a time of the first outage. */
class SeedAfterRecoveryIT {
    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension("eu=1");

    private static final List<String> REGIONS = List.of("eu-1", "eu-2", "eu-3");

    @Test
    void refusesTimeWithoutCutAndAcceptsNamedTime(@TempDir Path directory) throws IOException {
        CLUSTER.runLocal("add-backup", "eu");
        RecoverySteps steps = new RecoverySteps(CLUSTER, directory);
        List.of("eu:payer", "eu:payee").forEach(steps::openAccount);
        String timeBeforeTransfer = steps.createRestorePoint();
        steps.sendTransfer("eu:payer", "eu:payee");
        steps.createRestorePoint();
        wipeDisks();
        String outageTime = Instant.now().toString();
        recoverFromSeed(steps, timeBeforeTransfer, 0);
        assertThat(steps.findBalance("eu", "eu:payee")).contains(INITIAL_BALANCE);
        steps.createRestorePoint();
        wipeDisks();
        CLUSTER.runLocal("restart", "eu-backup-0");

        String refusal =
                RecoverySteps.repeatWhileUnavailable(() -> runSeed(outageTime)).stderr();

        Matcher namedTime =
                Pattern.compile("invalid_argument.*use --at (\\S+),").matcher(refusal);
        assertThat(namedTime.find()).as(refusal).isTrue();
        recoverFromSeed(steps, namedTime.group(1), 1);
        assertThat(steps.findBalance("eu", "eu:payer")).contains(INITIAL_BALANCE - 100);
        assertThat(steps.findBalance("eu", "eu:payee")).contains(INITIAL_BALANCE + 100);
    }

    private static void wipeDisks() throws IOException {
        REGIONS.forEach(region -> CLUSTER.runLocal("kill", region));
        for (String region : REGIONS) {
            CommandFiles.clearDirectory(Path.of(CLUSTER.getNodeField(region, "data_directory")));
        }
    }

    private static void recoverFromSeed(RecoverySteps steps, String time, int highestRecovery) throws IOException {
        runSeed(time).requireSuccess();
        REGIONS.parallelStream().forEach(region -> CLUSTER.runLocal("restart", region));
        steps.recoverEurope("--accept-lost-erasures --highest-recovery=" + highestRecovery);
    }

    private static CommandResult runSeed(String time) {
        Path config = Path.of(CLUSTER.getNodeField("eu-1", "directory"), "node.json");
        return CommandResult.runDomicile("backup", "seed", "--config=" + config, "--at=" + time);
    }
}
