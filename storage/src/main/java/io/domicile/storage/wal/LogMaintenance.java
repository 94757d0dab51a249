package io.domicile.storage.wal;

import io.domicile.storage.disk.Disk;

/** Moves the two ends of a log. Only the maintenance queue calls it. Each method returns the new durable manifest. */
final class LogMaintenance {
    private final Disk disk;
    private final LogSettings settings;
    private final SegmentFiles files;
    private final ManifestFiles manifestFiles;

    LogMaintenance(Disk disk, LogSettings settings, SegmentFiles files, ManifestFiles manifestFiles) {
        this.disk = disk;
        this.settings = settings;
        this.files = files;
        this.manifestFiles = manifestFiles;
    }

    /** Appends segments until the log reaches {@code targetOffset} or the disk is full. */
    Manifest extendLog(Manifest manifest, long targetOffset) {
        long endOffset = manifest.endOffset();
        while (endOffset < targetOffset && files.allocateSegment(endOffset)) {
            endOffset += settings.segmentBytes();
        }
        return publishEndOffset(manifest, endOffset);
    }

    /**
     * Makes the log start at {@code startOffset}, and erases the part of the removed range from {@code fromOffset} to {@code toOffset}. The manifest changes first, so recovery finishes the erasure after a
     * crash and never mistakes it for corruption.
     *
     * @param recycleLimitOffset emptied segments are appended to the log while it ends before this offset
     */
    Manifest truncateLog(
            Manifest manifest,
            long startOffset,
            long startPosition,
            long fromOffset,
            long toOffset,
            long recycleLimitOffset) {
        Manifest truncatedManifest = new Manifest(startOffset, startPosition, manifest.endOffset(), false);
        if (!truncatedManifest.equals(manifest)) {
            manifestFiles.writeManifest(truncatedManifest);
        }
        files.eraseRange(fromOffset, toOffset);

        long endOffset = manifest.endOffset();
        for (long offset = settings.getSegmentStart(fromOffset);
                offset < settings.getSegmentStart(toOffset);
                offset += settings.segmentBytes()) {
            if (endOffset < recycleLimitOffset) {
                files.recycleSegment(offset, endOffset);
                endOffset += settings.segmentBytes();
            } else {
                files.deleteSegment(offset);
            }
        }
        return publishEndOffset(truncatedManifest, endOffset);
    }

    private Manifest publishEndOffset(Manifest manifest, long endOffset) {
        if (endOffset == manifest.endOffset()) {
            return manifest;
        }
        Manifest extendedManifest = manifest.withEndOffset(endOffset);
        disk.syncDirectory();
        manifestFiles.writeManifest(extendedManifest);
        return extendedManifest;
    }
}
