package io.domicile.storage.wal;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Limits;
import io.domicile.protocol.codec.Slice;
import io.domicile.storage.WriteAheadLog;
import io.domicile.storage.disk.Disk;
import io.domicile.storage.disk.WorkQueue;
import io.domicile.storage.schedule.BackgroundWork;
import io.domicile.storage.schedule.Scheduler;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The write-ahead log. One queue commits batches; another allocates, erases and recycles segments, so that a commit is
 * one write and one sync of space that already exists. A roll only ends a block, and costs no I/O.
 */
public final class SegmentedLog implements WriteAheadLog {
    public static final int MAX_RECORD_BYTES = Limits.MAX_FRAME_BYTES;

    /** The log has no clock, and a shard flushes at least once per tick. */
    private static final int FLUSHES_PER_ALLOCATION_RETRY = 32;

    /** Covers the permanent parts of reserved records, and leaves room for the records that follow them. */
    private static final int RESERVATION_FACTOR = 2;

    private static final Slice NO_CONTENTS = new Slice();

    private record Truncation(long startPosition, boolean erases, long awaitedPosition, Runnable onCompleted) {}

    private record Erasure(Map<Digest, Integer> generations, long awaitedPosition, Runnable onErased) {}

    private final LogSettings settings;
    private final SegmentFiles files;
    private final AppendQueue.Producer appendQueue;
    private final WriteFrontier frontier;
    private final Committer committer;
    private final CommitCycle commitCycle;
    private final LogMaintenance maintenance;
    private final ContentsEraser eraser;
    private final WorkQueue commitQueue;
    private final WorkQueue maintenanceQueue;
    private final Scheduler scheduler;
    private final NavigableSet<Long> rollPositions = new TreeSet<>();

    private Manifest manifest;
    private long lastPosition;
    private Optional<Set<ContentsOwner>> recoveredOwners;

    /** The space that {@link #reserveSpace} is waiting for. */
    private long requestedBytes;

    /** While the log ends at this offset, the next record does not fit. */
    private long blockedEndOffset = Committer.NOT_BLOCKED;

    private boolean committerRunning;
    private boolean maintenanceInProgress;
    private boolean allocationFailed;
    private int flushesUntilAllocation;
    private @Nullable Truncation truncation;
    private @Nullable Erasure erasure;

    private SegmentedLog(
            Disk disk, LogSettings settings, SegmentFiles files, CommitCycle commitCycle, Scheduler scheduler) {
        ManifestFiles manifestFiles = new ManifestFiles(disk, settings);
        LogRecovery.Result recovered = new LogRecovery(settings, files, manifestFiles).recoverLog();
        SegmentIndexes indexes = recovered.contents().getIndexes();
        AppendQueue queue = new AppendQueue(settings.getQueueChunkBytes());
        this.settings = settings;
        this.files = files;
        this.commitCycle = commitCycle;
        this.scheduler = scheduler;
        this.manifest = recovered.manifest();
        this.recoveredOwners = manifest.startOffset() < manifest.legacyEndOffset()
                ? Optional.empty()
                : recovered.contents().getOwners();
        this.lastPosition = recovered.nextPosition() - 1;
        this.appendQueue = queue.producer;
        this.frontier = new WriteFrontier(recovered.nextOffset());
        this.committer = new Committer(settings, files, queue.consumer, frontier, indexes, lastPosition);
        this.maintenance = new LogMaintenance(disk, settings, files, manifestFiles, frontier, indexes, manifest);
        this.eraser = new ContentsEraser(settings, files, frontier, indexes);
        this.commitQueue = disk.openQueue("log-commit");
        this.maintenanceQueue = disk.openQueue("log-maintenance");
        committer.setLimitOffset(manifest.endOffset());
    }

    /** Creates an empty, undamaged log in an empty directory. */
    public static void format(Disk disk, LogSettings settings) {
        List<String> fileNames = disk.listFiles();
        if (!fileNames.isEmpty()) {
            throw new IllegalStateException("Cannot format a log in a directory that holds " + fileNames.getFirst());
        }
        new ManifestFiles(disk, settings).initializeManifest(Manifest.createEmpty(0, false));
    }

    /**
     * Recovers the log in a directory, blocking. An unformatted directory gives an empty, damaged log.
     *
     * @throws IllegalStateException with nothing changed, if the log has another format version or other sizes
     */
    public static SegmentedLog open(Disk disk, LogSettings settings) {
        return open(disk, settings, CommitCycle.SINGLE_COMMITS, Scheduler.createUnpaced());
    }

    /** Recovers a log whose commits and truncations the host paces. */
    public static SegmentedLog open(Disk disk, LogSettings settings, CommitCycle commitCycle, Scheduler scheduler) {
        SegmentFiles files = new SegmentFiles(disk, settings);
        try {
            return new SegmentedLog(disk, settings, files, commitCycle, scheduler);
        } catch (RuntimeException e) {
            files.close();
            throw e;
        }
    }

    @Override
    public void replay(Consumer<ByteString> consumer) {
        long endOffset = frontier.getDurableOffset();
        LogReader reader = new LogReader(new SectorReader(files, settings, endOffset), settings, manifest);
        reader.readRecords(consumer);
        if (reader.getNextOffset() < endOffset) {
            throw new IllegalStateException(
                    "The log became corrupt after its recovery, near offset " + reader.getNextOffset());
        }
    }

    @Override
    public Optional<Set<ContentsOwner>> takeRecoveredOwners() {
        Optional<Set<ContentsOwner>> owners = recoveredOwners;
        recoveredOwners = Optional.empty();
        return owners;
    }

    @Override
    public boolean isDamaged() {
        return manifest.damaged();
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
        if (!committerRunning && appendQueue.getPendingBytes() > 0 && blockedEndOffset != manifest.endOffset()) {
            committerRunning = true;
            commitQueue.submit(() -> committer.runCommits(commitCycle), exceededOffset -> {
                committerRunning = false;
                blockedEndOffset = exceededOffset;
            });
        }
        if (!maintenanceInProgress) {
            startMaintenance();
        }
    }

    private void startMaintenance() {
        boolean needsSpace = getSpareBytes() < requestedBytes + settings.reserveBytes() + settings.headroomBytes();
        if (erasure != null && getDurablePosition() >= erasure.awaitedPosition) {
            startErasure(erasure);
        } else if (truncation != null
                && getDurablePosition() >= truncation.awaitedPosition
                && committer.getRollOffsetsByPosition().containsKey(truncation.startPosition)
                && (needsSpace || scheduler.mayStartStep(BackgroundWork.LOG_MAINTENANCE))) {
            // A truncation recycles segments as it goes, so it also provides space.
            startTruncationStep(truncation);
        } else if (needsSpace) {
            if (flushesUntilAllocation == 0) {
                startAllocation();
            } else {
                flushesUntilAllocation--;
            }
        }
    }

    private void startAllocation() {
        long targetOffset = Math.max(manifest.endOffset() + 1, estimateEndOffset());
        maintenanceInProgress = true;
        maintenanceQueue.submit(() -> maintenance.extendLog(targetOffset), newManifest -> {
            finishMaintenance(newManifest);
            allocationFailed = newManifest.endOffset() < targetOffset;
            flushesUntilAllocation = allocationFailed ? FLUSHES_PER_ALLOCATION_RETRY : 0;
        });
    }

    private void startTruncationStep(Truncation request) {
        long startOffset =
                Objects.requireNonNull(committer.getRollOffsetsByPosition().get(request.startPosition));
        LogMaintenance.Truncation target =
                new LogMaintenance.Truncation(startOffset, request.startPosition, request.erases);
        long recycleLimitOffset = estimateEndOffset() + settings.maxSpareBytes();
        maintenanceInProgress = true;
        maintenanceQueue.submit(() -> maintenance.continueTruncation(target, recycleLimitOffset), progress -> {
            finishMaintenance(progress.manifest());
            scheduler.recordStep(BackgroundWork.LOG_MAINTENANCE, progress.zeroedBytes());
            if (progress.isComplete()) {
                committer
                        .getRollOffsetsByPosition()
                        .headMap(request.startPosition)
                        .clear();
                truncation = null;
                request.onCompleted.run();
            }
        });
    }

    private void startErasure(Erasure request) {
        maintenanceInProgress = true;
        maintenanceQueue.execute(() -> eraser.eraseContents(request.generations), () -> {
            finishMaintenance(manifest);
            erasure = null;
            request.onErased.run();
        });
    }

    private void finishMaintenance(Manifest newManifest) {
        maintenanceInProgress = false;
        manifest = newManifest;
        committer.setLimitOffset(newManifest.endOffset());
    }

    @Override
    public long getLastPosition() {
        return lastPosition;
    }

    @Override
    public long getDurablePosition() {
        return committer.getDurablePosition();
    }

    @Override
    public long roll() {
        appendQueue.addRollMarker();
        rollPositions.add(lastPosition + 1);
        return lastPosition + 1;
    }

    @Override
    public void truncate(long position, Runnable onTruncated) {
        requestTruncation(new Truncation(position, false, lastPosition, onTruncated));
    }

    @Override
    public void truncateAndErase(long position, Runnable onErased) {
        requestTruncation(new Truncation(position, true, lastPosition, onErased));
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
    public void eraseContents(Map<Digest, Integer> generations, Runnable onErased) {
        if (erasure != null) {
            throw new IllegalStateException(
                    "An erasure through position " + erasure.awaitedPosition + " is in progress");
        }
        erasure = new Erasure(new HashMap<>(generations), lastPosition, onErased);
    }

    /** Includes checksums and padding, since those decide the disk usage and the time to replay. */
    @Override
    public long getSizeBytes() {
        return frontier.getDurableOffset() - manifest.startOffset();
    }

    @Override
    public boolean hasCapacity() {
        return !allocationFailed || getSpareBytes() > settings.reserveBytes();
    }

    @Override
    public boolean reserveSpace(long recordBytes) {
        long requiredBytes = RESERVATION_FACTOR * recordBytes;
        boolean fits = requiredBytes <= Math.max(0, getSpareBytes());
        requestedBytes = fits ? 0 : requiredBytes;
        return fits;
    }

    /** Returns the allocated space after the last appended record, which is negative while records wait for space. */
    private long getSpareBytes() {
        return manifest.endOffset() - estimateEndOffset();
    }

    /** Returns where the last appended record will end. A batch that becomes durable meanwhile may count twice. */
    private long estimateEndOffset() {
        return settings.getMaxEncodedBytes(appendQueue.getPendingBytes(), true) + frontier.getDurableOffset();
    }

    @Override
    public void close() {
        commitQueue.close();
        maintenanceQueue.close();
        files.close();
    }
}
