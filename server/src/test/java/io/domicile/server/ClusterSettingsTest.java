package io.domicile.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.protocol.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Starts whole nodes whose secret or topology file differs from the cluster's. */
class ClusterSettingsTest extends ClusterFixture {
    private static final String NODE = "eu-1-0";
    private static final List<String> EU_NODES = List.of(NODE, "eu-2-0", "eu-3-0");
    private static final String CUSTOMER_PATH = "/v1/customers/eu:ada";

    @Test
    void usedDiskRefusesOtherSecretAndJurisdictionOrderWithoutPeers() throws IOException, InterruptedException {
        nodes.startJurisdictions("eu");
        EU_NODES.forEach(nodes::stopNode);

        setWrongSecret(List.of(NODE));
        assertThatThrownBy(() -> nodes.startNode(NODE)).hasMessageContainingAll("cluster_secret_file", "fingerprint");

        nodes.setSecretFile(NODE, cluster.getFile("cluster.secret"));
        nodes.writeTopologyFile(NODE, createTopology(listMaps().reversed()));
        assertThatThrownBy(() -> nodes.startNode(NODE)).hasMessageContainingAll("[us, eu]", "[eu, us]");

        nodes.writeTopologyFile(NODE, nodes.getTopology());
        startWithRightSecret(EU_NODES);
    }

    @Test
    void emptyDisksWithTheSameWrongSecretStopAndRecoverWithTheRightOne() throws IOException, InterruptedException {
        nodes.startJurisdictions("eu");
        createCustomer();
        EU_NODES.forEach(nodes::stopNode);
        List<String> emptyNodes = EU_NODES.subList(0, 2);
        for (String node : emptyNodes) {
            Files.move(cluster.getFile(node), cluster.getFile(node + "-original"));
        }
        setWrongSecret(emptyNodes);
        List<DomicileServer> servers = List.of(nodes.startNode(NODE), nodes.startNode("eu-2-0"));
        assertRefusesClients("has not verified its cluster secret");

        nodes.startNode("eu-3-0");
        for (DomicileServer server : servers) {
            assertThatThrownBy(server::awaitTermination).hasMessageContainingAll("cluster_secret_file", "eu-3-0");
        }

        Files.move(cluster.getFile("eu-2-0"), cluster.getFile("unused"));
        Files.move(cluster.getFile("eu-2-0-original"), cluster.getFile("eu-2-0"));
        startWithRightSecret(emptyNodes);
        assertCustomerExists();
    }

    @Test
    void storedCustomerIdsRefuteSecretOnWhichAllUpgradedNodesAgree() throws IOException, InterruptedException {
        nodes.startJurisdictions("eu");
        createCustomer();
        stopAndDeleteSettings(EU_NODES);

        setWrongSecret(EU_NODES);
        for (String node : EU_NODES) {
            assertThatThrownBy(() -> nodes.startNode(node))
                    .hasMessageContainingAll("cluster_secret_file", "stored customers")
                    .hasMessageNotContaining("eu:ada");
        }

        startWithRightSecret(EU_NODES);
        assertCustomerExists();
    }

    @Test
    void upgradedJurisdictionWithoutCustomersMustAgreeWithTheOthers() throws IOException, InterruptedException {
        nodes.startJurisdictions("eu", "us");
        stopAndDeleteSettings(EU_NODES);

        setWrongSecret(EU_NODES);
        for (String node : EU_NODES) {
            nodes.startNode(node);
        }
        assertRefusesClients("cluster_secret_file");
        assertThat(nodes.sendRequest("us-app", "GET", "/readyz", "").statusCode())
                .isEqualTo(200);

        EU_NODES.forEach(nodes::stopNode);
        startWithRightSecret(EU_NODES);
        createCustomer();
    }

    @Test
    void statusShowsNoServiceUntilANodeHasVerifiedItsSecret() throws IOException, InterruptedException {
        nodes.startJurisdictions("eu", "us");
        List.of("us-1-0", "us-2-0", "us-3-0").forEach(nodes::stopNode);
        stopAndDeleteSettings(EU_NODES);
        for (String node : EU_NODES) {
            nodes.startNode(node);
        }

        String status = nodes.pollUntil(
                        "eu-admin",
                        "/v1/status",
                        response -> response.statusCode() == 200
                                && !response.body().contains("without a leader")
                                && !response.body().contains("catching_up"))
                .body();

        assertThat(sendCreation()).isEqualTo(503);
        assertThat(status).contains("\"serving\":false", "eu-1-0 waiting_for_peers", "/readyz");
        nodes.startNode("us-1-0");
        nodes.pollUntil("eu-admin", "/v1/status", response -> response.body().contains("\"problems\":[]"));
        createCustomer();
    }

    @Test
    void emptyDiskRefusesClientsWithOtherOrderOfJurisdictionsOrRegions() throws IOException, InterruptedException {
        nodes.startJurisdictions("eu");
        Topology.Jurisdiction reordered =
                new Topology.Jurisdiction("eu", listMaps().getFirst().regions().reversed());

        for (List<Topology.Jurisdiction> maps :
                List.of(listMaps().reversed(), List.of(reordered, listMaps().getLast()))) {
            nodes.stopNode(NODE);
            Files.move(
                    cluster.getFile(NODE),
                    cluster.getFile("before-" + maps.getFirst().name()));
            nodes.writeTopologyFile(NODE, createTopology(maps));

            nodes.startNode(NODE);
            assertRefusesClients("topology_file");
        }
    }

    @Test
    void damagedSettingsFileIsWrittenAgain() throws IOException, InterruptedException {
        nodes.startJurisdictions("eu");
        nodes.stopNode(NODE);
        String contents = Files.readString(getSettingsFile(NODE));
        Files.writeString(getSettingsFile(NODE), contents.replace("\"us\"", "\"ut\""));

        startWithRightSecret(List.of(NODE));
        nodes.stopNode(NODE);

        assertThat(getSettingsFile(NODE)).hasContent(contents);
    }

    private void assertRefusesClients(String expectedReason) throws IOException, InterruptedException {
        assertThatThrownBy(() -> nodes.openClient("eu-app"))
                .hasMessageContaining("has not verified its cluster secret");
        assertThat(nodes.pollUntil(
                                "eu-app", "/readyz", response -> response.body().contains(expectedReason))
                        .statusCode())
                .isEqualTo(503);
        assertThat(nodes.sendRequest("eu-app", "GET", CUSTOMER_PATH, "").statusCode())
                .isEqualTo(503);
        assertThat(sendCreation()).isEqualTo(503);
    }

    private void assertCustomerExists() throws IOException, InterruptedException {
        assertThat(nodes.sendRequest("eu-app", "GET", CUSTOMER_PATH, "").statusCode())
                .isEqualTo(200);
    }

    private void createCustomer() throws IOException, InterruptedException {
        assertThat(sendCreation()).isEqualTo(201);
    }

    private int sendCreation() throws IOException, InterruptedException {
        return nodes.sendRequest("eu-app", "PUT", CUSTOMER_PATH, "{\"home\":\"eu-1\"}")
                .statusCode();
    }

    private void setWrongSecret(List<String> nodeNames) throws IOException {
        Path file = Files.writeString(cluster.getFile("wrong.secret"), "cd".repeat(32));
        nodeNames.forEach(node -> nodes.setSecretFile(node, file));
    }

    private void startWithRightSecret(List<String> nodeNames) throws IOException, InterruptedException {
        for (String node : nodeNames) {
            nodes.setSecretFile(node, cluster.getFile("cluster.secret"));
            nodes.startNode(node);
        }
        for (String node : nodeNames) {
            nodes.pollUntil("eu-app@" + node, "/readyz", response -> response.statusCode() == 200);
        }
    }

    /** The data directories of release 0.3.0 and earlier have no such file. */
    private void stopAndDeleteSettings(List<String> nodeNames) throws IOException {
        for (String node : nodeNames) {
            nodes.stopNode(node);
            Files.deleteIfExists(getSettingsFile(node));
        }
    }

    private Path getSettingsFile(String node) {
        return cluster.getFile(node).resolve("cluster-settings.json");
    }

    private List<Topology.Jurisdiction> listMaps() {
        return nodes.getTopology().jurisdictions();
    }

    private static Topology createTopology(List<Topology.Jurisdiction> maps) {
        return new Topology("test", 1, 1, maps, List.of());
    }
}
