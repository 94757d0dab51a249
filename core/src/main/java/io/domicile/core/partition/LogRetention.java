package io.domicile.core.partition;

import io.domicile.core.host.ShardSettings;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.storage.RecordStore;
import java.util.Comparator;

/**
 * Divides a shard's memory for applied entries among its groups. A replica that returns within that memory receives
 * only the entries that it missed. Otherwise it merges, which copies every changed customer whole.
 *
 * <p>A backlog is useful only if it is complete. So a group either keeps all entries that some replica lacks, or only
 * its share of the recent ones.
 */
public final class LogRetention {
    /** A leader's window. With less room, a follower drops most of each window, and may never catch up. */
    private static final int MIN_BACKLOG_CHUNKS = 8;

    /** A follower's backlog is needed only after an election. */
    private static final Comparator<RaftGroup> EVICTION_ORDER = Comparator.<RaftGroup, Boolean>comparing(
                    group -> group.getLeader() != null)
            .thenComparingLong(group -> -group.getCompactor().countRetainedBytes());

    private final ShardSettings settings;
    private final Counters counters;
    private final RecordStore store;
    private final Partitions partitions;
    private final BacklogForecast forecast = new BacklogForecast();
    private int laggingGroupCount;
    private long reserveBytes;

    public LogRetention(ShardSettings settings, Counters counters, RecordStore store, Partitions partitions) {
        this.settings = settings;
        this.counters = counters;
        this.store = store;
        this.partitions = partitions;
    }

    /** Returns whether the entries that this shard has received, but not applied yet, leave room for more. */
    public boolean hasBacklogCapacity() {
        return partitions.countBacklogBytes()
                < Math.max(settings.retainedLogBytes(), (long) MIN_BACKLOG_CHUNKS * settings.chunkBytes());
    }

    /** Returns the number of groups that retain more than one chunk of entries. */
    public int getLaggingGroupCount() {
        return laggingGroupCount;
    }

    /** Returns the memory that the backlog of a typical outage would take beyond what is retained now. */
    public long getReserveBytes() {
        return reserveBytes;
    }

    /** Updates {@link #getReserveBytes}. */
    public void updateReserve(long nowMillis) {
        ActivePartitions.Totals suspended = partitions.getActivity().getSuspendedTotals();
        long appendedBytes = suspended.appendedBytes();
        long retainedBytes = suspended.retainedBytes();
        boolean isSteady = true;
        for (RaftGroup group : partitions.getActiveGroups()) {
            appendedBytes += group.getCompactor().countAppendedBytes();
            retainedBytes += group.getCompactor().countRetainedBytes();
            isSteady &= group.getLeader() != null || group.isCaughtUpFollower();
        }
        forecast.addSample(nowMillis, appendedBytes, isSteady);
        reserveBytes = Math.max(0, Math.min(forecast.getBacklogBytes(), computeMaxBytes()) - retainedBytes);
    }

    public void compactLogs() {
        long shareBytes = computeShareBytes();
        long retainedBytes = partitions.getActivity().getSuspendedTotals().retainedBytes();
        laggingGroupCount = 0;
        for (RaftGroup group : partitions.getActiveGroups()) {
            group.getCompactor().compactLog(group.getCompactor().hasCompleteBacklog() ? Long.MAX_VALUE : shareBytes);
            long groupBytes = group.getCompactor().countRetainedBytes();
            retainedBytes += groupBytes;
            laggingGroupCount += groupBytes > settings.chunkBytes() ? 1 : 0;
        }
        long maxBytes = computeMaxBytes();
        if (retainedBytes > maxBytes) {
            dropBacklogs(retainedBytes - maxBytes, shareBytes);
        }
    }

    /** Returns whether {@code group} retains so little that it neither counts as lagging nor could lose its backlog. */
    boolean isWithinShare(RaftGroup group) {
        return group.getCompactor().countRetainedBytes() <= Math.min(computeShareBytes(), settings.chunkBytes());
    }

    private long computeShareBytes() {
        return settings.getRecentLogBytes() / Math.max(1, partitions.getGroups().size());
    }

    /** Overwrites can make a backlog larger than the whole store, which is the most that a merge copies. */
    private long computeMaxBytes() {
        return Math.min(settings.retainedLogBytes(), store.getStoredBytes());
    }

    private void dropBacklogs(long minBytes, long shareBytes) {
        long droppedBytes = 0;
        for (RaftGroup group :
                partitions.getActiveGroups().stream().sorted(EVICTION_ORDER).toList()) {
            if (droppedBytes < minBytes && group.getCompactor().hasCompleteBacklog()) {
                long previousBytes = group.getCompactor().countRetainedBytes();
                group.getCompactor().compactLog(shareBytes);
                droppedBytes += previousBytes - group.getCompactor().countRetainedBytes();
                counters.count(
                        Counter.LOG_BACKLOGS_DROPPED, group.getCompactor().hasCompleteBacklog() ? 0 : 1);
            }
        }
    }
}
