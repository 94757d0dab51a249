package io.domicile.server;

import static io.domicile.server.RunningCluster.parseBody;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.server.admin.AdminRequest;
import io.domicile.server.json.StrictJson;
import io.domicile.server.pki.CertificateAuthority;
import java.io.IOException;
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
    void aNodeOnAnEmptyDiskRefusesTheFirstRequestOfARevokedUser() throws Exception {
        revokeUser("app");
        waitForRefusal("eu-app@eu-1-0");
        waitForRefusal("eu-app@eu-2-0");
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
    void refusesANodeThatTheMapDoesNotList() throws IOException {
        cluster.issueNodeCertificate("eu-1-1", CertificateAuthority.DEFAULT_VALIDITY);

        assertThatThrownBy(() -> nodes.sendRequest("eu-1-1@" + NODE, "GET", "/v1/status", ""))
                .isInstanceOf(IOException.class);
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

    private boolean isRefused(String target) throws InterruptedException {
        try {
            return nodes.sendRequest(target, "GET", "/healthz", "").statusCode() == 403;
        } catch (IOException closedByRevocation) {
            return false;
        }
    }
}
