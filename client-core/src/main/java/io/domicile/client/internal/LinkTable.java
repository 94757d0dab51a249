package io.domicile.client.internal;

import io.domicile.protocol.Topology;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** The map of the client's jurisdiction, and the links to its shards, created when a partition is first used. */
final class LinkTable {
    private final Topology topology;
    private final int clientRegion;
    private final BiFunction<ShardAddress, Integer, Link> linkFactory;
    private final Map<ShardAddress, Link> linksByAddress = new HashMap<>();
    private final List<Link> links = new ArrayList<>();
    private final Link[][] replicaLinks;

    /** The region index of every node that is not removed. */
    private final Map<Integer, Integer> regionsByNodeId = new LinkedHashMap<>();

    private Topology.Jurisdiction map;

    LinkTable(Topology topology, Topology.Location location, BiFunction<ShardAddress, Integer, Link> linkFactory) {
        this.topology = topology;
        this.clientRegion = location.regionIndex();
        this.map = location.jurisdiction();
        this.linkFactory = linkFactory;
        this.replicaLinks = new Link[topology.getCatalogPartition() + 1][];
        indexNodes();
    }

    long getMapVersion() {
        return map.version();
    }

    /** Adopts the jurisdiction's map in {@code update} if it is newer, and returns whether it was. */
    boolean adoptMap(Topology update, long nowNanos) {
        Topology.Jurisdiction newMap = update.findJurisdiction(map.name()).orElseThrow();
        if (newMap.version() <= map.version()) {
            return false;
        }
        map = newMap;
        indexNodes();
        links.forEach(link -> link.isReplica = false);
        for (int partition = 0; partition < replicaLinks.length; partition++) {
            Link[] previous = replicaLinks[partition];
            if (previous != null) {
                replicaLinks[partition] = null;
                for (Link link : getReplicaLinks(partition)) {
                    if (!List.of(previous).contains(link)) {
                        // The handshake ends while the new replica is still copying, so no request waits for it.
                        link.connectIfUnused(nowNanos);
                    }
                }
            }
        }
        return true;
    }

    /** Returns all links in order of creation. Routing a call may append to the list. */
    List<Link> getLinks() {
        return links;
    }

    /** Returns whether {@code link} leads to another region than the client's. */
    boolean isRemote(Link link) {
        return link.region != clientRegion;
    }

    /** Returns the ids of the nodes that are not removed. */
    List<Integer> listNodeIds() {
        return List.copyOf(regionsByNodeId.keySet());
    }

    /** The same for the client's region. */
    List<Integer> listLocalNodeIds() {
        return regionsByNodeId.entrySet().stream()
                .filter(entry -> entry.getValue() == clientRegion)
                .map(Map.Entry::getKey)
                .toList();
    }

    int getClientRegion() {
        return clientRegion;
    }

    /** Returns the link that asked the network for a connection to {@code address}. */
    Link getConnectedLink(ShardAddress address) {
        Link link = linksByAddress.get(address);
        if (link == null) {
            throw new IllegalStateException("the client has no connection to " + address);
        }
        return link;
    }

    /** Returns the link to {@code address}, or null if the map lacks that node or lists it as removed. */
    @Nullable
    Link findLink(ShardAddress address) {
        Integer region = regionsByNodeId.get(address.nodeId());
        if (region == null) {
            return null;
        }
        Link link = linksByAddress.get(address);
        if (link == null) {
            link = linkFactory.apply(address, region);
            linksByAddress.put(address, link);
            links.add(link);
        }
        return link;
    }

    /** Returns the links to the listed replicas of {@code partition}, oldest first, without removed nodes. */
    Link[] getReplicaLinks(int partition) {
        if (replicaLinks[partition] == null) {
            List<Link> replicas = new ArrayList<>();
            for (Topology.Replica replica : topology.listReplicas(map, partition)) {
                Link link = findLink(new ShardAddress(replica.nodeId(), topology.getShard(partition)));
                if (link != null) {
                    link.isReplica = true;
                    replicas.add(link);
                }
            }
            replicaLinks[partition] = replicas.toArray(Link[]::new);
        }
        return replicaLinks[partition];
    }

    /** Returns a reachable replica of the first region that has one, counted from the client's plus {@code regionOffset}. */
    @Nullable
    Link findReachableReplica(int partition, int regionOffset, long nowNanos) {
        for (int offset = regionOffset; offset < regionOffset + Topology.REGION_COUNT; offset++) {
            Link link = findOldestReplica(partition, (clientRegion + offset) % Topology.REGION_COUNT);
            if (link != null && link.checkReachable(nowNanos)) {
                return link;
            }
        }
        return null;
    }

    /** Returns the lease of the replica in the client's region, if it is valid at {@code nowNanos}, or null. */
    @Nullable
    ResidenceLease findLocalLease(int partition, long nowNanos) {
        Link link = findOldestReplica(partition, clientRegion);
        return link != null && link.lease.isValid(nowNanos) ? link.lease : null;
    }

    /** Returns the link to the oldest replica of {@code partition} in {@code region}, or null. */
    @Nullable
    Link findOldestReplica(int partition, int region) {
        for (Link link : getReplicaLinks(partition)) {
            if (link.region == region) {
                return link;
            }
        }
        return null;
    }

    /**
     * Returns the reachable replica that {@code call} has not tried and that is in the client's region or else nearest
     * to it, or null. Within a region it prefers the oldest replica, because a newer one may still be copying.
     */
    @Nullable
    Link findNearestReplica(Call call, long nowNanos) {
        Link[] replicas = getReplicaLinks(call.partition);
        Link nearest = null;
        for (int offset = 0; offset < Topology.REGION_COUNT; offset++) {
            Link link = findUntriedReplica(replicas, (clientRegion + offset) % Topology.REGION_COUNT, call, nowNanos);
            if (link != null && offset == 0) {
                return link;
            }
            if (link != null && (nearest == null || link.getMinRoundTripNanos() < nearest.getMinRoundTripNanos())) {
                nearest = link;
            }
        }
        return nearest;
    }

    /** Closes and forgets the idle links to shards that hold no replica of a partition in use. */
    void closeUnneededLinks(long nowNanos) {
        for (int index = links.size() - 1; index >= 0; index--) {
            Link link = links.get(index);
            if (!link.isReplica && link.closeIfIdle(nowNanos)) {
                link.lease.dropConfirmations();
                links.remove(index);
                linksByAddress.remove(link.address);
            }
        }
    }

    private void indexNodes() {
        regionsByNodeId.clear();
        for (int region = 0; region < Topology.REGION_COUNT; region++) {
            for (Topology.Node node : map.regions().get(region).nodes()) {
                if (node.state() != Topology.NodeState.REMOVED) {
                    regionsByNodeId.put(node.id(), region);
                }
            }
        }
    }

    private static @Nullable Link findUntriedReplica(Link[] replicas, int region, Call call, long nowNanos) {
        for (Link link : replicas) {
            if (link.region == region && !call.hasTried(link) && link.checkReachable(nowNanos)) {
                return link;
            }
        }
        return null;
    }
}
