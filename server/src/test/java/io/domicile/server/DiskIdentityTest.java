package io.domicile.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.domicile.client.BlockingClient;
import io.domicile.core.catalog.Catalog;
import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.ShardStatus;
import io.domicile.server.admin.AdminRequest;
import io.domicile.server.json.StrictJson;
import io.domicile.storage.directory.DataDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Starts whole nodes on disks that their jurisdiction has given up. */
class DiskIdentityTest extends ClusterFixture {
    private static final String NODE = "eu-3-0";
    private static final int NODE_ID = 2;

    @Test
    void nodeOnRetiredDiskStopsWithReasonAndRunsOnEmptyOne() throws IOException, InterruptedException {
        nodes.startJurisdictions("eu");
        Path dataDirectory = cluster.getFile(NODE);
        long diskId = DataDirectory.readDiskId(dataDirectory).orElseThrow();
        nodes.stopNode(NODE);
        retireDisk(diskId);

        assertThatThrownBy(nodes.startNode(NODE)::awaitTermination)
                .hasMessageContaining("disk %016x of node eu-3-0 was retired", diskId)
                .hasMessageContaining("Start the node with an empty data directory");

        Files.move(dataDirectory, cluster.getFile("retired"));
        nodes.startNode(NODE);
        nodes.pollUntil("eu-app@" + NODE, "/readyz", response -> response.statusCode() == 200);
        assertThat(DataDirectory.readDiskId(dataDirectory).orElseThrow()).isNotEqualTo(diskId);
    }

    @Test
    void nodesCompleteRetirementThatOnlyTheCatalogRecords() throws IOException, InterruptedException {
        nodes.startJurisdictions("eu");
        long diskId = DataDirectory.readDiskId(cluster.getFile(NODE)).orElseThrow();
        String request = new String(StrictJson.encode(new AdminRequest.RetireDisk(NODE, diskId)), UTF_8);
        assertThat(nodes.sendRequest("eu-app", "POST", "/v1/admin", request).statusCode())
                .isEqualTo(403);
        assertThat(nodes.sendRequest("eu-app", "GET", "/v1/status", "").statusCode())
                .isEqualTo(403);
        assertThat(nodes.sendRequest("eu-admin", "POST", "/v1/admin", request).body())
                .contains("the disk is not destroyed");
        replaceDisk();
        recordAttestation(diskId);

        waitForRetirement();
    }

    @Test
    void retirementThatEarlierReleaseRecordedAndRefusedHasNoEffect() throws IOException, InterruptedException {
        nodes.startJurisdictions("eu");
        long healthyDiskId = DataDirectory.readDiskId(cluster.getFile("eu-2-0")).orElseThrow();
        long destroyedDiskId = DataDirectory.readDiskId(cluster.getFile(NODE)).orElseThrow();
        replaceDisk();

        addToHistory("refused", Map.of("node", "eu-2-0", "disk_id", "%016x".formatted(healthyDiskId)));
        // Retirements are resumed in the order of the nodes' names, so this one ends last.
        recordAttestation(destroyedDiskId);
        waitForRetirement();

        assertThat(nodes.openClient("eu-admin").asBlocking().retireDisk(NODE_ID, destroyedDiskId))
                .flatMap(report -> report.status().stream().toList())
                .flatMap(ShardStatus::getHoldersList)
                .filteredOn(Holder::getRetired)
                .map(Holder::getDiskId)
                .containsOnly(destroyedDiskId);
    }

    /** A node can resume between the check that it is unreachable and the record of the attestation. */
    @Test
    void recordedRetirementTakesEffectWhileTheNodeRuns() throws IOException, InterruptedException {
        nodes.startJurisdictions("eu");
        long diskId = DataDirectory.readDiskId(cluster.getFile(NODE)).orElseThrow();
        nodes.stopNode(NODE);
        DomicileServer resumed = nodes.startNode(NODE);
        nodes.pollUntil("eu-app@" + NODE, "/readyz", response -> response.statusCode() == 200);

        recordAttestation(diskId);

        assertThatThrownBy(resumed::awaitTermination)
                .hasMessageContaining("disk %016x of node eu-3-0 was retired", diskId);
    }

    private void replaceDisk() throws IOException, InterruptedException {
        nodes.stopNode(NODE);
        Files.move(cluster.getFile(NODE), cluster.getFile("destroyed"));
        nodes.startNode(NODE);
        nodes.pollUntil("eu-admin", "/v1/status", response -> response.body().contains("\"replaced\""));
    }

    private void waitForRetirement() throws IOException, InterruptedException {
        nodes.pollUntil("eu-admin", "/v1/status", response -> response.body().contains("\"disks_to_retire\":[]"));
    }

    private void recordAttestation(long diskId) {
        addToHistory("interrupted", Map.of("node", NODE, "disk_id", "%016x".formatted(diskId), "final", true));
    }

    private void addToHistory(String name, Map<String, Object> details) {
        AdminRequest.History.Entry entry =
                new AdminRequest.History.Entry("eu", "retire_disk", Instant.EPOCH.toString(), "alice", details);

        new Catalog(new ClientCatalogStore(nodes.openClient("eu-1-0")))
                .addToHistory(name, ByteString.copyFrom(StrictJson.encode(entry)))
                .join();
    }

    private void retireDisk(long diskId) throws InterruptedException {
        BlockingClient admin = nodes.openClient("eu-admin").asBlocking();
        while (admin.retireDisk(NODE_ID, diskId).stream()
                .flatMap(report -> report.status().stream())
                .flatMap(status -> status.getHoldersList().stream())
                .noneMatch(Holder::getRetired)) {
            Thread.sleep(20);
        }
    }
}
