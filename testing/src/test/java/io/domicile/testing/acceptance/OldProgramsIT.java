package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Nodes, backup agents and clients before release 0.5.0 are refused with their upgrade step, also at a level that they support. */
class OldProgramsIT {
    private static final String NODE_REFUSAL =
            "node eu-1-0 runs a release before 0.5.0; upgrade every node to 0.5.0 first";
    private static final String CLIENT_STEP = "before 0.5.0; upgrade the Java client or the command line";
    private static final String PAYMENT = """
            {"parts": [
              {"customer": "eu:ada", "operations": [{"op": "add", "key": "balance", "amount": -5}]},
              {"customer": "eu:shop", "operations": [{"op": "add", "key": "balance", "amount": 5}]}]}""";

    @RegisterExtension
    private static final ClusterExtension CLUSTER =
            new ClusterExtension("eu=1").setCommandLine(Release.FIFTH::runCommand);

    private final Curl curl = new Curl(CLUSTER, "eu-2", "admin");

    @Test
    void refusesOldProgramsAndKeepsTheirData() throws IOException {
        CLUSTER.runLocal("add-backup", "eu");
        curl.createCustomer("eu:ada");
        curl.createCustomer("eu:shop");
        sendPayment(Release.FIFTH, "first").requireSuccess();
        CLUSTER.setCommandLine(CommandResult::runInProcess);
        assertThat(CLUSTER.runCommand("get", "eu:ada", "balance", "--region=eu-1")
                        .stderr())
                .contains("runs a release before 0.5.0; upgrade every node");

        CLUSTER.runLocal("kill", "eu-2");
        CLUSTER.runLocal("kill", "eu-3");
        CLUSTER.runLocal("restart", "eu-2");
        waitForLogLine(CLUSTER.getNodeField("eu-2", "directory"), NODE_REFUSAL);
        CLUSTER.runLocal("kill", "eu-1");
        CLUSTER.startAllNodes();

        assertClientsAreRefused();
        assertAgentIsRefused();
    }

    private void assertClientsAreRefused() {
        // This release cannot read the cluster directory.
        CommandResult read = Release.FOURTH.runCommand(
                "get",
                "eu:ada",
                "balance",
                "--endpoints=" + CLUSTER.getNodeField("eu-1", "endpoint"),
                "--ca=" + CLUSTER.getCredentialFile("eu-1", "app", "ca"),
                "--cert=" + CLUSTER.getCredentialFile("eu-1", "app", "cert"),
                "--key=" + CLUSTER.getCredentialFile("eu-1", "app", "key"));
        assertThat(read.stderr()).contains(CLIENT_STEP);
        assertThat(sendPayment(Release.FIFTH, "second").stderr()).contains("permission_denied", CLIENT_STEP);
        assertThat(runCommand(Release.FIFTH, "get", "eu:shop", "balance")
                        .requireSuccess()
                        .stdout())
                .startsWith("5");

        sendPayment(Release.SIXTH, "first").requireSuccess();
        sendPayment(Release.SIXTH, "second").requireSuccess();

        assertThat(curl.getRecord("eu:ada", "balance")).isEqualTo("-10");
        assertThat(curl.getRecord("eu:shop", "balance")).isEqualTo("10");
    }

    private static void assertAgentIsRefused() throws IOException {
        waitForLogLine(
                CLUSTER.readStatus().at("/backups/0/directory").asText(),
                "the backup agent runs a release before 0.5.0; restart it with the release of the nodes");

        CLUSTER.runLocal("restart", "eu-backup-0");

        String time = CLUSTER.runForJson("backup", "create", "--region=eu-1")
                .required("restore_point")
                .asText();
        assertThat(CLUSTER.runForJson("backup", "export", "eu:shop", "--at", time)
                        .required("value")
                        .asText())
                .isEqualTo("10");
    }

    private static CommandResult sendPayment(Release release, String key) {
        return runCommand(release, "txn", "--parts", PAYMENT, "--idempotency-key=" + key);
    }

    private static CommandResult runCommand(Release release, String... arguments) {
        return release.runCommand(Stream.concat(Arrays.stream(arguments), Stream.of("--dir=" + CLUSTER.getDirectory()))
                .toArray(String[]::new));
    }

    private static void waitForLogLine(String directory, String text) {
        ClusterExtension.waitUntil(
                "a log in " + directory + " has '" + text + "'",
                () -> Stream.of("server.log", "backup.log")
                        .map(name -> Path.of(directory, name).toFile())
                        .anyMatch(file -> file.exists() && contentOf(file).contains(text)));
    }
}
