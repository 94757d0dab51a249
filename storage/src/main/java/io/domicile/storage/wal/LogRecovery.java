package io.domicile.storage.wal;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * Restores the invariants of a log when it is opened: its intact frames are durable, and every other byte is zero.
 * Damage is recorded in the manifest before its evidence is repaired, so a crash at any step cannot hide it.
 */
final class LogRecovery {
    /** The recovered log, whose next frame will start at {@code nextOffset} with record {@code nextPosition}. */
    record Result(Manifest manifest, long nextOffset, long nextPosition) {}

    private final LogSettings settings;
    private final SegmentFiles files;
    private final ManifestFiles manifestFiles;

    LogRecovery(LogSettings settings, SegmentFiles files, ManifestFiles manifestFiles) {
        this.settings = settings;
        this.files = files;
        this.manifestFiles = manifestFiles;
    }

    Result recoverLog() {
        List<Long> segmentOffsets = files.listSegments();
        Manifest manifest = loadManifest(segmentOffsets);
        manifestFiles.initializeManifest(manifest);

        long firstSegmentOffset = settings.getSegmentStart(manifest.startOffset());
        for (long offset : segmentOffsets) {
            if (offset < firstSegmentOffset || offset >= manifest.endOffset()) {
                files.removeStaleSegment(offset);
            }
        }
        // This also syncs whatever a killed process wrote last.
        for (long offset = firstSegmentOffset; offset < manifest.endOffset(); offset += settings.segmentBytes()) {
            if (!files.allocateSegment(offset)) {
                throw new UncheckedIOException(
                        new IOException("No space is left to replace the missing log segment at offset " + offset));
            }
        }
        files.eraseRange(firstSegmentOffset, manifest.startOffset());

        FrameReader reader = new FrameReader(files, settings, manifest);
        Frame frame;
        do {
            frame = reader.readFrame();
        } while (frame != null);
        FrameReader.Tail tail = reader.scanTail();
        if (tail.corrupt()) {
            manifest = manifest.withDamage();
            manifestFiles.writeManifest(manifest);
        }
        files.eraseRange(reader.getNextOffset(), tail.endOffset());
        return new Result(manifest, reader.getNextOffset(), reader.getNextPosition());
    }

    /** Returns the stored manifest, marked as damaged if a segment is missing or short, or else an empty damaged one. */
    private Manifest loadManifest(List<Long> segmentOffsets) {
        Manifest manifest = manifestFiles.readManifest();
        if (manifest == null) {
            long unusedOffset = segmentOffsets.isEmpty()
                    ? 0
                    : settings.getSegmentStart(segmentOffsets.getLast()) + settings.segmentBytes();
            return new Manifest(unusedOffset, 1, unusedOffset, true);
        }
        long firstSegmentOffset = settings.getSegmentStart(manifest.startOffset());
        for (long offset = firstSegmentOffset; offset < manifest.endOffset(); offset += settings.segmentBytes()) {
            if (!segmentOffsets.contains(offset) || !files.hasFullSize(offset)) {
                return manifest.withDamage();
            }
        }
        return manifest;
    }
}
