package io.domicile.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.TopologyQuery;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FormerRegionNamesTest extends ClusterFixture {
    @Test
    void sendsFormerNamesOnBothPorts() throws IOException, InterruptedException {
        List<Topology.Region> regions =
                new ArrayList<>(nodes.getTopology().jurisdictions().getLast().regions());
        regions.set(0, new Topology.Region("us-1", regions.getFirst().nodes(), List.of("us-old")));
        Topology topology =
                nodes.getTopology().withJurisdiction(new Topology.Jurisdiction("us", regions, 1, List.of()));
        for (Topology.Node node : topology.listNodes()) {
            nodes.writeTopologyFile(node.name(), topology);
        }
        nodes.startJurisdictions("eu");

        try (ProtocolConnection connection = new ProtocolConnection(nodes, "eu-app")) {
            Request.Builder query = Request.newBuilder().setGetTopology(TopologyQuery.getDefaultInstance());
            assertThat(List.of(
                            connection.getWelcome().getTopologyJson(),
                            connection.sendRequest(query).getTopologyJson()))
                    .allSatisfy(json -> assertThat(json).contains("us-old"));
        }
        assertThat(nodes.openClient("eu-app").getTopology()).isEqualTo(topology);

        for (String body : List.of("{\"action\":\"ReadMap\"}", "{\"action\":\"InspectNode\",\"node\":\"eu-1-0\"}")) {
            assertThat(nodes.sendRequest("eu-admin", "POST", "/v1/admin", body).body())
                    .contains("us-old");
        }
    }
}
