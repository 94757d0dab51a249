package io.domicile.core.replica;

import io.domicile.core.host.ShardSettings;
import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.raft.LogCompactor;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.time.LocalClock;
import io.domicile.storage.LogPriority;
import io.domicile.storage.RecordStore;
import io.domicile.storage.WriteAheadLog;
import io.domicile.storage.schedule.BackgroundWork;
import io.domicile.storage.schedule.Scheduler;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the applied entries that a shard keeps for replicas that lack them. Each group has a share of the memory for its
 * newest ones, and the write-ahead log retains the others. A replica whose backlog was dropped merges, which copies every
 * changed customer.
 *
 * <p>Any one group keeps the log from being reused, so all drop their backlogs together.
 */
public final class LogRetention {
    /** The log and the space that is kept for unsaved changes together take up to six times the checkpoint size. */
    static final int USABLE_BYTES_PER_CHECKPOINT_BYTE = 8;

    private static final Logger LOG = LoggerFactory.getLogger(LogRetention.class);

    /** A leader's window. With less room, a follower drops most of each window, and may never catch up. */
    private static final int MIN_BACKLOG_CHUNKS = 8;

    /** A merge spends as much time on the copy of a small customer as a backlog does on entries of this size. */
    private static final int COPY_COST_BYTES_PER_CUSTOMER = 1 << 10;

    /** The same for the comparison of a customer's sequence numbers. */
    private static final int COMPARISON_COST_BYTES_PER_CUSTOMER = 128;

    /** The log also has padding, and the records of other shards. */
    private static final long MAX_RETAINED_DISK_BYTES = 32L << 30;

    private static final long MAX_RETENTION_MILLIS = 3_600_000;

    private final LocalShard localShard;
    private final ShardSettings settings;
    private final LocalClock clock;
    private final Counters counters;
    private final Scheduler scheduler;
    private final WriteAheadLog log;
    private final RecordStore store;
    private final Partitions partitions;
    private int laggingGroupCount;
    private boolean defersBacklogs;
    private long lastMarkPosition;
    private long logUsableBytes = Long.MAX_VALUE;

    /** The last time at which the log retained no truncated record, or released some. */
    private long lastReleaseMillis;

    public LogRetention(
            LocalShard localShard,
            ShardSettings settings,
            LocalClock clock,
            Counters counters,
            Scheduler scheduler,
            WriteAheadLog log,
            RecordStore store,
            Partitions partitions) {
        this.localShard = localShard;
        this.settings = settings;
        this.clock = clock;
        this.counters = counters;
        this.scheduler = scheduler;
        this.log = log;
        this.store = store;
        this.partitions = partitions;
        log.retainFrom(0);
        lastMarkPosition = log.getRetainedPosition();
    }

    /** Follows the start of the replayed groups. */
    public void retainReplayedEntries() {
        if (!log.isDamaged()) {
            partitions.getGroups().forEach(group -> group.getCompactor().markReplayStart(lastMarkPosition));
        }
    }

    /**
     * Returns whether the entries that this shard has received, but not applied yet, leave room for more. A truncation waits
     * until they are few, and a restart replays the whole log, so a long log leaves little room.
     */
    public boolean hasBacklogCapacity() {
        return partitions.countBacklogBytes()
                < Math.max(isLogLong() ? 0 : settings.retainedLogBytes(), getMinBacklogBytes());
    }

    boolean isLogLong() {
        return log.getSizeBytes() > 2 * settings.checkpointBytes() + settings.retainedLogBytes();
    }

    /** Returns the free space on the log's disk as of the last tick. */
    long getLogUsableBytes() {
        return logUsableBytes;
    }

    /** Returns whether this shard has so much to apply that leaders should send only the backlogs that a quorum needs. */
    public boolean defersBacklogs() {
        return defersBacklogs;
    }

    /** Returns the number of groups that retain more than one chunk of entries. */
    public int getLaggingGroupCount() {
        return laggingGroupCount;
    }

    /** {@code hasSlowPurges} says that erasures in the log are missing their deadline. */
    public void tick(boolean hasSlowPurges) {
        logUsableBytes = log.queryUsableBytes();
        defersBacklogs = partitions.countBacklogBytes() >= 2 * getMinBacklogBytes();
        long diskBacklogBytes = compactLogs();
        if (log.getRetainedBytes() == 0) {
            lastReleaseMillis = clock.getNowMillis();
        }
        String reason = findDropReason(diskBacklogBytes, hasSlowPurges);
        if (reason != null) {
            if (diskBacklogBytes > 0) {
                LOG.info("{}: drops backlogs of {} bytes, because {}", localShard, diskBacklogBytes, reason);
                counters.count(Counter.LOG_BACKLOGS_DROPPED);
            }
            partitions.getActivity().wakeAll();
            partitions.getGroups().forEach(group -> group.getCompactor().dropBacklog());
            updateRetainedPosition();
        }
        scheduler.setDebt(BackgroundWork.LOG_SHRINKING, hasDiskPressure() ? 1 : 0);
    }

    /** Reduces each group to its share of the memory, and returns the size of the backlogs' other entries. */
    public long compactLogs() {
        long shareBytes = computeShareBytes();
        long diskBacklogBytes = partitions.getActivity().getSuspendedBacklogBytes();
        boolean hasReleasedRecords = false;
        laggingGroupCount = 0;
        for (RaftGroup group : partitions.getActiveGroups()) {
            LogCompactor compactor = group.getCompactor();
            long previousPosition = compactor.getRetainedPosition();
            compactor.compactLog(shareBytes);
            hasReleasedRecords |= compactor.getRetainedPosition() != previousPosition;
            diskBacklogBytes += compactor.getDiskBacklogBytes();
            laggingGroupCount +=
                    compactor.countRetainedBytes() + compactor.getDiskBacklogBytes() > settings.chunkBytes() ? 1 : 0;
        }
        if (hasReleasedRecords) {
            updateRetainedPosition();
        }
        return diskBacklogBytes;
    }

    /** Makes every group append what it needs after a truncation at {@code position}, where the log has just rolled. */
    void addMark(long position) {
        lastMarkPosition = position;
        partitions.getGroups().forEach(group -> group.getCompactor().beginCheckpoint(position));
        updateRetainedPosition();
    }

    /** Returns whether {@code group} has so little in memory that {@link #compactLogs} would not change it. */
    boolean isWithinShare(RaftGroup group) {
        return group.getCompactor().countRetainedBytes() <= Math.min(computeShareBytes(), settings.chunkBytes());
    }

    private @Nullable String findDropReason(long diskBacklogBytes, boolean hasSlowPurges) {
        if (diskBacklogBytes > settings.maxBacklogBytes() || log.getRetainedBytes() > MAX_RETAINED_DISK_BYTES) {
            return "they exceed the size limit";
        }
        // Overwrites can make a backlog larger than the whole store, which is the most that a merge copies.
        if (diskBacklogBytes > estimateFullCopyCostBytes()
                || (diskBacklogBytes > settings.getRecentLogBytes() && hasFewLargeEntries())) {
            return "a merge is faster";
        }
        if (log.getRetainedBytes() == 0) {
            return null;
        }
        if (hasDiskPressure()) {
            return "the disk has too little free space";
        }
        if (hasSlowPurges) {
            return "they delay erasures";
        }
        return clock.getNowMillis() - lastReleaseMillis > MAX_RETENTION_MILLIS ? "they exceed the time limit" : null;
    }

    private long estimateFullCopyCostBytes() {
        return store.getStoredBytes() + COPY_COST_BYTES_PER_CUSTOMER * store.getCustomerCount();
    }

    /**
     * Returns whether the backlogs of unreachable replicas cost more than a merge that copies one customer per entry. Those of
     * reachable replicas do not count: a running merge needs its backlog, and would otherwise repeat under large writes.
     */
    private boolean hasFewLargeEntries() {
        long byteCount = 0;
        long entryCount = 0;
        for (Partition partition : partitions.getActive()) {
            if (!partition.getReplicas().getListedOthers().stream().allMatch(RemoteReplica::isReachable)) {
                for (RaftGroup group : partition.getGroups()) {
                    byteCount += group.getCompactor().getDiskBacklogBytes();
                    entryCount += group.getCompactor().countDiskBacklogEntries();
                }
            }
        }
        double changedFraction = (double) entryCount / Math.max(1, store.getCustomerCount());
        long fixedCostBytes =
                settings.getRecentLogBytes() + COMPARISON_COST_BYTES_PER_CUSTOMER * store.getCustomerCount();
        return byteCount > fixedCostBytes + changedFraction * estimateFullCopyCostBytes();
    }

    /** The retained log takes at most half of the space that checkpoints of the full size do not need. */
    private boolean hasDiskPressure() {
        long spareBytes = logUsableBytes - USABLE_BYTES_PER_CHECKPOINT_BYTE * settings.checkpointBytes();
        return spareBytes < log.getRetainedBytes() || !store.hasCapacity() || !log.hasSpaceFor(LogPriority.PERIODIC);
    }

    private void updateRetainedPosition() {
        long position = lastMarkPosition;
        for (RaftGroup group : partitions.getGroups()) {
            position = Math.min(position, group.getCompactor().getRetainedPosition());
        }
        if (position > log.getRetainedPosition()) {
            lastReleaseMillis = clock.getNowMillis();
            log.retainFrom(position);
        }
    }

    private long getMinBacklogBytes() {
        return (long) MIN_BACKLOG_CHUNKS * settings.chunkBytes();
    }

    private long computeShareBytes() {
        return settings.getRecentLogBytes() / Math.max(1, partitions.getGroups().size());
    }
}
