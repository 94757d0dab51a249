package io.domicile.cli.local;

import static io.domicile.cli.console.CommandException.requireArgument;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.domicile.protocol.Topology;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The layout of a new local cluster. It is fixed when the cluster is created.
 *
 * @param basePort the first of three consecutive ports per node
 * @param emulateDelays whether links add the round trips of real regions
 * @param jurisdictions the nodes per region of each jurisdiction; if it is null, all three have {@code nodesPerRegion}
 * @param pinCpus true to divide the CPUs by a {@link CpuLayout}, or null
 */
public record LocalOptions(
        int nodesPerRegion,
        int basePort,
        boolean emulateDelays,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Map<String, Integer> jurisdictions,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean pinCpus) {
    private static final int MAX_NODES_PER_REGION = 16;
    private static final int MIN_PORT = 1024;

    public static final LocalOptions DEFAULT = new LocalOptions(1, 7100, true);

    public LocalOptions {
        requireArgument(
                nodesPerRegion >= 1 && nodesPerRegion <= MAX_NODES_PER_REGION,
                "--nodes-per-region must be from 1 to %d, not %d".formatted(MAX_NODES_PER_REGION, nodesPerRegion));
        Map<String, Integer> regionSizes = resolveRegionSizes(nodesPerRegion, jurisdictions);
        requireArgument(!regionSizes.isEmpty(), "--jurisdictions names no jurisdiction");
        regionSizes.forEach((name, size) -> {
            requireArgument(
                    LocalTopology.JURISDICTIONS.contains(name),
                    "--jurisdictions names '%s', which is not one of %s"
                            .formatted(name, String.join(", ", LocalTopology.JURISDICTIONS)));
            requireArgument(
                    size >= 1 && size <= MAX_NODES_PER_REGION,
                    "--jurisdictions must give %s from 1 to %d nodes per region, not %d"
                            .formatted(name, MAX_NODES_PER_REGION, size));
        });
        int maxBasePort = Ports.PORT_LIMIT - countNodes(regionSizes) * LocalTopology.PORTS_PER_NODE;
        requireArgument(
                basePort >= MIN_PORT && basePort <= maxBasePort,
                "--base-port must be from %d to %d, not %d".formatted(MIN_PORT, maxBasePort, basePort));
    }

    public LocalOptions(int nodesPerRegion, int basePort, boolean emulateDelays) {
        this(nodesPerRegion, basePort, emulateDelays, null, null);
    }

    boolean pinsCpus() {
        return Boolean.TRUE.equals(pinCpus);
    }

    /** Returns options on a random range of free ports, so that several clusters can run at once. */
    public static LocalOptions createOnFreePorts(int nodesPerRegion, boolean emulateDelays) {
        int portCount = countNodes(resolveRegionSizes(nodesPerRegion, null)) * LocalTopology.PORTS_PER_NODE;
        return new LocalOptions(nodesPerRegion, Ports.reserveRange(portCount), emulateDelays);
    }

    int getNodeCount() {
        return countNodes(getRegionSizes());
    }

    /** Returns the nodes per region of each jurisdiction of the cluster. */
    Map<String, Integer> getRegionSizes() {
        return resolveRegionSizes(nodesPerRegion, jurisdictions);
    }

    private static Map<String, Integer> resolveRegionSizes(
            int nodesPerRegion, @Nullable Map<String, Integer> jurisdictions) {
        return jurisdictions != null
                ? jurisdictions
                : LocalTopology.JURISDICTIONS.stream().collect(Collectors.toMap(name -> name, _ -> nodesPerRegion));
    }

    private static int countNodes(Map<String, Integer> regionSizes) {
        return Topology.REGION_COUNT
                * regionSizes.values().stream().mapToInt(Integer::intValue).sum();
    }
}
