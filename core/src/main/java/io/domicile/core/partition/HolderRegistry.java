package io.domicile.core.partition;

import io.domicile.core.peer.Peer;
import io.domicile.core.raft.HolderSet;
import io.domicile.core.raft.Leader;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.ShardContext;
import io.domicile.protocol.wire.Entry;
import io.domicile.protocol.wire.Holder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Commits new disks to the holder sets of the groups that this shard leads, and retires attested ones. */
public final class HolderRegistry {
    private static final Logger LOG = LoggerFactory.getLogger(HolderRegistry.class);

    private record PendingEntry(Leader leader, long index) {}

    private final ShardContext context;
    private final Partitions partitions;
    private final Set<Holder> pendingRetirements = new LinkedHashSet<>();
    private final Map<RaftGroup, PendingEntry> lastEntries = new HashMap<>();

    public HolderRegistry(ShardContext context, Partitions partitions) {
        this.context = context;
        this.partitions = partitions;
    }

    /** Returns the attested disks that some local holder set has not retired yet. Heartbeats spread them. */
    public Set<Holder> getPendingRetirements() {
        return pendingRetirements;
    }

    public void attestRetirement(int nodeId, long diskId) {
        Holder disk = createHolder(nodeId, diskId, true);
        if (!isRetiredEverywhere(disk) && pendingRetirements.add(disk)) {
            LOG.info("{}: disk {} of node id {} is attested as destroyed", context, Long.toHexString(diskId), nodeId);
        }
    }

    /** Returns whether this shard or a reachable peer runs on the disk. */
    public boolean isInUse(int nodeId, long diskId) {
        Peer peer = partitions.findPeer(nodeId);
        return peer != null
                ? peer.isReachable() && peer.getDiskId() == diskId
                : nodeId == context.getIdentity().nodeId()
                        && diskId == context.getIdentity().diskId();
    }

    public boolean isRetiredAnywhere(int nodeId, long diskId) {
        Holder disk = createHolder(nodeId, diskId, true);
        return partitions.getGroups().stream().anyMatch(group -> isRetired(group, disk));
    }

    /** Returns the union of the local holder sets, in which a disk is retired once it is in all of them. */
    public List<Holder> listHolders() {
        HolderSet union = new HolderSet();
        for (RaftGroup group : partitions.getGroups()) {
            for (Holder holder : group.getState().getHolders().getHolders()) {
                union.merge(createHolder(holder.getNodeId(), holder.getDiskId(), isRetiredEverywhere(holder)));
            }
        }
        return union.getHolders();
    }

    /** Returns whether this replica has proposed a change to the group's holder set that is not applied yet. */
    public boolean isChanging(RaftGroup group) {
        PendingEntry entry = lastEntries.get(group);
        return entry != null && entry.leader().equals(group.getLeader()) && entry.index() > group.getCommitIndex();
    }

    public void tick() {
        pendingRetirements.removeIf(this::isRetiredEverywhere);
        for (Peer peer : partitions.getPeers()) {
            if (isRetiredAnywhere(peer.getNodeId(), peer.getDiskId())) {
                peer.closeSession();
            }
        }
        for (Partition partition : partitions.getAll()) {
            for (RaftGroup group : partition.getGroups()) {
                Leader leader = group.getLeader();
                if (leader != null && leader.isServing() && !isChanging(group)) {
                    for (Holder holder : listChanges(partition, group)) {
                        context.count(holder.getRetired() ? Counter.HOLDERS_RETIRED : Counter.HOLDERS_ADDED);
                        long index = leader.propose(Entry.newBuilder().setHolder(holder));
                        lastEntries.put(group, new PendingEntry(leader, index));
                    }
                }
            }
        }
    }

    private List<Holder> listChanges(Partition partition, RaftGroup group) {
        List<Holder> changes = new ArrayList<>();
        for (Peer peer : partition.getPeers()) {
            if (peer.isReachable() && group.getState().getHolders().find(peer.getNodeId(), peer.getDiskId()) == null) {
                changes.add(createHolder(peer.getNodeId(), peer.getDiskId(), false));
            }
        }
        pendingRetirements.stream().filter(disk -> needsRetirement(group, disk)).forEach(changes::add);
        return changes;
    }

    private boolean isRetiredEverywhere(Holder disk) {
        return partitions.getGroups().stream().noneMatch(group -> needsRetirement(group, disk));
    }

    /** The initial holders name the nodes that replicate the group. */
    private static boolean needsRetirement(RaftGroup group, Holder disk) {
        return !isRetired(group, disk)
                && group.getState().getHolders().getHolders().stream()
                        .anyMatch(holder -> holder.getNodeId() == disk.getNodeId());
    }

    private static boolean isRetired(RaftGroup group, Holder disk) {
        Holder holder = group.getState().getHolders().find(disk.getNodeId(), disk.getDiskId());
        return holder != null && holder.getRetired();
    }

    private static Holder createHolder(int nodeId, long diskId, boolean retired) {
        return Holder.newBuilder()
                .setNodeId(nodeId)
                .setDiskId(diskId)
                .setRetired(retired)
                .build();
    }
}
