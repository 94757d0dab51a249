package io.domicile.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.Topology;
import io.domicile.protocol.Topology.Node;
import io.domicile.protocol.Topology.NodeState;
import io.domicile.protocol.wire.NodeReport;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.constraints.IntRange;

/** {@link ModelCluster} also checks that every change of the map is legal and paced. */
class BalancerTest {
    @Property(tries = 60, shrinking = ShrinkingMode.OFF)
    void convergesAfterRandomEditsAndFailures(
            @ForAll @IntRange(min = 1, max = 4) int nodesPerRegion,
            @ForAll @IntRange(min = 1, max = 3) int shardCount,
            @ForAll long seed) {
        Random random = new Random(seed);
        ModelCluster cluster = new ModelCluster(nodesPerRegion, shardCount, 8 * shardCount, seed);
        for (int step = 0; step < 10; step++) {
            int region = random.nextInt(3);
            List<Node> nodes = cluster.listRunningNodes(region);
            Node node = nodes.get(random.nextInt(nodes.size()));
            switch (nodes.size() == 1 ? 0 : random.nextInt(5)) {
                case 0 -> cluster.addNode(region);
                case 1 -> cluster.editMap(topology -> MapEdits.drainNode(topology, node.name()));
                case 2 -> cluster.editMap(topology -> MapEdits.resumeNode(topology, node.name()));
                case 3 -> cluster.stoppedNodeIds.add(node.id());
                default -> cluster.balancerRegion = region;
            }
            cluster.runSeconds(random.nextInt(15));
        }
        IntStream.range(0, 3).forEach(cluster::addNode);
        IntStream.range(0, 3).forEach(region -> addNodesUntilTwoThirdsRun(cluster, region));
        // Balancing resumes one minute after an outage.
        cluster.runSeconds(60);

        cluster.runUntilStable();

        assertThat(cluster.getMap().replicas()).allMatch(replicas -> replicas.size() == 3);
        for (int region = 0; region < 3; region++) {
            IntSummaryStatistics counts = cluster.listRunningNodes(region).stream()
                    .filter(node -> node.state() == NodeState.ACTIVE)
                    .mapToInt(cluster::countReplicas)
                    .summaryStatistics();
            assertThat(counts.getSum()).isEqualTo(8L * shardCount + 1);
            assertThat(counts.getMax() - counts.getMin()).isLessThanOrEqualTo(1);
        }
    }

    /** The balancer waits for an operator while more than one node, and over a third of a region, are silent. */
    private static void addNodesUntilTwoThirdsRun(ModelCluster cluster, int region) {
        while (3 * cluster.listRunningNodes(region).size()
                < 2 * cluster.getMap().regions().get(region).nodes().size()) {
            cluster.addNode(region);
        }
    }

    @Property(tries = 15, shrinking = ShrinkingMode.OFF)
    void staysStillUnderConstantLoad(@ForAll @IntRange(min = 2, max = 4) int nodesPerRegion, @ForAll long seed) {
        ModelCluster cluster = createSettledCluster(nodesPerRegion, seed, 0);
        int settledMoveCount = cluster.moveCount;

        rotateBalancer(cluster);

        assertThat(cluster.moveCount).isEqualTo(settledMoveCount);
    }

    /** The seed is fixed because the property is statistical: enough noise justifies any move. */
    @Property(tries = 15, seed = "1", shrinking = ShrinkingMode.OFF)
    void undoesNoMoveUnderNoisyLoad(@ForAll @IntRange(min = 2, max = 4) int nodesPerRegion, @ForAll long seed) {
        ModelCluster cluster = createSettledCluster(nodesPerRegion, seed, 0.5);
        int settledReturnCount = cluster.returnCount;

        rotateBalancer(cluster);

        assertThat(cluster.returnCount).isEqualTo(settledReturnCount);
    }

    @Example
    void spreadsHotPartitionsAlthoughCountsAreEqual() {
        ModelCluster cluster = new ModelCluster(2, 1, 15, 1);
        cluster.workRates = partition -> partition % 2 == 0 ? 10_000 : 100;

        cluster.runUntilStable();

        for (Node node : cluster.listRunningNodes(0)) {
            assertThat(cluster.topology.listPartitions(node.id()).stream().filter(partition -> partition % 2 == 0))
                    .hasSizeBetween(3, 5);
        }
    }

    @Property
    void movesNoReplicaToSaturatedOrLaggingNodeThatCompletesLittleWork(@ForAll boolean isLagging) {
        ModelCluster cluster = new ModelCluster(2, 1, 15, 1);
        cluster.workRates = partition -> partition % 2 == 0 ? 10_000 : 1_000;
        Node saturated = cluster.getNode("eu-1-1");
        List<Integer> initialPartitions = cluster.topology.listPartitions(saturated.id());
        Set<Integer> affectedNodeIds = isLagging ? cluster.laggingNodeIds : cluster.saturatedNodeIds;
        affectedNodeIds.add(saturated.id());
        cluster.catalog
                .writeCapacity(new NodeCapacity(saturated.id(), NodeCapacity.MAX_PERCENT, true, 0))
                .join();

        cluster.runSeconds(300);
        assertThat(cluster.topology.listPartitions(saturated.id())).isEqualTo(initialPartitions);

        affectedNodeIds.clear();
        cluster.runSeconds(120);
        assertThat(cluster.topology.listPartitions(saturated.id())).anyMatch(partition -> partition % 2 == 0);
    }

    @Property
    void movesNoReplicaToSaturatedOrLaggingNodeWithAutomaticCapacity(@ForAll boolean isLagging) {
        ModelCluster cluster = new ModelCluster(2, 1, 15, 1);
        cluster.workRates = partition -> partition % 2 == 0 ? 10_000 : 1_000;
        int nodeId = cluster.getNode("eu-1-1").id();
        List<Integer> initialPartitions = cluster.topology.listPartitions(nodeId);
        (isLagging ? cluster.laggingNodeIds : cluster.saturatedNodeIds).add(nodeId);

        for (int second = 0; second < 300; second++) {
            cluster.runSeconds(1);
            assertThat(cluster.topology.listPartitions(nodeId)).isSubsetOf(initialPartitions);
        }
    }

    @Example
    void growsWithFewestMovesAndEvenShards() {
        ModelCluster cluster = new ModelCluster(1, 4, 24, 1);
        IntStream.range(0, 6).forEach(index -> cluster.addNode(index % 3));

        cluster.runUntilStable();

        assertThat(cluster.moveCount).isEqualTo(3 * 16);
        for (Node node : cluster.listRunningNodes(1)) {
            for (int shard = 0; shard < 4; shard++) {
                int shardIndex = shard;
                assertThat(cluster.topology.listPartitions(node.id()).stream()
                                .filter(partition -> cluster.topology.getShard(partition) == shardIndex))
                        .hasSizeBetween(2, 3);
            }
        }
    }

    @Example
    void replacesDeadNodeOnlyAfterDelay() {
        ModelCluster cluster = new ModelCluster(2, 1, 7, 1);
        cluster.runSeconds(20);
        Node dead = cluster.getNode("eu-1-0");
        cluster.stoppedNodeIds.add(dead.id());

        cluster.runSeconds(28);
        assertThat(cluster.moveCount).isZero();

        cluster.runUntilStable();
        assertThat(cluster.countReplicas(dead)).isZero();
    }

    @Example
    void doesNotCountCatalogOutageAsSilence() {
        ModelCluster cluster = new ModelCluster(2, 1, 7, 1);
        cluster.runSeconds(20);

        cluster.store.available = false;
        cluster.runSeconds(600);
        cluster.store.available = true;
        cluster.runUntilStable();

        assertThat(cluster.moveCount).isZero();
    }

    @Example
    void movesNothingWhenRegionReturnsNodeByNode() {
        ModelCluster cluster = new ModelCluster(2, 1, 7, 1);
        cluster.runSeconds(20);
        cluster.listRunningNodes(1).forEach(node -> cluster.stoppedNodeIds.add(node.id()));
        cluster.runSeconds(600);

        cluster.stoppedNodeIds.remove(cluster.getNode("eu-1-0").id());
        cluster.runSeconds(20);
        cluster.stoppedNodeIds.clear();
        cluster.runUntilStable();

        assertThat(cluster.moveCount).isZero();
    }

    @Example
    void drainWithoutLegalTargetWaitsAndSaysWhy() {
        ModelCluster cluster = new ModelCluster(1, 1, 4, 1);
        cluster.editMap(topology -> MapEdits.drainNode(topology, "eu-1-0"));
        cluster.runUntilStable();
        Node drained = cluster.getNode("eu-1-0");

        assertThat(cluster.moveCount).isZero();
        assertThat(Obstacles.listObstacles(cluster.topology, drained, cluster.observeNodes()))
                .singleElement()
                .asString()
                .contains("active node in region eu-1");

        cluster.addNode(1);
        cluster.runUntilStable();
        assertThat(Obstacles.listObstacles(cluster.topology, drained, cluster.observeNodes()))
                .isEmpty();
    }

    @Example
    void drainWaitsForDiskSpaceAndSaysHowMuch() {
        ModelCluster cluster = new ModelCluster(1, 1, 5, 1);
        Node target = cluster.addNode(1);
        cluster.diskSizes.put(target.id(), 40L << 30);
        cluster.editMap(topology -> MapEdits.drainNode(topology, "eu-1-0"));
        cluster.runUntilStable();
        Node drained = cluster.getNode("eu-1-0");

        assertThat(cluster.countReplicas(target)).isEqualTo(3);
        assertThat(Obstacles.listObstacles(cluster.topology, drained, cluster.observeNodes()))
                .containsExactly("free disk space in region eu-1: node " + target.name()
                        + " needs 5120 MiB more for the next replica");

        cluster.diskSizes.put(target.id(), 100L << 30);
        cluster.runUntilStable();
        assertThat(cluster.countReplicas(drained)).isZero();
    }

    @Example
    void balancesAroundANearlyFullDisk() {
        ModelCluster cluster = new ModelCluster(1, 1, 11, 1);
        Node nearlyFull = cluster.addNode(1);
        cluster.diskSizes.put(nearlyFull.id(), ModelCluster.REPLICA_BYTES);
        Node spacious = cluster.addNode(1);
        cluster.runUntilStable();

        assertThat(cluster.countReplicas(nearlyFull)).isZero();
        assertThat(cluster.countReplicas(spacious)).isEqualTo(6);
    }

    @Example
    void repairsBeforeItDrains() {
        ModelCluster cluster = new ModelCluster(2, 1, 3, 1);
        Node dead = cluster.getNode("eu-2-0");
        cluster.stoppedNodeIds.add(dead.id());
        ClusterView view = cluster.observeNodes();
        cluster.editMap(topology -> MapEdits.drainNode(topology, "eu-0-0"));
        cluster.editMap(topology -> MapEdits.removeNode(topology, dead.name(), view, true));

        cluster.runSeconds(1);

        assertThat(cluster.getMap().replicas().getFirst().getLast().region()).isEqualTo(2);
    }

    @Example
    void repairsServingPartitionsBeforeThoseWithoutQuorum() {
        ModelCluster cluster = new ModelCluster(2, 1, 7, 1);
        Node dead = cluster.getNode("eu-0-0");
        Node target = cluster.getNode("eu-0-1");
        NodeReport.Builder report =
                NodeReport.newBuilder().setNodeId(cluster.getNode("eu-2-0").id());
        List<Integer> servingPartitions = List.of(4, 6);
        for (int partition : cluster.topology.listPartitions(dead.id())) {
            report.addReplicasBuilder().setPartition(partition).setLagging(!servingPartitions.contains(partition));
        }
        ClusterView view = new ClusterView(
                Set.of(target.id(), report.getNodeId()),
                Set.of(dead.id()),
                Set.of(),
                Set.of(),
                List.of(report.build()),
                LoadRates.NONE,
                false,
                0);

        Topology planned = cluster.topology.withJurisdiction(
                Balancer.planMap(cluster.topology, cluster.getMap(), view, Map.of(), ModelCluster.SETTINGS));

        assertThat(planned.listPartitions(target.id())).containsExactly(1, 3, 4, 5, 6, 7);
    }

    @Example
    void idleNodeSendsOneRequestPerSecond() {
        ModelCluster cluster = new ModelCluster(2, 1, 7, 1);

        cluster.runSeconds(100);

        assertThat(cluster.store.requestCount).isEqualTo(6 * 100);
    }

    /** The partitions' mean rates span two orders of magnitude. */
    private static ModelCluster createSettledCluster(int nodesPerRegion, long seed, double noiseFraction) {
        Random random = new Random(seed);
        ModelCluster cluster = new ModelCluster(nodesPerRegion, 2, 24, seed);
        double[] meanRates =
                random.doubles(25).map(draw -> 300 * Math.pow(100, draw)).toArray();
        cluster.workRates =
                partition -> Math.round(meanRates[partition] * (1 + noiseFraction * random.nextDouble(-1, 1)));
        cluster.runSeconds(300);
        return cluster;
    }

    /** Each new balancer measures the rates anew. */
    private static void rotateBalancer(ModelCluster cluster) {
        for (int period = 1; period <= 4; period++) {
            cluster.balancerRegion = period % 3;
            cluster.runSeconds(200);
        }
    }
}
