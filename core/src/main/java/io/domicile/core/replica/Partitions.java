package io.domicile.core.replica;

import io.domicile.core.lease.HostedGroups;
import io.domicile.core.peer.Peer;
import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.raft.Leader;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.runtime.LocalShard;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Topology;
import io.domicile.storage.RecordStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The replicas that one shard hosts at present. */
public final class Partitions implements HostedGroups {

    private final LocalShard localShard;
    private final @Nullable Partition[] partitionsByIndex;
    private final List<Partition> partitions = new ArrayList<>();
    private final List<RaftGroup> groups = new ArrayList<>();
    private final Queue<QueuedGroup> flushQueue = new ArrayDeque<>();
    private final EntryPrefetcher prefetcher;
    private final ApplyQueue leaderApplyQueue;
    private final ApplyQueue followerApplyQueue;
    private final ActivePartitions activity = new ActivePartitions();
    private long layoutVersion;

    // Summaries of all partitions, or null after a change.
    private @Nullable List<HolderDisk> holderDisks;
    private @Nullable List<Peer> listedPeers;

    private long holderChangeCount;

    public Partitions(LocalShard localShard, RecordStore store) {
        this.localShard = localShard;
        prefetcher = new EntryPrefetcher(store);
        leaderApplyQueue = new ApplyQueue(prefetcher);
        followerApplyQueue = new ApplyQueue(prefetcher);
        partitionsByIndex = new Partition[localShard.getTopology().getCatalogPartition() + 1];
    }

    public List<Partition> getAll() {
        return partitions;
    }

    @Override
    public List<RaftGroup> getGroups() {
        return groups;
    }

    /** Returns the partitions that {@link IdleDetector} has not suspended. Later changes do not affect the list. */
    public List<Partition> getActive() {
        return activity.getPartitions();
    }

    @Override
    public List<RaftGroup> getActiveGroups() {
        return activity.getGroups();
    }

    @Override
    public long getLayoutVersion() {
        return layoutVersion;
    }

    ActivePartitions getActivity() {
        return activity;
    }

    /** Rises with each change of a holder set. */
    public long getHolderChangeCount() {
        return holderChangeCount;
    }

    /** Lists the distinct disks of nodes, and their states, in the committed holder sets. */
    public List<HolderDisk> listHolderDisks() {
        if (holderDisks == null) {
            holderDisks = groups.stream()
                    .flatMap(group -> group.getHolders().stream())
                    .filter(holder -> !BackupHolders.isBackup(holder))
                    .map(HolderDisk::new)
                    .distinct()
                    .toList();
        }
        return holderDisks;
    }

    /** Lists the peers that have a listed replica of any partition. */
    List<Peer> listPeers() {
        if (listedPeers == null) {
            listedPeers = partitions.stream()
                    .flatMap(partition -> partition.getReplicas().getListedOthers().stream())
                    .map(RemoteReplica::peer)
                    .distinct()
                    .toList();
        }
        return listedPeers;
    }

    @Override
    public @Nullable RaftGroup findGroup(int index, int home) {
        Partition partition = find(index);
        return partition != null && home >= 0 && home < Topology.REGION_COUNT
                ? partition.getGroups().get(home)
                : null;
    }

    /** Returns whether {@code index} is a partition that this shard hosts or could host. */
    public boolean belongsToShard(int index) {
        return index >= 0
                && index < partitionsByIndex.length
                && localShard.getTopology().getShard(index) == localShard.getShardIndex();
    }

    public boolean belongsToShard(Digest digest) {
        return belongsToShard(localShard.getTopology().getPartition(digest));
    }

    public @Nullable Partition find(int index) {
        return index >= 0 && index < partitionsByIndex.length ? partitionsByIndex[index] : null;
    }

    public @Nullable Partition find(Digest digest) {
        return find(digest.high(), digest.low());
    }

    public @Nullable Partition find(long digestHigh, long digestLow) {
        return find(localShard.getTopology().getPartition(digestHigh, digestLow));
    }

    /** Returns whether another region leads a group whose home is this shard's region. */
    public boolean hasHomeGroupLedElsewhere() {
        for (RaftGroup group : getActiveGroups()) {
            Topology.Replica leader = group.getHome() == localShard.getRegion() ? group.getRemoteLeader() : null;
            if (leader != null && leader.region() != group.getHome()) {
                return true;
            }
        }
        return false;
    }

    /** Returns the size of the uncommitted entries of the groups that have a backlog to apply. */
    long countBacklogBytes() {
        long byteCount = 0;
        for (RaftGroup group : getActiveGroups()) {
            byteCount += group.hasBacklog() ? group.getCompactor().countUncommittedBytes() : 0;
        }
        return byteCount;
    }

    long countHeldBytes() {
        long byteCount = 0;
        for (RaftGroup group : getActiveGroups()) {
            byteCount += group.getCompactor().countHeldBytes();
        }
        return byteCount;
    }

    /** Returns whether a group receives or applies a backlog, behind which changes of the other groups may be held. */
    boolean hasBacklog() {
        for (RaftGroup group : getActiveGroups()) {
            if (group.hasBacklog() || group.isReceivingBacklog()) {
                return true;
            }
        }
        return false;
    }

    /** Flushes the groups that asked for it. Returns whether one has a leadership that no heartbeat has claimed yet. */
    public boolean flushGroups() {

        boolean hasUnclaimedLeader = false;
        while (!flushQueue.isEmpty()) {
            Leader leader = flushQueue.remove().flushGroup().getLeader();
            hasUnclaimedLeader |= leader != null && leader.isUnclaimed();
        }
        return hasUnclaimedLeader;
    }

    /** Applies what the leaders have deferred, and a full batch of the followers. Returns false if there was nothing. */
    public boolean applyDueEntries() {
        return leaderApplyQueue.applyEntries()
                || (followerApplyQueue.hasFullBatch() && followerApplyQueue.applyEntries());
    }

    /** Applies every committed entry. It precedes any work that compares applied state with the logs or with a peer. */
    public void applyDeferredEntries() {
        leaderApplyQueue.applyEntries();
        followerApplyQueue.applyEntries();
    }

    public void tick() {
        applyDeferredEntries();
        getActive().forEach(partition -> partition.getFreeSpace().tick());
    }

    EntryPrefetcher getPrefetcher() {
        return prefetcher;
    }

    ApplyQueue getApplyQueue(boolean isLeader) {
        return isLeader ? leaderApplyQueue : followerApplyQueue;
    }

    void queueFlush(QueuedGroup group) {
        flushQueue.add(group);
    }

    void add(Partition partition) {
        partitionsByIndex[partition.getIndex()] = partition;
        partitions.add(partition);
        groups.addAll(partition.getGroups());
        activity.addPartition(partition);
        partition
                .getGroups()
                .forEach(group -> group.addHolderListener(() -> {
                    holderDisks = null;
                    holderChangeCount++;
                }));
        partition.getReplicas().setRefreshListener(this::recordLayoutChange);
        recordLayoutChange();
    }

    void remove(Partition partition) {
        applyDeferredEntries();
        partitionsByIndex[partition.getIndex()] = null;
        partitions.remove(partition);
        groups.removeAll(partition.getGroups());
        activity.removePartition(partition);
        partition.getDueWork().releaseReservations();
        recordLayoutChange();
    }

    private void recordLayoutChange() {
        layoutVersion++;
        holderDisks = null;
        listedPeers = null;
        activity.wakeAll();
    }
}
