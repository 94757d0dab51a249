package io.domicile.server;

import static io.domicile.server.RunningCluster.parseBody;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.protocol.Limits;
import io.domicile.protocol.MapRanges;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.ForcedRebuild;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Scan;
import io.domicile.server.admin.AdminRequest;
import io.domicile.server.json.StrictJson;
import io.domicile.server.pki.CertificateAuthority;
import io.domicile.storage.directory.DataDirectory;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Certificates that must stay refused, whatever happens to a node's disk. */
class RevocationTest extends ClusterFixture {
    private static final String NODE = "eu-3-0";

    @BeforeEach
    void startNodes() throws IOException, InterruptedException {
        nodes.startJurisdictions("eu");
    }

    @Test
    void refusesARecoveryMapWithAnOversizedHostOfARemovedNode() throws IOException, InterruptedException {
        List.of(NODE, "eu-2-0").forEach(nodes::stopNode);
        String removedNode = new String(
                StrictJson.encode(new Topology.Node(99, "eu-99", "x".repeat(254), 1, 2, 3, Topology.NodeState.REMOVED)),
                UTF_8);
        String mapJson = new String(
                        StrictJson.encode(
                                nodes.getTopology().findJurisdiction("eu").orElseThrow()),
                        UTF_8)
                .replaceFirst("\"nodes\"\\s*:\\s*\\[", "$0" + removedNode + ",");

        try (ProtocolConnection admin = new ProtocolConnection(nodes, "eu-admin")) {
            Request.Builder order = Request.newBuilder()
                    .setForceRebuild(ForcedRebuild.newBuilder().setMapJson(mapJson));
            assertThat(admin.sendRequest(order).getFailure().getDetail()).contains("host of node eu-99");
            order.getForceRebuildBuilder()
                    .setMapJson(mapJson.replaceFirst("(\"version\"\\s*:)\\s*\\d+", "$1 " + Long.MAX_VALUE));
            assertThat(admin.sendRequest(order).getFailure().getDetail()).contains("version of a map");
        }
    }

    @Test
    void aNodeThatHasReachedNoPeerRefusesCustomerRequestsOnBothPorts() throws IOException, InterruptedException {
        nodes.openClient("eu-app").asBlocking().createCustomer("eu:1", "eu-1");
        revokeUser("app");
        waitForRefusal("eu-app@eu-1-0");
        List.of(NODE, "eu-1-0", "eu-2-0").forEach(nodes::stopNode);
        Files.move(cluster.getFile("eu-1-0"), cluster.getFile("lost"));
        // An unverified secret would be a second reason for the refusals.
        DataDirectory.formatReplacement(
                cluster.getFile("eu-1-0"), new DataDirectory.Stamp("test", "eu", "eu-1-0", 1), List.of());
        nodes.markSecretVerified("eu-1-0");
        nodes.startNode("eu-1-0");

        assertThat(parseBody(503, nodes.sendRequest("eu-app@eu-1-0", "PUT", "/v1/customers/eu:1/records/k", "v"))
                        .toString())
                .contains("revocations");
        try (ProtocolConnection connection = new ProtocolConnection(nodes, "eu-app")) {
            Request.Builder scan =
                    Request.newBuilder().setScan(Scan.newBuilder().setLimit(1));
            assertThat(connection.sendRequest(scan).getFailure().getDetail()).contains("revocations");
        }

        nodes.startNode("eu-2-0");
        nodes.startNode(NODE);
        waitForRefusal("eu-app@eu-1-0");
    }

    @Test
    void aNodeOnAnEmptyDiskAndOneThatMissedARevocationRefuseCustomerRequests()
            throws IOException, InterruptedException {
        nodes.stopNode(NODE);
        revokeUser("app");
        waitUntilPeersStoreRevocation();
        List.of("eu-1-0", "eu-2-0").forEach(nodes::stopNode);
        Files.move(cluster.getFile("eu-1-0"), cluster.getFile("lost"));
        nodes.startNode("eu-1-0");
        nodes.startNode(NODE);

        // A start returns only after its exchange of maps with the other node.
        for (String node : List.of("eu-1-0", NODE)) {
            nodes.stopNode(node);
            nodes.startNode(node);
            assertThat(parseBody(503, nodes.sendRequest("eu-app@" + node, "PUT", "/v1/customers/eu:1/records/k", "v"))
                            .toString())
                    .contains("revocations");
        }

        nodes.startNode("eu-2-0");
        for (String node : List.of("eu-1-0", NODE)) {
            nodes.pollUntil("eu-monitor@" + node, "/readyz", response -> response.statusCode() == 200);
            waitForRefusal("eu-app@" + node);
        }
    }

    @Test
    void twoNodesWithIntactDisksServeWithoutTheThird() throws IOException, InterruptedException {
        nodes.openClient("eu-app").asBlocking().createCustomer("eu:1", "eu-1");
        List.of(NODE, "eu-1-0", "eu-2-0").forEach(nodes::stopNode);

        nodes.startNode("eu-1-0");
        nodes.startNode(NODE);

        for (String node : List.of("eu-1-0", NODE)) {
            assertThat(nodes.pollUntil("eu-app@" + node, "/v1/customers/eu:1", response -> response.statusCode() != 503)
                            .statusCode())
                    .isEqualTo(200);
        }
    }

    @Test
    void refusesARecoveryMapThatWouldUseUpTheIncarnations() throws IOException {
        List.of(NODE, "eu-2-0").forEach(nodes::stopNode);

        try (ProtocolConnection admin = new ProtocolConnection(nodes, "eu-admin")) {
            assertThat(admin.sendRequest(createMapOrder(Limits.MAX_INCARNATION))
                            .getFailure()
                            .getDetail())
                    .contains("map_json is of incarnation 900");
            assertThat(admin.sendRequest(createMapOrder(50)).hasShardStatus()).isTrue();
            assertThat(admin.sendRequest(createMapOrder(51)).getFailure().getDetail())
                    .contains("map_json is of incarnation 51");
        }
    }

    @Test
    void aNodeOnAnEmptyDiskRefusesTheFirstRequestOfARevokedUser() throws Exception {
        revokeUser("app");
        waitForRefusal("eu-app@eu-1-0");
        waitForRefusal("eu-app@eu-2-0");
        waitUntilPeersStoreRevocation();
        nodes.stopNode(NODE);
        Files.move(cluster.getFile(NODE), cluster.getFile("lost"));
        FutureTask<Integer> firstStatus = new FutureTask<>(() -> {
            while (true) {
                try {
                    return nodes.sendRequest("eu-app@" + NODE, "GET", "/healthz", "")
                            .statusCode();
                } catch (IOException notListening) {
                    Thread.sleep(1);
                }
            }
        });
        Thread.ofPlatform().daemon().start(firstStatus);

        nodes.startNode(NODE);

        assertThat(firstStatus.get()).isEqualTo(403);
    }

    @Test
    void aNodeThatCannotStoreTheMapRefusesARevokedUser() throws IOException, InterruptedException {
        Files.createDirectories(cluster.getFile(NODE).resolve("topology.json.tmp/obstacle"));
        parseBody(200, nodes.sendRequest("eu-app@" + NODE, "GET", "/healthz", ""));

        revokeUser("app");

        waitForRefusal("eu-app@" + NODE);
        assertThat(TopologyHolder.readStoredTopology(cluster.getFile(NODE))).contains(nodes.getTopology());
        waitUntilPeersStoreRevocation();
        nodes.stopNode(NODE);
        nodes.startNode(NODE);
        parseBody(403, nodes.sendRequest("eu-app@" + NODE, "GET", "/healthz", ""));
    }

    @Test
    void revokesAUserWithAnyNameButNotTheNodeOfThatName() throws IOException, InterruptedException {
        for (String name : List.of("eu-1-0", "Alice Smith")) {
            cluster.issueUserCertificate("eu", Role.ADMIN, name, CertificateAuthority.DEFAULT_VALIDITY);

            revokeUser(name);

            waitForRefusal("eu-" + name + "@" + NODE);
        }
        parseBody(200, nodes.sendRequest("eu-1-0@" + NODE, "GET", "/healthz", ""));
    }

    @Test
    void answersAnAdminRequestWhoseCallerIsRevokedDuringItsExecution() throws Exception {
        cluster.issueUserCertificate("eu", Role.ADMIN, "alice", CertificateAuthority.DEFAULT_VALIDITY);
        parseBody(200, nodes.sendRequest("eu-alice", "GET", "/healthz", ""));
        // The request then waits 5 s for a report of this node.
        nodes.stopNode(NODE);
        String body = new String(StrictJson.encode(new AdminRequest.RemoveNode(NODE, false)), UTF_8);
        FutureTask<HttpResponse<String>> response =
                new FutureTask<>(() -> nodes.sendRequest("eu-alice", "POST", "/v1/admin", body));
        Thread.ofPlatform().daemon().start(response);
        while (nodes.readAuditLines("eu-1-0").stream().noneMatch(line -> line.contains("remove_node"))) {
            Thread.sleep(20);
        }

        revokeUser("alice");

        assertThat(parseBody(400, response.get()).toString()).contains(NODE);
        waitForRefusal("eu-alice");
    }

    @Test
    void refusesANodeThatTheMapDoesNotList() throws IOException {
        cluster.issueNodeCertificate("eu-1-1", CertificateAuthority.DEFAULT_VALIDITY);

        assertThatThrownBy(() -> nodes.sendRequest("eu-1-1@" + NODE, "GET", "/v1/status", ""))
                .isInstanceOf(IOException.class);
    }

    private Request.Builder createMapOrder(int incarnation) {
        Topology.Jurisdiction map = new Topology.Jurisdiction(
                "eu",
                nodes.getTopology().jurisdictions().getFirst().regions(),
                MapRanges.getFirstVersion(incarnation),
                List.of());
        return Request.newBuilder()
                .setForceRebuild(ForcedRebuild.newBuilder().setMapJson(new String(StrictJson.encode(map), UTF_8)));
    }

    private void revokeUser(String name) throws IOException, InterruptedException {
        byte[] body = StrictJson.encode(new AdminRequest.RevokeUser(new Topology.User("eu-1", name)));
        parseBody(200, nodes.sendRequest("eu-admin", "POST", "/v1/admin", new String(body, UTF_8)));
    }

    private void waitForRefusal(String target) throws InterruptedException {
        Instant deadline = Instant.now().plus(Duration.ofSeconds(30));
        while (!isRefused(target)) {
            assertThat(Instant.now())
                    .as("the time at which %s is still admitted", target)
                    .isBefore(deadline);
            Thread.sleep(20);
        }
    }

    /** Each node reads the catalog once per second, so {@link #NODE} can learn of a revocation before its peers. */
    private void waitUntilPeersStoreRevocation() throws IOException, InterruptedException {
        Instant deadline = Instant.now().plus(Duration.ofSeconds(30));
        for (String peer : List.of("eu-1-0", "eu-2-0")) {
            while (!Files.readString(cluster.getFile(peer).resolve(TopologyHolder.FILE_NAME))
                    .contains("revoked_users")) {
                assertThat(Instant.now())
                        .as("the time at which %s lacks the revocation", peer)
                        .isBefore(deadline);
                Thread.sleep(20);
            }
        }
    }

    private boolean isRefused(String target) throws InterruptedException {
        try {
            return nodes.sendRequest(target, "GET", "/healthz", "").statusCode() == 403;
        } catch (IOException closedByRevocation) {
            return false;
        }
    }
}
