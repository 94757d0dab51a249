package io.domicile.server;

import static io.domicile.server.RunningCluster.parseBody;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.FeatureState;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.ConnectionKind;
import io.domicile.protocol.wire.Hello;
import io.domicile.server.admin.AdminRequest;
import io.domicile.server.admin.ClusterStatus;
import io.domicile.server.json.StrictJson;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the nodes check themselves in a rollout of features, whatever the command line has checked. They start at level 0. */
class FeatureLevelTest extends ClusterFixture {
    private static final String NODE = "eu-3-0";
    private static final FeatureSet LEVEL_1 = new FeatureSet(1, List.of());

    @Test
    void activatesOnlyWhatEveryNodeAndJurisdictionHasRequired() throws IOException, InterruptedException {
        nodes.startJurisdictions("eu", "us");
        assertThat(parseBody(400, raiseFeatures("eu", new FeatureSet(99, List.of()), false))
                        .toString())
                .contains("runs without feature level 99");
        nodes.stopNode(NODE);
        assertThat(parseBody(400, raiseFeatures("eu", LEVEL_1, false)).toString())
                .contains(NODE + " did not answer");
        nodes.startNode(NODE);
        waitUntilHealthy();

        parseBody(200, raiseFeatures("eu", LEVEL_1, false));
        assertThat(parseBody(503, raiseFeatures("eu", LEVEL_1, true)).toString())
                .contains("does not require");
        assertThat(readFeatures("us-1-0"))
                .as("a jurisdiction whose operator has done nothing")
                .isEqualTo(FeatureState.NONE);
        parseBody(200, raiseFeatures("us", LEVEL_1, false));
        parseBody(200, raiseFeatures("eu", LEVEL_1, true));

        assertThat(sendHello("eu-2-0", nodes.createHello(ConnectionKind.CONNECTION_KIND_PEER)))
                .contains("has not stored feature level 1");
        assertThat(sendHello("us-1-0", nodes.createHello(ConnectionKind.CONNECTION_KIND_BORDER)))
                .isEmpty();
        nodes.stopNode(NODE);
        Files.move(cluster.getFile(NODE), cluster.getFile("lost"));
        nodes.startNode(NODE);
        waitUntilHealthy();
        assertThat(parseBody(200, nodes.sendRequest("eu-operator", "GET", "/v1/status", ""))
                        .findValuesAsText("supported_level"))
                .containsExactly("3", "3", "3");
        assertThat(readFeatures(NODE).required())
                .as("on an empty disk with the first topology file")
                .isEqualTo(LEVEL_1);
    }

    @Test
    void stopsAtTheUnsupportedLevelOfAPeerButNotOfAForeignNode() throws IOException, InterruptedException {
        nodes.startJurisdictions("eu");
        nodes.stopNode("eu-1-0");
        DomicileServer server = nodes.startNode("eu-1-0");
        FeatureSet later = new FeatureSet(99, List.of());

        assertThat(sendHello("us-1-0", createHello(ConnectionKind.CONNECTION_KIND_BORDER, later)))
                .isEmpty();
        waitUntilHealthy();
        assertThat(sendHello("eu-2-0", createHello(ConnectionKind.CONNECTION_KIND_PEER, later)))
                .contains("feature level 99");

        assertThatThrownBy(server::awaitTermination).hasMessageContaining("the cluster requires feature level 99");
    }

    @Test
    void readsAnswersWithLaterFieldsExceptInMaps() throws IOException {
        String status =
                "{\"cluster_id\":\"c\",\"later\":{\"list\":[1]},\"jurisdictions\":[],\"moves\":[],\"disks_to_retire\":[]}";
        String topology = new String(StrictJson.encode(nodes.getTopology()), UTF_8);

        assertThat(StrictJson.parseAnswer(status.getBytes(UTF_8), ClusterStatus.class)
                        .clusterId())
                .isEqualTo("c");
        assertThat(StrictJson.parseAnswer(topology.getBytes(UTF_8), Topology.class))
                .isEqualTo(nodes.getTopology());
        assertThatThrownBy(() -> StrictJson.parseAnswer(
                        topology.replace("\"version\"", "\"later\":1,\"version\"")
                                .getBytes(UTF_8),
                        Topology.class))
                .hasMessageContaining("unknown");
    }

    private Hello.Builder createHello(ConnectionKind kind, FeatureSet active) throws IOException {
        return nodes.createHello(kind)
                .setFeatures(FeatureState.createActive(active).encode(active));
    }

    /** Returns the refusal of node eu-1-0, or the empty string. */
    private String sendHello(String sender, Hello.Builder hello) throws IOException {
        NodeConfig.AddressOverride address = nodes.getAddress("eu-1-0");
        int port = hello.getKind() == ConnectionKind.CONNECTION_KIND_BORDER ? address.borderPort() : address.port();
        return ProtocolConnection.sendHello(nodes.createSslContext(sender, "eu"), port, hello.build())
                .getRefusal();
    }

    private HttpResponse<String> raiseFeatures(String jurisdiction, FeatureSet features, boolean activates)
            throws IOException, InterruptedException {
        byte[] body = StrictJson.encode(new AdminRequest.RaiseFeatures(features, activates));
        return nodes.sendRequest(jurisdiction + "-operator", "POST", "/v1/admin", new String(body, UTF_8));
    }

    private FeatureState readFeatures(String node) throws IOException {
        return TopologyHolder.readStoredTopology(cluster.getFile(node))
                .orElseThrow()
                .findJurisdiction(node.substring(0, 2))
                .orElseThrow()
                .features();
    }

    private void waitUntilHealthy() throws IOException, InterruptedException {
        nodes.pollUntil("eu-admin", "/v1/status", response -> response.body().contains("\"problems\":[]"));
    }
}
