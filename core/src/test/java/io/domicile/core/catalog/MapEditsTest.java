package io.domicile.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.domicile.protocol.MapRanges;
import io.domicile.protocol.Topology;
import io.domicile.protocol.Topology.Jurisdiction;
import io.domicile.protocol.Topology.Node;
import io.domicile.protocol.Topology.NodeState;
import io.domicile.protocol.Topology.Region;
import io.domicile.protocol.wire.NodeReport;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MapEditsTest {
    private final ModelCluster cluster = new ModelCluster(2, 1, 7, 1);

    @Test
    void addedNodeGetsIdOfItsJurisdictionAndNoReplica() {
        Node node = cluster.addNode(0);
        Topology abroad =
                cluster.topology.withJurisdiction(MapEdits.addNode(cluster.topology, "us-0", createAddress("us-new")));

        assertThat(node.id()).isEqualTo(1_000_000);
        assertThat(cluster.addNode(1).id()).isEqualTo(1_000_001);
        assertThat(abroad.findLocation(2_000_000)).isPresent();
        assertThat(cluster.countReplicas(node)).isZero();
    }

    @Test
    void allocatesDisjointNodeIdsInIncarnationsThatLostEachOthersMaps() {
        List<Integer> nodeIds = new ArrayList<>();
        Jurisdiction map = cluster.getMap();
        for (int incarnation = 0; incarnation < 2; incarnation++) {
            Topology topology = cluster.topology.withJurisdiction(new Jurisdiction(
                    map.name(), map.regions(), MapRanges.getFirstVersion(incarnation), map.replicas()));
            for (int index = 0; index < 1_002; index++) {
                String name = "eu-new-" + index;
                topology = topology.withJurisdiction(
                        MapEdits.addNode(topology, "eu-0", new NodeAddress(name, name + ".example", 1, 2, 3)));
                nodeIds.add(MapEdits.requireNode(topology, name).id());
            }
        }

        assertThat(nodeIds).doesNotHaveDuplicates();
    }

    @Test
    void repeatedEditChangesNothing() {
        NodeAddress address = cluster.createAddress();
        for (int attempt = 0; attempt < 2; attempt++) {
            cluster.editMap(topology -> MapEdits.addNode(topology, "eu-0", address));
            cluster.editMap(topology -> MapEdits.drainNode(topology, "eu-1-0"));
        }

        assertThat(cluster.getMap().version()).isEqualTo(2);
    }

    @Test
    void concurrentEditFailsInsteadOfOverwriting() {
        assertRefused(
                stale -> {
                    cluster.addNode(0);
                    return MapEdits.drainNode(stale, "eu-1-0");
                },
                "a condition failed");
    }

    @ParameterizedTest
    @CsvSource({
        "eu-9, new, new.example, 1, no region named 'eu-9'",
        "eu-0, us-0-0, new.example, 1, never reused",
        "eu-0, new, new.example, 1, could also be chosen outside jurisdiction eu",
        "eu-0, us-0-9, new.example, 1, could also be chosen outside jurisdiction eu",
        "eu-0, eu-1, new.example, 1, is used twice",
        "eu-0, eu-New, new.example, 1, lowercase letters",
        "eu-0, eu-new, eu-0-0.example, 1, already uses one of the ports",
        "eu-0, eu-new, new.example, 2, three different ports",
        "us-0, us-new, new.example, 1, cannot change jurisdiction us"
    })
    void refusesIllegalNode(String region, String name, String host, int port, String expectedMessage) {
        assertRefused(
                topology -> MapEdits.addNode(topology, region, new NodeAddress(name, host, port, 2, 3)),
                expectedMessage);
    }

    @Test
    void removesLiveNodeOnlyOnceDrained() {
        ClusterView view = cluster.observeNodes();
        assertRefused(topology -> MapEdits.removeNode(topology, "eu-1-0", view, true), "drain it first");

        cluster.editMap(topology -> MapEdits.drainNode(topology, "eu-1-0"));
        cluster.runUntilStable();
        cluster.editMap(topology -> MapEdits.removeNode(topology, "eu-1-0", view, false));
        cluster.runSeconds(2);

        Node removed = cluster.getNode("eu-1-0");
        assertThat(removed.state()).isEqualTo(NodeState.REMOVED);
        assertThat(cluster.catalog.readReports().join())
                .extracting(NodeReport::getNodeId)
                .doesNotContain(removed.id());
        assertRefused(topology -> MapEdits.resumeNode(topology, "eu-1-0"), "has been removed");
        assertRefused(topology -> MapEdits.removeNode(topology, "eu-1-1", view, true), "last node of region eu-1");
    }

    @Test
    void removesDeadNodeOnlyWithFlag() {
        stopNodes("eu-1-0");
        ClusterView view = cluster.observeNodes();
        assertRefused(topology -> MapEdits.removeNode(topology, "eu-1-0", view, false), "remove it as dead");

        cluster.editMap(topology -> MapEdits.removeNode(topology, "eu-1-0", view, true));
        cluster.runUntilStable();

        assertThat(cluster.countReplicas(cluster.getNode("eu-1-0"))).isZero();
    }

    @Test
    void refusesRemovalThatWouldLoseQuorum() {
        stopNodes("eu-1-0", "eu-2-0");
        ClusterView view = cluster.observeNodes();

        assertRefused(topology -> MapEdits.removeNode(topology, "eu-1-0", view, true), "eu-2-0 is down too");
    }

    @Test
    void callsNoNodeDownWhileCatalogStoresNoReports() {
        List<NodeReport> reports = cluster.observeNodes().reports();
        NodeMonitor monitor = new NodeMonitor(BalancerSettings.DEFAULT, 0);
        monitor.observe(cluster.getMap(), reports, 0);
        ClusterView view = monitor.observe(cluster.getMap(), reports, NodeMonitor.LIVENESS_TIMEOUT_MILLIS);
        List<NodeAddress> addresses = List.of(createAddress("eu-9-0"));

        assertThatThrownBy(() -> MapEdits.replaceRegion(cluster.topology, "eu-1", "eu-9", addresses, view))
                .hasMessageContaining("free disk space")
                .hasMessageNotContainingAny("is down", "empty disk");
        assertRefused(topology -> MapEdits.removeNode(topology, "eu-1-0", view, false), "free disk space");
        assertThat(Obstacles.listObstacles(cluster.topology, cluster.getNode("eu-1-0"), view))
                .singleElement()
                .asString()
                .contains("free disk space", "node in region eu-1 with over 1024 MiB free");
    }

    @Test
    void refusesRemovalBesideRunningReplicaThatDoesNotVote() {
        stopNodes("eu-1-0", "eu-1-1");
        cluster.nonVotingNodeIds.add(cluster.getNode("eu-2-0").id());
        ClusterView view = cluster.observeNodes();

        assertRefused(topology -> MapEdits.removeNode(topology, "eu-1-0", view, true), "eu-2-0 does not vote");
        assertRefused(
                topology -> MapEdits.replaceRegion(topology, "eu-1", "eu-new", List.of(cluster.createAddress()), view),
                "eu-2-0 does not vote");
    }

    @Test
    void refusesReplacementOfRegionWithActiveBackupAgent() {
        Topology.Backup agent = new Topology.Backup("vault", "eu-1", "host", 7190, "00000000000000ff", 60, false);
        List<NodeAddress> addresses = List.of(cluster.createAddress());
        cluster.editMap(topology -> BackupEdits.addBackup(topology, agent));
        stopNodes("eu-1-0", "eu-1-1");
        ClusterView lost = cluster.observeNodes();

        assertRefused(
                topology -> MapEdits.replaceRegion(topology, "eu-1", "eu-new", addresses, lost), "backup remove vault");

        cluster.editMap(topology -> BackupEdits.retireBackup(topology, "eu", "vault"));
        cluster.editMap(topology -> MapEdits.replaceRegion(topology, "eu-1", "eu-new", addresses, lost));
        assertThat(cluster.getMap().regions().get(1).name()).isEqualTo("eu-new");
    }

    @Test
    void nodeAddedAfterRecoveryGetsNoIdOfLostNode() {
        Topology recovered = cluster.topology.withJurisdiction(
                new MapDraft(cluster.topology, cluster.getMap()).build(1_000_000_000));
        Node lost = cluster.addNode(0);

        Topology grown = recovered.withJurisdiction(MapEdits.addNode(recovered, "eu-0", cluster.createAddress()));

        assertThat(grown.listNodes()).hasSameSizeAs(cluster.topology.listNodes());
        assertThat(grown.findNode(lost.id())).isEmpty();
    }

    @Test
    void replacesOnlyLostRegion() {
        List<NodeAddress> addresses = List.of(cluster.createAddress(), cluster.createAddress());
        stopNodes("eu-1-0");
        ClusterView partlyDown = cluster.observeNodes();
        assertRefused(
                topology -> MapEdits.replaceRegion(topology, "eu-1", "eu-new", addresses, partlyDown),
                "eu-1-1 is running");

        stopNodes("eu-1-1");
        ClusterView lost = cluster.observeNodes();
        for (int attempt = 0; attempt < 2; attempt++) {
            cluster.editMap(topology -> MapEdits.replaceRegion(topology, "eu-1", "eu-new", addresses, lost));
        }
        cluster.runUntilStable();

        assertThat(cluster.getMap().regions().get(1).name()).isEqualTo("eu-new");
        assertThat(cluster.getMap().regions().get(1).nodes())
                .map(cluster::countReplicas)
                .containsExactly(0, 0, 4, 4);
    }

    @ParameterizedTest
    @CsvSource({"eu-a, eu", "eu-0-a, eu", "us-a, us", "ams-1, us", "eu-west-1, us", "eu-western, eu", "ams, ''", "a, ''"
    })
    void givesEachNewNameToAtMostOneJurisdiction(String name, String expectedOwner) {
        Jurisdiction us = cluster.topology.findJurisdiction("us").orElseThrow();
        List<Region> regions = List.of(
                us.regions().get(0),
                new Region("ams", us.regions().get(1).nodes()),
                new Region("eu-west", us.regions().get(2).nodes()));
        Topology topology = cluster.topology.withJurisdiction(new Jurisdiction("us", regions, 1, us.replicas()));

        for (String jurisdiction : List.of("eu", "us")) {
            Throwable refusal =
                    catchThrowable(() -> MapEdits.addNode(topology, jurisdiction + "-0", createAddress(name)));
            assertThat(refusal == null)
                    .as("%s accepts the name", jurisdiction)
                    .isEqualTo(jurisdiction.equals(expectedOwner));
        }
    }

    @Test
    void refusesRegionNameThatAnotherJurisdictionCouldChoose() {
        stopNodes("eu-1-0", "eu-1-1");
        ClusterView lost = cluster.observeNodes();

        assertRefused(
                topology -> MapEdits.replaceRegion(topology, "eu-1", "muc", List.of(createAddress("muc-0")), lost),
                "name 'muc' could also be chosen outside jurisdiction eu");
    }

    @Test
    void publishesARevocationThatOnlyTheEditingNodeHas() {
        Topology.User user = new Topology.User("eu-1", "alice");
        long version = cluster.getMap().version();

        cluster.editMap(topology ->
                MapEdits.revokeUser(topology.withJurisdiction(cluster.getMap().withRevokedUsers(List.of(user))), user));

        assertThat(cluster.getMap().version()).isGreaterThan(version);
    }

    @Test
    void neverReusesTheNameOfARegion() {
        stopNodes("eu-1-0", "eu-1-1");
        ClusterView lost = cluster.observeNodes();
        List<NodeAddress> addresses = List.of(createAddress("eu-c"));
        assertRefused(
                topology -> MapEdits.replaceRegion(topology, "eu-1", "eu-1", addresses, lost),
                "'eu-1' exists or existed");

        cluster.editMap(
                topology -> MapEdits.replaceRegion(topology, "eu-1", "eu-new", List.of(createAddress("eu-a")), lost));
        cluster.editMap(topology -> MapEdits.addNode(topology, "eu-new", createAddress("eu-b")));
        cluster.editMap(topology -> MapEdits.drainNode(topology, "eu-b"));

        assertRefused(
                topology -> MapEdits.replaceRegion(topology, "eu-new", "eu-1", addresses, lost),
                "'eu-1' exists or existed");
    }

    private static NodeAddress createAddress(String name) {
        return new NodeAddress(name, name + ".example", 1, 2, 3);
    }

    private void stopNodes(String... names) {
        for (String name : names) {
            cluster.stoppedNodeIds.add(cluster.getNode(name).id());
        }
    }

    private void assertRefused(Function<Topology, Jurisdiction> edit, String expectedMessage) {
        assertThatThrownBy(() -> cluster.editMap(edit)).hasMessageContaining(expectedMessage);
    }
}
