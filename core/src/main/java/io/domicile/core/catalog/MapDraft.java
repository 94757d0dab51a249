package io.domicile.core.catalog;

import io.domicile.protocol.MapRanges;
import io.domicile.protocol.Topology;
import io.domicile.protocol.Topology.Jurisdiction;
import io.domicile.protocol.Topology.Node;
import io.domicile.protocol.Topology.Region;
import io.domicile.protocol.Topology.Replica;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** A mutable copy of a jurisdiction's map, with the initial placement written out. */
final class MapDraft {
    private final Topology topology;
    private final Jurisdiction original;
    private final List<Region> regions;
    private final List<List<Replica>> replicas = new ArrayList<>();
    private final Set<Topology.User> revokedUsers;
    private final Map<Integer, Node> nodesById = new HashMap<>();
    private int feedRetentionSeconds;
    private List<Topology.Backup> backups;
    private boolean changed;

    MapDraft(Topology topology, Jurisdiction original) {
        this.topology = topology;
        this.original = original;
        this.regions = new ArrayList<>(original.regions());
        this.revokedUsers = new LinkedHashSet<>(original.revokedUsers());
        feedRetentionSeconds = original.feedRetentionSeconds();
        backups = original.backups();
        regions.forEach(this::indexNodes);
        for (int partition = 0; partition <= topology.getCatalogPartition(); partition++) {
            replicas.add(new ArrayList<>(topology.listReplicas(original, partition)));
        }
    }

    /** Counts the catalog's partition too. */
    int getPartitionCount() {
        return replicas.size();
    }

    int getShard(int partition) {
        return topology.getShard(partition);
    }

    Region getRegion(int region) {
        return regions.get(region);
    }

    Node getNode(int nodeId) {
        return Objects.requireNonNull(nodesById.get(nodeId));
    }

    List<Replica> getReplicas(int partition) {
        return replicas.get(partition);
    }

    /** Returns the replica that votes in a region, or will once its move has finished. */
    Replica getNewest(int partition, int region) {
        for (Replica replica : getReplicas(partition).reversed()) {
            if (replica.region() == region) {
                return replica;
            }
        }
        throw new IllegalStateException("partition " + partition + " has no replica in region " + region);
    }

    boolean isListed(int partition, int nodeId) {
        return getReplicas(partition).stream().anyMatch(replica -> replica.nodeId() == nodeId);
    }

    boolean isMoving(int partition) {
        return getReplicas(partition).size() > Topology.REGION_COUNT;
    }

    boolean isMoving(int partition, int region) {
        return isMoving(partition)
                && getReplicas(partition).stream()
                                .filter(replica -> replica.region() == region)
                                .count()
                        > 1;
    }

    void setRegion(int index, Region region) {
        changed |= !region.equals(regions.set(index, region));
        indexNodes(region);
    }

    void revokeUser(Topology.User user) {
        changed |= revokedUsers.add(user);
    }

    void setFeedRetention(int seconds) {
        changed |= seconds != feedRetentionSeconds;
        feedRetentionSeconds = seconds;
    }

    void setBackups(List<Topology.Backup> newBackups) {
        changed |= !newBackups.equals(backups);
        backups = List.copyOf(newBackups);
    }

    void appendReplica(int partition, int nodeId, int region) {
        List<Replica> listed = getReplicas(partition);
        int replicaId = Math.max(listed.getLast().id() + 1, MapRanges.getFirstReplicaId(original));

        listed.add(new Replica(replicaId, nodeId, region));
        changed = true;
    }

    /** Reverts the last move of {@code partition} in {@code region}, which must have an older replica. */
    void removeNewest(int partition, int region) {
        changed |= getReplicas(partition).remove(getNewest(partition, region));
    }

    /** Removes the replicas of a region that {@code voterId} has replaced, unless that voter has left or its node is removed. */
    void removeReplaced(int partition, int region, int voterId) {
        List<Replica> listed = getReplicas(partition);
        if (listed.stream()
                .anyMatch(replica ->
                        replica.id() == voterId && getNode(replica.nodeId()).state() != Topology.NodeState.REMOVED)) {
            changed |= listed.removeIf(replica -> replica.region() == region && replica.id() < voterId);
        }
    }

    /** Returns the next version of the map, or the original if nothing changed. */
    Jurisdiction build() {
        return changed ? build(original.version() + 1) : original;
    }

    Jurisdiction build(long version) {
        return new Jurisdiction(
                original.name(),
                List.copyOf(regions),
                version,
                replicas.stream().map(List::copyOf).toList(),
                List.copyOf(revokedUsers),
                feedRetentionSeconds,
                backups,
                original.features());
    }

    private void indexNodes(Region region) {
        region.nodes().forEach(node -> nodesById.put(node.id(), node));
    }
}
