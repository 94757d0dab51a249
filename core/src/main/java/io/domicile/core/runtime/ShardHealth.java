package io.domicile.core.runtime;

import io.domicile.core.host.SpaceReservations;
import io.domicile.storage.LogPriority;
import io.domicile.storage.RecordStore;
import io.domicile.storage.WriteAheadLog;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Whether a shard can take more work: the condition of its disk, and whether it is shutting down. */
public final class ShardHealth {
    /** Unsaved changes, as a multiple of the checkpoint size, at which the shard accepts no more. */
    private static final int BACKLOG_CHECKPOINTS = 3;

    /** The same for bulk copies. It is lower, so that they never cause the refusal of a write. */
    private static final int BULK_CHECKPOINTS = 2;

    /** The size of a shorter log is dominated by padding and marks. */
    private static final long MIN_LOG_LIMIT_BYTES = 1 << 20;

    /** Exceeds the interval between the peaks of unsaved changes under overload. */
    private static final long MIN_HEADROOM_MILLIS = 30_000;

    /** The total time of refusing writes from which checkpoints count as slow. */
    private static final long SLOW_CHECKPOINT_MILLIS = 2_000;

    /** That total is reset when no checkpoint has lagged for this long. */
    private static final long LAG_EXPIRY_MILLIS = 10_000;

    /** The duration of one backlog from which writes count as stalled. It is below a leader's commit timeout. */
    private static final long STALLED_BACKLOG_MILLIS = 1_000;

    /** The duration of one background step from which the store's volume counts as hung. A step transfers a few MiB. */
    private static final long HUNG_STEP_MILLIS = 20_000;

    /** The store keeps this multiple of its unsaved changes free, so the entries of a replay will take as much. */
    private static final int REPLAY_SPACE_FACTOR = 2;

    private static final long LOAD_SAMPLE_MILLIS = 100;
    private static final Logger LOG = LoggerFactory.getLogger(ShardHealth.class);

    private final WriteAheadLog log;
    private final RecordStore store;
    private final Durability durability;
    private final SpaceReservations reservations;
    private final long checkpointBytes;
    private final int busyRequestRate;
    private final RefusedReports refusedReports = new RefusedReports();
    private long sampleStartMillis;
    private long sampledRequestCount;
    private long sampledStepNumber;
    private long stepMillis;
    private long backlogMillis;
    private long continuousBacklogMillis;
    private long lagExpiryMillis = Long.MIN_VALUE;
    private long headroomStartMillis = Long.MIN_VALUE;
    private boolean hasCheckpointHeadroom;
    private long maxLogBytes = Long.MAX_VALUE;
    private int utilizationPercent;
    private long queueDelayMillis;
    private boolean busy;
    private boolean slow;
    private boolean shuttingDown;
    private boolean diskFull;

    /** An upper bound of the size of the entries from before the start that are not applied yet. */
    private long replayBytes = Long.MAX_VALUE;

    public ShardHealth(
            WriteAheadLog log,
            RecordStore store,
            Durability durability,
            SpaceReservations reservations,
            long checkpointBytes,
            int busyRequestRate) {
        this.busyRequestRate = busyRequestRate;
        this.log = log;
        this.store = store;
        this.durability = durability;
        this.reservations = reservations;
        this.checkpointBytes = checkpointBytes;
    }

    public boolean hasCapacity() {
        return log.hasCapacity() && store.hasCapacity();
    }

    /** Returns the disk space that the rewrites of further purges can take without stopping writes. */
    public long getRewriteSpaceBytes() {
        long spareBytes = store.getSpareBytes() - reservations.getReservedBytes();
        return replayBytes > spareBytes / REPLAY_SPACE_FACTOR ? 0 : spareBytes - REPLAY_SPACE_FACTOR * replayBytes;
    }

    /** Lowers {@link #replayBytes} to the result of {@code unappliedBytes}, which is not called once the replay has ended. */
    public void sampleReplay(LongSupplier unappliedBytes) {
        if (replayBytes > 0) {
            replayBytes = Math.min(replayBytes, unappliedBytes.getAsLong());
        }
    }

    public boolean tryReserveRewriteSpace(long byteCount) {
        return reservations.tryReserveBytes(byteCount, store.getSpareBytes());
    }

    public void releaseRewriteSpace(long byteCount) {
        reservations.releaseBytes(byteCount);
    }

    /** Updates {@link #isDiskFull}, and logs a change. */
    public void checkDiskSpace(LocalShard shard) {
        boolean wasFull = diskFull;
        diskFull = !hasCapacity();
        if (diskFull && !wasFull) {
            LOG.error(
                    "{}: the data volume has too little free space, or the process too few free file descriptors, so"
                            + " the shard accepts no writes; enlarge the volume or the limit of open files, and never delete files in the data directory",
                    shard);
        } else if (wasFull && !diskFull) {
            LOG.info("{}: the data volume has free space again", shard);
        }
    }

    public boolean isDiskFull() {
        return diskFull;
    }

    public RefusedReports getRefusedReports() {
        return refusedReports;
    }

    public boolean hasLogSpaceFor(LogPriority priority) {
        return log.hasSpaceFor(priority);
    }

    public boolean hasLogHeadroomFor(long recordBytes) {
        return log.hasHeadroomFor(recordBytes);
    }

    /** See {@link WriteAheadLog#addIntentBytes}. */
    public void addIntentBytes(long deltaBytes) {
        log.addIntentBytes(deltaBytes);
    }

    public LogPriority getMinLogPriority() {
        return log.getMinPriority();
    }

    /**
     * Returns whether changes arrive faster than checkpoints save them. Overwrites of large values add only to the log, which a
     * start holds in memory. On a full disk the checkpoint may wait for an erasure, and admission bounds the log.
     */
    public boolean isBacklogged() {
        return store.getDirtyBytes() > BACKLOG_CHECKPOINTS * checkpointBytes
                || (maxLogBytes != Long.MAX_VALUE && log.getSizeBytes() > maxLogBytes && hasCapacity());
    }

    /** Limits the log until {@link #removeLogLimit}. Between checkpoints, a truncation may need the commit of further entries. */
    public void limitLogDuringCheckpoint() {
        maxLogBytes = Math.max(
                Math.max(MIN_LOG_LIMIT_BYTES, BACKLOG_CHECKPOINTS * checkpointBytes),
                log.getSizeBytes() + checkpointBytes / 2);
    }

    public void removeLogLimit() {
        maxLogBytes = Long.MAX_VALUE;
    }

    /** Returns whether bulk copies and the writes of hot customers must wait for the running checkpoint. */
    public boolean isCheckpointLagging() {
        return store.getDirtyBytes() > BULK_CHECKPOINTS * checkpointBytes;
    }

    /** Updates {@link #hasSlowCheckpoints} and {@link #hasCheckpointHeadroom}. It is called every {@code tickMillis}. */
    public void sampleUnsavedChanges(long nowMillis, long tickMillis) {
        continuousBacklogMillis = isBacklogged() ? continuousBacklogMillis + tickMillis : 0;
        long stepNumber = store.getExecutingStepNumber();
        stepMillis = stepNumber != 0 && stepNumber == sampledStepNumber ? stepMillis + tickMillis : 0;
        sampledStepNumber = stepNumber;
        if (isCheckpointLagging() || isBacklogged()) {
            backlogMillis += isBacklogged() ? tickMillis : 0;
            lagExpiryMillis = nowMillis + LAG_EXPIRY_MILLIS;
            headroomStartMillis = nowMillis + MIN_HEADROOM_MILLIS;
        } else if (nowMillis >= lagExpiryMillis) {
            backlogMillis = 0;
        }
        hasCheckpointHeadroom = nowMillis >= headroomStartMillis && !isStoreHung();
    }

    private boolean isStoreHung() {
        return stepMillis >= HUNG_STEP_MILLIS;
    }

    /** Returns whether unsaved changes have recently kept this shard from accepting writes for seconds, or its store hangs. */
    public boolean hasSlowCheckpoints() {
        return backlogMillis >= SLOW_CHECKPOINT_MILLIS || isStoreHung();
    }

    /** Returns whether no checkpoint has lagged for {@link #MIN_HEADROOM_MILLIS}, or since the start. */
    public boolean hasCheckpointHeadroom() {
        return hasCheckpointHeadroom;
    }

    /**
     * Returns whether this shard acknowledges no write until a sync or a checkpoint ends. The backlog of a full disk does
     * not count, since it may last until an erasure commits.
     */
    public boolean hasStalledWrites() {
        return durability.isStalled() || (continuousBacklogMillis >= STALLED_BACKLOG_MILLIS && hasCapacity());
    }

    /** Returns the duration of the sync that has ended since the previous tick, or 0. */
    public long getFinishedSyncMillis() {
        return durability.getFinishedSyncMillis();
    }

    /** Returns whether this shard is a good choice as a leader. */
    public boolean isHealthy() {
        return !shuttingDown && !durability.isStalled() && !durability.areLoadsStalled() && hasCapacity();
    }

    /** Returns whether the shard serves so many requests that it spreads the catch-up of other replicas over time. */
    public boolean isBusy() {
        return busy;
    }

    /** Updates {@link #isBusy}. Both arguments count from the start of the shard. */
    public void sampleLoad(long nowMillis, long requestCount) {
        long sampleMillis = nowMillis - sampleStartMillis;
        if (sampleMillis >= LOAD_SAMPLE_MILLIS) {
            busy = (requestCount - sampledRequestCount) * 1_000 >= busyRequestRate * sampleMillis;
            sampleStartMillis = nowMillis;
            sampledRequestCount = requestCount;
        }
    }

    public void setLoad(int newUtilizationPercent, long newQueueDelayMillis) {
        utilizationPercent = newUtilizationPercent;
        queueDelayMillis = newQueueDelayMillis;
    }

    /** Returns the share of the shard's capacity that its load has recently taken. */
    public int getUtilizationPercent() {
        return utilizationPercent;
    }

    /** Returns the longest time for which a request had been waiting for the loop at the last tick. */
    public long getQueueDelayMillis() {
        return queueDelayMillis;
    }

    /** Returns whether the loop or the disk has recently been far slower than that of a peer, or the store hangs. The shard stays healthy. */
    public boolean isSlow() {
        return slow || isStoreHung();
    }

    public void setSlow(boolean isSlow) {
        slow = isSlow;
    }

    public boolean isShuttingDown() {
        return shuttingDown;
    }

    public void beginShutdown() {
        shuttingDown = true;
    }
}
