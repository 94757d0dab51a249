package io.domicile.core.catalog;

import io.domicile.core.catalog.ClusterView.Slot;
import io.domicile.protocol.wire.NodeReport;
import io.domicile.protocol.wire.ReplicaReport;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** Computes {@link LoadRates} from the differences between successive reports of each node. */
final class LoadMeter {
    static final double TIME_CONSTANT_MILLIS = 120_000;

    /** The part of a saturated shard's time that serves work. The rest goes to sockets, timers and background tasks. */
    static final double MAX_WORK_TIME_FRACTION = 0.8;

    /** Below this rate, a replica's or a node's work is mostly that of an idle cluster. */
    static final double MIN_WORK_RATE = 500;

    /** A machine's speed changes faster than the traffic, and a whole node's samples have less noise. */
    private static final double COST_TIME_CONSTANT_MILLIS = 30_000;

    /** Exponentially decayed sums, whose quotient is unbiased from the first sample on. */
    private record Rate(double amount, double elapsedMillis) {
        Rate append(Rate sample, double timeConstantMillis) {
            double decay = Math.exp(-sample.elapsedMillis / timeConstantMillis);
            return new Rate(amount * decay + sample.amount, elapsedMillis * decay + sample.elapsedMillis);
        }

        double getPerSecond() {
            return 1000 * amount / elapsedMillis;
        }
    }

    private record NodeRates(Rate work, Rate busyNanos, Rate replicaBytes) {
        NodeRates append(NodeRates sample) {
            return new NodeRates(
                    work.append(sample.work, COST_TIME_CONSTANT_MILLIS),
                    busyNanos.append(sample.busyNanos, COST_TIME_CONSTANT_MILLIS),
                    replicaBytes.append(sample.replicaBytes, TIME_CONSTANT_MILLIS));
        }
    }

    private final Map<Slot, Rate> workRates = new HashMap<>();
    private final Map<Integer, NodeRates> nodeRates = new HashMap<>();

    /** Samples only voters that are caught up, since the work, the time and the growth of the others are those of a copy. */
    void addSample(int region, NodeReport previous, NodeReport current) {
        double elapsedMillis = (double) (current.getMonotonicMillis() - previous.getMonotonicMillis());
        if (elapsedMillis <= 0 || elapsedMillis > NodeMonitor.LIVENESS_TIMEOUT_MILLIS) {
            return;
        }
        Map<Integer, ReplicaReport> previousReplicas = new HashMap<>();
        previous.getReplicasList().forEach(replica -> previousReplicas.put(replica.getPartition(), replica));
        double nodeWorkCount = 0;
        boolean isSteady = current.getReplicasCount() > 0
                && current.getReplicasCount() == previous.getReplicasCount()
                && previous.getErasingReplicaCount() + current.getErasingReplicaCount() == 0;
        for (ReplicaReport replica : current.getReplicasList()) {
            ReplicaReport before = previousReplicas.get(replica.getPartition());
            if (before != null
                    && isServingVoter(before)
                    && isServingVoter(replica)
                    && replica.getWorkCount() >= before.getWorkCount()) {
                double workCount = (double) (replica.getWorkCount() - before.getWorkCount());
                workRates.merge(
                        new Slot(replica.getPartition(), region),
                        new Rate(workCount, elapsedMillis),
                        (rate, sample) -> rate.append(sample, TIME_CONSTANT_MILLIS));
                nodeWorkCount += workCount;
            } else {
                isSteady = false;
            }
        }
        if (isSteady) {
            double addedBytes = (double) (current.getStoredBytes() - previous.getStoredBytes());
            NodeRates sample = new NodeRates(
                    new Rate(nodeWorkCount, elapsedMillis),
                    new Rate(computeBusyNanos(previous, current), elapsedMillis),
                    new Rate(addedBytes / current.getReplicasCount(), elapsedMillis));
            nodeRates.merge(current.getNodeId(), sample, NodeRates::append);
        }
    }

    LoadRates computeRates(Set<Integer> liveNodeIds) {
        Map<Slot, Double> slotRates = new HashMap<>();
        workRates.forEach((slot, rate) -> slotRates.put(slot, rate.getPerSecond()));
        Map<Integer, Double> costNanos = new HashMap<>();
        nodeRates.forEach((nodeId, rates) -> {
            if (rates.work.getPerSecond() >= MIN_WORK_RATE && rates.busyNanos.amount > 0) {
                costNanos.put(nodeId, rates.busyNanos.amount / rates.work.amount);
            }
        });
        double growthBytesPerSecond = nodeRates.entrySet().stream()
                .filter(entry -> liveNodeIds.contains(entry.getKey()))
                .mapToDouble(entry -> entry.getValue().replicaBytes.getPerSecond())
                .average()
                .orElse(0);
        return new LoadRates(slotRates, costNanos, Math.max(0, growthBytesPerSecond));
    }

    private static boolean isServingVoter(ReplicaReport replica) {
        return replica.getVoting() && !replica.getLagging();
    }

    /** CPU time omits pauses of the process and time that a host withholds, which show only as a backlog. */
    private static double computeBusyNanos(NodeReport previous, NodeReport current) {
        long workCpuNanos = current.getWorkCpuNanos() - previous.getWorkCpuNanos();
        long totalCpuNanos = current.getTotalCpuNanos() - previous.getTotalCpuNanos();
        if (workCpuNanos < 0 || totalCpuNanos <= 0) {
            return 0;
        }
        double coreWaitNanos = (double) Math.max(0, current.getCoreWaitNanos() - previous.getCoreWaitNanos());
        double backlogNanos = 1e6
                * (double) (current.getBacklogMillis() - previous.getBacklogMillis())
                * current.getShardBacklogMillisCount();
        return Math.max(
                (double) workCpuNanos * (1 + coreWaitNanos / (double) totalCpuNanos),
                MAX_WORK_TIME_FRACTION * backlogNanos);
    }
}
