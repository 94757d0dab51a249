package io.domicile.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.Clock;
import io.domicile.protocol.Topology;
import io.domicile.protocol.Topology.Jurisdiction;
import io.domicile.protocol.Topology.Node;
import io.domicile.protocol.Topology.NodeState;
import io.domicile.protocol.Topology.Replica;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.ReplicaReport;
import io.domicile.protocol.wire.ShardCosts;
import io.domicile.protocol.wire.ShardStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Real catalog agents over a model of the shards, in which a learner becomes the voter after a random time. Every
 * second, it checks that the change of the map is legal. Jurisdiction eu has the regions eu-0 to eu-2.
 */
final class ModelCluster implements Clock {
    static final BalancerSettings SETTINGS = BalancerSettings.DEFAULT.withDeadNodeDelayMillis(30_000);
    static final long REPLICA_BYTES = 10L << 30;

    /** The balancer may read a node's last report one tick after it was written. */
    private static final long MAX_VIEW_LAG_MILLIS = NodeMonitor.LIVENESS_TIMEOUT_MILLIS + 1000;

    final InMemoryCatalogStore store = new InMemoryCatalogStore();
    final Catalog catalog = new Catalog(store);
    final Set<Integer> stoppedNodeIds = new HashSet<>();

    final Set<Integer> slowNodeIds = new HashSet<>();

    /** These nodes have a backlog all the time. */
    final Set<Integer> saturatedNodeIds = new HashSet<>();

    /** The replicas of these nodes are catching up. */
    final Set<Integer> laggingNodeIds = new HashSet<>();

    /** The replicas of these nodes do not vote in all groups, because they recover or are partly replaced. */
    final Set<Integer> nonVotingNodeIds = new HashSet<>();

    /** In bytes, by node id. Other nodes have unlimited space. */
    final Map<Integer, Long> diskSizes = new HashMap<>();

    /** The time of a unit of work, by node id. Other nodes have {@link #defaultCostNanos}. */
    final Map<Integer, Long> workCostNanos = new HashMap<>();

    /** These nodes still erase a former replica. */
    final Set<Integer> erasingNodeIds = new HashSet<>();

    long defaultCostNanos = 1_000;
    long replicaGrowthBytesPerSecond;
    Topology topology;
    IntToLongFunction workRates = _ -> 0;
    int balancerRegion;
    int moveCount;

    /** The moves that took a partition back to a node that it had left. */
    int returnCount;

    private final Random random;
    private final Map<Integer, ModelNode> nodes = new TreeMap<>();
    private final Map<ClusterView.Slot, Integer> voterIds = new HashMap<>();
    private final Set<List<Integer>> formerPlacements = new HashSet<>();
    private final long[] workCounts;
    private final long[] lastWorkCounts;
    private final NodeMonitor operatorMonitor = new NodeMonitor(SETTINGS, 0);
    private long nowMillis;
    private long replicaBytes = REPLICA_BYTES;
    private int nextNodeNumber = 100;

    private final class ModelNode implements CatalogHost {
        final int id;
        final CatalogAgent agent;
        Topology known = topology;
        long startMillis;
        long lastTickMillis;
        long cpuNanos;
        long backlogMillis;

        ModelNode(int id) {
            this.id = id;
            this.agent = new CatalogAgent(id, store, this, ModelCluster.this, SETTINGS);
        }

        void tickAgent() {
            if (nowMillis - lastTickMillis > 1000) {
                startMillis = nowMillis;
            }
            lastTickMillis = nowMillis;
            cpuNanos += workCostNanos.getOrDefault(id, defaultCostNanos)
                    * known.listPartitions(id).stream()
                            .mapToLong(partition -> lastWorkCounts[partition])
                            .sum();
            backlogMillis += saturatedNodeIds.contains(id) ? 1000 : 0;
            agent.tick();
        }

        @Override
        public Topology getTopology() {
            return known;
        }

        @Override
        public void confirmMap() {}

        @Override
        public long getUsableDiskBytes() {
            long replicaCount = known.listPartitions(id).size();
            return diskSizes.getOrDefault(id, Long.MAX_VALUE) - replicaCount * replicaBytes;
        }

        @Override
        public CompletableFuture<List<ShardStatus>> getShardStatuses() {
            ShardStatus.Builder status = ShardStatus.newBuilder()
                    .setSlow(slowNodeIds.contains(id))
                    .putCounters(CatalogAgent.BACKLOG_COUNTER, backlogMillis)
                    .setStoredBytes(known.listPartitions(id).size() * replicaBytes)
                    .setErasingReplicaCount(erasingNodeIds.contains(id) ? 1 : 0)
                    .setCosts(ShardCosts.newBuilder().setReadCpuNanos(cpuNanos).setTotalCpuNanos(cpuNanos));
            for (int partition : known.listPartitions(id)) {
                Replica local = known.listReplicas(known.jurisdictions().getFirst(), partition).stream()
                        .filter(replica -> replica.nodeId() == id)
                        .findFirst()
                        .orElseThrow();
                ReplicaReport.Builder report = status.addReplicasBuilder()
                        .setPartition(partition)
                        .setReplicaId(local.id())
                        .setWorkCount(workCounts[partition])
                        .setLagging(laggingNodeIds.contains(id))
                        .setVoting(
                                !nonVotingNodeIds.contains(id) && getVoterId(partition, local.region()) == local.id());
                IntStream.range(0, 3).forEach(region -> report.addVoterIds(getVoterId(partition, region)));
            }
            boolean leading = listRunningNodes(balancerRegion).stream().limit(1).anyMatch(node -> node.id() == id);
            status.addGroups(GroupStatus.newBuilder()
                    .setPartition(known.getCatalogPartition())
                    .setLeading(leading));
            return CompletableFuture.completedFuture(List.of(status.build()));
        }

        @Override
        public CompletableFuture<Void> installMap(Jurisdiction map) {
            known = known.withJurisdiction(map);
            return CompletableFuture.completedFuture(null);
        }
    }

    ModelCluster(int nodesPerRegion, int shardCount, int partitionCount, long seed) {
        random = new Random(seed);
        workCounts = new long[partitionCount + 1];
        lastWorkCounts = new long[partitionCount + 1];
        topology = new Topology(
                "test",
                partitionCount,
                shardCount,
                List.of(createMap("eu", 0, nodesPerRegion), createMap("us", 1000, 2)),
                List.of());
    }

    /** Returns a cluster with the map of {@code init}. */
    static ModelCluster createPlaced(int nodesPerRegion, int shardCount, int partitionCount, long seed) {
        ModelCluster cluster = new ModelCluster(nodesPerRegion, shardCount, partitionCount, seed);
        cluster.topology = cluster.topology.withMaps(cluster.topology.jurisdictions().stream()
                .map(map -> InitialPlacement.placeReplicas(cluster.topology, map))
                .toList());
        return cluster;
    }

    /** Counts the partitions that a shard of {@code node} shares with each node of {@code region}, by node id. */
    Map<Integer, Long> countSharedPartitions(Node node, int shard, int region) {
        return topology.listPartitions(node.id()).stream()
                .filter(partition -> topology.getShard(partition) == shard && partition < topology.partitionCount())
                .collect(Collectors.groupingBy(
                        partition ->
                                topology.getReplica(getMap(), partition, region).id(),
                        Collectors.counting()));
    }

    @Override
    public long getMonotonicNanos() {
        return nowMillis * 1_000_000;
    }

    @Override
    public long getWallMillis() {
        throw new AssertionError("the catalog must not depend on the wall clock");
    }

    Jurisdiction getMap() {
        return topology.jurisdictions().getFirst();
    }

    Node getNode(String name) {
        return topology.findNode(name).orElseThrow();
    }

    int countReplicas(Node node) {
        return topology.listPartitions(node.id()).size();
    }

    List<Node> listRunningNodes(int region) {
        return getMap().regions().get(region).nodes().stream()
                .filter(node -> node.state() != NodeState.REMOVED && !stoppedNodeIds.contains(node.id()))
                .toList();
    }

    void editMap(Function<Topology, Jurisdiction> edit) {
        topology = catalog.updateMap(topology, "eu", edit).join();
    }

    NodeAddress createAddress() {
        String name = "eu-added-" + nextNodeNumber++;
        return new NodeAddress(name, name + ".example", 1, 2, 3);
    }

    Node addNode(int region) {
        NodeAddress address = createAddress();
        editMap(current ->
                MapEdits.addNode(current, getMap().regions().get(region).name(), address));
        return getNode(address.name());
    }

    /** Returns the view of an operator who watches for longer than the liveness timeout. */
    ClusterView observeNodes() {
        for (int second = 0; second < 7; second++) {
            operatorMonitor.observe(getMap(), catalog.readReports().join(), nowMillis);
            runSeconds(1);
        }
        return operatorMonitor.observe(getMap(), catalog.readReports().join(), nowMillis);
    }

    /** Runs until the map has not changed for longer than the dead node delay. */
    void runUntilStable() {
        for (int attempt = 0; attempt < 50; attempt++) {
            long version = getMap().version();
            runSeconds(40);
            if (getMap().version() == version) {
                return;
            }
        }
        throw new AssertionError("the map still changes after 2000 s");
    }

    void runSeconds(int seconds) {
        for (int second = 0; second < seconds; second++) {
            nowMillis += 1000;
            advanceShards();
            for (int region = 0; region < 3; region++) {
                listRunningNodes(region)
                        .forEach(node ->
                                nodes.computeIfAbsent(node.id(), ModelNode::new).tickAgent());
            }
            Topology previous = topology;
            nodes.values()
                    .forEach(node -> topology =
                            topology.withJurisdiction(node.known.jurisdictions().getFirst()));
            checkChange(previous);
        }
    }

    private void advanceShards() {
        replicaBytes += replicaGrowthBytesPerSecond;
        for (int partition = 0; partition < workCounts.length; partition++) {
            lastWorkCounts[partition] = workRates.applyAsLong(partition);
            workCounts[partition] += lastWorkCounts[partition];
            Map<Integer, Replica> newestByRegion = new TreeMap<>();
            topology.listReplicas(getMap(), partition)
                    .forEach(replica -> newestByRegion.put(replica.region(), replica));
            for (Replica newest : newestByRegion.values()) {
                if (!stoppedNodeIds.contains(newest.nodeId()) && random.nextInt(3) == 0) {
                    voterIds.put(new ClusterView.Slot(partition, newest.region()), newest.id());
                }
            }
        }
    }

    private int getVoterId(int partition, int region) {
        return voterIds.getOrDefault(new ClusterView.Slot(partition, region), region + 1);
    }

    /** The constructor of {@link Topology} has checked that each replica is on a node of its own region. */
    private void checkChange(Topology previous) {
        if (previous.jurisdictions().getFirst().version() == getMap().version()) {
            return;
        }
        Map<Integer, Integer> incomingCounts = new HashMap<>();
        for (int partition = 0; partition < workCounts.length; partition++) {
            List<Replica> before =
                    previous.listReplicas(previous.jurisdictions().getFirst(), partition);
            List<Replica> after = topology.listReplicas(getMap(), partition);
            for (Replica replica : before) {
                if (!after.contains(replica)) {
                    formerPlacements.add(List.of(partition, replica.nodeId()));
                    boolean isReverted = after.stream()
                            .noneMatch(other -> other.region() == replica.region() && other.id() > replica.id());
                    if (isReverted) {
                        checkRevert(replica, after);
                    } else {
                        assertThat(replica.id()).as("a pruned id").isLessThan(getVoterId(partition, replica.region()));
                    }
                }
            }
            List<Replica> learners = new ArrayList<>();
            for (Replica replica : after) {
                if (!before.contains(replica)) {
                    moveCount++;
                    returnCount += formerPlacements.contains(List.of(partition, replica.nodeId())) ? 1 : 0;
                    assertThat(replica.id()).isGreaterThan(before.getLast().id());
                    assertThat(topology.getNode(replica.nodeId()).state()).isEqualTo(NodeState.ACTIVE);
                }
                if (replica.id() > getVoterId(partition, replica.region())
                        && !stoppedNodeIds.contains(replica.nodeId())) {
                    learners.add(replica);
                    incomingCounts.merge(replica.nodeId(), 1, Integer::sum);
                }
            }
            assertThat(learners).as("running learners of one partition").hasSizeLessThanOrEqualTo(1);
        }
        assertThat(incomingCounts.values()).allMatch(count -> count <= SETTINGS.maxMovesPerNode());
    }

    /** A move may be reverted only if {@code target} is dead, a source can take over, and no other target exists. */
    private void checkRevert(Replica target, List<Replica> remainingReplicas) {
        NodeState state = topology.getNode(target.nodeId()).state();
        if (state != NodeState.REMOVED) {
            assertThat(getDowntimeMillis(target.nodeId()))
                    .as("the downtime of the target of a reverted move")
                    .isGreaterThanOrEqualTo(state == NodeState.ACTIVE ? SETTINGS.deadNodeDelayMillis() : 1);
        }
        List<Integer> listedIds =
                remainingReplicas.stream().map(Replica::nodeId).toList();
        List<Integer> activeIds = getMap().regions().get(target.region()).nodes().stream()
                .filter(node -> node.state() == NodeState.ACTIVE)
                .map(Node::id)
                .toList();
        assertThat(remainingReplicas)
                .as("a reverted move has a live source")
                .anyMatch(replica -> replica.region() == target.region()
                        && topology.getNode(replica.nodeId()).state() != NodeState.REMOVED
                        && getDowntimeMillis(replica.nodeId()) <= MAX_VIEW_LAG_MILLIS);
        assertThat(activeIds)
                .as("a reverted move has no other live target")
                .noneMatch(id -> !listedIds.contains(id) && getUptimeMillis(id) > MAX_VIEW_LAG_MILLIS);
    }

    private long getDowntimeMillis(int nodeId) {
        return nowMillis - (nodes.containsKey(nodeId) ? nodes.get(nodeId).lastTickMillis : 0);
    }

    private long getUptimeMillis(int nodeId) {
        return getDowntimeMillis(nodeId) > 0 ? 0 : nowMillis - nodes.get(nodeId).startMillis;
    }

    private static Jurisdiction createMap(String name, int firstNodeId, int nodesPerRegion) {
        List<Topology.Region> regions = new ArrayList<>();
        for (int region = 0; region < 3; region++) {
            List<Node> nodes = new ArrayList<>();
            for (int index = 0; index < nodesPerRegion; index++) {
                String nodeName = name + "-" + region + "-" + index;
                nodes.add(new Node(
                        firstNodeId + region * nodesPerRegion + index, nodeName, nodeName + ".example", 1, 2, 3));
            }
            regions.add(new Topology.Region(name + "-" + region, nodes));
        }
        return new Jurisdiction(name, regions);
    }
}
