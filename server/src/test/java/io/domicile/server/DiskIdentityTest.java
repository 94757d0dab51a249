package io.domicile.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.client.BlockingClient;
import io.domicile.protocol.wire.Holder;
import io.domicile.storage.directory.DataDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
                .hasMessageContaining("start the node with an empty one");

        Files.move(dataDirectory, cluster.getFile("retired"));
        nodes.startNode(NODE);
        nodes.pollUntil("eu-app@" + NODE, "/readyz", response -> response.statusCode() == 200);
        assertThat(DataDirectory.readDiskId(dataDirectory).orElseThrow()).isNotEqualTo(diskId);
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
