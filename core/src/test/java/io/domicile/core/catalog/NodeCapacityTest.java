package io.domicile.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.Topology.Node;
import java.util.List;
import net.jqwik.api.Example;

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
    void slowNodeLosesReplicasInMinutesAndRegainsThemInHours() {
        cluster.slowNodeIds.add(node.id());
        cluster.runSeconds(110);
        assertThat(listPercents()).containsOnly(100);
        cluster.runSeconds(20);
        assertThat(listPercents()).containsExactly(50, 100, 100, 100);
        cluster.runSeconds(600);
        assertThat(listPercents()).containsExactly(10, 100, 100, 100);
        assertThat(cluster.countReplicas(node)).isEqualTo(1);

        cluster.slowNodeIds.clear();
        cluster.runSeconds(2 * 3_600 + 120);

        assertThat(listPercents()).containsExactly(30, 100, 100, 100);
        assertThat(cluster.countReplicas(node)).isEqualTo(3);
    }

    @Example
    void reducesOnlyOneNodeOfSmallRegion() {
        cluster.saturatedNodeIds.add(cluster.getNode("eu-1-2").id());
        cluster.runSeconds(10);
        cluster.slowNodeIds.add(node.id());

        cluster.runSeconds(600);

        assertThat(listPercents()).containsExactly(100, 100, 10, 100);
    }

    @Example
    void reducesNoNodeOfOverloadedRegion() {
        cluster.listRunningNodes(1).stream().skip(1).forEach(each -> cluster.saturatedNodeIds.add(each.id()));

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

    private List<Integer> listPercents() {
        return cluster.listRunningNodes(1).stream()
                .map(each -> NodeCapacity.getOrDefault(
                                cluster.catalog.readCapacities().join(), each.id())
                        .percent())
                .toList();
    }
}
