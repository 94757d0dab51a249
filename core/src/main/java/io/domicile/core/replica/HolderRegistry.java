package io.domicile.core.replica;

import io.domicile.core.peer.Peer;
import io.domicile.core.peer.Peers;
import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.raft.HolderSet;
import io.domicile.core.raft.Leader;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.wire.Empty;
import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.OriginalDisk;
import io.domicile.protocol.wire.PeerMessage;
import io.domicile.protocol.wire.Signed;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Maintains the holder sets of the groups that this shard leads. It adds the disks of new replicas and the originals of copies, retires those whose
 * destruction an operator has attested, and releases those that have erased a replica that left.
 */
public final class HolderRegistry {
    /** Whoever attests repeats it until every holder set has followed. */
    private static final long ATTESTATION_MILLIS = 10_000;

    private static final long RELEASE_RETRY_MILLIS = 500;

    private record Disk(int nodeId, long diskId) {
        Disk(Holder holder) {
            this(holder.getNodeId(), holder.getDiskId());
        }
    }

    private final LocalShard localShard;
    private final LocalClock clock;
    private final Counters counters;
    private final Partitions partitions;
    private final Peers peers;
    private final ReplicaLifecycle lifecycle;
    private final Map<Disk, Long> attestationDeadlines = new HashMap<>();
    private long nextReleaseRequestMillis;

    public HolderRegistry(
            LocalShard localShard,
            LocalClock clock,
            Counters counters,
            Partitions partitions,
            Peers peers,
            ReplicaLifecycle lifecycle) {
        this.localShard = localShard;
        this.clock = clock;
        this.counters = counters;
        this.lifecycle = lifecycle;
        this.partitions = partitions;
        this.peers = peers;
    }

    public void attestRetirement(int nodeId, long diskId) {
        if (attestationDeadlines.put(new Disk(nodeId, diskId), clock.getNowMillis() + ATTESTATION_MILLIS) == null) {
            partitions.getActivity().wakeAll();
        }
    }

    /** Returns whether this shard or a reachable peer runs on the disk. */
    public boolean isInUse(int nodeId, long diskId) {
        if (nodeId == localShard.getNodeId()) {
            return diskId == localShard.getDiskId();
        }
        return peers.getAll().stream()
                .anyMatch(peer -> peer.getNodeId() == nodeId && peer.getDiskId() == diskId && peer.isReachable());
    }

    public boolean isRetiredAnywhere(int nodeId, long diskId) {
        return partitions.listHolderDisks().stream()
                .anyMatch(disk -> disk.isRetired() && disk.nodeId() == nodeId && disk.diskId() == diskId);
    }

    /** Lists the node's disks in the holder sets, except {@code diskId}. */
    public List<Long> listOtherDiskIds(int nodeId, long diskId) {
        return partitions.listHolderDisks().stream()
                .filter(disk -> disk.nodeId() == nodeId && disk.diskId() != diskId)
                .map(HolderDisk::diskId)
                .distinct()
                .toList();
    }

    /** Lists the node's disks that precede {@code diskId} in a holder set that has both. */
    public List<Long> listEarlierDiskIds(int nodeId, long diskId) {
        return partitions.getGroups().stream()
                .map(group -> streamDiskIds(group, nodeId).toList())
                .flatMap(ids -> ids.stream().limit(Math.max(0, ids.indexOf(diskId))))
                .distinct()
                .toList();
    }

    private static Stream<Long> streamDiskIds(RaftGroup group, int nodeId) {
        return group.getHolders().stream()
                .filter(holder -> holder.getNodeId() == nodeId)
                .map(Holder::getDiskId);
    }

    /** Lists the disks of the local holder sets that are not released. One is retired once it is in all of them. */
    public List<Holder> listHolders() {
        Map<Disk, Holder> holders = new LinkedHashMap<>();
        partitions.listHolderDisks().stream()
                .filter(disk -> !disk.isReleased())
                .map(HolderDisk::toHolder)
                .forEach(holder -> holders.merge(
                        new Disk(holder), holder, (first, second) -> first.getRetired() ? second : first));
        return List.copyOf(holders.values());
    }

    /** Omits the placeholders, each of which stands for the disks before one recovery. */
    public List<Holder> listRetiredNodeDisks() {
        return listHolders().stream()
                .filter(holder ->
                        holder.getRetired() && holder.getDiskId() > 0 && holder.getNodeId() != BackupHolders.NODE_ID)
                .toList();
    }

    public void receiveReleaseRequest(Peer from, PeerMessage request) {
        PeerMessage.Builder reply = PeerMessage.newBuilder()
                .setPartition(request.getPartition())
                .setFromReplicaId(request.getToReplicaId());
        lifecycle.release(
                request.getPartition(),
                request.getToReplicaId(),
                from.getNodeId(),
                statement -> from.send(reply.setReleaseReply(statement)));
    }

    public void receiveRelease(Partition partition, int replicaId, int nodeId, long diskId, Signed statement) {
        for (RaftGroup group : partition.getGroups()) {
            Holder holder = group.findHolder(replicaId, nodeId, diskId);
            Leader leader = findIdleLeader(group);
            // The release of a copy does not cover its original. The request is repeated.
            if (leader != null
                    && holder != null
                    && HolderSet.isLive(holder)
                    && listMissingOriginals(peers, group).isEmpty()) {
                counters.count(Counter.HOLDERS_RELEASED);
                leader.proposeHolders(
                        List.of(holder.toBuilder().setRelease(statement).build()));
            }
        }
    }

    public void tick() {
        long nowMillis = clock.getNowMillis();
        attestationDeadlines.values().removeIf(deadlineMillis -> deadlineMillis < nowMillis);
        localShard.getRetiredDiskIds().forEach(id -> attestRetirement(localShard.getNodeId(), id));
        for (Peer peer : peers.getAll()) {
            if (peer.getSession() != 0 && isRetiredAnywhere(peer.getNodeId(), peer.getDiskId())) {
                peer.closeSession();
            }
        }
        boolean requestsReleases = nowMillis >= nextReleaseRequestMillis;
        if (requestsReleases) {
            nextReleaseRequestMillis = nowMillis + RELEASE_RETRY_MILLIS;
        }
        for (Partition partition : partitions.getActive()) {
            for (RaftGroup group : partition.getGroups()) {
                Leader leader = findIdleLeader(group);
                if (leader != null) {
                    proposeChanges(partition, group, leader);
                    if (requestsReleases) {
                        requestReleases(partition, group);
                    }
                }
            }
        }
    }

    /** Returns whether {@link #tick} would propose a change of a holder set, or request a release. */
    boolean hasPendingChanges(Partition partition) {
        return partition.getGroups().stream()
                .anyMatch(group -> group.getLeader() != null
                        && (!listChanges(partition, group).isEmpty()
                                || group.getHolders().stream().anyMatch(holder -> needsRelease(partition, holder))));
    }

    private static @Nullable Leader findIdleLeader(RaftGroup group) {
        Leader leader = group.getLeader();
        return leader != null && leader.mayPropose() && !leader.isChangingHolders() ? leader : null;
    }

    private void proposeChanges(Partition partition, RaftGroup group, Leader leader) {
        List<Holder> changes = listChanges(partition, group);
        changes.forEach(
                change -> counters.count(change.getRetired() ? Counter.HOLDERS_RETIRED : Counter.HOLDERS_ADDED));
        if (!changes.isEmpty()) {
            leader.proposeHolders(changes);
        }
    }

    private List<Holder> listChanges(Partition partition, RaftGroup group) {
        List<Holder> changes = new ArrayList<>();
        if (partition.getIndex() != localShard.getTopology().getCatalogPartition()) {
            changes.addAll(BackupHolders.listChanges(localShard.getJurisdiction(), group));
        }
        for (RemoteReplica replica : partition.getReplicas().getListedOthers()) {
            if (replica.isReachable()
                    && group.findHolder(
                                    replica.id(),
                                    replica.peer().getNodeId(),
                                    replica.peer().getDiskId())
                            == null
                    && !isReplaced(partition, replica)) {
                changes.add(Holder.newBuilder()
                        .setReplicaId(replica.id())
                        .setNodeId(replica.peer().getNodeId())
                        .setDiskId(replica.peer().getDiskId())
                        .build());
            }
        }
        changes.addAll(listMissingOriginals(peers, group));
        for (Holder holder : group.getHolders()) {
            if (HolderSet.isLive(holder) && attestationDeadlines.containsKey(new Disk(holder))) {
                changes.add(holder.toBuilder().setRetired(true).build());
            }
        }
        return changes;
    }

    /** Lists a placeholder for each original of a live holder that is a copy, unless {@code group} has it. */
    public static List<Holder> listMissingOriginals(Peers peers, RaftGroup group) {
        List<Holder> missing = new ArrayList<>();
        for (Holder holder : group.getHolders()) {
            for (OriginalDisk original : peers.listOriginals(holder)) {
                if (HolderSet.isLive(holder)
                        && holder.getReplicaId() < original.getReplicaIdLimit()
                        && group.findHolder(holder.getReplicaId(), holder.getNodeId(), original.getPlaceholderId())
                                == null) {
                    missing.add(Holder.newBuilder()
                            .setReplicaId(holder.getReplicaId())
                            .setNodeId(holder.getNodeId())
                            .setDiskId(original.getPlaceholderId())
                            .build());
                }
            }
        }
        return missing;
    }

    /** A replaced replica's node may be removed at any time, and could then never release a new disk. */
    private static boolean isReplaced(Partition partition, RemoteReplica replica) {
        int voterId = partition.getOldestVoterId(replica.region());
        return replica.id() < voterId && !partition.getReplicas().hasLeft(voterId);
    }

    private static boolean needsRelease(Partition partition, Holder holder) {
        return HolderSet.isLive(holder)
                && !BackupHolders.isBackup(holder)
                && partition.getReplicas().hasLeft(holder.getReplicaId());
    }

    private void requestReleases(Partition partition, RaftGroup group) {
        for (Holder holder : group.getHolders()) {
            if (needsRelease(partition, holder)) {
                requestRelease(partition, holder);
            }
        }
    }

    private void requestRelease(Partition partition, Holder holder) {
        if (holder.getNodeId() == localShard.getNodeId()) {
            // The partition has returned to this node as a new replica. A former disk can only be retired.
            if (holder.getDiskId() == localShard.getDiskId()) {
                lifecycle.release(
                        partition.getIndex(),
                        holder.getReplicaId(),
                        holder.getNodeId(),
                        statement -> receiveRelease(
                                partition, holder.getReplicaId(), holder.getNodeId(), holder.getDiskId(), statement));
            }
            return;
        }
        Peer peer = peers.get(holder.getNodeId());
        peer.keepInContact();
        if (peer.isReachable() && peer.getDiskId() == holder.getDiskId()) {
            peer.send(PeerMessage.newBuilder()
                    .setPartition(partition.getIndex())
                    .setToReplicaId(holder.getReplicaId())
                    .setReleaseRequest(Empty.getDefaultInstance()));
        }
    }
}
