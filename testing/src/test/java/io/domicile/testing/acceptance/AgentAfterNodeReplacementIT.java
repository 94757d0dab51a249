package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A backup agent is down while every node of its map is replaced. */
class AgentAfterNodeReplacementIT {
    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension("eu=1");

    private static final String AGENT = "eu-backup-0";
    private static final List<String> REGIONS = List.of("eu-1", "eu-2", "eu-3");

    @Test
    void signsErasureAfterItsRestart() throws IOException {
        new Curl(CLUSTER, "eu-1", "app").createCustomer("eu:ada");
        CLUSTER.runLocal("add-backup", "eu");
        CLUSTER.runForJson("backup", "create", "--region=eu-1");
        CLUSTER.runLocal("kill", AGENT);
        REGIONS.forEach(region -> CLUSTER.runLocal("add-node", region));
        REGIONS.parallelStream().forEach(region -> CLUSTER.runUntilSuccess("node drain " + region + "-0 --wait"));
        REGIONS.forEach(region -> CLUSTER.runUntilSuccess("node remove " + region + "-0"));
        // A removed node still answers while it stops.
        REGIONS.forEach(region -> CLUSTER.runCommand("local", "kill", region + "-0"));

        CLUSTER.runLocal("restart", AGENT);

        assertThat(CLUSTER.runForJson("customer", "erase", "eu:ada", "--wait", "--timeout=90")
                        .toString())
                .contains("\"done\"", AGENT);
    }
}
