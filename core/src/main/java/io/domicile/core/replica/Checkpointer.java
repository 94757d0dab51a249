package io.domicile.core.replica;

import io.domicile.core.host.ShardSettings;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.HybridClock;
import io.domicile.core.runtime.LoopScheduler;
import io.domicile.core.runtime.ShardHealth;
import io.domicile.core.runtime.SteadyClock;
import io.domicile.core.runtime.StoreCommits;
import io.domicile.core.runtime.WorkClass;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Digest;
import io.domicile.storage.LogPriority;
import io.domicile.storage.RecordStore;
import io.domicile.storage.WriteAheadLog;
import io.domicile.storage.schedule.BackgroundWork;
import io.domicile.storage.schedule.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Schedules checkpoints, of which one may be in progress.
 *
 * <p>A checkpoint saves the store's changes up to a <em>mark</em>, and truncates the write-ahead log there. A mark rolls
 * the log and copies the entries that are not applied, so a group that cannot commit never delays truncation. Under
 * load, checkpoints follow each other without a gap, and stay several marks behind. So a customer is written one
 * checkpoint size after its first change, and the log stays near that size.
 *
 * <p>After a start, the whole log is unapplied until leaders confirm it. While the copy would be large, checkpoints
 * then save only the store.
 */
public final class Checkpointer {
    /** Requests within this time share one checkpoint or purge. */
    static final long MIN_INTERVAL_MILLIS = 900;

    /** Only checkpoints release the space of deleted records, so with few writes they follow this interval. */
    public static final long MAX_INTERVAL_MILLIS = 60_000;

    /** After a start, a truncation waits this long for the unapplied entries to become few. */
    static final long MAX_REPLAY_WAIT_MILLIS = 30_000;

    /** Unapplied entries of at most this fraction of the checkpoint size are few. */
    private static final int SMALL_COPY_DIVISOR = 8;

    /** So are those of at most this fraction of a long log. A catch-up keeps more unapplied than a small checkpoint size allows. */
    private static final int LONG_LOG_COPY_DIVISOR = 4;

    private static final long MIN_SMALL_COPY_BYTES = 16 << 10;

    /** A replayed log of up to this many checkpoint sizes fits into memory twice. */
    private static final int MAX_COPIED_CHECKPOINTS = 3;

    private static final int MARKS_PER_CHECKPOINT_SIZE = 8;

    /** Exceeds what a mark itself appends. */
    private static final long MIN_MARK_BYTES_PER_GROUP = 512;

    /** The excess over the checkpoint size, as a fraction of it, at which a checkpoint no longer pauses. */
    private static final double MAX_EXCESS_FRACTION = 0.3;

    /**
     * Unsaved changes above this many checkpoint sizes are debt, however old. Copies and then writes are throttled by
     * their size, so a checkpoint that followed only new changes would slow down with them.
     */
    private static final double MAX_DIRTY_CHECKPOINTS = 1.4;

    /** Gives a checkpoint for which other work waits at least 120 MiB/s. */
    private static final double AWAITED_DEBT = 0.7;

    private static final long MIN_REDUCED_CHECKPOINT_BYTES = 16 << 20;

    /** A start replays and applies this many records in about 1 s, with two cores and before its code is compiled. */
    private static final int MAX_REPLAYED_RECORD_COUNT = 80_000;

    /** With fewer customers, a longer log saves many writes of the store, since it has several changes of each. */
    private static final int MIN_CUSTOMER_COUNT_FOR_SHORT_LOG = 2_000_000;

    /** A point up to which a checkpoint can save the store. {@code logBytes} lie between the previous mark and this one. */
    private record Mark(long logPosition, long logBytes, Consumer<Runnable> storeCheckpoint) {}

    private final ShardSettings settings;
    private final LocalClock clock;
    private final SteadyClock steadyClock;
    private final HybridClock hybridClock;
    private final Scheduler scheduler;
    private final LoopScheduler loopScheduler;
    private final Counters counters;
    private final WriteAheadLog log;
    private final RecordStore store;
    private final StoreCommits storeCommits;
    private final Partitions partitions;
    private final LogRetention retention;
    private final ShardHealth health;

    /** Logs the shard's own state again, so that a truncation at a mark keeps it. */
    private final Runnable shardStateWriter;

    private final List<Runnable> checkpointWaiters = new ArrayList<>();
    private LogErasure nextErasure = new LogErasure();

    private int urgentWaiterCount;
    private boolean checkpointRunning;
    private boolean lastCheckpointTruncated = true;

    /** Something waits for the running checkpoint. */
    private boolean checkpointAwaited;

    /** The marks that no checkpoint has taken, oldest first. */
    private final ArrayDeque<Mark> marks = new ArrayDeque<>();

    /** The size of the log up to the newest mark. */
    private long markedLogBytes;

    // What the running checkpoint will release.
    private long coveredLogBytes;
    private long coveredDirtyBytes;

    private long nextCheckpointMillis;

    /** The last time at which the store had no unsaved change, or a checkpoint ran. */
    private long dirtySinceMillis;

    /** The position of the first record that a start would replay. */
    private long replayPosition;

    /** The unapplied entries have not been few since the start. */
    private boolean replaying = true;

    private final long replayDeadlineMillis;

    public Checkpointer(
            ShardSettings settings,
            LocalClock clock,
            SteadyClock steadyClock,
            HybridClock hybridClock,
            Scheduler scheduler,
            LoopScheduler loopScheduler,
            Counters counters,
            WriteAheadLog log,
            RecordStore store,
            StoreCommits storeCommits,
            Partitions partitions,
            LogRetention retention,
            ShardHealth health,
            Runnable shardStateWriter) {
        this.settings = settings;
        this.clock = clock;
        this.steadyClock = steadyClock;
        this.hybridClock = hybridClock;
        this.scheduler = scheduler;
        this.loopScheduler = loopScheduler;
        this.counters = counters;
        this.log = log;
        this.store = store;
        this.storeCommits = storeCommits;
        this.shardStateWriter = shardStateWriter;
        this.partitions = partitions;
        this.retention = retention;
        this.health = health;
        replayPosition = log.getRetainedPosition();
        scheduler.enableDeferral(
                loopScheduler.createTask(WorkClass.STORE_MAINTENANCE, scheduler::runDeferredAction)::wakeTask);
        dirtySinceMillis = clock.getNowMillis();
        replayDeadlineMillis = clock.getNowMillis() + MAX_REPLAY_WAIT_MILLIS;
    }

    /** Runs {@code onDurable} once the store's present state is durable. */
    public void requestCheckpoint(Runnable onDurable) {
        checkpointWaiters.add(onDurable);
    }

    /** Like {@link #requestCheckpoint}, but checkpoints do not pause until then. */
    public void requestUrgentCheckpoint(Runnable onDurable) {
        urgentWaiterCount++;
        requestCheckpoint(() -> {
            urgentWaiterCount--;
            onDurable.run();
        });
    }

    /**
     * Runs {@code onErased} once a checkpoint has removed the log's present records, and the contents of at least the owners from
     * {@code first} to {@code last} inclusive are overwritten.
     */
    void requestLogErasure(Digest first, Digest last, Runnable onErased) {
        nextErasure.addRequest(first, last, onErased);
    }

    /**
     * Returns the size of the entries that may be applied at once. An earlier release or a larger heap can leave a log
     * that does not fit into memory as unsaved changes. Its rest then waits for a checkpoint, unless the disk is full.
     */
    public long getMaxApplyBytes() {
        if (!replaying
                || countUnappliedBytes() <= settings.checkpointBytes()
                || !store.hasCapacity()
                || !log.hasCapacity()) {
            return Long.MAX_VALUE;
        }
        boolean paused = store.getDirtyBytes() > settings.checkpointBytes();
        counters.count(Counter.REPLAY_PAUSES, paused ? 1 : 0);
        return paused ? 0 : settings.chunkBytes();
    }

    public void tick() {
        health.sampleReplay(this::countUnappliedBytes);
        if (checkpointRunning || store.getDirtyBytes() == 0) {
            dirtySinceMillis = clock.getNowMillis();
        } else if (clock.getNowMillis() - dirtySinceMillis >= MAX_INTERVAL_MILLIS && checkpointWaiters.isEmpty()) {
            requestCheckpoint(() -> {});
        }
        boolean truncates = mayTruncateLog();
        // On a full disk, copies that do not fit would block the log, and so every vote and commit.
        if (!checkpointRunning
                && isCheckpointDue(truncates)
                && (!truncates || log.reserveSpace(countUnappliedBytes()))) {
            // A mark would use up the log's reserve for nothing while the store cannot be saved, so that is tried
            // first.
            startCheckpoint(truncates && (log.hasSpaceFor(LogPriority.PERIODIC) || !lastCheckpointTruncated));
        } else if (truncates && isMarkDue()) {
            addMark();
        }

        if (steadyClock.isPersistenceDue() && log.hasCapacity()) {
            steadyClock.persistRanges();
        }
        double debt = computeDebt();
        scheduler.setDebt(BackgroundWork.CHECKPOINT, debt);
        scheduler.setDebt(BackgroundWork.RUN_MERGE, debt);
        scheduler.setDebt(BackgroundWork.LOG_MAINTENANCE, debt);
        loopScheduler.setDebt(WorkClass.STORE_MAINTENANCE, debt);
    }

    /** A checkpoint advances at the pace of new changes, so that what is unsaved stays near the checkpoint size. */
    private double computeDebt() {
        if (!log.hasCapacity() || urgentWaiterCount > 0) {
            return 1;
        }
        if (!checkpointRunning) {
            return 0;
        }
        long checkpointBytes = computeCheckpointBytes();
        double unsavedBytes = Math.max(
                estimateUnsavedBytes(log.getSizeBytes(), coveredLogBytes, checkpointBytes),
                estimateUnsavedBytes(store.getDirtyBytes(), coveredDirtyBytes, checkpointBytes));
        boolean awaited = checkpointAwaited || hasWaiters();
        double excess = Math.max(
                unsavedBytes / checkpointBytes - 1,
                (double) store.getDirtyBytes() / settings.checkpointBytes() - MAX_DIRTY_CHECKPOINTS);
        return Math.max(awaited ? AWAITED_DEBT : 0, excess / MAX_EXCESS_FRACTION);
    }

    /** An excess from before the running checkpoint is no debt, and a complete checkpoint must end before the next is due. */
    private double estimateUnsavedBytes(long totalBytes, long coveredBytes, long checkpointBytes) {
        double creditBytes = Math.min((double) coveredBytes, (1 - MAX_EXCESS_FRACTION) * checkpointBytes);
        return totalBytes - Math.max(0, coveredBytes - checkpointBytes) - store.getCheckpointProgress() * creditBytes;
    }

    private boolean hasWaiters() {
        return !checkpointWaiters.isEmpty() || nextErasure.isRequested();
    }

    /** The copy of the unapplied entries must be small, or it would make the next mark due. */
    private boolean isMarkDue() {
        long intervalBytes = computeCheckpointBytes() / MARKS_PER_CHECKPOINT_SIZE;
        if (log.getSizeBytes() - markedLogBytes
                        < Math.max(
                                intervalBytes,
                                MIN_MARK_BYTES_PER_GROUP
                                        * (partitions.getGroups().size() + 1))
                || !log.hasCapacity()
                // The log notices a full disk only after the mark has taken its space.
                || !store.hasCapacity()) {
            return false;
        }
        long unappliedBytes = countUnappliedBytes();
        return unappliedBytes <= intervalBytes / SMALL_COPY_DIVISOR && log.reserveSpace(unappliedBytes);
    }

    /** Checkpoints become smaller as the disk fills, so that they do not exhaust it. */
    private long computeCheckpointBytes() {
        long usableBytes = Math.min(store.getUsableBytes(), retention.getLogUsableBytes());
        long maxBytes = Math.min(usableBytes / LogRetention.USABLE_BYTES_PER_CHECKPOINT_BYTE, computeMaxReplayBytes());
        return Math.min(settings.checkpointBytes(), Math.max(MIN_REDUCED_CHECKPOINT_BYTES, maxBytes));
    }

    private long computeMaxReplayBytes() {
        long recordCount = log.getLastPosition() - replayPosition;
        if (store.getCustomerCount() < MIN_CUSTOMER_COUNT_FOR_SHORT_LOG || recordCount <= 0) {
            return Long.MAX_VALUE;
        }
        return Math.max(log.getSizeBytes(), store.getDirtyBytes()) / recordCount * MAX_REPLAYED_RECORD_COUNT;
    }

    /** Copies of replayed entries stay in memory until they are durable, and every vote and commit waits behind them. */
    private boolean mayTruncateLog() {
        long smallCopyBytes = Math.max(MIN_SMALL_COPY_BYTES, settings.checkpointBytes() / SMALL_COPY_DIVISOR);
        if (retention.isLogLong() && countUnappliedBytes() <= log.getSizeBytes() / LONG_LOG_COPY_DIVISOR) {
            return true;
        } else if (!replaying) {
            return !partitions.hasBacklog() || countUnappliedBytes() <= smallCopyBytes || !log.hasCapacity();
        }
        long unappliedBytes = countUnappliedBytes();
        // A short log would otherwise be copied whole, ahead of the first commits.
        replaying = unappliedBytes
                > Math.clamp(computeMaxReplayBytes() / SMALL_COPY_DIVISOR, MIN_SMALL_COPY_BYTES, smallCopyBytes);
        boolean fitsMemory = unappliedBytes <= MAX_COPIED_CHECKPOINTS * SMALL_COPY_DIVISOR * smallCopyBytes;
        return !replaying || !log.hasCapacity() || (fitsMemory && isLargeCopyDue(unappliedBytes));
    }

    /** A group has had no quorum since the start. Until its entries have space, checkpoints go on saving only the store. */
    private boolean isLargeCopyDue(long unappliedBytes) {
        boolean releasesSpace = log.getSizeBytes() - unappliedBytes >= computeCheckpointBytes();
        return clock.getNowMillis() >= replayDeadlineMillis
                && (releasesSpace || nextErasure.isRequested())
                && log.reserveSpace(unappliedBytes);
    }

    private boolean isCheckpointDue(boolean truncates) {
        long threshold = computeCheckpointBytes();
        // While another shard's checkpoint lacks space, repeated marks would use up the reserve of the shared log.
        boolean needsTruncation = nextErasure.isRequested()
                || ((!log.hasSpaceFor(LogPriority.PERIODIC) || log.getSizeBytes() >= threshold)
                        && !log.isPinnedByOtherShard());
        boolean requested = !checkpointWaiters.isEmpty() || (truncates && needsTruncation);
        boolean hasOldMark = truncates && !marks.isEmpty() && log.getSizeBytes() >= threshold;
        return store.getDirtyBytes() >= threshold
                || hasOldMark
                || (requested && (urgentWaiterCount > 0 || clock.getNowMillis() >= nextCheckpointMillis));
    }

    /** After a restart this is the whole log, until a leader has confirmed its entries. */
    private long countUnappliedBytes() {
        return partitions.getActiveGroups().stream()
                .mapToLong(group -> group.getCompactor().countUnappliedBytes())
                .sum();
    }

    private void startCheckpoint(boolean truncates) {
        checkpointRunning = true;
        health.limitLogDuringCheckpoint();
        lastCheckpointTruncated = truncates;
        nextCheckpointMillis = clock.getNowMillis() + MIN_INTERVAL_MILLIS;
        counters.count(Counter.CHECKPOINTS);
        List<Runnable> waiters = new ArrayList<>(checkpointWaiters);
        checkpointWaiters.clear();
        checkpointAwaited = !waiters.isEmpty() || (truncates && nextErasure.isRequested());
        coveredLogBytes = 0;
        coveredDirtyBytes = store.getDirtyBytes();
        Runnable onCompleted = () -> {
            checkpointRunning = false;
            health.removeLogLimit();
            checkpointAwaited = false;
            markedLogBytes -= coveredLogBytes;
            waiters.forEach(Runnable::run);
        };
        if (!truncates) {
            store.checkpoint(() -> {
                // A merge that waits for this checkpoint drops entries too.
                storeCommits.recordCheckpoint();
                onCompleted.run();
            });
            return;
        }
        LogErasure erasure = nextErasure;
        nextErasure = new LogErasure();
        Mark mark = takeMarks(checkpointAwaited || !log.hasSpaceFor(LogPriority.PERIODIC));
        mark.storeCheckpoint.accept(() -> {
            storeCommits.recordTruncation(mark.logPosition);
            counters.count(Counter.SELECTIVE_LOG_ERASURES, erasure.isSelective(log, mark.logPosition) ? 1 : 0);
            erasure.truncateLog(log, mark.logPosition, () -> {
                replayPosition = mark.logPosition;
                onCompleted.run();
            });
        });
    }

    /** Removes the marks up to the first one that leaves less than the checkpoint size, or up to a new one. */
    private Mark takeMarks(boolean savesAll) {
        double totalBytes = Math.max(log.getSizeBytes(), coveredDirtyBytes);
        double requiredBytes = log.getSizeBytes() * (1 - computeCheckpointBytes() / totalBytes);
        while (!marks.isEmpty()) {
            Mark mark = marks.remove();
            coveredLogBytes += mark.logBytes;
            if (!savesAll && coveredLogBytes > requiredBytes) {
                counters.count(Counter.PARTIAL_CHECKPOINTS);
                coveredDirtyBytes = (long)
                        ((double) coveredDirtyBytes * coveredLogBytes / Math.max(coveredLogBytes, log.getSizeBytes()));
                return mark;
            }
        }
        addMark();
        coveredLogBytes = markedLogBytes;
        return marks.remove();
    }

    private void addMark() {
        long position = log.roll();
        hybridClock.persistTime();
        retention.addMark(position);
        partitions.getAll().forEach(partition -> partition.getDetachedChanges().persistChanges());
        shardStateWriter.run();
        long logBytes = Math.max(0, log.getSizeBytes() - markedLogBytes);
        markedLogBytes += logBytes;
        marks.add(new Mark(position, logBytes, store.prepareCheckpoint()));
    }
}
