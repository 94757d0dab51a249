package io.domicile.protocol;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The nodes of a cluster and the placement of partitions on them. Jackson maps it to and from JSON.
 *
 * <p>Every node runs {@code shardCount} shards. Partition {@code p} belongs to shard {@code p % shardCount} of one node
 * in each region, so a shard exchanges messages only with the shards of the same index.
 *
 * @param emulatedDelays round trips that the transport adds; empty in production
 */
public record Topology(
        String clusterId,
        int partitionCount,
        int shardCount,
        List<Jurisdiction> jurisdictions,
        List<Delay> emulatedDelays) {
    public static final int REGION_COUNT = 3;
    private static final Pattern NAME = Pattern.compile("[a-z][a-z0-9-]{0,39}");

    /** Three regions. The index of a region in the list is the {@code home} of wire messages. */
    public record Jurisdiction(String name, List<Region> regions) {}

    /** A failure domain with at least one node. */
    public record Region(String name, List<Node> nodes) {}

    /** One server process. {@code port} serves the clients and peers of its own jurisdiction. */
    public record Node(int id, String name, String host, int port, int borderPort, int httpPort) {}

    /** A round trip between two regions. */
    public record Delay(String firstRegion, String secondRegion, int roundTripMillis) {}

    /** The position of a region in the topology. */
    public record Location(Jurisdiction jurisdiction, int regionIndex) {
        public Region getRegion() {
            return jurisdiction.regions().get(regionIndex);
        }
    }

    public Topology {
        jurisdictions = List.copyOf(jurisdictions);
        emulatedDelays = List.copyOf(emulatedDelays);
        require(shardCount >= 1, "shard_count must be at least 1, not " + shardCount);
        require(partitionCount >= shardCount, "partition_count must be at least shard_count, not " + partitionCount);
        require(!jurisdictions.isEmpty(), "jurisdictions is empty");
        Set<String> names = new HashSet<>();
        Set<Integer> nodeIds = new HashSet<>();
        for (Jurisdiction jurisdiction : jurisdictions) {
            requireNewName(names, jurisdiction.name());
            require(
                    jurisdiction.regions().size() == REGION_COUNT,
                    "jurisdiction " + jurisdiction.name() + " has "
                            + jurisdiction.regions().size() + " regions; surviving a region loss needs exactly 3");
            for (Region region : jurisdiction.regions()) {
                requireNewName(names, region.name());
                require(!region.nodes().isEmpty(), "region " + region.name() + " has no node");
                for (Node node : region.nodes()) {
                    requireNewName(names, node.name());
                    require(
                            node.id() >= 0 && nodeIds.add(node.id()),
                            "node id " + node.id() + " is negative or reused");
                }
            }
        }
    }

    public int getPartition(Digest digest) {
        return (int) (((digest.high() >>> 32) * partitionCount) >>> 32);
    }

    /** Returns the lowest digest of {@code partition}. */
    public Digest getFirstDigest(int partition) {
        return new Digest(getFirstPrefix(partition) << 32, 0);
    }

    /** Returns the highest digest of {@code partition}. */
    public Digest getLastDigest(int partition) {
        return new Digest((getFirstPrefix(partition + 1) << 32) - 1, -1);
    }

    public int getShard(int partition) {
        return partition % shardCount;
    }

    /** Returns the node that holds the replica of {@code partition} in a region. */
    public Node getReplica(Jurisdiction jurisdiction, int partition, int regionIndex) {
        List<Node> nodes = jurisdiction.regions().get(regionIndex).nodes();
        return nodes.get(partition / shardCount % nodes.size());
    }

    /** Returns the partitions that have a replica on the node. */
    public List<Integer> listPartitions(int nodeId) {
        Location location = locateNode(nodeId);
        List<Integer> partitions = new ArrayList<>();
        for (int partition = 0; partition < partitionCount; partition++) {
            if (getReplica(location.jurisdiction(), partition, location.regionIndex())
                            .id()
                    == nodeId) {
                partitions.add(partition);
            }
        }
        return partitions;
    }

    public List<Location> listRegions() {
        List<Location> locations = new ArrayList<>();
        for (Jurisdiction jurisdiction : jurisdictions) {
            for (int index = 0; index < REGION_COUNT; index++) {
                locations.add(new Location(jurisdiction, index));
            }
        }
        return locations;
    }

    public List<Node> listNodes() {
        return listRegions().stream()
                .flatMap(location -> location.getRegion().nodes().stream())
                .toList();
    }

    public Optional<Jurisdiction> findJurisdiction(String name) {
        return jurisdictions.stream().filter(each -> each.name().equals(name)).findFirst();
    }

    public Optional<Location> findRegion(String name) {
        return listRegions().stream()
                .filter(location -> location.getRegion().name().equals(name))
                .findFirst();
    }

    public Optional<Node> findNode(String name) {
        return listNodes().stream().filter(node -> node.name().equals(name)).findFirst();
    }

    public Node getNode(int nodeId) {
        return listNodes().stream()
                .filter(node -> node.id() == nodeId)
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("no node has id " + nodeId));
    }

    public Location locateNode(int nodeId) {
        Node node = getNode(nodeId);
        return listRegions().stream()
                .filter(location -> location.getRegion().nodes().contains(node))
                .findFirst()
                .orElseThrow();
    }

    /** Returns the emulated round trip between two regions, or 0. */
    public int getEmulatedRoundTripMillis(String firstRegion, String secondRegion) {
        for (Delay delay : emulatedDelays) {
            if ((delay.firstRegion().equals(firstRegion) && delay.secondRegion().equals(secondRegion))
                    || (delay.firstRegion().equals(secondRegion)
                            && delay.secondRegion().equals(firstRegion))) {
                return delay.roundTripMillis();
            }
        }
        return 0;
    }

    private long getFirstPrefix(int partition) {
        return (((long) partition << 32) + partitionCount - 1) / partitionCount;
    }

    private static void requireNewName(Set<String> names, String name) {
        require(
                NAME.matcher(name).matches(),
                "name '" + name + "' must be at most 40 lowercase letters, digits and '-', and start with a letter");
        require(names.add(name), "name '" + name + "' is used twice");
    }

    private static void require(boolean condition, String message) {
        if (!condition) {
            throw new IllegalArgumentException(message);
        }
    }
}
