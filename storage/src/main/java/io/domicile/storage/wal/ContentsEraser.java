package io.domicile.storage.wal;

import io.domicile.protocol.Digest;
import io.domicile.storage.disk.Disk;
import io.domicile.storage.wal.BlockEraser.Range;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Finds the blocks of an erasure, and erases them in steps. Only the maintenance queue calls it. The indexes only select
 * the blocks to read. The owner and generation in each fragment decide what is erased.
 */
final class ContentsEraser {
    /** Blocks within this distance share a transfer, since a device request costs about as much as that many blocks. */
    private static final int MAX_GAP_BLOCK_COUNT = 8;

    /** Bounds the time for which an allocation waits behind an erasure. */
    private static final int RANGES_PER_STEP = 64;

    /** With one request at a time, a device erases the scattered entries of about 200 customers per second. */
    private static final int OWNERS_PER_WORKER = 48;

    private static final int MAX_WORKER_COUNT = 4;

    private final Disk disk;
    private final LogSettings settings;
    private final WriteFrontier frontier;
    private final SegmentIndexes indexes;
    private final SpilledIndexes spilledIndexes;
    private final List<BlockEraser> workers;

    ContentsEraser(
            Disk disk,
            LogSettings settings,
            SegmentFiles files,
            WriteFrontier frontier,
            SegmentIndexes indexes,
            SpilledIndexes spilledIndexes) {
        this.disk = disk;
        this.settings = settings;
        this.frontier = frontier;
        this.indexes = indexes;
        this.spilledIndexes = spilledIndexes;
        this.workers = Stream.generate(() -> new BlockEraser(settings, files, frontier))
                .limit(MAX_WORKER_COUNT)
                .toList();
    }

    /** Does the next step of an erasure of durable contents. */
    void continueErasure(Erasure erasure) {
        erasure.beginStep();
        int workerCount = Math.min(1 + erasure.getOwnerCount() / OWNERS_PER_WORKER, MAX_WORKER_COUNT);
        List<Range> ranges = new ArrayList<>();
        long offset = findNextSegment(erasure.nextOffset);
        for (;
                offset != Erasure.COMPLETE && ranges.size() < workerCount * RANGES_PER_STEP;
                offset = findNextSegment(offset + 1)) {
            findRanges(offset, erasure, ranges);
        }
        disk.runConcurrently(
                workerCount,
                index -> workers.get(index)
                        .eraseRanges(
                                ranges.subList(
                                        ranges.size() * index / workerCount, ranges.size() * (index + 1) / workerCount),
                                block -> erasure.isSuperseded(
                                        new Digest(block.getDigestHigh(), block.getDigestLow()),
                                        block.getGeneration())));
        erasure.endStep(offset);
    }

    /** Erases all contents of one stream in a durable range within one segment. */
    void eraseStream(int streamIndex, long startOffset, long endOffset) {
        List<Range> ranges = new ArrayList<>();
        for (long offset = startOffset; offset < endOffset; offset += settings.getTransferBytes()) {
            ranges.add(new Range(offset, Math.min(endOffset, offset + settings.getTransferBytes()), false));
        }
        workers.getFirst().eraseRanges(ranges, block -> block.getStreamIndex() == streamIndex);
    }

    private long findNextSegment(long minOffset) {
        long indexedOffset = Math.min(
                Objects.requireNonNullElse(indexes.current().ceilingKey(minOffset), Erasure.COMPLETE),
                Objects.requireNonNullElse(indexes.stale().ceilingKey(minOffset), Erasure.COMPLETE));
        return Math.min(indexedOffset, spilledIndexes.findNextSegment(minOffset));
    }

    private void findRanges(long offset, Erasure erasure, List<Range> ranges) {
        long durableOffset = frontier.getDurableOffset();
        OwnerIndex index = indexes.current().get(offset);
        long endOffset = Math.min(durableOffset, erasure.endOffset);
        if (offset < endOffset) {
            int blockCount = (int) Math.min(endOffset - offset, settings.segmentBytes()) / settings.blockBytes();
            BitSet blockIndexes = index != null
                    ? index.findBlocks(erasure::selectFragment)
                    : spilledIndexes.findBlocks(offset, erasure);
            addRanges(offset, blockIndexes.get(0, blockCount), false, ranges);
        }
        index = indexes.stale().get(offset);
        if (index != null && offset >= settings.getSegmentStart(durableOffset)) {
            addRanges(offset, index.findBlocks(erasure::selectFragment), true, ranges);
        }
    }

    /** Groups the blocks of one segment into ranges of at most one transfer. */
    private void addRanges(long segmentOffset, BitSet blockIndexes, boolean isStale, List<Range> ranges) {
        long blockBytes = settings.blockBytes();
        for (int nextIndex = blockIndexes.nextSetBit(0); nextIndex >= 0; ) {
            int firstIndex = nextIndex;
            int endIndex;
            do {
                endIndex = nextIndex + 1;
                nextIndex = blockIndexes.nextSetBit(endIndex);
            } while (nextIndex >= 0
                    && nextIndex - endIndex <= MAX_GAP_BLOCK_COUNT
                    && (nextIndex - firstIndex) * blockBytes < settings.getTransferBytes());
            ranges.add(
                    new Range(segmentOffset + firstIndex * blockBytes, segmentOffset + endIndex * blockBytes, isStale));
        }
    }
}
