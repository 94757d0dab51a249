package io.domicile.server;

import static io.domicile.server.RunningCluster.HOST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.client.BlockingClient;
import io.domicile.client.Contents;
import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.client.ScanQuery;
import io.domicile.core.catalog.Catalog;
import io.domicile.core.catalog.MapEdits;
import io.domicile.core.catalog.NodeAddress;
import io.domicile.protocol.Topology;
import io.domicile.server.NodeConfig.AddressOverride;
import io.domicile.server.pki.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Changes the map of whole nodes: adds and removes node eu-1-1, and revokes a user. */
class MembershipTest extends ClusterFixture {
    private static final String NEW_NODE = "eu-1-1";

    private Topology.Node newNode;

    @BeforeEach
    void createNewNode() throws IOException {
        cluster.issueNodeCertificate(NEW_NODE, CertificateAuthority.DEFAULT_VALIDITY);
        AddressOverride address = nodes.reserveAddress(NEW_NODE);
        // A draining node receives no replica, so the balancer leaves the map alone.
        newNode = new Topology.Node(
                1_000_000,
                NEW_NODE,
                HOST,
                address.port(),
                address.borderPort(),
                address.httpPort(),
                Topology.NodeState.DRAINING);
    }

    @Test
    void spreadsTheMapOfANewNodeAtHomeAndAbroadWithoutACatalog() throws IOException, InterruptedException {
        // One region of three has no quorum.
        for (String node : new String[] {"eu-1-0", "us-1-0"}) {
            nodes.formatDirectory(node, node);
            nodes.markSecretVerified(node);
            nodes.startNode(node);
        }
        Topology grown = nodes.getTopology().withJurisdiction(TestCluster.putNode(nodes.getTopology(), newNode));
        nodes.writeTopologyFile(NEW_NODE, grown);

        nodes.startNode(NEW_NODE);

        awaitMapVersion("eu-app@eu-1-0", 1);
        awaitMapVersion("us-app@us-1-0", 1);
        assertThat(TopologyHolder.readStoredTopology(cluster.getFile("us-1-0"))).contains(grown);
        assertThat(nodes.openClient("eu-app").getTopology()).isEqualTo(grown);
    }

    @Test
    void aNewNodeIsNotReadyBeforeItHasTheMapsOfEnoughPeers() throws IOException, InterruptedException {
        nodes.writeTopologyFile(
                NEW_NODE, nodes.getTopology().withJurisdiction(TestCluster.putNode(nodes.getTopology(), newNode)));
        nodes.startNode(NEW_NODE);
        RunningCluster.parseBody(503, nodes.sendRequest("eu-app@" + NEW_NODE, "GET", "/readyz", ""));

        nodes.formatDirectory("eu-2-0", "eu-2-0");
        nodes.markSecretVerified("eu-2-0");
        nodes.startNode("eu-2-0");
        nodes.stopNode(NEW_NODE);
        nodes.startNode(NEW_NODE);
        // That peer has no trusted replica.
        RunningCluster.parseBody(503, nodes.sendRequest("eu-app@" + NEW_NODE, "GET", "/readyz", ""));

        nodes.formatDirectory("eu-3-0", "eu-3-0");
        nodes.startNode("eu-3-0");

        nodes.pollUntil("eu-app@" + NEW_NODE, "/readyz", response -> response.statusCode() == 200);
    }

    @Test
    void aNodeWithAnOutdatedTopologyFileStopsAndThenListensAtItsNewAddress() throws IOException, InterruptedException {
        nodes.startJurisdictions("eu");
        nodes.stopNode("eu-3-0");
        AddressOverride moved = nodes.reserveAddress("eu-3-0");
        NodeAddress address = new NodeAddress("eu-3-0", HOST, moved.port(), moved.borderPort(), moved.httpPort());
        editMap(
                new Catalog(new ClientCatalogStore(nodes.openClient("eu-1-0"))),
                topology -> MapEdits.setAddress(topology, address));

        assertThatThrownBy(nodes.startNode("eu-3-0")::awaitTermination)
                .hasMessageContaining("the map now has this node at " + HOST + " (ports " + moved.port());
        nodes.startNode("eu-3-0");

        nodes.pollUntil("eu-app@eu-3-0", "/readyz", response -> response.statusCode() == 200);
    }

    @Test
    void refusesAndStopsANodeThatTheCatalogRemoves() throws IOException, InterruptedException {
        nodes.startJurisdictions("eu");
        Catalog catalog = new Catalog(new ClientCatalogStore(nodes.openClient("eu-1-0")));
        Topology grown = editMap(catalog, topology -> TestCluster.putNode(topology, newNode));
        nodes.writeTopologyFile(NEW_NODE, grown);
        DomicileServer running = nodes.startNode(NEW_NODE);
        assertThat(nodes.sendRequest(NEW_NODE + "@eu-2-0", "GET", "/healthz", "")
                        .statusCode())
                .isEqualTo(200);

        editMap(catalog, topology -> TestCluster.removeNode(topology, NEW_NODE));

        assertThatThrownBy(running::awaitTermination).hasMessageContaining("eu-1-1 was removed");
        assertThatThrownBy(() -> nodes.startNode(NEW_NODE)).hasMessageContaining("eu-1-1 was removed");
        awaitMapVersion("eu-app@eu-1-0", 2);
        awaitMapVersion("eu-app@eu-2-0", 2);
        assertThatThrownBy(() -> nodes.sendRequest(NEW_NODE + "@eu-2-0", "GET", "/healthz", ""))
                .isInstanceOf(IOException.class);
        assertThatThrownBy(() -> nodes.openClient(NEW_NODE)).hasMessageContaining("eu-1-1 was removed");

        // With an empty disk and its old topology file, the node learns of its removal from a peer.
        Files.move(cluster.getFile(NEW_NODE), cluster.getFile("old-disk"));
        assertThatThrownBy(nodes.startNode(NEW_NODE)::awaitTermination).hasMessageContaining("eu-1-1 was removed");
    }

    @Test
    void refusesARevokedUserOnOpenAndNewConnectionsAndAfterARestart() throws IOException, InterruptedException {
        nodes.startJurisdictions("eu");
        BlockingClient revoked = nodes.openClient("eu-app").asBlocking();
        revoked.createCustomer("eu:1", "eu-1");
        DomicileClient admin = nodes.openClient("eu-admin");
        Catalog catalog = new Catalog(new ClientCatalogStore(nodes.openClient("eu-1-0")));

        editMap(catalog, topology -> MapEdits.revokeUser(topology, new Topology.User("eu-1", "app")));
        editMap(catalog, topology -> MapEdits.revokeUser(topology, new Topology.User("eu-2", "admin")));

        for (String node : List.of("eu-1-0", "eu-2-0", "eu-3-0")) {
            awaitMapVersion("eu-admin@" + node, 2);
            assertThat(RunningCluster.parseBody(403, nodes.sendRequest("eu-app@" + node, "GET", "/healthz", ""))
                            .get("detail")
                            .asText())
                    .contains("app of region eu-1 was revoked");
        }
        assertThatThrownBy(() -> revoked.put("eu:1", "key", Contents.ofUtf8("value")))
                .isInstanceOf(DomicileException.class);
        assertThat(admin.asBlocking().scan("eu:1", ScanQuery.ofPrefix("")).records())
                .isEmpty();
        nodes.stopNode("eu-1-0");
        nodes.startNode("eu-1-0");
        assertThatThrownBy(() -> nodes.openClient("eu-app")).hasMessageContaining("app of region eu-1 was revoked");
    }

    private Topology editMap(Catalog catalog, Function<Topology, Topology.Jurisdiction> edit) {
        return catalog.updateMap(nodes.getTopology(), "eu", edit).join();
    }

    private void awaitMapVersion(String target, int version) throws IOException, InterruptedException {
        nodes.pollUntil(
                target,
                "/metrics",
                response -> response.body().contains("domicile_map_version{map=\"eu\"} " + version + ".0"));
    }
}
