package io.domicile.storage.wal;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Limits;
import io.domicile.protocol.codec.Slice;
import io.domicile.storage.LogCursor;
import io.domicile.storage.LogPriority;
import io.domicile.storage.WriteAheadLog;
import io.domicile.storage.disk.Disk;
import io.domicile.storage.schedule.BackgroundWork;
import io.domicile.storage.schedule.ErasureQueue;
import io.domicile.storage.schedule.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One shard's stream of a {@link SharedLog}. It drives the maintenance that it needs, one step at a time. */
public final class SegmentedLog implements WriteAheadLog {
    public static final int MAX_RECORD_BYTES = Limits.MAX_FRAME_BYTES;

    /** The log has no clock, and a shard flushes at least once per tick. */
    private static final int FLUSHES_PER_ALLOCATION_RETRY = 32;

    /** Covers the permanent parts of reserved records, and leaves room for the records that follow them. */
    private static final int RESERVATION_FACTOR = 2;

    /** Generations are unsigned. */
    private static final int ALL_GENERATIONS = -1;

    private static final Slice NO_CONTENTS = new Slice();

    private record Truncation(long startPosition, boolean erases, long awaitedBytes, Runnable onCompleted) {}

    private record ErasureRequest(Erasure erasure, long awaitedPosition, Runnable onCompleted) {}

    private final SharedLog log;
    private final LogSettings settings;
    private final LogStream stream;
    private final AppendQueue.Producer appendQueue;
    private final RecoveredStream recovered;
    private final StreamRetention retention;
    private final CommitCycle commitCycle;
    private final Executor shardExecutor;
    private final Scheduler scheduler;
    private final Runnable onClosed;
    private final NavigableSet<Long> rollPositions = new TreeSet<>();
    private final ErasureQueue<Erasure> deferredErasures = new ErasureQueue<>();
    private long lastPosition;

    /** The part of {@link LogStream#durableBytes} that has been truncated. */
    private long truncatedBytes;

    /** The space that {@link #reserveSpace} is waiting for. */
    private long requestedBytes;

    private boolean maintenanceInProgress;
    private boolean closed;

    /** The previous step was not the last of its erasure or truncation, which must not delay an allocation. */
    private boolean stepYields;

    /** A truncation may have left segments that are neither recycled nor deleted. */
    private boolean shrinking;

    private boolean isSyncedOffsetDue;
    private boolean allocationFailed;
    private int flushesUntilAllocation;
    private @Nullable Truncation truncation;
    private @Nullable ErasureRequest erasure;

    SegmentedLog(
            SharedLog log,
            LogStream stream,
            RecoveredStream recovered,
            CommitCycle commitCycle,
            Executor shardExecutor,
            Scheduler scheduler,
            Runnable onClosed) {
        this.log = log;
        this.stream = stream;
        this.recovered = recovered;
        this.commitCycle = commitCycle;
        this.shardExecutor = shardExecutor;
        this.scheduler = scheduler;
        this.onClosed = onClosed;
        settings = log.getSettings();
        appendQueue = stream.queue.producer;
        lastPosition = stream.durablePosition;
        retention = new StreamRetention(log, stream, this::runUnlessClosed, () -> shrinking = true);
        stream.wakeShard = () -> shardExecutor.execute(() -> {});
    }

    /** Does the same as {@link SharedLog#format}, for one stream. */
    public static void format(Disk disk, LogSettings settings) {
        SharedLog.format(disk, settings, 1);
    }

    /** Does the same as {@link #open(Disk, LogSettings, Scheduler)}, without pauses. */
    public static SegmentedLog open(Disk disk, LogSettings settings) {
        return open(disk, settings, Scheduler.createUnpaced());
    }

    /** Opens a log of one stream, which owns it. The completions of {@code disk} must run on the shard's thread. */
    public static SegmentedLog open(Disk disk, LogSettings settings, Scheduler scheduler) {
        SharedLog log = SharedLog.open(disk, settings, 1, CommitCycle.SINGLE_COMMITS);
        return log.openStream(0, Runnable::run, scheduler, log::close);
    }

    @Override
    public void replay(Consumer<ByteString> consumer) {
        recovered.drainRecords(consumer);
    }

    @Override
    public Optional<List<ContentsOwner>> takeRecoveredOwners() {
        return recovered.takeOwners();
    }

    @Override
    public boolean isDamaged() {
        return getStart().damaged();
    }

    @Override
    public long append(Slice record) {
        return append(record, 0, 0, 0, NO_CONTENTS, NO_CONTENTS);
    }

    @Override
    public long append(
            Slice record, long digestHigh, long digestLow, int generation, Slice contentsPrefix, Slice contents) {
        long sizeBytes = (long) record.getLength() + contentsPrefix.getLength() + contents.getLength();
        if (sizeBytes > MAX_RECORD_BYTES) {
            throw new IllegalArgumentException(
                    "A log record of " + sizeBytes + " bytes exceeds the limit of " + MAX_RECORD_BYTES);
        }
        appendQueue.addHeader(
                record.getLength(),
                contentsPrefix.getLength() + contents.getLength(),
                digestHigh,
                digestLow,
                generation);
        appendQueue.addBytes(record);
        appendQueue.addBytes(contentsPrefix);
        appendQueue.addBytes(contents);
        return ++lastPosition;
    }

    @Override
    public void flush(int delayMillis) {
        if (appendQueue.publishElements()) {
            // A larger commit would save nothing, and a sender's window may be waiting for this one.
            commitCycle.requestCommit(appendQueue.getPendingBytes() < settings.getTransferBytes() ? delayMillis : 0);
        }
        commitCycle.notifyFlush();
        if (appendQueue.getPendingBytes() > 0
                && stream.blockedEndOffset != log.getManifest().endOffset()) {
            log.startCommitter();
        }
        if (!maintenanceInProgress) {
            startMaintenance();
        }
    }

    private void startMaintenance() {
        boolean needsSpace = getHeadroomBytes() < requestedBytes + settings.headroomBytes();
        boolean allocatesFirst = stepYields && needsSpace && flushesUntilAllocation == 0;
        stepYields = false;
        if (needsSpace && shrinking) {
            startShrinkingStep();
        } else if (allocatesFirst) {
            startAllocation();
        } else if (isSyncedOffsetDue) {
            isSyncedOffsetDue = false;
            submitStep(LogMaintenance::storeSyncedOffset, _ -> {});
        } else if (erasure != null && getDurablePosition() >= erasure.awaitedPosition) {
            startErasureStep(erasure);
        } else if (truncation != null
                && stream.queue.isReleased(truncation.awaitedBytes)
                && (needsSpace || scheduler.mayStartStep(BackgroundWork.LOG_MAINTENANCE))) {
            // A truncation recycles segments as it goes, so it can also provide space.
            startTruncationStep(truncation);
        } else if (needsSpace && flushesUntilAllocation == 0) {
            startAllocation();
        } else if (!deferredErasures.isEmpty()) {
            startErasureStep(deferredErasures.getNextErasure(), deferredErasures::finishStep);
        } else if (shrinking && scheduler.mayStartStep(BackgroundWork.LOG_SHRINKING)) {
            startShrinkingStep();
        } else if (needsSpace) {
            flushesUntilAllocation--;
        }
    }

    private void startAllocation() {
        long targetOffset = Math.max(log.getManifest().endOffset() + 1, estimateEndOffset());
        long ordinaryBytes = settings.reserveBytes() + settings.headroomBytes() + log.getIntentSpaceBytes();
        long missingBytes = requestedBytes + ordinaryBytes - getSpareBytes();
        // Spare segments are never given back. So a reservation takes nothing unless all of it fits, and leaves as much
        // again for the store, which must save the same entries before the log can be truncated.
        long minUsableBytes = getSpareBytes() < ordinaryBytes ? 0 : missingBytes + requestedBytes;
        submitStep(maintenance -> maintenance.extendLog(targetOffset, minUsableBytes), allocated -> {
            allocationFailed = !allocated;
            flushesUntilAllocation = allocated ? 0 : FLUSHES_PER_ALLOCATION_RETRY;
        });
    }

    private void startTruncationStep(Truncation request) {
        retention.publishOffset();
        LogStream.Roll roll = Objects.requireNonNull(stream.rollsByPosition.get(request.startPosition));
        LogMaintenance.Truncation target =
                new LogMaintenance.Truncation(stream.index, roll.offset(), request.startPosition, request.erases);
        long recycleLimitOffset = estimateEndOffset() + getMaxSpareBytes();
        submitStep(maintenance -> maintenance.continueTruncation(target, recycleLimitOffset), progress -> {
            truncatedBytes = roll.precedingBytes();
            scheduler.recordStep(BackgroundWork.LOG_MAINTENANCE, progress.zeroedBytes());
            stepYields = !progress.isComplete();
            if (progress.isComplete()) {
                stream.rollsByPosition
                        .headMap(Math.min(request.startPosition, retention.getRetainedPosition()))
                        .clear();
                truncation = null;
                shrinking = true;
                request.onCompleted.run();
            }
        });
    }

    private void startShrinkingStep() {
        long recycleLimitOffset = estimateEndOffset() + requestedBytes + getMaxSpareBytes();
        shrinking = false;
        submitStep(maintenance -> maintenance.continueShrinking(recycleLimitOffset), progress -> {
            scheduler.setDebt(BackgroundWork.LOG_SHRINKING, progress.debt());
            scheduler.recordStep(BackgroundWork.LOG_SHRINKING, progress.zeroedBytes());
            shrinking |= !progress.isComplete();
        });
    }

    private void startErasureStep(ErasureRequest request) {
        startErasureStep(request.erasure, isComplete -> {
            if (isComplete) {
                request.onCompleted.run();
            }
        });
    }

    private void startErasureStep(Erasure target, Consumer<Boolean> onStepCompleted) {
        submitStep(maintenance -> maintenance.continueErasure(target), isComplete -> {
            stepYields = !isComplete;
            onStepCompleted.accept(isComplete);
        });
    }

    private <T> void submitStep(Function<LogMaintenance, T> step, Consumer<T> onCompleted) {
        maintenanceInProgress = true;
        log.submitMaintenance(
                step,
                result -> runUnlessClosed(() -> {
                    maintenanceInProgress = false;
                    onCompleted.accept(result);
                }));
    }

    private void runUnlessClosed(Runnable action) {
        shardExecutor.execute(() -> {
            if (!closed) {
                action.run();
            }
        });
    }

    @Override
    public long getLastPosition() {
        return lastPosition;
    }

    @Override
    public long getDurablePosition() {
        return stream.durablePosition;
    }

    /** The first stream does it for all. */
    @Override
    public void recordDurableEnd() {
        isSyncedOffsetDue = stream.index == 0 && log.getManifest().syncedOffset() < log.getDurableOffset();
    }

    @Override
    public long roll() {
        appendQueue.addRollMarker();
        rollPositions.add(lastPosition + 1);
        return lastPosition + 1;
    }

    @Override
    public void truncate(long position, Runnable onTruncated) {
        requestTruncation(new Truncation(position, false, appendQueue.getWrittenBytes(), onTruncated));
    }

    @Override
    public void truncateAndErase(long position, Runnable onErased) {
        requestTruncation(new Truncation(position, true, appendQueue.getWrittenBytes(), onErased));
        retention.releaseBefore(position);
    }

    @Override
    public void retainFrom(long position) {
        retention.retainFrom(position);
    }

    @Override
    public long getRetainedPosition() {
        return retention.getRetainedPosition();
    }

    @Override
    public long getRetainedBytes() {
        return retention.getRetainedBytes();
    }

    @Override
    public LogCursor openCursor(long position) {
        return retention.openCursor(position);
    }

    private void requestTruncation(Truncation request) {
        if (truncation != null) {
            throw new IllegalStateException("A truncation to position " + truncation.startPosition + " is in progress");
        }
        if (!rollPositions.contains(request.startPosition)) {
            throw new IllegalArgumentException("Position " + request.startPosition
                    + " is not a result of roll() since the last open and truncation");
        }
        rollPositions.headSet(request.startPosition).clear();
        truncation = request;
    }

    @Override
    public void eraseContents(
            Map<Digest, Integer> generations, Consumer<Set<Digest>> onPartlyErased, Runnable onErased) {
        if (erasure != null) {
            throw new IllegalStateException(
                    "An erasure through position " + erasure.awaitedPosition + " is in progress");
        }
        Erasure limited = new Erasure(generations, settings.getMaxUndeferredFragments());
        erasure = new ErasureRequest(limited, lastPosition, () -> {
            Map<Digest, Integer> deferred = limited.getDeferredGenerations();
            erasure = null;
            if (!deferred.isEmpty()) {
                deferredErasures.addErasure(new Erasure(deferred, Integer.MAX_VALUE), deferred.keySet(), onErased);
            }
            onPartlyErased.accept(deferred.keySet());
            if (deferred.isEmpty()) {
                onErased.run();
            }
        });
    }

    @Override
    public void eraseOwnerRange(Digest first, Digest last, Runnable onErased) {
        deferredErasures.addErasure(new Erasure(first, last), Set.of(), onErased);
    }

    @Override
    public void eraseTruncatedContents(Digest first, Digest last, Runnable onErased) {
        Erasure truncated = first.equals(last)
                ? new Erasure(Map.of(first, ALL_GENERATIONS), Integer.MAX_VALUE)
                : new Erasure(first, last);
        truncated.endOffset = getStart().offset();
        deferredErasures.addErasure(truncated, Set.of(), onErased);
    }

    @Override
    public void runAfterDeferredErasures(Digest owner, Runnable onErased) {
        deferredErasures.runAfterErasures(owner, onErased);
    }

    /** The share includes checksums and padding. It also makes an idle shard truncate, so that space is reused. */
    @Override
    public long getSizeBytes() {
        return Math.max(
                stream.durableBytes - truncatedBytes,
                (log.getDurableOffset() - getStart().offset()) / log.getStreamCount());
    }

    @Override
    public long queryUsableBytes() {
        return log.queryUsableBytes();
    }

    @Override
    public LogPriority getMinPriority() {
        if (!allocationFailed) {
            return LogPriority.PERIODIC;
        }
        long headroomBytes = getHeadroomBytes();
        if (headroomBytes > getAmpleHeadroomBytes()) {
            return LogPriority.PERIODIC;
        }
        if (headroomBytes > settings.headroomBytes() / 2) {
            return LogPriority.EXPIRY;
        }
        if (headroomBytes > settings.headroomBytes() * 3 / 8) {
            return LogPriority.REQUESTED_EXPIRY;
        }
        if (headroomBytes > 0) {
            return headroomBytes > settings.headroomBytes() / 4 ? LogPriority.ERASURE : LogPriority.ADMITTED_CHANGE;
        }
        return getSpareBytes() > settings.reserveBytes() / 2 ? LogPriority.CATALOG_EDIT : LogPriority.CONTROL;
    }

    @Override
    public void addIntentBytes(long deltaBytes) {
        log.addIntentBytes(deltaBytes);
    }

    @Override
    public boolean hasHeadroomFor(long recordBytes) {
        return getHeadroomBytes() >= Math.min(recordBytes, getAmpleHeadroomBytes());
    }

    @Override
    public boolean isPinnedByOtherShard() {
        return allocationFailed && getStart().offset() > log.getManifest().getStartOffset();
    }

    @Override
    public boolean reserveSpace(long recordBytes) {
        // The other streams may be reserving the same space.
        long requiredBytes = RESERVATION_FACTOR * recordBytes * log.getStreamCount();
        boolean fits = requiredBytes <= Math.max(0, getSpareBytes());
        requestedBytes = fits ? 0 : requiredBytes;
        return fits;
    }

    private Manifest.StreamStart getStart() {
        return log.getManifest().starts().get(stream.index);
    }

    private long getHeadroomBytes() {
        return getSpareBytes() - settings.reserveBytes() - log.getIntentSpaceBytes();
    }

    private long getAmpleHeadroomBytes() {
        return settings.headroomBytes() * 3 / 4;
    }

    private long getMaxSpareBytes() {
        return settings.maxSpareBytes() + log.getIntentSpaceBytes();
    }

    /** Returns the allocated space after the last appended record, which is negative while records wait for space. */
    private long getSpareBytes() {
        return log.getManifest().endOffset() - estimateEndOffset();
    }

    /** Returns where the last appended record will end. A batch that becomes durable meanwhile may count twice. */
    private long estimateEndOffset() {
        return settings.getMaxEncodedBytes(appendQueue.getPendingBytes(), true) + log.getDurableOffset();
    }

    @Override
    public void close() {
        closed = true;
        onClosed.run();
    }
}
