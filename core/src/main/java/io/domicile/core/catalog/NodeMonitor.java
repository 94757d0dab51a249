package io.domicile.core.catalog;

import io.domicile.protocol.Topology;
import io.domicile.protocol.Topology.Jurisdiction;
import io.domicile.protocol.Topology.Node;
import io.domicile.protocol.wire.NodeReport;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Derives liveness and load from successive reads of the node reports. It compares no two clocks, and counts only the
 * time during which it could read the reports, so an outage of the catalog makes no node dead. Not thread-safe.
 */
public final class NodeMonitor {
    /** A node is live if its report changed within this time. */
    public static final long LIVENESS_TIMEOUT_MILLIS = 5_000;

    /** A new monitor needs this long to know the live nodes and their rates. */
    static final long MIN_OBSERVED_MILLIS = 10_000;

    /** Covers the failback and the compilation of a region that has caught up. */
    private static final long OUTAGE_TIMEOUT_MILLIS = 60_000;

    /** A node is saturated if its shards had a backlog for more than this part of the time between two reports. */
    private static final double MAX_BACKLOG_FRACTION = 0.25;

    /** How long a node then counts as saturated. Its smoothed rates are too low for about as long. */
    private static final long SATURATION_TIMEOUT_MILLIS = 60_000;

    private static final long MAX_COUNTED_INTERVAL_MILLIS = 2 * CatalogAgent.TICK_MILLIS;

    private final long deadNodeDelayMillis;
    private final Map<Integer, Long> liveUntilMillis = new HashMap<>();
    private final Map<Integer, Long> silentSinceMillis = new HashMap<>();
    private final Map<Integer, Long> saturatedUntilMillis = new HashMap<>();
    private final Map<Integer, Long> impairedUntilMillis = new HashMap<>();
    private final LoadMeter meter = new LoadMeter();
    private Map<Integer, NodeReport> previousReports = Map.of();
    private long previousReadMillis;
    private long observedMillis;
    private long outageUntilMillis;

    public NodeMonitor(BalancerSettings settings, long nowMillis) {
        this.deadNodeDelayMillis = settings.deadNodeDelayMillis();
        this.previousReadMillis = nowMillis;
    }

    /** Adds one read of the reports, made at monotonic time {@code nowMillis}. */
    public ClusterView observe(Jurisdiction map, List<NodeReport> reports, long nowMillis) {
        observedMillis += Math.min(nowMillis - previousReadMillis, MAX_COUNTED_INTERVAL_MILLIS);
        previousReadMillis = nowMillis;
        Map<Integer, NodeReport> currentReports = new HashMap<>();
        reports.forEach(report -> currentReports.put(report.getNodeId(), report));
        Set<Integer> liveIds = new HashSet<>();
        Set<Integer> deadIds = new HashSet<>();
        for (int region = 0; region < Topology.REGION_COUNT; region++) {
            List<Integer> nodeIds = map.regions().get(region).nodes().stream()
                    .filter(node -> node.state() != Topology.NodeState.REMOVED)
                    .map(Node::id)
                    .toList();
            for (int nodeId : nodeIds) {
                NodeReport previous = previousReports.get(nodeId);
                NodeReport current = currentReports.get(nodeId);
                if (previous != null && current != null && !previous.equals(current)) {
                    liveUntilMillis.put(nodeId, observedMillis + LIVENESS_TIMEOUT_MILLIS);
                    silentSinceMillis.put(nodeId, observedMillis);
                    meter.addSample(region, previous, current);
                    if (current.getSlow() || hasSaturatedShard(previous, current)) {
                        impairedUntilMillis.put(nodeId, observedMillis + 2 * LIVENESS_TIMEOUT_MILLIS);
                    }
                    if (current.getSlow() || isSaturated(previous, current)) {
                        saturatedUntilMillis.put(nodeId, observedMillis + SATURATION_TIMEOUT_MILLIS);
                    }
                }
                if (liveUntilMillis.getOrDefault(nodeId, 0L) > observedMillis) {
                    liveIds.add(nodeId);
                }
            }
            // When a whole region returns, its first nodes must not find all the others dead, and receive their
            // replicas.
            boolean regionIsDown = isRegionDown(nodeIds, currentReports, liveIds::contains);
            IntPredicate isCaughtUp = id -> liveIds.contains(id)
                    && !isCatchingUp(currentReports.getOrDefault(id, NodeReport.getDefaultInstance()));
            if (observedMillis >= MIN_OBSERVED_MILLIS && isRegionDown(nodeIds, currentReports, isCaughtUp)) {
                outageUntilMillis = observedMillis + OUTAGE_TIMEOUT_MILLIS;
            }
            for (int nodeId : nodeIds) {
                if (regionIsDown || !silentSinceMillis.containsKey(nodeId)) {
                    silentSinceMillis.put(nodeId, observedMillis);
                } else if (observedMillis - silentSinceMillis.get(nodeId) >= deadNodeDelayMillis) {
                    deadIds.add(nodeId);
                }
            }
        }
        previousReports = currentReports;
        saturatedUntilMillis.values().removeIf(untilMillis -> untilMillis <= observedMillis);
        impairedUntilMillis.values().removeIf(untilMillis -> untilMillis <= observedMillis);
        return new ClusterView(
                liveIds,
                deadIds,
                Set.copyOf(saturatedUntilMillis.keySet()),
                Set.copyOf(impairedUntilMillis.keySet()),
                reports,
                meter.computeRates(liveIds),
                observedMillis < outageUntilMillis,
                observedMillis);
    }

    /** Returns whether no node is up, or more than one and over a third are not. A node that has never reported is new. */
    private static boolean isRegionDown(List<Integer> nodeIds, Map<Integer, NodeReport> reports, IntPredicate isUp) {
        long downCount = nodeIds.stream()
                .filter(id -> !isUp.test(id) && reports.containsKey(id))
                .count();
        return nodeIds.stream().noneMatch(isUp::test) || (downCount > 1 && 3 * downCount > nodeIds.size());
    }

    /** A voter that catches up serves no requests yet, so it understates its load just as a backlog does. */
    private static boolean isSaturated(NodeReport previous, NodeReport current) {
        return isLongBacklog(previous, current, current.getBacklogMillis() - previous.getBacklogMillis())
                || isCatchingUp(current);
    }

    /** The mean of a node hides one saturated thread. */
    private static boolean hasSaturatedShard(NodeReport previous, NodeReport current) {
        return IntStream.range(0, Math.min(previous.getShardBacklogMillisCount(), current.getShardBacklogMillisCount()))
                .mapToLong(shard -> current.getShardBacklogMillis(shard) - previous.getShardBacklogMillis(shard))
                .anyMatch(backlogMillis -> isLongBacklog(previous, current, backlogMillis));
    }

    private static boolean isLongBacklog(NodeReport previous, NodeReport current, long backlogMillis) {
        long elapsedMillis = current.getMonotonicMillis() - previous.getMonotonicMillis();
        return elapsedMillis > 0 && backlogMillis > MAX_BACKLOG_FRACTION * elapsedMillis;
    }

    private static boolean isCatchingUp(NodeReport report) {
        long laggingCount = report.getReplicasList().stream()
                .filter(replica -> replica.getVoting() && replica.getLagging())
                .count();
        return laggingCount > report.getReplicasCount() / 2;
    }
}
