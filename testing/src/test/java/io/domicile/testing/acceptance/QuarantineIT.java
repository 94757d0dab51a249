package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.domicile.testing.harness.Marker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Two recoveries quarantine customers for four reasons, and an operator decides each. */
class QuarantineIT {
    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension();

    private static final List<String> EU_REGIONS = List.of("eu-1", "eu-2", "eu-3");
    private static final List<String> US_REGIONS = List.of("us-1", "us-2", "us-3");
    private static final List<String> REGIONS =
            Stream.concat(EU_REGIONS.stream(), US_REGIONS.stream()).toList();
    private static final Marker FIRST_VALUE = new Marker(1, Marker.Field.VALUE);

    private final Curl europe = new Curl(CLUSTER, "eu-1", "admin");
    private final Curl america = new Curl(CLUSTER, "us-1", "admin");

    @TempDir
    private Path directory;

    @Test
    void keepsRecordsWithoutProofUntilOperatorDecides() throws IOException {
        createCustomer(europe, "eu:undone", "moved");
        createCustomer(america, "us:erased", "unclear");
        CLUSTER.killAndBackUp(directory.resolve("older"), REGIONS);
        CLUSTER.startAllNodes();
        createCustomer(europe, "eu:reused", FIRST_VALUE.getText());
        europe.sendRequest("PUT", "eu:reused/records/keyed", "--header", "Idempotency-Key: put-1", "--data-binary", "1")
                .requireStatus(200);
        europe.moveCustomer("eu:reused", "us-1");
        Path receipt = Files.writeString(
                directory.resolve("receipt.json"),
                europe.moveCustomer("eu:undone", "us-1").body());
        CLUSTER.killAndBackUp(directory.resolve("newer"), REGIONS);

        CLUSTER.restoreAndStart(directory.resolve("older"), REGIONS);
        CompletableFuture<CommandResult> destinationRun =
                CompletableFuture.supplyAsync(() -> runRecover("us-1", receipt));
        JsonNode sourceResult = finishRecovery(runRecover("eu-1", receipt), "undone_move");
        finishRecovery(destinationRun.join());
        releaseUndoneMove(sourceResult.findValue("digest").asText());

        createCustomer(europe, "eu:reused", "second");
        createCustomer(europe, "eu:lost", "exported");
        Path export = directory.resolve("lost.jsonl");
        CLUSTER.runForJson("export", "eu:lost", "--file", export.toString());
        europe.moveCustomer("eu:lost", "us-1");
        CLUSTER.runForJson("customer", "erase", "us:erased", "--wait");
        US_REGIONS.forEach(region -> CLUSTER.runLocal("kill", region));
        CLUSTER.restoreAndStart(directory.resolve("newer"), US_REGIONS);
        finishRecovery(runRecover("us-1", receipt), "duplicate_id", "duplicate_id", "ambiguous_erasure", "lost");
        US_REGIONS.forEach(region -> CLUSTER.runLocal("kill", region));
        CLUSTER.startAllNodes();

        assertThat(CLUSTER.runCommand("status").stdout()).contains("4 quarantined customers");
        assertThat(CLUSTER.runCommand("customer", "list", "--quarantined", "--region", "us-1")
                        .requireSuccess()
                        .stdout())
                .hasLineCount(4)
                .contains("eu:reused", "eu:undone", "us:erased", "lost");
        decideDuplicates();
        decideAmbiguousErasure();
        restoreLostCustomer(export);
        assertThat(CLUSTER.runForJson("status").findValuesAsText("quarantined_customer_count"))
                .containsOnly("0");
        assertThat(CLUSTER.readAuditLog("us-1")).contains("\"release\"", "\"erase_duplicate\"");
    }

    private void releaseUndoneMove(String digest) throws IOException {
        assertThat(europe.sendRequest("GET", "eu:undone/records/key")
                        .requireStatus(500)
                        .body())
                .contains("records_damaged", "quarantined as undone_move");
        assertThat(CLUSTER.runCommand("customer", "move", "eu:undone", "--home", "us-1")
                        .stderr())
                .contains("quarantined as undone_move");
        assertThat(CLUSTER.runCommand("export", "eu:undone", "--include-gaps")
                        .requireSuccess()
                        .stdout())
                .contains("moved");
        assertThat(CLUSTER.runCommand("customer", "release", digest).stderr()).contains("--yes");
        CLUSTER.runForJson("customer", "release", digest, "--yes");
        europe.sendRequest("POST", "eu:undone/release").requireStatus(412);
        assertThat(europe.getRecord("eu:undone", "key")).isEqualTo("moved");
        assertThat(CLUSTER.readAuditLog("eu-1") + CLUSTER.readAuditLog("eu-2") + CLUSTER.readAuditLog("eu-3"))
                .contains("\"release\"");
    }

    private void decideDuplicates() throws IOException {
        america.sendRequest("POST", "eu:reused/release").requireStatus(421);
        assertThat(CLUSTER.runCommand("export", "eu:reused", "--duplicate", "--region", "us-1")
                        .requireSuccess()
                        .stdout())
                .contains(FIRST_VALUE.getText(), "put-1")
                .doesNotContain("digest");
        assertThat(hasFirstValueInUs()).isTrue();
        assertThat(CLUSTER.runCommand("customer", "erase-duplicate", "eu:reused", "eu", "--yes")
                        .stderr())
                .contains("eu has no duplicate");
        CLUSTER.runForJson("customer", "erase-duplicate", "eu:reused", "us", "--yes");
        String erasureId = CLUSTER.runForJson("customer", "erase", "eu:undone")
                .required("move_id")
                .asText();
        ClusterExtension.waitUntil(
                "the erasure to name the duplicate",
                () -> CLUSTER.runCommand("move", "show", erasureId).stdout().contains("duplicate in us"));
        america.sendRequest("DELETE", "eu:undone/duplicate").requireStatus(204);
        ClusterExtension.waitUntil(
                "the end of the erasure",
                () -> CLUSTER.runCommand("move", "show", erasureId, "--output=json")
                        .stdout()
                        .contains("\"done\""));
        ClusterExtension.waitUntil("the purge of the duplicate", () -> !hasFirstValueInUs());
        europe.moveCustomer("eu:reused", "us-1");
        assertThat(america.getRecord("eu:reused", "key")).isEqualTo("second");
    }

    private void decideAmbiguousErasure() throws IOException {
        new Curl(CLUSTER, "us-1", "app")
                .sendRequest("POST", "us:erased/release")
                .requireStatus(403);
        assertThat(america.sendRequest("POST", "us:erased/release")
                        .requireStatus(412)
                        .body())
                .contains("ambiguous_erasure", "unused id");
        String exported = CLUSTER.runCommand("export", "us:erased", "--include-quarantined", "--region", "us-1")
                .requireSuccess()
                .stdout();
        Path renamed =
                Files.writeString(directory.resolve("renamed.jsonl"), exported.replace("us:erased", "us:renamed"));
        CLUSTER.runForJson("import", renamed.toString(), "--region", "us-1");
        CLUSTER.runForJson("customer", "erase", "us:erased", "--wait");
        assertThat(america.getRecord("us:renamed", "key")).isEqualTo("unclear");
    }

    private void restoreLostCustomer(Path export) throws IOException {
        assertThat(america.sendRequest("POST", "eu:lost/release")
                        .requireStatus(404)
                        .body())
                .contains("quarantined as lost");
        assertThat(CLUSTER.runCommand("customer", "restore", "eu:lost", export.toString(), "--region", "us-1")
                        .stderr())
                .contains("idempotency keys", "--yes");
        CLUSTER.runForJson("customer", "restore", "eu:lost", export.toString(), "--region", "us-1", "--yes");
        america.moveCustomer("eu:lost", "eu-1");
        assertThat(europe.getRecord("eu:lost", "key")).isEqualTo("exported");
    }

    private static boolean hasFirstValueInUs() {
        try {
            return CLUSTER.findMarkers("us").contains(FIRST_VALUE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void createCustomer(Curl curl, String customerId, String value) {
        curl.createCustomer(customerId);
        curl.putRecord(customerId, "key", value);
    }

    private static CommandResult runRecover(String region, Path receipt) {
        return CLUSTER.runCommand(
                "region", "recover", region, "--accept-data-loss", "--receipts=" + receipt, "--output=json");
    }

    /** Requires {@code expectedReasons} in the result of {@code run}, and retires the disks that it lists. */
    private static JsonNode finishRecovery(CommandResult run, String... expectedReasons) throws IOException {
        assertThat(run.exitCode()).as(run.stderr()).isEqualTo(expectedReasons.length == 0 ? 0 : 1);
        JsonNode result = ClusterExtension.MAPPER.readTree(run.stdout());
        assertThat(result.findValues("reasons"))
                .as(run.stderr())
                .map(reasons -> reasons.required(0).asText())
                .containsExactlyInAnyOrder(expectedReasons);
        for (JsonNode disk : result.required("disks_to_retire")) {
            CLUSTER.runForJson(
                    "disk",
                    "retire",
                    disk.required("node").asText(),
                    disk.required("disk_id").asText());
        }
        return result;
    }
}
