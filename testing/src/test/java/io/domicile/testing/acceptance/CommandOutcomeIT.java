package io.domicile.testing.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A command of several steps reports no definite refusal after a step that took effect. */
class CommandOutcomeIT {
    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension();

    @TempDir
    private Path directory;

    private final ByteArrayOutputStream stderr = new ByteArrayOutputStream();

    @Test
    void importWritesNoRecordOfLineWhosePinIsRefused() throws IOException {
        Curl curl = new Curl(CLUSTER, "eu-1", "app");
        curl.createCustomer("eu:moving");
        curl.putRecord("eu:moving", "key", "original");
        killQuorum("br");
        CLUSTER.runCommand("customer", "move", "eu:moving", "--home", "br-1").requireSuccess();
        Path file = Files.writeString(directory.resolve("input.jsonl"), """
                {"customer": "eu:moving", "home": "eu-2", "pinned": true, "key": "key", "value": "rejected"}
                """);

        CommandResult result = CLUSTER.runCommand("import", file.toString());

        assertThat(result.exitCode()).isOne();
        assertThat(result.stderr()).contains("move_in_progress");
        assertThat(curl.getRecord("eu:moving", "key")).isEqualTo("original");
    }

    @Test
    void unwritableReceiptOfFinishedMoveIsIoError() throws IOException {
        new Curl(CLUSTER, "eu-1", "app").createCustomer("eu:receipt");
        Path receiptFile = Files.createDirectory(directory.resolve("receipts")).resolve("move.json");
        killQuorum("br");
        var command =
                startCommand("customer", "move", "eu:receipt", "--home", "br-1", "--receipt", receiptFile.toString());
        waitForProgress(command, "copying");
        Files.delete(receiptFile.getParent());

        CLUSTER.startAllNodes();

        assertThat(command.join().stderr()).contains("io_error", "the move is done");
    }

    @Test
    void restartCheckWaitsThroughOutage() {
        assertThat(CLUSTER.runCommand("node", "check-restart", "us-1-0", "us-3-0")
                        .stderr())
                .contains("different regions");
        killQuorum("us");
        assertThat(CLUSTER.runCommand("node", "check-restart", "us-3-0").stderr())
                .contains("check_failed", "must not restart");
        var command = startCommand("node", "check-restart", "us-3-0", "eu-1-0", "--wait");
        waitForProgress(command, "must not restart");

        CLUSTER.startAllNodes();

        command.join().requireSuccess();
    }

    @Test
    void drainWaitsThroughOutage() {
        // The drain of a region's only node ends only when it is cancelled.
        var command = startCommand("node", "drain", "us-3-0", "--wait");
        waitForProgress(command, "is draining");
        killQuorum("us");
        waitForProgress(command, "retrying after");

        CLUSTER.startAllNodes();
        CLUSTER.runCommand("node", "drain", "us-3-0", "--cancel").requireSuccess();

        assertThat(command.join().stderr()).contains("was cancelled");
    }

    private static void killQuorum(String jurisdiction) {
        CLUSTER.runLocal("kill", jurisdiction + "-1");
        CLUSTER.runLocal("kill", jurisdiction + "-2");
    }

    private CompletableFuture<CommandResult> startCommand(String... arguments) {
        String[] command = Stream.concat(
                        Stream.of(arguments),
                        Stream.of("--dir", CLUSTER.getDirectory().toString()))
                .toArray(String[]::new);
        return CompletableFuture.supplyAsync(
                () -> CommandResult.runInProcess(stderr, command), Thread.ofPlatform()::start);
    }

    private void waitForProgress(CompletableFuture<CommandResult> command, String expectedText) {
        ClusterExtension.waitUntil(
                "the command prints '" + expectedText + "'",
                () -> command.isDone() || stderr.toString(UTF_8).contains(expectedText));
        assertThat(command).as("stderr: %s", stderr.toString(UTF_8)).isNotDone();
    }
}
