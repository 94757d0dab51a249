package io.domicile.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.Topology.Node;
import java.util.List;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** The conditions that a move for balance must meet, and that a drain or a repair need not. */
class MoveAdmissionTest {
    /** A shard with 6 partitions needs 72% of its time after the loss of a region, and one with 7 would need 84%. */
    @Property(tries = 5, shrinking = ShrinkingMode.OFF)
    void givesNoPartitionToShardThatWouldNotSurviveRegionLoss(@ForAll long seed) {
        ModelCluster cluster = createLoadedCluster(seed);
        Node reduced = cluster.getNode("eu-1-0");
        cluster.catalog
                .writeCapacity(new NodeCapacity(reduced.id(), 50, true, 0))
                .join();

        cluster.runSeconds(300);
        assertThat(countCustomerPartitions(cluster, reduced)).isEqualTo(12);

        cluster.defaultCostNanos /= 2;
        cluster.runSeconds(300);
        assertThat(countCustomerPartitions(cluster, reduced)).isLessThanOrEqualTo(8);
    }

    @Example
    void drainsToShardsThatWouldNotSurviveRegionLoss() {
        ModelCluster cluster = createLoadedCluster(1);
        cluster.runSeconds(60);
        cluster.editMap(topology -> MapEdits.drainNode(topology, "eu-1-0"));

        cluster.runUntilStable();

        assertThat(cluster.countReplicas(cluster.getNode("eu-1-0"))).isZero();
    }

    @Example
    void drainPrefersShardsThatSurviveRegionLoss() {
        ModelCluster cluster = createLoadedCluster(1);
        Node fast = cluster.getNode("eu-1-2");
        cluster.workCostNanos.put(fast.id(), cluster.defaultCostNanos / 3);
        cluster.runSeconds(60);
        cluster.editMap(topology -> MapEdits.drainNode(topology, "eu-1-0"));

        cluster.runUntilStable();

        assertThat(countCustomerPartitions(cluster, fast)).isEqualTo(24);
    }

    @Example
    void keepsRoomForOneHourOfGrowth() {
        ModelCluster cluster = new ModelCluster(1, 1, 11, 1);
        cluster.replicaGrowthBytesPerSecond = ModelCluster.REPLICA_BYTES / 3_600;
        cluster.runSeconds(20);
        Node target = cluster.addNode(1);
        cluster.diskSizes.put(target.id(), 8 * ModelCluster.REPLICA_BYTES);

        cluster.runUntilStable();
        assertThat(cluster.countReplicas(target)).isEqualTo(3);

        cluster.replicaGrowthBytesPerSecond = 0;
        cluster.runSeconds(600);
        assertThat(cluster.countReplicas(target)).isEqualTo(6);
    }

    @Example
    void waitsUntilRegionHasCaughtUp() {
        ModelCluster cluster = new ModelCluster(2, 1, 11, 1);
        cluster.runSeconds(20);
        List<Integer> returningIds =
                cluster.listRunningNodes(2).stream().map(Node::id).toList();
        cluster.stoppedNodeIds.addAll(returningIds);
        cluster.runSeconds(20);
        Node added = cluster.addNode(1);
        cluster.runSeconds(40);
        cluster.stoppedNodeIds.clear();
        cluster.laggingNodeIds.addAll(returningIds);
        cluster.runSeconds(200);
        cluster.laggingNodeIds.clear();

        cluster.runSeconds(50);
        assertThat(cluster.moveCount).isZero();

        cluster.runSeconds(60);
        assertThat(cluster.countReplicas(added)).isEqualTo(4);
    }

    @Example
    void movesNothingFromNodeThatStillErases() {
        ModelCluster cluster = new ModelCluster(1, 1, 11, 1);
        cluster.erasingNodeIds.add(cluster.getNode("eu-1-0").id());
        Node added = cluster.addNode(1);

        cluster.runUntilStable();
        assertThat(cluster.moveCount).isZero();

        cluster.erasingNodeIds.clear();
        cluster.runUntilStable();
        assertThat(cluster.countReplicas(added)).isEqualTo(6);
    }

    private static ModelCluster createLoadedCluster(long seed) {
        ModelCluster cluster = ModelCluster.createPlaced(4, 2, 48, seed);
        cluster.workRates = partition -> partition == 48 ? 0 : 4_000;
        cluster.defaultCostNanos = 20_000;
        return cluster;
    }

    private static long countCustomerPartitions(ModelCluster cluster, Node node) {
        return cluster.topology.listPartitions(node.id()).stream()
                .filter(partition -> partition != cluster.topology.getCatalogPartition())
                .count();
    }
}
