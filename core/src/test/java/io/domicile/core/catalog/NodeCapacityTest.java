package io.domicile.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.Topology.Node;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

class NodeCapacityTest {
    private final ModelCluster cluster = new ModelCluster(4, 1, 34, 1);
    private final Node node = cluster.getNode("eu-1-0");

    @Example
    void manualCapacityScalesReplicaCountAndStays() {
        cluster.catalog.writeCapacity(new NodeCapacity(node.id(), 50, true, 0)).join();
        cluster.slowNodeIds.add(node.id());

        cluster.runSeconds(400);

        assertThat(listPercents()).containsExactly(50, 100, 100, 100);
        assertThat(cluster.listRunningNodes(1)).map(cluster::countReplicas).containsExactly(5, 10, 10, 10);
    }

    @Example
    void slowNodeLosesReplicasInProportionToItsCostAndRegainsThemInMinutes() {
        cluster.workRates = _ -> 1_000;
        makeSlow(node, 3);
        cluster.runSeconds(110);
        assertThat(listPercents()).containsOnly(100);
        cluster.runSeconds(20);
        assertThat(listPercents()).containsExactly(30, 100, 100, 100);
        cluster.runSeconds(600);
        assertThat(listPercents()).containsExactly(30, 100, 100, 100);
        assertThat(cluster.countReplicas(node)).isBetween(3, 4);

        cluster.slowNodeIds.clear();
        cluster.workCostNanos.clear();
        cluster.runSeconds(240);

        assertThat(listPercents()).containsOnly(100);
        assertThat(cluster.countReplicas(node)).isGreaterThanOrEqualTo(7);
    }

    @Example
    void reducesOnlyOneNodeOfSmallRegion() {
        cluster.workRates = _ -> 1_000;
        makeSlow(cluster.getNode("eu-1-2"), 2);
        cluster.runSeconds(10);
        makeSlow(node, 2);

        cluster.runSeconds(600);

        assertThat(listPercents()).containsExactly(100, 100, 50, 100);
    }

    @Example
    void reducesNoNodeOfOverloadedRegion() {
        cluster.workRates = _ -> 1_000;
        cluster.listRunningNodes(1).stream().skip(1).forEach(each -> cluster.saturatedNodeIds.add(each.id()));

        cluster.runSeconds(600);

        assertThat(listPercents()).containsOnly(100);
    }

    @Example
    void reducesNoExpensiveNodeThatKeepsUp() {
        cluster.workRates = _ -> 1_000;
        cluster.workCostNanos.put(node.id(), 3 * cluster.defaultCostNanos);

        cluster.runSeconds(600);

        assertThat(listPercents()).containsOnly(100);
    }

    /** The CPU time of a paused process is normal, but it is backlogged for all of the time in which it does that work. */
    @Example
    void reducesNodeWhoseCostShowsOnlyAsBacklog() {
        cluster.workRates = _ -> 1_000;
        cluster.saturatedNodeIds.add(node.id());

        cluster.runSeconds(130);

        assertThat(listPercents()).containsExactly(10, 100, 100, 100);
    }

    /** All nodes are nearly saturated, and the one that is a little slower than the others has the backlog. */
    @Property(tries = 10, shrinking = ShrinkingMode.OFF)
    void bulkLoadReducesNoNodeAndMovesNoReplica(@ForAll long seed) {
        Random random = new Random(seed);
        ModelCluster loaded = ModelCluster.createPlaced(6, 1, 36, seed);
        loaded.workRates = partition -> partition == 36 ? 20 : random.nextInt(4_000, 6_000);
        loaded.replicaGrowthBytesPerSecond = 1 << 20;
        for (int region = 0; region < 3; region++) {
            List<Node> nodes = loaded.listRunningNodes(region);
            nodes.forEach(each -> loaded.workCostNanos.put(each.id(), random.nextLong(21_000, 26_000)));
            int backloggedId = nodes.get(random.nextInt(nodes.size())).id();
            loaded.workCostNanos.put(backloggedId, 28_000L);
            loaded.saturatedNodeIds.add(backloggedId);
        }

        loaded.runSeconds(480);

        assertThat(loaded.catalog.readCapacities().join()).isEmpty();
        assertThat(loaded.moveCount).isZero();
    }

    @Example
    void reducesNoNodeDuringOutageOfAnotherRegion() {
        cluster.workRates = _ -> 1_000;
        cluster.runSeconds(20);
        makeSlow(node, 3);
        cluster.listRunningNodes(2).forEach(each -> cluster.stoppedNodeIds.add(each.id()));

        cluster.runSeconds(600);

        assertThat(listPercents()).containsOnly(100);
    }

    @Example
    void outdatedBalancerCannotOverwriteCapacity() {
        cluster.catalog.writeCapacity(new NodeCapacity(node.id(), 70, true, 0)).join();

        assertThat(cluster.catalog.writeCapacity(new NodeCapacity(node.id(), 50, false, 0)))
                .isCompletedExceptionally();
        assertThat(listPercents()).startsWith(70);
    }

    @Example
    void rebuildsNoReplicaWhileOverOneThirdOfRegionIsSilent() {
        Node other = cluster.getNode("eu-1-1");
        cluster.runUntilStable();
        cluster.stoppedNodeIds.addAll(List.of(node.id(), other.id()));
        int moveCount = cluster.moveCount;

        cluster.runUntilStable();
        assertThat(cluster.moveCount).isEqualTo(moveCount);

        cluster.stoppedNodeIds.remove(other.id());
        cluster.runUntilStable();
        assertThat(cluster.countReplicas(node)).isZero();
    }

    private void makeSlow(Node slowNode, int costRatio) {
        cluster.slowNodeIds.add(slowNode.id());
        cluster.workCostNanos.put(slowNode.id(), costRatio * cluster.defaultCostNanos);
    }

    private List<Integer> listPercents() {
        return cluster.listRunningNodes(1).stream()
                .map(each -> NodeCapacity.getOrDefault(
                                cluster.catalog.readCapacities().join(), each.id())
                        .percent())
                .toList();
    }
}
