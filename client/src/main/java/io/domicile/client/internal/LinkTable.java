package io.domicile.client.internal;

import io.domicile.protocol.Topology;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;

/** The links to the shards of one jurisdiction, created when a partition is first used. */
final class LinkTable {
    private final Topology topology;
    private final Topology.Location location;
    private final BiFunction<ShardAddress, Integer, Link> linkFactory;
    private final Map<ShardAddress, Link> linksByAddress = new HashMap<>();
    private final List<Link> links = new ArrayList<>();
    private final Link[][] replicaLinks;

    LinkTable(Topology topology, Topology.Location location, BiFunction<ShardAddress, Integer, Link> linkFactory) {
        this.topology = topology;
        this.location = location;
        this.linkFactory = linkFactory;
        this.replicaLinks = new Link[topology.partitionCount()][];
    }

    /** Returns all links in order of creation. Routing a call may append to the list. */
    List<Link> getLinks() {
        return links;
    }

    Link getLink(ShardAddress address) {
        Link link = linksByAddress.get(address);
        if (link == null) {
            link = linkFactory.apply(
                    address, topology.locateNode(address.nodeId()).regionIndex());
            linksByAddress.put(address, link);
            links.add(link);
        }
        return link;
    }

    /** Returns the links to the replicas of {@code partition}, by region index. */
    Link[] getReplicaLinks(int partition) {
        if (replicaLinks[partition] == null) {
            Link[] replicas = new Link[Topology.REGION_COUNT];
            for (int region = 0; region < replicas.length; region++) {
                Topology.Node node = topology.getReplica(location.jurisdiction(), partition, region);
                replicas[region] = getLink(new ShardAddress(node.id(), topology.getShard(partition)));
            }
            replicaLinks[partition] = replicas;
        }
        return replicaLinks[partition];
    }

    /**
     * Returns the region of the reachable replica that is in the client's region or else nearest to it, or {@link
     * Call#NONE}. It skips the regions whose bits are set in {@code excludedRegions}.
     */
    int findNearestRegion(int partition, int excludedRegions, long nowNanos) {
        Link[] replicas = getReplicaLinks(partition);
        int nearest = Call.NONE;
        for (int offset = 0; offset < replicas.length; offset++) {
            int region = (location.regionIndex() + offset) % replicas.length;
            if ((excludedRegions & (1 << region)) != 0 || !replicas[region].checkReachable(nowNanos)) {
                continue;
            }
            if (offset == 0) {
                return region;
            }
            if (nearest == Call.NONE
                    || replicas[region].getMinRoundTripNanos() < replicas[nearest].getMinRoundTripNanos()) {
                nearest = region;
            }
        }
        return nearest;
    }
}
