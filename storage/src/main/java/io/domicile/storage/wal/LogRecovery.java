package io.domicile.storage.wal;

import java.util.BitSet;
import java.util.Collections;
import java.util.List;

/**
 * Restores the invariants of a log when it is opened: its intact records are durable, and every other block is zero or stale.
 * Damage is recorded in the manifest before its evidence is repaired, so a crash at any step cannot hide it.
 */
final class LogRecovery {
    /**
     * The recovered log, whose next batch will start at {@code nextOffset}, after a block with {@code chainChecksum}. Its files
     * are zero before {@code firstOffset}.
     */
    record Result(Manifest manifest, long firstOffset, long nextOffset, int chainChecksum) {}

    /** More truncated segments than this are erased after the start. */
    private static final int MAX_ERASED_SEGMENT_COUNT = 24;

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
        files.deleteIndexFiles();
        if (manifest.getStartOffset() == manifest.endOffset()
                && !manifestFiles.tryAllocateCopies(manifest.starts().size())) {
            // Without a manifest, no segment belongs to the log.
            segmentOffsets.forEach(files::removeStaleSegment);
            segmentOffsets = List.of();
        }
        manifestFiles.writeManifest(manifest);

        long firstSegmentOffset = settings.getSegmentStart(manifest.getStartOffset());
        long keptOffset = findKeptOffset(segmentOffsets, firstSegmentOffset);
        for (long offset : segmentOffsets) {
            if (offset >= keptOffset && offset < firstSegmentOffset && offset == settings.getSegmentStart(offset)) {
                files.openFullSegment(offset);
            } else if (offset < firstSegmentOffset || offset >= manifest.endOffset()) {
                files.removeStaleSegment(offset);
            }
        }
        // A write into a hole would fail on a full volume. The spare segments are needed first.
        files.listSegments().reversed().forEach(files::allocateHoles);
        // This also syncs whatever a killed process wrote last.
        for (long offset = firstSegmentOffset; offset < manifest.endOffset(); offset += settings.segmentBytes()) {
            int lengthBytes = getListedBytes(manifest, offset);
            if (lengthBytes < settings.segmentBytes() && isComplete(manifest, segmentOffsets, offset)) {
                files.openShortSegment(offset, lengthBytes);
            } else if (!files.allocateSegment(offset)) {
                manifest = repairSegmentWithoutSpace(manifest, offset);
            } else if (!segmentOffsets.contains(offset)) {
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
        long firstOffset = keptOffset < firstSegmentOffset ? keptOffset : manifest.getStartOffset();
        return new Result(manifest, firstOffset, nextOffset, reader.getChainChecksum());
    }

    /** Returns the start of the complete segments that directly precede {@code firstSegmentOffset}, if they are many. */
    private long findKeptOffset(List<Long> segmentOffsets, long firstSegmentOffset) {
        long offset = firstSegmentOffset;
        while (Collections.binarySearch(segmentOffsets, offset - settings.segmentBytes()) >= 0
                && files.hasFullSize(offset - settings.segmentBytes())) {
            offset -= settings.segmentBytes();
        }
        return (firstSegmentOffset - offset) / settings.segmentBytes() > MAX_ERASED_SEGMENT_COUNT
                ? offset
                : firstSegmentOffset;
    }

    /**
     * Replaces the missing or short segment at {@code gapOffset} with the last complete one, or else ends the log after
     * its whole blocks. A replay could not pass the gap anyway.
     */
    private Manifest repairSegmentWithoutSpace(Manifest manifest, long gapOffset) {
        List<Long> offsets = files.listSegments();
        long spareOffset = offsets.reversed().stream()
                .filter(offset ->
                        offset > gapOffset && offset == settings.getSegmentStart(offset) && files.hasFullSize(offset))
                .findFirst()
                .orElse(gapOffset);
        int shortBytes = spareOffset == gapOffset && offsets.contains(gapOffset) ? files.getLengthBytes(gapOffset) : 0;
        long endOffset = spareOffset + shortBytes;
        Manifest truncated = manifest.withDamage(endOffset).withEndOffset(endOffset);
        manifestFiles.writeManifest(truncated);
        if (spareOffset > gapOffset) {
            files.replaceSegment(gapOffset, spareOffset);
        } else if (shortBytes > 0) {
            files.openShortSegment(gapOffset, shortBytes);
        }
        files.listSegments().stream().filter(offset -> offset >= endOffset).forEach(files::removeStaleSegment);
        return truncated;
    }

    private Tail scanTail(SectorReader reader, long tailOffset) {
        BitSet invalidBlockIndexes = new BitSet();
        Block block = new Block(settings);
        boolean corrupt = false;
        boolean foundUnwrittenSector = false;
        for (long blockOffset = tailOffset; blockOffset < reader.getEndOffset(); blockOffset += settings.blockBytes()) {
            Sectors.State blockState = reader.classifyBlock(blockOffset);
            // An erasure of stale blocks covers whole segments, so those of a short one count as invalid.
            boolean isStale =
                    blockState == Sectors.State.STALE && blockOffset < settings.getSegmentStart(reader.getEndOffset());
            if (isStale) {
                reader.readBlock(blockOffset, block);
                contents.addBlock(block, blockOffset, true);
            }
            if (isStale || blockState == Sectors.State.ZERO) {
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
            if (!isComplete(manifest, segmentOffsets, offset)) {
                return manifest.withDamage(Long.MAX_VALUE);
            }
        }
        return manifest;
    }

    private boolean isComplete(Manifest manifest, List<Long> segmentOffsets, long segmentOffset) {
        return segmentOffsets.contains(segmentOffset)
                && files.getLengthBytes(segmentOffset) >= getListedBytes(manifest, segmentOffset);
    }

    private int getListedBytes(Manifest manifest, long segmentOffset) {
        return (int) Math.min(manifest.endOffset() - segmentOffset, settings.segmentBytes());
    }
}
