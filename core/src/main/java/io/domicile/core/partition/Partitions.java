package io.domicile.core.partition;

import io.domicile.core.lease.Heartbeats;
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
public final class Partitions implements Heartbeats.Groups {
    private final LocalShard localShard;
    private final @Nullable Partition[] partitionsByIndex;
    private final List<Partition> partitions = new ArrayList<>();
    private final List<RaftGroup> groups = new ArrayList<>();
    private final Queue<GroupHost> flushQueue = new ArrayDeque<>();
    private final EntryPrefetcher prefetcher;
    private final ApplyQueue leaderApplyQueue;
    private final ApplyQueue followerApplyQueue;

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
        for (RaftGroup group : groups) {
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
        for (RaftGroup group : groups) {
            byteCount += group.hasBacklog() ? group.getCompactor().countUncommittedBytes() : 0;
        }
        return byteCount;
    }

    long countHeldBytes() {
        long byteCount = 0;
        for (RaftGroup group : groups) {
            byteCount += group.getCompactor().countHeldBytes();
        }
        return byteCount;
    }

    /** Returns whether a group receives or applies a backlog, behind which changes of the other groups may be held. */
    boolean hasBacklog() {
        for (RaftGroup group : groups) {
            if (group.hasBacklog() || group.isReceivingBacklog()) {
                return true;
            }
        }
        return false;
    }

    /**
     * Gives the whole rate of catch-up to the first partition that needs it. The replica can then lead that one sooner, and
     * each checkpoint writes fewer customers, with more changes each. The catalog's few entries never wait.
     */
    int computeBacklogRateFactor(Partition partition) {
        int catalogIndex = localShard.getTopology().getCatalogPartition();
        int dataPartitionCount = 0;
        for (Partition other : partitions) {
            if (partition.getIndex() != catalogIndex
                    && other.getIndex() < partition.getIndex()
                    && other.isReceivingBacklog()) {
                return 0;
            }
            dataPartitionCount += other.getIndex() != catalogIndex ? 1 : 0;
        }
        return Math.max(1, dataPartitionCount);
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
        for (int index = 0; index < partitions.size(); index++) {
            partitions.get(index).getFreeSpace().tick();
        }
    }

    EntryPrefetcher getPrefetcher() {
        return prefetcher;
    }

    ApplyQueue getApplyQueue(boolean isLeader) {
        return isLeader ? leaderApplyQueue : followerApplyQueue;
    }

    void queueFlush(GroupHost group) {
        flushQueue.add(group);
    }

    void add(Partition partition) {
        partitionsByIndex[partition.getIndex()] = partition;
        partitions.add(partition);
        groups.addAll(partition.getGroups());
    }

    void remove(Partition partition) {
        applyDeferredEntries();
        partitionsByIndex[partition.getIndex()] = null;
        partitions.remove(partition);
        groups.removeAll(partition.getGroups());
    }
}
