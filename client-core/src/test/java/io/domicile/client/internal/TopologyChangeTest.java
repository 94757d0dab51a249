package io.domicile.client.internal;

import static io.domicile.client.internal.ScriptedCluster.createRead;
import static io.domicile.client.internal.ScriptedCluster.createRequest;
import static io.domicile.client.internal.ScriptedCluster.createTopology;
import static io.domicile.client.internal.ScriptedCluster.createWrite;
import static io.domicile.client.internal.ScriptedCluster.redirect;
import static io.domicile.client.internal.ScriptedCluster.serve;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.domicile.client.internal.ScriptedCluster.Attempt;
import io.domicile.client.internal.ScriptedCluster.NodeState;
import io.domicile.client.internal.ScriptedCluster.RecordedCall;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Json;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.Empty;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Redirect;
import io.domicile.protocol.wire.Response;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TopologyChangeTest {
    private final ScriptedCluster cluster = new ScriptedCluster(ClientSettings.DEFAULT, createTopology(1, 6, 0, 1, 2));

    @Test
    void followsTheLeaderToTheSecondReplicaOfARegion() {
        simulateNodes(createTopology(1, 6, 0, 1, 2, 3), 3);
        cluster.core.updateTopology(createTopology(2, 6, 0, 1, 2, 3));

        assertThat(cluster.runCall(createWrite(1)).getAttemptCount()).isEqualTo(2);
        assertThat(cluster.runCall(createWrite(1)).getAttemptCount()).isEqualTo(1);
        assertThat(cluster.listRequestAttempts()).extracting(Attempt::nodeId).containsExactly(0, 3, 3);
    }

    @Test
    void fetchesANewerMapOnceAndServesWithoutDelayWhenTheLeaderIsANewNode() {
        simulateNodes(createTopology(2, 9, 0, 1, 2, 6), 6);

        List<RecordedCall> calls = IntStream.range(0, 100)
                .mapToObj(customer -> cluster.submitCall(createWrite(customer)))
                .toList();
        cluster.deliverEvents();

        assertThat(calls).allMatch(RecordedCall::hasSucceeded);
        assertThat(cluster.topologyFetches).hasSize(1);
        assertThat(cluster.connectedNodeIds).contains(6);
    }

    @Test
    void findsAPartitionThatLeftAllKnownNodesAndClosesTheOldLinks() {
        cluster.runCall(createWrite(1));
        simulateNodes(createTopology(7, 9, 6, 7, 8), 6);

        RecordedCall call = cluster.runCall(createWrite(1));
        cluster.advanceMillis(10);
        assertThat(call.hasSucceeded()).isTrue();

        cluster.advanceMillis(5_100);
        assertThat(cluster.connectedNodeIds).containsExactly(6, 7, 8);
    }

    @Test
    void skipsANodeThatHasNotSeenTheMapYet() {
        cluster.script = attempt -> attempt.nodeId() == 0 ? reportNotHosted(0) : serve(attempt, 0);

        assertThat(cluster.runCall(createWrite(1)).hasSucceeded()).isTrue();
        assertThat(cluster.topologyFetches).isEmpty();
    }

    @Test
    void asksOtherNodesWhenEveryKnownReplicaIsDown() {
        Arrays.fill(cluster.nodeStates, 0, 3, NodeState.REFUSING);
        Arrays.fill(cluster.nodeStates, 3, 5, NodeState.SILENT);
        simulateNodes(createTopology(7, 9, 6, 7, 8), 6);

        RecordedCall call = cluster.runCall(createWrite(1));
        cluster.advanceMillis(900);

        assertThat(call.hasSucceeded()).isTrue();
    }

    @Test
    void failsFastAndSearchesRarelyWhenNoNodeHasANewerMap() {
        Arrays.fill(cluster.nodeStates, 0, 3, NodeState.REFUSING);
        simulateNodes(createTopology(1, 6, 0, 1, 2), 0);

        for (int index = 0; index < 25; index++) {
            RecordedCall call = cluster.runCall(createWrite(1));
            cluster.advanceMillis(400);
            assertThat(call.getFailureCode()).isEqualTo(FailureCode.FAILURE_CODE_UNAVAILABLE);
        }
        assertThat(cluster.topologyFetches).hasSizeBetween(3, 9);
    }

    @Test
    void refreshesTheMapWhileIdle() {
        simulateNodes(createTopology(7, 9, 6, 7, 8), 6);
        cluster.advanceMillis(4_000);
        Arrays.fill(cluster.nodeStates, 0, 6, NodeState.REFUSING);

        assertThat(cluster.runCall(createWrite(1)).hasSucceeded()).isTrue();
    }

    @Test
    void ignoresAnOlderMapAndRefusesAnotherClusterOrMalformedJson() {
        cluster.core.updateTopology(createTopology(0, 6, 3, 4, 5));
        cluster.runCall(createRead(1));
        assertThat(cluster.connectedNodeIds).containsExactly(0);

        Topology other =
                new Topology("other", 1, 1, createTopology(9, 6, 3, 4, 5).jurisdictions(), List.of());
        assertThatIllegalArgumentException()
                .isThrownBy(() -> cluster.core.updateTopology(other))
                .withMessageContaining("cluster_id");

        cluster.topologyScript = attempt -> Response.newBuilder().setTopologyJson("{");
        cluster.script = attempt -> reportNotHosted(2);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> cluster.runCall(createRead(1)))
                .withMessageContaining("topology_json");
    }

    @Test
    void namesItsRegionOnlyInTheDataRequestsOfCustomers() {
        cluster.core.updateTopology(createTopology(2, 6, 3, 4, 5));

        cluster.runCall(createRead(1));
        cluster.runCall(createRequest(1).setLocate(Empty.getDefaultInstance()));
        cluster.runCall(createRead(Digest.MAX.low()).setDigestHigh(Digest.MAX.high()));

        assertThat(cluster.listRequestAttempts()).extracting(Attempt::nodeId).containsExactly(3, 3, 0);
        assertThat(cluster.listRequestAttempts())
                .extracting(attempt -> attempt.request().hasClientRegion())
                .containsExactly(true, false, false);
    }

    /** Makes all nodes answer as if they had {@code topology}. */
    private void simulateNodes(Topology topology, int leaderNodeId) {
        long version = topology.jurisdictions().get(0).version();
        String json = Json.createMapper().valueToTree(topology).toString();
        cluster.topologyScript = attempt -> Response.newBuilder()
                .setTopologyJson(version >= attempt.request().getGetTopology().getMinVersion() ? json : "");
        cluster.script = attempt -> {
            if (!topology.listPartitions(attempt.nodeId()).contains(0)) {
                return reportNotHosted(version);
            }
            if (attempt.isProbe()
                    || attempt.nodeId() == leaderNodeId
                    || attempt.request().getRelay()) {
                return serve(attempt, 0);
            }
            Response.Builder response = redirect(0, leaderNodeId);
            response.getRedirectBuilder().setTopologyVersion(version);
            return response;
        };
    }

    private static Response.Builder reportNotHosted(long version) {
        return Response.newBuilder()
                .setRedirect(Redirect.newBuilder().setNotHosted(true).setTopologyVersion(version));
    }
}
