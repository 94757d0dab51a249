package io.domicile.bench.load;

import io.domicile.bench.FaultAction;
import io.domicile.bench.workload.ScaleFigure;
import io.domicile.protocol.Topology;
import java.util.List;
import java.util.Map;

/** Times the replica moves that follow the addition or the drain of a node, by the changes of the map. */
final class Rebalance {
    private final ScaleFigure figure;
    private final int region;
    private final long startNanos;
    private List<List<Integer>> partitionsByNode = List.of();
    private long changeNanos;
    private boolean isFinished;

    Rebalance(FaultAction action, int region, long startNanos) {
        figure = action == FaultAction.DRAIN ? ScaleFigure.DRAIN_SECONDS : ScaleFigure.ADD_NODE_SECONDS;
        this.region = region;
        this.startNanos = startNanos;
    }

    void observeTopology(Topology topology, long nowNanos) {
        List<Topology.Node> nodes =
                topology.listRegions().get(region).getRegion().nodes();
        List<List<Integer>> current =
                nodes.stream().map(node -> topology.listPartitions(node.id())).toList();
        if (!current.equals(partitionsByNode)) {
            partitionsByNode = current;
            changeNanos = nowNanos;
        }
        boolean hasMovingReplica = current.stream().mapToInt(List::size).sum() > topology.getCatalogPartition() + 1;
        isFinished = !hasMovingReplica
                && nodes.stream()
                        .allMatch(node -> topology.listPartitions(node.id()).isEmpty()
                                != (node.state() == Topology.NodeState.ACTIVE));
    }

    void recordFigure(Map<ScaleFigure, Double> figures) {
        figure.recordWorst(figures, isFinished ? (changeNanos - startNanos) / 1e9 : Double.NaN);
    }
}
