package io.domicile.server.warmup;

import io.domicile.core.Shard;
import io.domicile.protocol.Clock;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.wire.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Serves synthetic requests on three shards in memory, through takeovers, failbacks, a rebuild and the move of a replica. A follower never runs the request
 * path, so the first real requests of a restarted node would otherwise run in the interpreter.
 */
public final class WarmUp implements AutoCloseable {
    /** A round has one takeover, one catch-up from the log on disk, and one failback. */
    static final int CYCLES_PER_ROUND = 1_800;

    /** By then the logs are truncated, so an empty replica must merge. */
    private static final int DISK_LOSS_CYCLE = 700;

    private static final int REBUILD_END_CYCLE = 950;

    /** For each of the two changes of the map in the move of a replica. */
    private static final int TICKS_PER_MAP_CHANGE = 300;

    private static final int STORE_FILL_CYCLE = 420;
    private static final int OUTAGE_START_CYCLE = 550;

    private static final int TAKEOVER_CYCLE = 750;
    private static final int LARGE_WRITES_CYCLE = 1_000;

    /** Exceeds what a leader keeps in memory, so the returning node gets the earlier entries from the log on disk. */
    private static final int LARGE_WRITE_BYTES = 1_280 << 10;

    private static final int OUTAGE_END_CYCLE = 1_150;

    /** The shards run on a virtual clock, so every path is reached sooner, however slow the first cycles are. */
    private static final long CYCLE_MILLIS = 2;

    private static final String NAME = "synthetic";
    private static final int PARTITION_COUNT = 2;
    private static final int MAX_REQUESTS_PER_CYCLE = 48;

    private final List<MemoryNode> nodes = new ArrayList<>();
    private final List<List<RequestView>> batches = new ArrayList<>();
    private final Clock clock = new CycleClock();
    private final SyntheticTraffic traffic = new SyntheticTraffic(NAME, clock);
    private final Topology topology;
    private long cycleCount;

    WarmUp() {
        List<Topology.Region> regions = IntStream.range(0, Topology.REGION_COUNT)
                .mapToObj(id -> new Topology.Region(NAME + "-" + id, List.of(createNode(id))))
                .toList();
        topology = new Topology(NAME, PARTITION_COUNT, 1, List.of(new Topology.Jurisdiction(NAME, regions)), List.of());
        for (int id = 0; id < Topology.REGION_COUNT; id++) {
            nodes.add(new MemoryNode(topology, id, nodes, clock, /* replacesDisk= */ false));
            batches.add(new ArrayList<>());
        }
    }

    void runCycle() {
        long roundCycle = cycleCount % CYCLES_PER_ROUND;
        nodes.getFirst().setIsolated(roundCycle >= OUTAGE_START_CYCLE && roundCycle < OUTAGE_END_CYCLE);
        if (roundCycle == TAKEOVER_CYCLE) {
            traffic.avoidFirstRegion();
        } else if (cycleCount == STORE_FILL_CYCLE) {
            // A backlog that exceeds the store would be dropped.
            traffic.startLargeWrites(2 * LARGE_WRITE_BYTES);
        } else if (roundCycle == LARGE_WRITES_CYCLE) {
            traffic.startLargeWrites(LARGE_WRITE_BYTES);
        }
        // With simultaneous ticks, the first node wins the first elections, but the survivors would split their votes.
        serveRequests(/* tickOffsetCycles= */ cycleCount < OUTAGE_START_CYCLE ? 0 : 2);
    }

    /** Rebuilds the last node from its peers, in place of all cycles. */
    void runRebuild() {
        while (cycleCount < REBUILD_END_CYCLE) {
            if (cycleCount == DISK_LOSS_CYCLE) {
                nodes.removeLast().close();
                nodes.add(new MemoryNode(topology, nodes.size(), nodes, clock, /* replacesDisk= */ true));
            }
            serveRequests(/* tickOffsetCycles= */ 0);
        }
        // A shard's first tick builds its status.
        nodes.forEach(MemoryNode::getStatus);
    }

    /** Follows {@link #runRebuild}. It adds a node to the first region, and moves a replica there as the balancer does. */
    void runReplicaMove() {
        int nodeId = nodes.size();
        Topology.Replica target = new Topology.Replica(Topology.REGION_COUNT + 1, nodeId, 0);
        List<Topology.Replica> replicas =
                new ArrayList<>(topology.listReplicas(topology.jurisdictions().getFirst(), 0));
        replicas.add(target);
        Topology movingTopology = createGrownTopology(1, replicas);
        nodes.add(new MemoryNode(movingTopology, nodeId, nodes, clock, /* replacesDisk= */ false));
        changeMap(movingTopology);
        changeMap(createGrownTopology(2, replicas.subList(1, replicas.size())));
    }

    private Topology createGrownTopology(long versionIncrease, List<Topology.Replica> firstPartitionReplicas) {
        Topology.Jurisdiction map = topology.jurisdictions().getFirst();
        List<Topology.Region> regions = new ArrayList<>(map.regions());
        regions.set(0, regions.getFirst().withNodes(List.of(createNode(0), createNode(Topology.REGION_COUNT))));
        List<List<Topology.Replica>> replicas = IntStream.rangeClosed(0, topology.getCatalogPartition())
                .mapToObj(index -> index == 0 ? List.copyOf(firstPartitionReplicas) : topology.listReplicas(map, index))
                .toList();
        return topology.withJurisdiction(
                new Topology.Jurisdiction(NAME, regions, map.version() + versionIncrease, replicas));
    }

    private static Topology.Node createNode(int id) {
        return new Topology.Node(id, NAME + "-node-" + id, "", 0, 0, 0);
    }

    private void changeMap(Topology newTopology) {
        nodes.forEach(node -> node.updateTopology(newTopology));
        for (int count = 0; count < TICKS_PER_MAP_CHANGE; count++) {
            cycleCount += Shard.TICK_MILLIS / CYCLE_MILLIS;
            nodes.forEach(node -> node.runCycle(/* isTickDue= */ true, List.of(), traffic));
        }
    }

    private void serveRequests(long tickOffsetCycles) {
        for (long count = cycleCount++ % MAX_REQUESTS_PER_CYCLE; count > 0; count--) {
            traffic.addRequest(batches);
        }
        for (int id = 0; id < nodes.size(); id++) {
            boolean isTickDue = (cycleCount - 1 + tickOffsetCycles * id) * CYCLE_MILLIS % Shard.TICK_MILLIS == 0;
            nodes.get(id).runCycle(isTickDue, batches.get(id), traffic);
            batches.get(id).clear();
        }
    }

    int getResultCount(Response.ResultCase kind) {
        return traffic.getResultCount(kind);
    }

    long sumCounter(String name) {
        return nodes.stream()
                .mapToLong(node -> node.getStatus().getCountersOrThrow(name))
                .sum();
    }

    @Override
    public void close() {
        nodes.forEach(MemoryNode::close);
    }

    private final class CycleClock implements Clock {
        private final long startWallMillis = System.currentTimeMillis();

        @Override
        public long getMonotonicNanos() {
            return TimeUnit.MILLISECONDS.toNanos(cycleCount * CYCLE_MILLIS);
        }

        @Override
        public long getWallMillis() {
            return startWallMillis + cycleCount * CYCLE_MILLIS;
        }
    }
}
