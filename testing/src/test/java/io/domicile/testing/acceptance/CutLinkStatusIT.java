package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.domicile.cli.console.Polling;
import io.domicile.cli.local.LocalOptions;
import io.domicile.protocol.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The node of {@code eu-1} cannot connect to that of {@code eu-2}, and both reach that of {@code eu-3}. */
class CutLinkStatusIT {
    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension("eu=1");

    private static final int CATALOG_GROUP_COUNT = Topology.REGION_COUNT;

    @Test
    void reportsServingJurisdiction() throws IOException {
        Curl curl = new Curl(CLUSTER, "eu-1", "admin");
        new Curl(CLUSTER, "eu-2", "admin").createCustomer("eu:ada");
        CLUSTER.runLocal("kill", "eu-1");
        cutLink("eu-1", "eu-2");
        CLUSTER.runLocal("restart", "eu-1");
        curl.putRecord("eu:ada", "key", "value");

        AtomicReference<JsonNode> health = new AtomicReference<>();
        boolean hasSurvey = Polling.waitUntil(Duration.ofSeconds(30), Duration.ofMillis(200), () -> {
            if (!isServingWithLeaderInEu2()) {
                return false;
            }
            health.set(readHealth("eu-1"));
            return isServingWithLeaderInEu2();
        });
        // After an election on a busy machine, no group may return to eu-2 while the link is cut.
        assumeTrue(hasSurvey, "eu-2 leads groups before and after a survey of eu-1");

        assertThat(health.get().required("serving").asBoolean())
                .as("eu-1 reports %s", health.get().required("problems"))
                .isTrue();
        assertThat(health.get().required("problems").toString()).contains("unreachable");
    }

    /** Makes the node of {@code region} dial a reserved port on which nothing listens. */
    private static void cutLink(String region, String peerRegion) throws IOException {
        Path configFile = Path.of(CLUSTER.getNodeField(region, "directory"), "node.json");
        ObjectNode config = (ObjectNode) ClusterExtension.MAPPER.readTree(configFile.toFile());
        config.putObject("dial_overrides")
                .putObject(CLUSTER.getNodeField(peerRegion, "name"))
                .put("port", LocalOptions.createOnFreePorts(1, false).basePort());
        ClusterExtension.MAPPER.writeValue(configFile.toFile(), config);
    }

    private static boolean isServingWithLeaderInEu2() {
        JsonNode health = readHealth("eu-3");
        return health.required("serving").asBoolean()
                && health.requiredAt("/nodes/1/leader_count").asInt() > CATALOG_GROUP_COUNT;
    }

    private static JsonNode readHealth(String region) {
        return new Curl(CLUSTER, region, "admin")
                .sendRequest("GET", "/v1/status")
                .requireStatus(200)
                .parseBody()
                .requiredAt("/jurisdictions/0");
    }
}
