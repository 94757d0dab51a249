package io.domicile.storage.wal;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.List;

/**
 * Restores the invariants of a log when it is opened: its intact records are durable, and every other block is zero or stale.
 * Damage is recorded in the manifest before its evidence is repaired, so a crash at any step cannot hide it.
 */
final class LogRecovery {
    /** The recovered log, whose next batch will start at {@code nextOffset}, after a block with {@code chainChecksum}. */
    record Result(Manifest manifest, long nextOffset, int chainChecksum) {}

    /**
     * What follows the intact records.
     *
     * @param invalidBlockIndexes the blocks that are neither zero nor stale, counted from the end of the records
     * @param corrupt a torn write cannot explain them
     */
    private record Tail(BitSet invalidBlockIndexes, boolean corrupt) {}

    private final LogSettings settings;
    private final SegmentFiles files;
    private final ManifestFiles manifestFiles;
    private final RecoveredContents contents;

    LogRecovery(LogSettings settings, SegmentFiles files, ManifestFiles manifestFiles, RecoveredContents contents) {
        this.contents = contents;
        this.settings = settings;
        this.files = files;
        this.manifestFiles = manifestFiles;
    }

    Result recoverLog() {
        List<Long> segmentOffsets = files.listSegments();
        Manifest manifest = loadManifest(segmentOffsets);
        manifestFiles.initializeManifest(manifest);

        long firstSegmentOffset = settings.getSegmentStart(manifest.getStartOffset());
        for (long offset : segmentOffsets) {
            if (offset < firstSegmentOffset || offset >= manifest.endOffset()) {
                files.removeStaleSegment(offset);
            }
        }
        // This also syncs whatever a killed process wrote last.
        for (long offset = firstSegmentOffset; offset < manifest.endOffset(); offset += settings.segmentBytes()) {
            if (!files.allocateSegment(offset)) {
                if (segmentOffsets.contains(offset)) {
                    throw new UncheckedIOException(
                            new IOException("No space is left to extend the short log segment at offset " + offset));
                }
                manifest = truncateAtMissingSegment(manifest, offset);
                break;
            }
            if (!segmentOffsets.contains(offset)) {
                // The manifest lists the recreated segment already, so commits use it without another directory sync.
                files.syncDirectory();
            }
        }
        files.eraseRange(firstSegmentOffset, manifest.getStartOffset());

        SectorReader sectors = new SectorReader(files, settings, manifest.endOffset());
        LogReader reader = new LogReader(sectors, settings, manifest, contents);
        long nextOffset = reader.readPrefix();
        Tail tail = scanTail(sectors, nextOffset);
        if (reader.hasFoundCorruption() || tail.corrupt || nextOffset < manifest.syncedOffset()) {
            manifest = manifest.withDamage(nextOffset);
            manifestFiles.writeManifest(manifest);
        }
        eraseBlocks(nextOffset, tail.invalidBlockIndexes);
        if (nextOffset < manifest.legacyEndOffset()) {
            manifest = manifest.withLegacyEndOffset(nextOffset);
            manifestFiles.writeManifest(manifest);
        }
        return new Result(manifest, nextOffset, reader.getChainChecksum());
    }

    /** Ends the log at {@code missingOffset}. A replay could not pass that offset anyway. */
    private Manifest truncateAtMissingSegment(Manifest manifest, long missingOffset) {
        Manifest truncated = manifest.withDamage(missingOffset).withEndOffset(missingOffset);
        manifestFiles.writeManifest(truncated);
        files.listSegments().stream().filter(offset -> offset > missingOffset).forEach(files::removeStaleSegment);
        return truncated;
    }

    private Tail scanTail(SectorReader reader, long tailOffset) {
        BitSet invalidBlockIndexes = new BitSet();
        Block block = new Block(settings);
        boolean corrupt = false;
        boolean foundUnwrittenSector = false;
        for (long blockOffset = tailOffset; blockOffset < reader.getEndOffset(); blockOffset += settings.blockBytes()) {
            Sectors.State blockState = reader.classifyBlock(blockOffset);
            if (blockState == Sectors.State.STALE) {
                reader.readBlock(blockOffset, block);
                contents.addBlock(block, blockOffset, true);
            }
            if (blockState == Sectors.State.STALE || blockState == Sectors.State.ZERO) {
                foundUnwrittenSector = true;
                continue;
            }
            invalidBlockIndexes.set(Math.toIntExact((blockOffset - tailOffset) / settings.blockBytes()));
            for (long offset = blockOffset;
                    offset < blockOffset + settings.blockBytes();
                    offset += settings.sectorBytes()) {
                switch (reader.classifySector(offset)) {
                    case ZERO, STALE -> foundUnwrittenSector = true;
                    case CURRENT, LEGACY -> corrupt |= reader.getBatchOffset(offset) > tailOffset;
                    // No durable record lies beyond an unwritten sector, so an unreadable sector there has lost
                    // nothing.
                    case UNREADABLE -> corrupt |= !foundUnwrittenSector;
                    case CORRUPT -> corrupt = true;
                }
            }
        }
        return new Tail(invalidBlockIndexes, corrupt);
    }

    private void eraseBlocks(long tailOffset, BitSet blockIndexes) {
        long blockBytes = settings.blockBytes();
        for (int fromIndex = blockIndexes.nextSetBit(0); fromIndex >= 0; ) {
            int toIndex = blockIndexes.nextClearBit(fromIndex);
            files.eraseRange(tailOffset + fromIndex * blockBytes, tailOffset + toIndex * blockBytes);
            fromIndex = blockIndexes.nextSetBit(toIndex);
        }
    }

    /** Returns the stored manifest, marked as damaged if a segment is missing or short, or else an empty damaged one. */
    private Manifest loadManifest(List<Long> segmentOffsets) {
        Manifest manifest = manifestFiles.readManifest();
        int streamCount = contents.getStreams().size();
        if (manifest == null) {
            long unusedOffset = segmentOffsets.isEmpty()
                    ? 0
                    : settings.getSegmentStart(segmentOffsets.getLast()) + settings.segmentBytes();
            return Manifest.createEmpty(streamCount, unusedOffset, true);
        }
        if (manifest.starts().size() != streamCount) {
            throw new IllegalStateException(
                    "The write-ahead log belongs to " + manifest.starts().size() + " shards, not to " + streamCount);
        }
        long firstSegmentOffset = settings.getSegmentStart(manifest.getStartOffset());
        for (long offset = firstSegmentOffset; offset < manifest.endOffset(); offset += settings.segmentBytes()) {
            if (!segmentOffsets.contains(offset) || !files.hasFullSize(offset)) {
                return manifest.withDamage(Long.MAX_VALUE);
            }
        }
        return manifest;
    }
}
