package io.domicile.core.partition;

import io.domicile.core.host.ShardSettings;
import io.domicile.core.peer.Peers;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.Incarnations;
import io.domicile.core.runtime.SteadyClock;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Residence;
import io.domicile.storage.RecordStore;
import io.domicile.storage.WriteAheadLog;
import io.domicile.storage.WriteAheadLog.ContentsOwner;
import io.domicile.storage.schedule.BackgroundWork;
import io.domicile.storage.schedule.Scheduler;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Schedules checkpoints and purges. One of each may be in progress.
 *
 * <p>A checkpoint saves the store and truncates the write-ahead log. It rolls the log and copies the entries that are
 * not applied into the new segment, so a group that cannot commit never delays truncation. After a start, the whole
 * log is unapplied until leaders confirm it. While the copy would be large, checkpoints then save only the store.
 *
 * <p>A purge costs as much as the erased data. The store makes the tombstones durable and overwrites what they cover,
 * and then the log overwrites the same customers' contents. Replay skips those entries, since the store is past them.
 */
public final class Checkpointer {
    /** Requests within this time share one checkpoint or purge. */
    private static final long MIN_INTERVAL_MILLIS = 900;

    private static final int MAX_RAISED_GENERATIONS = 10_000;

    /** After a start, a truncation waits this long for the unapplied entries to become few. */
    private static final long MAX_REPLAY_WAIT_MILLIS = 30_000;

    /** Unapplied entries of at most this fraction of the checkpoint size are few. */
    private static final int SMALL_COPY_DIVISOR = 8;

    private static final long MIN_SMALL_COPY_BYTES = 16 << 10;

    /** A replayed log of up to this many checkpoint sizes fits into memory twice. */
    private static final int MAX_COPIED_CHECKPOINTS = 3;

    /** A checkpoint that has no debt ends after this fraction of the changes for the next one has arrived. */
    private static final double DURATION_FRACTION = 0.7;

    /** Gives a checkpoint for which other work waits at least 120 MiB/s. */
    private static final double AWAITED_DEBT = 0.7;

    /** The log and the space that is kept for unsaved changes together take up to six times the checkpoint size. */
    private static final int USABLE_BYTES_PER_CHECKPOINT_BYTE = 8;

    private static final long MIN_REDUCED_CHECKPOINT_BYTES = 16 << 20;

    private final ShardSettings settings;
    private final LocalClock clock;
    private final SteadyClock steadyClock;
    private final Scheduler scheduler;
    private final Counters counters;
    private final WriteAheadLog log;
    private final RecordStore store;
    private final Incarnations incarnations;
    private final Partitions partitions;
    private final Peers peers;
    private final List<Runnable> checkpointWaiters = new ArrayList<>();
    private final List<Runnable> truncationWaiters = new ArrayList<>();
    private final List<Runnable> purgeWaiters = new ArrayList<>();

    /** The generations that have risen since the last purge started. */
    private Map<Digest, Integer> raisedGenerations = new HashMap<>();

    /** Owners of contents in the log at the start, who are neither present in the store nor covered by a tombstone. */
    private List<ContentsOwner> unknownOwners = List.of();

    /** The owners of the log's contents cannot be compared with their tombstones, so the first purge erases it all. */
    private boolean purgeNeedsCheckpoint;

    private boolean purgeRequested;
    private boolean checkpointRunning;

    /** Something waits for the running checkpoint. */
    private boolean checkpointAwaited;

    private long logBytesAtStart;
    private long dirtyBytesAtStart;
    private boolean purgeRunning;
    private long nextCheckpointMillis;
    private long nextPurgeMillis;

    /** The unapplied entries have not been few since the start. */
    private boolean replaying = true;

    private final long replayDeadlineMillis;

    public Checkpointer(
            ShardSettings settings,
            LocalClock clock,
            SteadyClock steadyClock,
            Scheduler scheduler,
            Counters counters,
            WriteAheadLog log,
            RecordStore store,
            Incarnations incarnations,
            Partitions partitions,
            Peers peers) {
        this.settings = settings;
        this.clock = clock;
        this.steadyClock = steadyClock;
        this.scheduler = scheduler;
        this.counters = counters;
        this.log = log;
        this.store = store;
        this.incarnations = incarnations;
        this.peers = peers;
        this.partitions = partitions;
        replayDeadlineMillis = clock.getNowMillis() + MAX_REPLAY_WAIT_MILLIS;
        Optional<Set<ContentsOwner>> owners = log.takeRecoveredOwners();
        purgeNeedsCheckpoint = owners.isEmpty() || log.isDamaged() || store.isDamaged();
        if (!purgeNeedsCheckpoint) {
            unknownOwners = matchOwners(owners.orElseThrow());
        }
    }

    /** Runs {@code onDurable} once the store's present state is durable. */
    public void requestCheckpoint(Runnable onDurable) {
        checkpointWaiters.add(onDurable);
    }

    /** Makes the next purge erase the customer's log entries of generations below {@code generation}. */
    public void noteGeneration(Digest digest, int generation) {
        raisedGenerations.put(digest, generation);
        purgeRequested |= raisedGenerations.size() >= MAX_RAISED_GENERATIONS;
    }

    public void requestPurge() {
        purgeRequested = true;
    }

    /** Runs {@code onErased} once no file holds contents that the present tombstones cover. */
    public void requestPurge(Runnable onErased) {
        requestPurge();
        purgeWaiters.add(onErased);
    }

    /**
     * Does the same as {@link #requestPurge(Runnable)}, and also erases contents that no tombstone covers, such as those
     * of removed replicas. Other purges do not wait for it.
     */
    public void requestFullPurge(Runnable onErased) {
        truncationWaiters.add(() -> requestPurge(onErased));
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
        if (!unknownOwners.isEmpty() && clock.getNowMillis() >= replayDeadlineMillis) {
            // No replayed entry has introduced these owners, so a crash may have interrupted a full purge.
            if (!matchOwners(unknownOwners).isEmpty()) {
                requestFullPurge(() -> {});
            }
            unknownOwners = List.of();
        }
        if (purgeRequested && !purgeRunning && clock.getNowMillis() >= nextPurgeMillis) {
            startPurge();
        }
        boolean truncates = mayTruncateLog();
        // On a full disk, copies that do not fit would block the log, and so every vote and commit.
        if (!checkpointRunning
                && isCheckpointDue(truncates)
                && (!truncates || log.reserveSpace(countUnappliedBytes()))) {
            startCheckpoint(truncates);
        }

        if (steadyClock.isPersistenceDue() && log.hasCapacity()) {
            steadyClock.persistRanges();
        }
        double debt = computeDebt();
        scheduler.setDebt(BackgroundWork.CHECKPOINT, debt);
        scheduler.setDebt(BackgroundWork.RUN_MERGE, debt);
        scheduler.setDebt(BackgroundWork.LOG_MAINTENANCE, debt);
    }

    /** A checkpoint advances at the pace of new changes, so that it ends shortly before the next one is due. */
    private double computeDebt() {
        if (!log.hasCapacity()) {
            return 1;
        }
        if (!checkpointRunning) {
            return 0;
        }
        // The log's size drops when its truncation begins.
        logBytesAtStart = log.getSizeBytes() < logBytesAtStart ? 0 : logBytesAtStart;
        long checkpointBytes = computeCheckpointBytes();
        long newBytes = Math.max(
                log.getSizeBytes() - Math.min(logBytesAtStart, checkpointBytes),
                store.getDirtyBytes() - Math.min(dirtyBytesAtStart, checkpointBytes));
        double lag = (double) newBytes / checkpointBytes - DURATION_FRACTION * store.getCheckpointProgress();
        boolean awaited = checkpointAwaited || !checkpointWaiters.isEmpty() || !truncationWaiters.isEmpty();
        return Math.max(awaited ? AWAITED_DEBT : 0, lag / (1 - DURATION_FRACTION));
    }

    /** Checkpoints become smaller as the disk fills, so that they do not exhaust it. */
    private long computeCheckpointBytes() {
        return Math.min(
                settings.checkpointBytes(),
                Math.max(MIN_REDUCED_CHECKPOINT_BYTES, store.getUsableBytes() / USABLE_BYTES_PER_CHECKPOINT_BYTE));
    }

    /** Copies of replayed entries stay in memory until they are durable, and every vote and commit waits behind them. */
    private boolean mayTruncateLog() {
        if (!replaying) {
            return true;
        }
        long smallCopyBytes = Math.max(MIN_SMALL_COPY_BYTES, settings.checkpointBytes() / SMALL_COPY_DIVISOR);
        long unappliedBytes = countUnappliedBytes();
        replaying = unappliedBytes > smallCopyBytes;
        boolean fitsMemory = unappliedBytes <= MAX_COPIED_CHECKPOINTS * SMALL_COPY_DIVISOR * smallCopyBytes;
        return !replaying || !log.hasCapacity() || (fitsMemory && clock.getNowMillis() >= replayDeadlineMillis);
    }

    private boolean isCheckpointDue(boolean truncates) {
        long threshold = computeCheckpointBytes();
        boolean needsTruncation = !truncationWaiters.isEmpty() || !log.hasCapacity() || log.getSizeBytes() >= threshold;
        boolean requested = !checkpointWaiters.isEmpty() || (truncates && needsTruncation);
        return store.getDirtyBytes() >= threshold || (requested && clock.getNowMillis() >= nextCheckpointMillis);
    }

    /** After a restart this is the whole log, until a leader has confirmed its entries. */
    private long countUnappliedBytes() {
        return partitions.getGroups().stream()
                .mapToLong(RaftGroup::countUnappliedBytes)
                .sum();
    }

    /** Adds the owners that a tombstone covers to the next purge, and returns the others unless they are present. */
    private List<ContentsOwner> matchOwners(Collection<ContentsOwner> owners) {
        List<ContentsOwner> unmatchedOwners = new ArrayList<>();
        for (ContentsOwner owner : owners) {
            CustomerHeader header = store.getHeader(owner.digest());
            if (header != null && header.getGeneration() > owner.generation()) {
                noteGeneration(owner.digest(), header.getGeneration());
            } else if (header == null
                    || header.getGeneration() < owner.generation()
                    || header.getPlacement().getResidence() == Residence.RESIDENCE_ABSENT) {
                unmatchedOwners.add(owner);
            }
        }
        return unmatchedOwners;
    }

    private void startPurge() {
        purgeRunning = true;
        purgeRequested = false;
        nextPurgeMillis = clock.getNowMillis() + MIN_INTERVAL_MILLIS;
        counters.count(Counter.PURGES);
        List<Runnable> waiters = List.copyOf(purgeWaiters);
        purgeWaiters.clear();
        Map<Digest, Integer> generations = raisedGenerations;
        raisedGenerations = new HashMap<>();
        Runnable erase = () -> store.purge(() -> log.eraseContents(generations, () -> {
            purgeRunning = false;
            waiters.forEach(Runnable::run);
        }));
        if (purgeNeedsCheckpoint) {
            purgeNeedsCheckpoint = false;
            truncationWaiters.add(erase);
        } else {
            erase.run();
        }
    }

    private void startCheckpoint(boolean truncates) {
        checkpointRunning = true;
        nextCheckpointMillis = clock.getNowMillis() + MIN_INTERVAL_MILLIS;
        counters.count(Counter.CHECKPOINTS);
        List<Runnable> waiters = new ArrayList<>(checkpointWaiters);
        checkpointWaiters.clear();
        boolean erasesLog = !truncationWaiters.isEmpty();
        if (truncates) {
            waiters.addAll(truncationWaiters);
            truncationWaiters.clear();
        }
        checkpointAwaited = !waiters.isEmpty();
        logBytesAtStart = log.getSizeBytes();
        dirtyBytesAtStart = store.getDirtyBytes();
        Runnable onCompleted = () -> {
            checkpointRunning = false;
            checkpointAwaited = false;
            waiters.forEach(Runnable::run);
        };
        if (truncates) {
            saveStoreAndTruncateLog(erasesLog, onCompleted);
        } else {
            store.checkpoint(onCompleted);
        }
    }

    /** {@code erasesLog} says that a purge needs all truncated space of the log to be zero. */
    private void saveStoreAndTruncateLog(boolean erasesLog, Runnable onCompleted) {
        long firstKeptPosition = log.roll();
        List<Runnable> groupCheckpoints = new ArrayList<>();
        partitions.getGroups().forEach(group -> groupCheckpoints.add(group.beginCheckpoint()));
        peers.persistDisks();
        incarnations.persist();
        steadyClock.persistRanges();
        store.checkpoint(() -> {
            groupCheckpoints.forEach(Runnable::run);
            if (erasesLog) {
                log.truncateAndErase(firstKeptPosition, onCompleted);
            } else {
                log.truncate(firstKeptPosition, onCompleted);
            }
        });
    }
}
