package io.domicile.core.catalog;

import io.domicile.protocol.Clock;
import io.domicile.protocol.MapRanges;
import io.domicile.protocol.Topology;
import io.domicile.protocol.Topology.Jurisdiction;
import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.NodeReport;
import io.domicile.protocol.wire.ShardStatus;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Connects a node to its catalog. Each round is one transaction that writes the node's report and reads the map's
 * version; the map itself is read only when it has changed. The leader of the catalog partition's first group also runs
 * the balancer. Two balancers at once are harmless, because the map changes by compare-and-set.
 *
 * <p>A failed round is dropped. Rounds never overlap, so their callbacks may run on any thread.
 */
public final class CatalogAgent {
    public static final long TICK_MILLIS = 1_000;

    /** The shard counter of the time during which client requests waited for the shard's thread. */
    public static final String BACKLOG_COUNTER = "client_backlog_millis";

    private static final Logger LOG = LoggerFactory.getLogger(CatalogAgent.class);

    private final int nodeId;
    private final Catalog catalog;
    private final CatalogHost host;
    private final Clock clock;
    private final BalancerSettings settings;
    private final AtomicBoolean roundInFlight = new AtomicBoolean();

    /** By node id. They replace the stored reports until the catalog accepts one of this node again. */
    private final Map<Integer, NodeReport> refusedReports = new TreeMap<>();

    private @Nullable NodeMonitor monitor;
    private CapacityController capacityController = new CapacityController();
    private Set<Integer> deadNodeIds = Set.of();
    private boolean mapConfirmed;

    public CatalogAgent(int nodeId, CatalogStore store, CatalogHost host, Clock clock, BalancerSettings settings) {
        this.nodeId = nodeId;
        this.catalog = new Catalog(store);
        this.host = host;
        this.clock = clock;
        this.settings = settings;
    }

    /** Starts a round unless one is in flight. To be called every {@link #TICK_MILLIS}; never blocks. */
    @SuppressWarnings("FutureReturnValueIgnored") // The last stage handles every failure.
    public void tick() {
        if (!roundInFlight.compareAndSet(false, true)) {
            return;
        }
        CompletableFuture.completedFuture(host)
                .thenCompose(CatalogHost::getShardStatuses)
                .thenCompose(this::runRound)
                .whenComplete((result, failure) -> {
                    if (failure != null) {
                        LOG.debug("node {} skips a catalog round: {}", nodeId, failure.toString());
                    }
                    roundInFlight.set(false);
                });
    }

    private CompletableFuture<Void> runRound(List<ShardStatus> statuses) {
        return catalog.writeReport(createReport(statuses))
                .handle((revision, failure) -> failure == null
                        ? finishRound(revision, statuses, false)
                        // Full disks refuse reports, but not edits of the map.
                        : catalog.readRevision()
                                .thenCompose(read -> finishRound(read, statuses, true))
                                .thenCompose(_ -> CompletableFuture.<Void>failedFuture(failure)))
                .thenCompose(round -> round);
    }

    private CompletableFuture<Void> finishRound(
            Catalog.Revision revision, List<ShardStatus> statuses, boolean hasReportFailed) {
        return updateLocalMap(revision).thenCompose(_ -> {
            if (!mapConfirmed && !hasReportFailed) {
                mapConfirmed = true;
                host.confirmMap();
            }
            if (!isBalancer(host.getTopology(), statuses)) {
                monitor = null;
                refusedReports.clear();
                return CompletableFuture.completedFuture(null);
            }
            if (!updateRefusedReports(statuses, hasReportFailed)) {
                return CompletableFuture.completedFuture(null);
            }
            int incarnation = statuses.getFirst().getRecovery().getIncarnation();
            return catalog.readReports()
                    .thenCombine(
                            catalog.readCapacities(),
                            (stored, capacities) ->
                                    runBalancer(revision, addRefusedReports(stored), capacities, incarnation))
                    .thenCompose(result -> result);
        });
    }

    /** Returns false if the balancer would run on stale reports. */
    private boolean updateRefusedReports(List<ShardStatus> statuses, boolean hasReportFailed) {
        if (!hasReportFailed) {
            if (!refusedReports.isEmpty()) {
                // The change to an older, stored report would count as liveness.
                monitor = null;
                refusedReports.clear();
            }
            return true;
        }
        List<NodeReport> reports = statuses.stream()
                .flatMap(status -> status.getRefusedReportsList().stream())
                .map(Catalog::parseReport)
                .toList();
        reports.forEach(report -> refusedReports.put(report.getNodeId(), report));
        return !reports.isEmpty();
    }

    private List<NodeReport> addRefusedReports(List<NodeReport> storedReports) {
        return Stream.concat(
                        storedReports.stream().filter(report -> !refusedReports.containsKey(report.getNodeId())),
                        refusedReports.values().stream())
                .toList();
    }

    private NodeReport createReport(List<ShardStatus> statuses) {
        NodeReport.Builder report = NodeReport.newBuilder()
                .setNodeId(nodeId)
                .setMonotonicMillis(getNowMillis())
                // The host measures only the data volume, and a shard is also full if its log's volume is.
                .setUsableDiskBytes(
                        statuses.stream().anyMatch(ShardStatus::getDiskFull) ? 0 : host.getUsableDiskBytes())
                .setBacklogMillis(statuses.stream()
                                .mapToLong(status -> status.getCountersOrDefault(BACKLOG_COUNTER, 0))
                                .sum()
                        / Math.max(1, statuses.size()))
                .setStoredBytes(
                        statuses.stream().mapToLong(ShardStatus::getStoredBytes).sum());
        report.setSlow(statuses.stream().anyMatch(ShardStatus::getSlow));
        statuses.forEach(status -> report.addAllReplicas(status.getReplicasList())
                .addShardBacklogMillis(status.getCountersOrDefault(BACKLOG_COUNTER, 0))
                .setDiskId(status.getDiskId())
                .setWorkCpuNanos(report.getWorkCpuNanos()
                        + status.getCosts().getReadCpuNanos()
                        + status.getCosts().getWriteCpuNanos())
                .setTotalCpuNanos(report.getTotalCpuNanos() + status.getCosts().getTotalCpuNanos())
                .setCoreWaitNanos(report.getCoreWaitNanos() + status.getCosts().getCoreWaitNanos())
                .setErasingReplicaCount(report.getErasingReplicaCount() + status.getErasingReplicaCount()));
        statuses.stream()
                .flatMap(status -> status.getHoldersList().stream())
                .filter(holder -> !holder.getRetired())
                .distinct()
                .forEach(report::addHolders);
        report.addAllHolderNodeIds(report.getHoldersList().stream()
                .map(Holder::getNodeId)
                .distinct()
                .toList());
        return report.build();
    }

    private CompletableFuture<Void> updateLocalMap(Catalog.Revision revision) {
        Topology known = host.getTopology();
        if (getMap(known).version() >= revision.mapVersion()) {
            return CompletableFuture.completedFuture(null);
        }
        return catalog.readTopology(known).thenCompose(topology -> host.installMap(getMap(topology)));
    }

    /** Returns whether the node with these shards leads the catalog partition's first group. */
    public static boolean isBalancer(Topology topology, List<ShardStatus> statuses) {
        int catalogPartition = topology.getCatalogPartition();
        return statuses.stream()
                .flatMap(status -> status.getGroupsList().stream())
                .anyMatch(group ->
                        group.getPartition() == catalogPartition && group.getHome() == 0 && group.getLeading());
    }

    private CompletableFuture<Void> runBalancer(
            Catalog.Revision revision,
            List<NodeReport> reports,
            Map<Integer, NodeCapacity> capacities,
            int incarnation) {
        Topology topology = host.getTopology();
        Jurisdiction map = getMap(topology);
        if (monitor == null) {
            monitor = new NodeMonitor(settings, getNowMillis());
            capacityController = new CapacityController();
        }
        ClusterView view = monitor.observe(map, reports, getNowMillis());
        logNewDeadNodes(topology, view);
        // Clients and other jurisdictions may hold maps that this one lost, and would ignore lower versions.
        // The round can have begun before the recovery, so only the revision is certain to show it.
        long minVersion = Math.max(MapRanges.getFirstVersion(incarnation), revision.minMapVersion());
        Jurisdiction next = map.version() < minVersion
                ? new MapDraft(topology, map).build(minVersion)
                : Balancer.planMap(topology, map, view, capacities, settings);
        if (next.version() > map.version() || revision.mapVersion() < revision.minMapVersion()) {
            return catalog.writeMap(next, revision).thenCompose(result -> host.installMap(next));
        }
        NodeCapacity change =
                capacityController.planChange(map, view, capacities).orElse(null);
        if (change != null) {
            String name = topology.getNode(change.nodeId()).name();
            return catalog.writeCapacity(change)
                    .thenAccept(_ -> LOG.warn("node {} now has a capacity of {}%", name, change.percent()));
        }
        return findObsoleteReport(map, reports)
                .map(obsoleteId -> catalog.deleteReport(obsoleteId).thenAccept(result -> {}))
                .orElseGet(() -> CompletableFuture.completedFuture(null));
    }

    private void logNewDeadNodes(Topology topology, ClusterView view) {
        for (int deadId : view.deadNodeIds()) {
            if (!deadNodeIds.contains(deadId)) {
                LOG.warn(
                        "node {} has not reported for {} s; its replicas will be rebuilt on other nodes of its region",
                        topology.getNode(deadId).name(),
                        TimeUnit.MILLISECONDS.toSeconds(settings.deadNodeDelayMillis()));
            }
        }
        deadNodeIds = view.deadNodeIds();
    }

    private static Optional<Integer> findObsoleteReport(Jurisdiction map, List<NodeReport> reports) {
        Set<Integer> removedIds = map.regions().stream()
                .flatMap(region -> region.nodes().stream())
                .filter(node -> node.state() == Topology.NodeState.REMOVED)
                .map(Topology.Node::id)
                .collect(Collectors.toSet());
        return reports.stream()
                .map(NodeReport::getNodeId)
                .filter(removedIds::contains)
                .findFirst();
    }

    private Jurisdiction getMap(Topology topology) {
        return topology.locateNode(nodeId).jurisdiction();
    }

    private long getNowMillis() {
        return TimeUnit.NANOSECONDS.toMillis(clock.getMonotonicNanos());
    }
}
