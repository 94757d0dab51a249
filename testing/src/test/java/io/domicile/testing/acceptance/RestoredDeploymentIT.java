package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import com.fasterxml.jackson.databind.JsonNode;
import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.testing.harness.DataFiles;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** What {@code region recover} needs from its operator when it runs on copies. */
class RestoredDeploymentIT {
    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension();

    private static final List<String> REGIONS =
            List.of("eu-1", "eu-2", "eu-3", "us-1", "us-2", "us-3", "br-1", "br-2", "br-3");

    @TempDir
    private Path backupDirectory;

    @Test
    void recoversAllJurisdictionsToBeforeRecoveryAndErasure()
            throws IOException, InterruptedException, ExecutionException {
        Curl europe = new Curl(CLUSTER, "eu-1", "admin");
        for (String customerId : List.of("eu:kept", "eu:erased")) {
            europe.createCustomer(customerId);
            europe.putRecord(customerId, "key", "old");
        }
        Path topologyFile = CLUSTER.getDirectory().resolve(ClusterDirectory.TOPOLOGY_FILE);
        byte[] firstTopology = Files.readAllBytes(topologyFile);
        CLUSTER.killAndBackUp(backupDirectory.resolve("first"), REGIONS);
        CLUSTER.restoreAndStart(backupDirectory.resolve("first"), REGIONS.subList(0, 2));
        REGIONS.subList(2, REGIONS.size()).forEach(region -> CLUSTER.runLocal("restart", region));
        Path receipt = recoverFromTwoCopiesAndErase("eu:erased");
        europe.putRecord("eu:kept", "key", "discarded");
        CLUSTER.killAndBackUp(backupDirectory.resolve("discarded"), REGIONS);
        Files.write(topologyFile, firstTopology);
        CLUSTER.restoreAndStart(backupDirectory.resolve("first"), REGIONS);

        assertThat(CLUSTER.runCommand("region", "recover", "eu-1", "--accept-data-loss")
                        .stderr())
                .contains("nothing was changed", "--highest-recovery N", "--accept-lost-erasures");
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            List<Future<JsonNode>> runs = List.of(
                    executor.submit(() -> recoverWithQuarantine("eu-1", "--receipts=" + receipt)),
                    executor.submit(() -> recoverWithAttestation("us-1", "--receipts=" + receipt)),
                    executor.submit(() -> recoverWithAttestation("br-1", "--accept-lost-erasures")));
            for (Future<JsonNode> run : runs) {
                assertThat(run.get().required("incarnation").asInt()).isGreaterThan(3);
            }
        }

        // The erasure followed a lost recovery, after which its id could have belonged to another customer.
        assertThat(europe.sendRequest("GET", "eu:erased/records/key").body()).contains("ambiguous_erasure");
        assertThat(europe.sendRequest("GET", "eu:erased/records/key").getField("code"))
                .isEqualTo("records_damaged");
        europe.sendRequest("POST", "eu:erased/release").requireStatus(412);
        CLUSTER.runForJson("customer", "erase", "eu:erased");
        assertThat(europe.sendRequest("GET", "eu:erased/records/key").getField("code"))
                .isEqualTo("customer_not_found");
        assertThat(CLUSTER.readAuditLog("eu-2")).contains("\"highest_recovery\":3,\"accepts_lost_erasures\":false");
        assertThat(CLUSTER.readAuditLog("br-2")).contains("\"highest_recovery\":3,\"accepts_lost_erasures\":true");
        requireOnlyDiscardedDiskStops();
        assertThat(europe.getRecord("eu:kept", "key")).isEqualTo("old");
    }

    /** Returns the file of the receipt. */
    private Path recoverFromTwoCopiesAndErase(String customerId) throws IOException {
        JsonNode disks = CLUSTER.runForJson("region", "recover", "eu-3", "--accept-data-loss")
                .required("disks_to_retire");
        assertThat(disks.findValuesAsText("node")).containsExactly("eu-1-0", "eu-2-0");
        String moveId = CLUSTER.runForJson("customer", "erase", customerId)
                .required("move_id")
                .asText();
        for (JsonNode disk : disks) {
            String nodeName = disk.required("node").asText();
            ClusterExtension.waitUntil(
                    "the wait for the original of " + nodeName,
                    () -> CLUSTER.runCommand("move", "show", moveId).stdout().contains(nodeName + " disk"));
            CLUSTER.runForJson(
                    "disk", "retire", nodeName, disk.required("disk_id").asText());
        }
        return Files.writeString(
                backupDirectory.resolve("receipt.json"),
                CLUSTER.runForJson("customer", "erase", customerId, "--wait").toString());
    }

    private void requireOnlyDiscardedDiskStops() throws IOException {
        CLUSTER.runLocal("kill", "eu-3");
        DataFiles.replaceDirectory(backupDirectory.resolve("discarded", "eu-3"), getDataDirectory("eu-3"));
        CLUSTER.runCommand("local", "restart", "eu-3");
        File log = new File(CLUSTER.getNodeField("eu-3", "directory"), "server.log");
        ClusterExtension.waitUntil(
                "the rejection of the discarded disk", () -> contentOf(log).contains("keep this one until 'status'"));
        assertThat(CLUSTER.readStatus().required("nodes"))
                .filteredOn(node -> !node.required("region").asText().equals("eu-3"))
                .allMatch(node -> node.required("state").asText().equals("running"));
    }

    private static JsonNode recoverWithQuarantine(String region, String erasureOption) throws IOException {
        CommandResult result = CLUSTER.runCommand(
                "region",
                "recover",
                region,
                "--accept-data-loss",
                "--highest-recovery=3",
                erasureOption,
                "--output=json");
        assertThat(result.stderr()).contains("serves, and has 1 quarantined customers");
        return ClusterExtension.MAPPER.readTree(result.stdout());
    }

    private static JsonNode recoverWithAttestation(String region, String erasureOption) throws IOException {
        return CLUSTER.runForJson(
                "region",
                "recover",
                region,
                "--accept-data-loss",
                "--highest-recovery=3",
                "--accept-lost-moves",
                erasureOption);
    }

    private static Path getDataDirectory(String region) {
        return Path.of(CLUSTER.getNodeField(region, "data_directory"));
    }
}
