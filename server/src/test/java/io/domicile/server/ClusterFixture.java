package io.domicile.server;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test the files of a new cluster, and stops the nodes that the test starts. */
@Timeout(120)
abstract class ClusterFixture {
    TestCluster cluster;
    RunningCluster nodes;

    @BeforeEach
    void createCluster(@TempDir Path directory) throws IOException {
        cluster = new TestCluster(directory);
        nodes = new RunningCluster(cluster);
    }

    @AfterEach
    void stopCluster() throws IOException, InterruptedException {
        nodes.stopAll();
    }
}
