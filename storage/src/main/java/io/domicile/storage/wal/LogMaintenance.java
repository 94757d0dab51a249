package io.domicile.storage.wal;

import io.domicile.storage.disk.Disk;
import java.util.List;
import java.util.Objects;

/** Moves the two ends of a log, and zeroes the space outside them on request. Only the maintenance queue calls it. */
final class LogMaintenance {
    /**
     * A request to make a stream start at {@code startOffset}.
     *
     * @param erases the contents that this and earlier truncations removed from the stream are zeroed and read back
     */
    record Truncation(int streamIndex, long startOffset, long startPosition, boolean erases) {}

    /** The bytes that a step of a truncation has overwritten, and whether it was the last. */
    record Progress(long zeroedBytes, boolean isComplete) {}

    /** Like {@link Progress}, with the debt of the remaining steps. */
    record ShrinkingProgress(long zeroedBytes, boolean isComplete, double debt) {}

    /** Gives the deletion of surplus segments 8 MiB/s. */
    private static final double MAX_SHRINKING_DEBT = 1.0 / 3;

    /** Purges read the surplus, so from this size on it is deleted at the highest rate, however large the disk. */
    private static final long MAX_SURPLUS_BYTES = 4L << 30;

    private static final int TRANSFERS_PER_STEP = 4;
    private static final int MIN_USABLE_WORKING_SETS = 8;

    private final Disk disk;
    private final LogSettings settings;
    private final SegmentFiles files;
    private final ManifestFiles manifestFiles;
    private final WriteFrontier frontier;
    private final SegmentIndexes indexes;
    private final ContentsEraser eraser;
    private final SpilledIndexes spilledIndexes;
    private final List<LogStream> streams;

    /** The previous process has left the truncated segments before this offset. They have no index. */
    private final long unindexedEndOffset;

    /** By stream: no current block before this offset holds its contents. */
    private final long[] erasedOffsets;

    private Manifest manifest;

    /** It lies in the first segment that has not been recycled or deleted, which is zero before it. */
    private long removedOffset;

    /** Stale segments are zero before it. */
    private long staleOffset;

    LogMaintenance(
            Disk disk,
            LogSettings settings,
            SegmentFiles files,
            ManifestFiles manifestFiles,
            WriteFrontier frontier,
            SegmentIndexes indexes,
            List<LogStream> streams,
            Manifest manifest,
            long firstOffset) {
        this.disk = disk;
        this.settings = settings;
        this.files = files;
        this.manifestFiles = manifestFiles;
        this.frontier = frontier;
        this.indexes = indexes;
        this.manifest = manifest;
        this.streams = streams;
        this.removedOffset = firstOffset;
        this.unindexedEndOffset = settings.getSegmentStart(manifest.getStartOffset());
        this.spilledIndexes = new SpilledIndexes(disk, settings, indexes);
        this.eraser = new ContentsEraser(disk, settings, files, frontier, indexes, spilledIndexes);
        this.erasedOffsets = new long[manifest.starts().size()];
    }

    Manifest getManifest() {
        return manifest;
    }

    /** Does the next step of {@code erasure}, and returns whether it was the last. */
    boolean continueErasure(Erasure erasure) {
        if (removedOffset < unindexedEndOffset) {
            zeroRemovedRange(unindexedEndOffset, true, 0);
            return false;
        }
        eraser.continueErasure(erasure);
        return erasure.isComplete();
    }

    /** Stores the end of the durable records, and returns it. */
    long storeSyncedOffset() {
        writeManifest(manifest.withSyncedOffset(frontier.getDurableOffset()));
        return manifest.syncedOffset();
    }

    /**
     * Appends segments until the log reaches {@code targetOffset} or the disk is full. Returns false in the latter case,
     * and without a segment if the disk has less than {@code minUsableBytes} free.
     */
    boolean extendLog(long targetOffset, long minUsableBytes) {
        if (minUsableBytes > 0 && disk.getUsableBytes() < minUsableBytes) {
            return false;
        }
        long endOffset = manifest.endOffset();
        while (endOffset < targetOffset && files.allocateSegment(settings.getSegmentStart(endOffset))) {
            endOffset = settings.getSegmentStart(endOffset) + settings.segmentBytes();
        }
        publishEndOffset(endOffset);
        return endOffset >= targetOffset;
    }

    /**
     * Does the next step of a truncation. The manifest changes first, so recovery removes the rest after a crash, and
     * never mistakes it for corruption.
     *
     * @param recycleLimitOffset removed segments are appended to the log while it ends before this offset. Unless the truncation erases,
     *     it leaves the others to {@link #continueShrinking}.
     */
    Progress continueTruncation(Truncation truncation, long recycleLimitOffset) {
        writeManifest(manifest.withStart(
                truncation.streamIndex,
                new Manifest.StreamStart(truncation.startOffset, truncation.startPosition, false)));
        // The sectors of older formats would not be recognized as stale.
        if (!truncation.erases && removedOffset >= manifest.legacyEndOffset()) {
            recycleStaleSegments(recycleLimitOffset);
            // After a long retention, released segments wait for minutes until they are reused or deleted.
            boolean spillsReleasedSegments = spilledIndexes.hasFiles();
            spilledIndexes.spillIndexes(
                    Math.max(
                            settings.getSegmentStart(spillsReleasedSegments ? removedOffset : getReleasedOffset()),
                            unindexedEndOffset),
                    settings.getSegmentStart(manifest.getStartOffset()));
            return new Progress(0, true);
        }
        removeOverwrittenIndexes();
        long targetOffset = getReleasedOffset();
        long zeroedBytes = 0;
        if (removedOffset < targetOffset) {
            zeroedBytes = zeroRemovedRange(targetOffset, truncation.erases, recycleLimitOffset);
        } else if (truncation.erases && getErasedOffset(truncation) < truncation.startOffset) {
            zeroedBytes = eraseSharedRange(truncation);
        } else if (truncation.erases && !indexes.stale().isEmpty()) {
            zeroedBytes = eraseStaleRange();
        }
        boolean isComplete = removedOffset >= targetOffset
                && (!truncation.erases
                        || (getErasedOffset(truncation) >= truncation.startOffset
                                && indexes.stale().isEmpty()));
        return new Progress(zeroedBytes, isComplete);
    }

    /** Does the next step of recycling or deleting the segments that truncations have left over. */
    ShrinkingProgress continueShrinking(long recycleLimitOffset) {
        recycleStaleSegments(recycleLimitOffset);
        long targetOffset = settings.getSegmentStart(getReleasedOffset());
        long zeroedBytes = removedOffset < targetOffset ? zeroRemovedRange(targetOffset, false, recycleLimitOffset) : 0;
        return new ShrinkingProgress(zeroedBytes, removedOffset >= targetOffset, computeShrinkingDebt());
    }

    /** Returns the debt of {@link #continueShrinking}, which rises with the surplus until that matches the free space. */
    private double computeShrinkingDebt() {
        double surplusBytes = (double) Math.max(0, getReleasedOffset() - removedOffset);
        long limitBytes = Math.clamp(disk.getUsableBytes(), 1, MAX_SURPLUS_BYTES);
        return MAX_SHRINKING_DEBT * Math.min(1, surplusBytes / (double) limitBytes);
    }

    /** Returns the offset before which no stream needs the log. No cursor reads the older formats. */
    private long getReleasedOffset() {
        long retainedOffset = streams.stream()
                .mapToLong(stream -> stream.retainedOffset)
                .min()
                .orElseThrow();
        return Math.min(manifest.getStartOffset(), Math.max(retainedOffset, manifest.legacyEndOffset()));
    }

    private void removeOverwrittenIndexes() {
        indexes.stale()
                .headMap(settings.getSegmentStart(frontier.getDurableOffset()))
                .clear();
    }

    private void recycleStaleSegments(long recycleLimitOffset) {
        removeOverwrittenIndexes();
        long targetOffset =
                removedOffset < unindexedEndOffset ? removedOffset : settings.getSegmentStart(getReleasedOffset());
        long endOffset = manifest.endOffset();
        while (removedOffset < targetOffset && canRecycleTo(endOffset, recycleLimitOffset)) {
            long segmentOffset = settings.getSegmentStart(removedOffset);
            spilledIndexes.restoreIndexes(segmentOffset);
            files.recycleSegment(segmentOffset, endOffset);
            indexes.stale()
                    .put(
                            endOffset,
                            Objects.requireNonNullElseGet(indexes.current().remove(segmentOffset), OwnerIndex::new));
            removedOffset = segmentOffset + settings.segmentBytes();
            endOffset += settings.segmentBytes();
        }
        publishEndOffset(endOffset);
    }

    /** No segment can follow a short one. Deleting them frees the space to extend it. */
    private boolean canRecycleTo(long endOffset, long recycleLimitOffset) {
        return endOffset == settings.getSegmentStart(endOffset)
                && (endOffset < recycleLimitOffset || isWithinWorkingSet(endOffset));
    }

    private boolean isWithinWorkingSet(long endOffset) {
        return endOffset - manifest.getStartOffset() < settings.workingSetBytes()
                && disk.getUsableBytes() >= MIN_USABLE_WORKING_SETS * settings.workingSetBytes();
    }

    private long zeroRemovedRange(long targetOffset, boolean readsBack, long recycleLimitOffset) {
        long startOffset = removedOffset;
        long segmentOffset = settings.getSegmentStart(startOffset);
        removedOffset = Math.min(targetOffset, getStepEnd(startOffset));
        if (readsBack || startOffset < unindexedEndOffset) {
            files.eraseRange(startOffset, removedOffset);
        } else {
            files.zeroRange(startOffset, removedOffset);
        }
        if (removedOffset == segmentOffset + settings.segmentBytes()) {
            spilledIndexes.restoreIndexes(segmentOffset);
            indexes.current().remove(segmentOffset);
            if (canRecycleTo(manifest.endOffset(), recycleLimitOffset)) {
                files.recycleSegment(segmentOffset, manifest.endOffset());
                publishEndOffset(manifest.endOffset() + settings.segmentBytes());
            } else {
                files.deleteSegment(segmentOffset);
            }
        }
        return removedOffset - startOffset;
    }

    private long getErasedOffset(Truncation truncation) {
        return Math.max(removedOffset, erasedOffsets[truncation.streamIndex]);
    }

    /** Erases a stream's truncated contents from blocks that other streams still need. */
    private long eraseSharedRange(Truncation truncation) {
        long startOffset = getErasedOffset(truncation);
        long endOffset = Math.min(truncation.startOffset, getStepEnd(startOffset));
        eraser.eraseStream(truncation.streamIndex, startOffset, endOffset);
        erasedOffsets[truncation.streamIndex] = endOffset;
        return endOffset - startOffset;
    }

    private long eraseStaleRange() {
        long segmentOffset = indexes.stale().firstKey();
        long startOffset = Math.max(staleOffset, segmentOffset);
        staleOffset = getStepEnd(startOffset);
        frontier.accessStaleRange(startOffset, staleOffset, files::eraseRange);
        if (staleOffset == segmentOffset + settings.segmentBytes()) {
            indexes.stale().remove(segmentOffset);
        }
        return staleOffset - startOffset;
    }

    private long getStepEnd(long startOffset) {
        return Math.min(
                startOffset + (long) TRANSFERS_PER_STEP * settings.getTransferBytes(),
                settings.getSegmentStart(startOffset) + settings.segmentBytes());
    }

    private void publishEndOffset(long endOffset) {
        if (endOffset != manifest.endOffset()) {
            disk.syncDirectory();
            writeManifest(manifest.withEndOffset(endOffset));
        }
    }

    private void writeManifest(Manifest newManifest) {
        if (!newManifest.equals(manifest)) {
            Manifest written = newManifest.withSyncedOffset(frontier.getDurableOffset());
            manifestFiles.writeManifest(written);
            manifest = written;
        }
    }
}
