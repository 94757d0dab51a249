package io.domicile.storage.wal;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Limits;
import io.domicile.storage.WriteAheadLog;
import io.domicile.storage.disk.Disk;
import io.domicile.storage.disk.WorkQueue;
import io.domicile.storage.schedule.BackgroundWork;
import io.domicile.storage.schedule.Scheduler;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The write-ahead log. One queue commits batches; another allocates, erases and recycles segments, so that a commit is
 * one write and one sync of space that already exists. A roll only ends a frame, and costs no I/O.
 */
public final class SegmentedLog implements WriteAheadLog {
    public static final int MAX_RECORD_BYTES = Limits.MAX_FRAME_BYTES;

    /** The log has no clock, and a shard flushes at least once per tick. */
    private static final int FLUSHES_PER_ALLOCATION_RETRY = 32;

    /** Covers the headers and padding of reserved records, and leaves room for the records that follow them. */
    private static final int RESERVATION_FACTOR = 2;

    private record Truncation(long startOffset, long startPosition, long awaitedPosition, Runnable onErased) {}

    private record Erasure(Map<Digest, Integer> generations, long awaitedPosition, Runnable onErased) {}

    private final LogSettings settings;
    private final SegmentFiles files;
    private final BatchWriter writer;
    private final LogMaintenance maintenance;
    private final ContentsEraser eraser;
    private final WorkQueue commitQueue;
    private final WorkQueue maintenanceQueue;
    private final PendingFrames pendingFrames;
    private final LongPredicate commitGate;
    private final Scheduler scheduler;
    private final NavigableMap<Long, Long> rollOffsetsByPosition = new TreeMap<>();
    private final Deque<ContentsIndex> contentsIndexes = new ArrayDeque<>();

    /** Frame boundaries, about one per transfer, at which the steps of a truncation end. */
    private final NavigableSet<Long> stepOffsets = new TreeSet<>();

    private Manifest manifest;

    /** Everything before it is zero. It is below the manifest's start while a truncation has steps left. */
    private long erasedOffset;

    private long durableOffset;
    private long durablePosition;
    private long pendingBytes;

    /** The space that {@link #reserveSpace} is waiting for. */
    private long requestedBytes;

    private boolean commitInProgress;
    private boolean maintenanceInProgress;
    private boolean allocationFailed;
    private int flushesUntilAllocation;
    private @Nullable Truncation truncation;
    private @Nullable Erasure erasure;

    private SegmentedLog(
            Disk disk,
            LogSettings settings,
            SegmentFiles files,
            ManifestFiles manifestFiles,
            LogRecovery.Result recovered,
            LongPredicate commitGate,
            Scheduler scheduler) {
        this.scheduler = scheduler;
        this.commitGate = commitGate;
        this.settings = settings;
        this.files = files;
        this.writer = new BatchWriter(files, settings);
        this.maintenance = new LogMaintenance(disk, settings, files, manifestFiles);
        this.eraser = new ContentsEraser(files, settings);
        this.commitQueue = disk.openQueue("log-commit");
        this.maintenanceQueue = disk.openQueue("log-maintenance");
        this.pendingFrames = new PendingFrames(settings, recovered.nextOffset(), recovered.nextPosition());
        this.manifest = recovered.manifest();
        this.durableOffset = recovered.nextOffset();
        this.erasedOffset = manifest.startOffset();
        this.durablePosition = recovered.nextPosition() - 1;
    }

    /** Creates an empty, undamaged log in an empty directory. */
    public static void format(Disk disk, LogSettings settings) {
        List<String> fileNames = disk.listFiles();
        if (!fileNames.isEmpty()) {
            throw new IllegalStateException("Cannot format a log in a directory that holds " + fileNames.getFirst());
        }
        new ManifestFiles(disk, settings).initializeManifest(new Manifest(0, 1, 0, false));
    }

    /**
     * Recovers the log in a directory, blocking. An unformatted directory gives an empty, damaged log.
     *
     * @throws IllegalStateException with nothing changed, if the log has another format version or other sizes
     */
    public static SegmentedLog open(Disk disk, LogSettings settings) {
        return open(disk, settings, _ -> true, Scheduler.createUnpaced());
    }

    /**
     * Recovers a log whose commits and truncations the host paces.
     *
     * @param commitGate receives the number of records that are not durable, and returns whether their commit may
     *     start; after refusing, it must cause another {@link #flush}
     */
    public static SegmentedLog open(Disk disk, LogSettings settings, LongPredicate commitGate, Scheduler scheduler) {
        SegmentFiles files = new SegmentFiles(disk, settings);
        ManifestFiles manifestFiles = new ManifestFiles(disk, settings);
        try {
            LogRecovery.Result recovered = new LogRecovery(settings, files, manifestFiles).recoverLog();
            return new SegmentedLog(disk, settings, files, manifestFiles, recovered, commitGate, scheduler);
        } catch (RuntimeException e) {
            files.close();
            throw e;
        }
    }

    @Override
    public void replay(Consumer<ByteString> consumer) {
        FrameReader reader = new FrameReader(files, settings, manifest);
        while (reader.getNextOffset() < durableOffset) {
            Frame frame = reader.readFrame();
            if (frame == null) {
                throw new IllegalStateException(
                        "The log's frame at offset " + reader.getNextOffset() + " became corrupt after recovery");
            }
            frame.records().forEach(record -> consumer.accept(record.bytes()));
        }
    }

    @Override
    public boolean isDamaged() {
        return manifest.damaged();
    }

    @Override
    public long append(ByteString bytes, @Nullable Contents contents) {
        FrameRecord record = new FrameRecord(bytes, contents);
        if (record.getSizeBytes() > MAX_RECORD_BYTES) {
            throw new IllegalArgumentException(
                    "A log record of " + record.getSizeBytes() + " bytes exceeds the limit of " + MAX_RECORD_BYTES);
        }
        pendingBytes += record.getSizeBytes();
        return pendingFrames.addRecord(record);
    }

    @Override
    public void flush() {
        long recordCount = getLastPosition() - durablePosition;
        if (!commitInProgress && recordCount > 0 && commitGate.test(recordCount)) {
            startCommit();
        }
        if (!maintenanceInProgress) {
            startMaintenance();
        }
    }

    private void startCommit() {
        List<Frame> frames = pendingFrames.takeFrames(manifest.endOffset());
        if (frames.isEmpty()) {
            return;
        }
        long startOffset = durableOffset;
        commitInProgress = true;
        commitQueue.submit(() -> writer.writeBatch(startOffset, frames), index -> {
            if (!index.isEmpty()) {
                contentsIndexes.add(index);
            }
            commitInProgress = false;
            durableOffset = frames.getLast().endOffset();
            durablePosition = frames.getLast().getLastPosition();
            if (durableOffset - durableOffset % settings.getTransferBytes() > startOffset) {
                stepOffsets.add(durableOffset);
            }
            frames.forEach(frame -> pendingBytes -= frame.getRecordBytes());
        });
    }

    private void startMaintenance() {
        // A full disk does not count as a blocked commit here: only a truncation can free space then.
        boolean commitBlocked = getSpareBytes() < 0 && !allocationFailed;
        // A truncation recycles segments as it goes, so once it has begun it also serves a blocked commit.
        boolean truncationBegun = erasedOffset < manifest.startOffset();
        boolean needsSpace = getSpareBytes() < requestedBytes + settings.reserveBytes() + settings.headroomBytes();
        if (erasure != null && durablePosition >= erasure.awaitedPosition) {
            startErasure(erasure);
        } else if (truncation != null
                && durablePosition >= truncation.awaitedPosition
                && (truncationBegun || !commitBlocked)
                && (needsSpace || scheduler.mayStartStep(BackgroundWork.LOG_MAINTENANCE))) {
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
        Manifest oldManifest = manifest;
        long targetOffset = Math.max(manifest.endOffset() + 1, pendingFrames.getEndOffset());
        maintenanceInProgress = true;
        maintenanceQueue.submit(() -> maintenance.extendLog(oldManifest, targetOffset), newManifest -> {
            maintenanceInProgress = false;
            manifest = newManifest;
            allocationFailed = newManifest.endOffset() < targetOffset;
            flushesUntilAllocation = allocationFailed ? FLUSHES_PER_ALLOCATION_RETRY : 0;
        });
    }

    private void startTruncationStep(Truncation request) {
        long fromOffset = erasedOffset;
        long toOffset = Math.min(
                request.startOffset, Objects.requireNonNullElse(stepOffsets.higher(fromOffset), Long.MAX_VALUE));
        Manifest oldManifest = manifest;
        long recycleLimitOffset = pendingFrames.getEndOffset() + settings.maxSpareBytes();
        maintenanceInProgress = true;
        maintenanceQueue.submit(
                () -> maintenance.truncateLog(
                        oldManifest,
                        request.startOffset,
                        request.startPosition,
                        fromOffset,
                        toOffset,
                        recycleLimitOffset),
                newManifest -> {
                    maintenanceInProgress = false;
                    manifest = newManifest;
                    erasedOffset = toOffset;
                    scheduler.recordStep(BackgroundWork.LOG_MAINTENANCE, toOffset - fromOffset);
                    stepOffsets.headSet(toOffset).clear();
                    while (!contentsIndexes.isEmpty()
                            && contentsIndexes.getFirst().getEndOffset() <= toOffset) {
                        contentsIndexes.removeFirst();
                    }
                    if (toOffset == request.startOffset) {
                        truncation = null;
                        request.onErased.run();
                    }
                });
    }

    private void startErasure(Erasure request) {
        List<ContentsIndex> indexes = request.generations.isEmpty() ? List.of() : List.copyOf(contentsIndexes);
        long startOffset = erasedOffset;
        maintenanceInProgress = true;
        maintenanceQueue.execute(() -> eraser.eraseContents(indexes, request.generations, startOffset), () -> {
            maintenanceInProgress = false;
            erasure = null;
            request.onErased.run();
        });
    }

    @Override
    public long getLastPosition() {
        return pendingFrames.getNextPosition() - 1;
    }

    @Override
    public long getDurablePosition() {
        return durablePosition;
    }

    @Override
    public long roll() {
        pendingFrames.sealFrame();
        rollOffsetsByPosition.put(pendingFrames.getNextPosition(), pendingFrames.getEndOffset());
        return pendingFrames.getNextPosition();
    }

    @Override
    public void truncate(long position, Runnable onErased) {
        if (truncation != null) {
            throw new IllegalStateException("A truncation to position " + truncation.startPosition + " is in progress");
        }
        Long startOffset = rollOffsetsByPosition.get(position);
        if (startOffset == null) {
            throw new IllegalArgumentException(
                    "Position " + position + " is not a result of roll() since the last open and truncation");
        }
        rollOffsetsByPosition.headMap(position).clear();
        truncation = new Truncation(startOffset, position, getLastPosition(), onErased);
    }

    @Override
    public void eraseContents(Map<Digest, Integer> generations, Runnable onErased) {
        if (erasure != null) {
            throw new IllegalStateException(
                    "An erasure through position " + erasure.awaitedPosition + " is in progress");
        }
        erasure = new Erasure(new HashMap<>(generations), getLastPosition(), onErased);
    }

    /** Includes checksums and padding, since those decide the disk usage and the time to replay. */
    @Override
    public long getSizeBytes() {
        return pendingFrames.getEndOffset() - manifest.startOffset();
    }

    @Override
    public long getPendingBytes() {
        return pendingBytes;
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
        return manifest.endOffset() - pendingFrames.getEndOffset();
    }

    @Override
    public void close() {
        commitQueue.close();
        maintenanceQueue.close();
        files.close();
    }
}
