package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** An agent is rolled back to the previous release while a move abroad is unfinished. The cluster is at feature level 1. */
class AgentRollbackIT {
    private static final Function<String[], CommandResult> PREVIOUS = Release.ALL.getLast()::runCommand;
    private static final Function<String[], CommandResult> CURRENT = CommandResult::runInProcess;

    @RegisterExtension
    private static final ClusterExtension CLUSTER =
            new ClusterExtension("eu=1,us=1").setCommandLine(Release.FIFTH::runCommand);

    @Test
    void keepsBackupOfReturnedCustomer(@TempDir Path directory) throws IOException {
        RecoverySteps steps = new RecoverySteps(CLUSTER, directory);
        CLUSTER.runLocal("add-backup", "eu");
        CLUSTER.runLocal("add-backup", "us");
        CLUSTER.runLocal("kill", "eu");
        CLUSTER.runLocal("kill", "us");
        CLUSTER.setCommandLine(CURRENT).startAllNodes();
        CLUSTER.runLocal("restart", "eu-backup-0");
        CLUSTER.runLocal("restart", "us-backup-0");
        steps.openAccount("eu:ada");
        steps.runCommand("put eu:ada note earlier-stay");
        String earlierTime = steps.createRestorePoint();
        CLUSTER.runUntilSuccess("backup create --region=us-1");
        CLUSTER.runLocal("kill", "us-backup-0");
        String movePath = moveUntilServed(steps, "eu", "us");
        steps.createRestorePoint();
        steps.createCurl("us").putRecord("eu:ada", "note", "later-stay");
        CLUSTER.runLocal("kill", "eu-backup-0");
        moveUntilServed(steps, "us", "eu");
        // Without its destination, the first move cannot finish.
        CLUSTER.runLocal("pause", "us");
        CLUSTER.runLocal("restart", "eu-backup-0");
        String laterTime = steps.createRestorePoint();

        CLUSTER.setCommandLine(PREVIOUS).runLocal("restart", "eu-backup-0");

        CLUSTER.setCommandLine(CURRENT).runLocal("resume", "us");
        String exportCommand = "backup export eu:ada --region=eu-1 --at=";
        assertThat(steps.tryCommand(exportCommand + earlierTime).stdout()).doesNotContain("earlier-stay");
        CLUSTER.runLocal("restart", "us-backup-0");
        ClusterExtension.waitUntil(
                "the end of the first move",
                () -> steps.createCurl("eu")
                        .sendRequest("GET", movePath)
                        .getField("state")
                        .equals("done"));
        assertThat(steps.runCommand(exportCommand + laterTime)).contains("later-stay");

        CLUSTER.runLocal("restart", "eu-backup-0");
        CLUSTER.runUntilSuccess("upgrade finalize");
        steps.createRestorePoint();
        CLUSTER.runLocal("kill", "us-backup-0");
        moveUntilServed(steps, "eu", "us");
        steps.createRestorePoint();
        assertThat(steps.runCommand("backup export eu:ada --region=eu-1 --departed"))
                .contains("later-stay");
    }

    /** Returns the HTTP path of the move. */
    private static String moveUntilServed(RecoverySteps steps, String source, String destination) {
        String moveId = steps.createCurl(source)
                .sendRequest("POST", "eu:ada/moves", "--data", Curl.formatHome(destination + "-1"))
                .requireStatus(202)
                .getField("move_id");
        ClusterExtension.waitUntil(
                "the arrival in " + destination,
                () -> steps.findBalance(destination, "eu:ada").isPresent());
        return "eu:ada/moves/" + moveId;
    }
}
