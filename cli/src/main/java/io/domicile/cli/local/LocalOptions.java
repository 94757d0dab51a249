package io.domicile.cli.local;

import static io.domicile.cli.console.CommandException.requireArgument;

/**
 * The layout of a new local cluster. It is fixed when the cluster is created.
 *
 * @param basePort the first of three consecutive ports per node
 * @param emulateDelays whether links add the round trips of real regions
 */
public record LocalOptions(int nodesPerRegion, int basePort, boolean emulateDelays) {
    private static final int MAX_NODES_PER_REGION = 16;
    private static final int MIN_PORT = 1024;

    public static final LocalOptions DEFAULT = new LocalOptions(1, 7100, true);

    public LocalOptions {
        requireArgument(
                nodesPerRegion >= 1 && nodesPerRegion <= MAX_NODES_PER_REGION,
                "--nodes-per-region must be from 1 to %d, not %d".formatted(MAX_NODES_PER_REGION, nodesPerRegion));
        int maxBasePort = Ports.PORT_LIMIT - countPorts(nodesPerRegion);
        requireArgument(
                basePort >= MIN_PORT && basePort <= maxBasePort,
                "--base-port must be from %d to %d, not %d".formatted(MIN_PORT, maxBasePort, basePort));
    }

    /** Returns options on a random range of free ports, so that several clusters can run at once. */
    public static LocalOptions createOnFreePorts(int nodesPerRegion, boolean emulateDelays) {
        return new LocalOptions(nodesPerRegion, Ports.reserveRange(countPorts(nodesPerRegion)), emulateDelays);
    }

    int getNodeCount() {
        return nodesPerRegion * LocalTopology.REGION_COUNT;
    }

    private static int countPorts(int nodesPerRegion) {
        return nodesPerRegion * LocalTopology.REGION_COUNT * LocalTopology.PORTS_PER_NODE;
    }
}
