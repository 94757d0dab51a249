package io.domicile.cli.local;

import io.domicile.cli.deploy.TopologyFile;
import io.domicile.core.catalog.NodeAddress;
import io.domicile.protocol.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Builds the topology of a local cluster: up to three jurisdictions, on consecutive loopback ports. */
final class LocalTopology {
    static final String HOST = "127.0.0.1";
    static final int PORTS_PER_NODE = 3;

    /** One for the loop, and one for the log, the store and the collector. */
    private static final int CORES_PER_SHARD = 2;

    private static final int MIN_PLANNED_NODES_PER_REGION = 3;
    static final List<String> JURISDICTIONS = List.of("eu", "us", "br");

    /** Indexed by region within a jurisdiction. */
    private static final int[][] DOMESTIC_ROUND_TRIP_MILLIS = {{0, 4, 10}, {4, 0, 20}, {10, 20, 0}};

    /** Indexed like {@link #JURISDICTIONS}. */
    private static final int[][] BORDER_ROUND_TRIP_MILLIS = {{0, 80, 150}, {80, 0, 120}, {150, 120, 0}};

    private static final int REGION_COUNT = JURISDICTIONS.size() * Topology.REGION_COUNT;

    private LocalTopology() {}

    static int computeDefaultShardCount(LocalOptions options, int cpuCount) {
        return Math.max(1, cpuCount / options.getNodeCount() / CORES_PER_SHARD);
    }

    static Topology create(LocalOptions options, int shardCount) {
        List<TopologyFile.JurisdictionEntry> jurisdictions = new ArrayList<>();
        Map<String, Integer> regionSizes = options.getRegionSizes();
        Set<String> regionNames = new HashSet<>();
        int port = options.basePort();
        for (int jurisdiction = 0; jurisdiction < JURISDICTIONS.size(); jurisdiction++) {
            Integer regionSize = regionSizes.get(JURISDICTIONS.get(jurisdiction));
            if (regionSize == null) {
                continue;
            }
            List<TopologyFile.RegionEntry> regions = new ArrayList<>();
            for (int region = 0; region < Topology.REGION_COUNT; region++) {
                String regionName = getRegionName(jurisdiction * Topology.REGION_COUNT + region);
                regionNames.add(regionName);
                List<TopologyFile.NodeEntry> nodes = new ArrayList<>();
                for (int index = 0; index < regionSize; index++) {
                    nodes.add(new TopologyFile.NodeEntry(regionName + "-" + index, HOST, port, null, null));
                    port += PORTS_PER_NODE;
                }
                regions.add(new TopologyFile.RegionEntry(regionName, nodes));
            }
            jurisdictions.add(new TopologyFile.JurisdictionEntry(JURISDICTIONS.get(jurisdiction), regions));
        }
        List<Topology.Delay> delays = options.emulateDelays() ? listDelays(regionNames) : List.of();
        return new TopologyFile(
                        null,
                        "local",
                        shardCount,
                        Math.max(MIN_PLANNED_NODES_PER_REGION, Collections.max(regionSizes.values())),
                        null,
                        jurisdictions,
                        delays)
                .createTopology();
    }

    /** Returns the next unused name in {@code region}, with free ports above those of all other nodes. */
    static NodeAddress chooseAddress(Topology topology, String region) {
        int index = 0;
        while (topology.findNode(region + "-" + index).isPresent()) {
            index++;
        }
        return new TopologyFile.NodeEntry(region + "-" + index, HOST, findUnusedPorts(topology), null, null)
                .createAddress();
    }

    /** Returns the first of a node's number of free ports above those of all nodes and backup agents. */
    static int findUnusedPorts(Topology topology) {
        int highestPort = IntStream.concat(
                        topology.listNodes().stream().mapToInt(Topology.Node::port),
                        topology.jurisdictions().stream()
                                .flatMap(map -> map.backups().stream())
                                .mapToInt(Topology.Backup::port))
                .max()
                .orElseThrow();
        return Ports.findNextFreeRange(highestPort + PORTS_PER_NODE, PORTS_PER_NODE);
    }

    private static List<Topology.Delay> listDelays(Set<String> regionNames) {
        List<Topology.Delay> delays = new ArrayList<>();
        int size = Topology.REGION_COUNT;
        for (int first = 0; first < REGION_COUNT; first++) {
            for (int second = first + 1; second < REGION_COUNT; second++) {
                int roundTripMillis = first / size == second / size
                        ? DOMESTIC_ROUND_TRIP_MILLIS[first % size][second % size]
                        : BORDER_ROUND_TRIP_MILLIS[first / size][second / size];
                delays.add(new Topology.Delay(getRegionName(first), getRegionName(second), roundTripMillis));
            }
        }
        delays.removeIf(
                delay -> !regionNames.contains(delay.firstRegion()) || !regionNames.contains(delay.secondRegion()));
        return delays;
    }

    private static String getRegionName(int globalIndex) {
        return JURISDICTIONS.get(globalIndex / Topology.REGION_COUNT) + "-" + (globalIndex % Topology.REGION_COUNT + 1);
    }
}
