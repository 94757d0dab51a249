package io.domicile.core.replica;

import io.domicile.core.host.ShardSettings;
import io.domicile.core.raft.BacklogBuffer;
import io.domicile.core.raft.GroupIdentity;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.LoopScheduler;
import io.domicile.core.runtime.WorkClass;
import io.domicile.core.state.EntryFilter;
import io.domicile.core.state.PartitionEntry;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.EntryRecordView;
import io.domicile.protocol.codec.Slice;
import io.domicile.storage.LogCursor;
import io.domicile.storage.WriteAheadLog;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One pass over the write-ahead log, which fills the {@link BacklogBuffer}s of several groups for one node. Every block
 * has entries of many groups, so a pass per group would read the log many times.
 */
final class BacklogScan {
    /** The entries that all buffers together may hold before the next batch is read. */
    private static final int BUFFERED_CHUNKS = 16;

    private static final int STEP_RECORD_COUNT = 64;
    private static final long NO_POSITION = -1;

    /** A buffer, and the group that owns it. */
    record Target(GroupIdentity group, EntryFilter filter, BacklogBuffer buffer) {
        int getKey() {
            return computeKey(group.partition(), group.home());
        }
    }

    private final int nodeId;
    private final ShardSettings settings;
    private final LocalClock clock;
    private final Counters counters;
    private final WriteAheadLog log;
    private final LoopScheduler.Task task;
    private final Int2ObjectMap<Target> targetsByKey = new Int2ObjectLinkedOpenHashMap<>();
    private final EntryRecordView recordView = new EntryRecordView();
    private final PartitionEntry entry = new PartitionEntry();
    private final Slice record = new Slice();
    private final List<Runnable> batchWaiters = new ArrayList<>();
    private @Nullable LogCursor cursor;

    /** The cursor's batch is being read, or has not been consumed. */
    private boolean hasBatch;

    private long openedPosition = NO_POSITION;

    /** The lowest position that a target needs which was added since the last batch began. */
    private long rewindPosition = Long.MAX_VALUE;

    /** The position from which the scan has started again after a failed read. */
    private long retriedPosition = NO_POSITION;

    private long lastBatchMillis;

    BacklogScan(
            int nodeId,
            ShardSettings settings,
            LocalClock clock,
            Counters counters,
            LoopScheduler scheduler,
            WriteAheadLog log) {
        this.nodeId = nodeId;
        this.settings = settings;
        this.clock = clock;
        this.counters = counters;
        this.log = log;
        task = scheduler.createTask(WorkClass.BACKLOG, this::runStep);
        lastBatchMillis = clock.getNowMillis();
    }

    int getNodeId() {
        return nodeId;
    }

    boolean isFinished() {
        return targetsByKey.isEmpty() && !hasBatch;
    }

    /** Returns false if the scan fills another buffer of the same group. */
    boolean tryAddTarget(Target target) {
        Target previous = targetsByKey.get(target.getKey());
        if (previous != null && !previous.buffer.isClosed()) {
            return false;
        }
        targetsByKey.put(target.getKey(), target);
        rewindPosition = Math.min(rewindPosition, target.buffer.getPosition());
        if (!hasBatch) {
            task.wakeTask();
        }
        return true;
    }

    /** Removes the targets that have sent everything, if the buffers of others have been full for {@code timeoutMillis}. */
    List<Target> removeBlockedTargets(long timeoutMillis) {
        if (hasBatch || clock.getNowMillis() - lastBatchMillis < timeoutMillis) {
            return List.of();
        }
        lastBatchMillis = clock.getNowMillis();
        List<Target> blocked = targetsByKey.values().stream()
                .filter(target -> target.buffer.needsStoredEntry() && target.buffer.getSizeBytes() == 0)
                .toList();
        blocked.forEach(target -> targetsByKey.remove(target.getKey()));
        return blocked;
    }

    /** Runs {@code action} once the records that are being read or consumed now are overwritten, perhaps at once. */
    void runAfterBatch(Runnable action) {
        if (hasBatch) {
            batchWaiters.add(action);
        } else {
            action.run();
        }
    }

    private boolean runStep() {
        if (hasBatch && cursor != null) {
            return consumeRecords(cursor);
        }
        long neededPosition = Long.MAX_VALUE;
        long bufferedBytes = 0;
        boolean isPaced = true;
        for (Target target : targetsByKey.values()) {
            long position = target.buffer.getPosition();
            if (position == NO_POSITION) {
                reportFailure(target);
            }
            if (!target.buffer.isClosed()) {
                neededPosition = Math.min(neededPosition, position);
                bufferedBytes += target.buffer.getSizeBytes();
                isPaced &= target.buffer.isPaced();
            }
        }
        targetsByKey.values().removeIf(target -> target.buffer.isClosed());
        task.setWorkClass(isPaced ? WorkClass.BACKLOG : WorkClass.QUORUM_RECOVERY);
        if (bufferedBytes >= (long) BUFFERED_CHUNKS * settings.chunkBytes()) {
            task.wakeTaskAt(clock.getNowMillis() + 1);
        } else if (!targetsByKey.isEmpty()) {
            startBatch(neededPosition);
        }
        return false;
    }

    /** No target needs a record before {@code neededPosition}. */
    private void startBatch(long neededPosition) {
        if (cursor != null && cursor.hasFailed()) {
            // The log may have released the cursor's records, which no target needed.
            cursor = null;
            if (retriedPosition == neededPosition) {
                retriedPosition = NO_POSITION;
                targetsByKey.values().forEach(this::reportFailure);
                targetsByKey.clear();
                return;
            }
            retriedPosition = neededPosition;
        }
        if (cursor == null || (neededPosition > cursor.getPosition() && neededPosition != openedPosition)) {
            cursor = openCursor(neededPosition);
        } else if (rewindPosition < cursor.getPosition()) {
            counters.count(Counter.BACKLOG_SCANS_REWOUND);
            cursor = openCursor(Math.max(rewindPosition, neededPosition));
        }
        rewindPosition = Long.MAX_VALUE;
        hasBatch = true;
        cursor.readBatch(task::wakeTask);
    }

    private LogCursor openCursor(long position) {
        openedPosition = position;
        return log.openCursor(position);
    }

    private boolean consumeRecords(LogCursor batch) {
        long stepBytes = 0;
        for (int count = 0; count < STEP_RECORD_COUNT && stepBytes < settings.chunkBytes(); count++) {
            if (!batch.nextRecord(record)) {
                return finishBatch(batch);
            }
            stepBytes += record.getLength();
            if (recordView.wrap(record).hasEntry()) {
                offerEntry();
            }
        }
        return true;
    }

    private void offerEntry() {
        Target target = targetsByKey.get(computeKey(recordView.getPartition(), recordView.getHome()));
        if (target == null
                || recordView.getReplicaId() != target.group.localReplica().id()) {
            return;
        }
        if (recordView.getIndex() != target.buffer.getLastIndex() + 1) {
            return;
        }
        entry.wrap(recordView.readEntry());
        if (!target.buffer.isNextEntry(recordView.getIndex(), entry.getTerm())) {
            counters.count(Counter.BACKLOG_ENTRIES_SUPERSEDED, target.buffer.isClosed() ? 0 : 1);
        } else if (target.filter.lacksLiveContents(entry)) {
            reportFailure(target);
        } else {
            counters.count(Counter.BACKLOG_ENTRIES_READ);
            counters.count(
                    Counter.BACKLOG_ENTRIES_PURGED,
                    entry.hasChange() && entry.getChange().isScrubbed() ? 1 : 0);
            target.buffer.addEntry(entry);
        }
    }

    private boolean finishBatch(LogCursor batch) {
        recordView.clear();
        entry.clear();
        hasBatch = false;
        lastBatchMillis = clock.getNowMillis();
        if (batch.getPosition() > log.getLastPosition() && rewindPosition == Long.MAX_VALUE) {
            targetsByKey.values().stream()
                    .filter(target -> target.buffer.needsStoredEntry())
                    .forEach(this::reportFailure);
        }
        List<Runnable> waiters = List.copyOf(batchWaiters);
        batchWaiters.clear();
        waiters.forEach(Runnable::run);
        if (batch.isAtEnd()) {
            task.wakeTaskAt(lastBatchMillis + 1);
        }
        return !batch.isAtEnd();
    }

    private void reportFailure(Target target) {
        counters.count(Counter.BACKLOG_READS_FAILED, target.buffer.isClosed() ? 0 : 1);
        target.buffer.reportFailure();
    }

    private static int computeKey(int partition, int home) {
        return partition * Topology.REGION_COUNT + home;
    }
}
