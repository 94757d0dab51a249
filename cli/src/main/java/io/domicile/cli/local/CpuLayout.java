package io.domicile.cli.local;

import io.domicile.cli.console.CommandException;
import io.domicile.server.NodeConfig;
import java.util.List;
import java.util.stream.Collectors;

/** Divides the CPUs of a local cluster: one for each shard, a pool for all commit threads, and one for all other threads. */
record CpuLayout(List<Integer> cpus, int nodeCount, int shardsPerNode) {
    /** The commit threads of {@code bank} take a tenth of a core per node. This many keep the wait for a CPU short. */
    private static final int NODES_PER_COMMIT_CPU = 4;

    /** The stores, compilers and collectors of this many busy nodes need one CPU. */
    private static final int NODES_PER_SHARED_CPU = 4;

    CpuLayout {
        int minCount = nodeCount * shardsPerNode
                + Math.ceilDiv(nodeCount, NODES_PER_COMMIT_CPU)
                + Math.ceilDiv(nodeCount, NODES_PER_SHARED_CPU);
        CommandException.requireArgument(
                cpus.size() >= minCount,
                "--pin-cpus needs %d CPUs for %d nodes with --shards %d, but has %d"
                        .formatted(minCount, nodeCount, shardsPerNode, cpus.size()));
    }

    NodeConfig.Cpus getNodeCpus(int nodeIndex) {
        return new NodeConfig.Cpus(
                cpus.subList(nodeIndex * shardsPerNode, (nodeIndex + 1) * shardsPerNode),
                cpus.subList(nodeCount * shardsPerNode, getFirstSharedIndex()));
    }

    /** Returns the CPUs of all other threads, in the list format of taskset. */
    String formatSharedCpus() {
        return cpus.stream().skip(getFirstSharedIndex()).map(String::valueOf).collect(Collectors.joining(","));
    }

    private int getFirstSharedIndex() {
        return nodeCount * shardsPerNode + Math.ceilDiv(nodeCount, NODES_PER_COMMIT_CPU);
    }
}
