package io.domicile.storage.wal;

import io.domicile.protocol.Digest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/**
 * Overwrites contents inside current and stale blocks with zeros, syncs and reads back. Only the maintenance queue
 * calls it.
 *
 * <p>The indexes only select the blocks to read. The owner and generation in each fragment decide what is erased. Each
 * sector is rewritten with a new checksum and with its other bytes unchanged, so a crash leaves it valid in either
 * version. Contents that are partly overwritten fail their own checksum, and count as erased.
 */
final class ContentsEraser {
    /** Blocks within this distance share a transfer, since a device request costs about as much as that many blocks. */
    private static final int MAX_GAP_BLOCK_COUNT = 8;

    /** Bounds the time for which an allocation waits behind an erasure. */
    private static final int RANGES_PER_STEP = 64;

    private record Range(long startOffset, long endOffset, boolean isStale) {}

    private final SegmentFiles files;
    private final LogSettings settings;
    private final WriteFrontier frontier;
    private final SegmentIndexes indexes;
    private final Sectors sectors;
    private final Block block;

    /** All zero between transfers, so that it keeps no contents in memory. */
    private final ByteBuffer buffer;

    ContentsEraser(LogSettings settings, SegmentFiles files, WriteFrontier frontier, SegmentIndexes indexes) {
        this.files = files;
        this.settings = settings;
        this.frontier = frontier;
        this.indexes = indexes;
        this.sectors = new Sectors(settings);
        this.block = new Block(settings);
        this.buffer = ByteBuffer.allocate(settings.getTransferBytes());
    }

    /** Does the next step of an erasure of durable contents. */
    void continueErasure(Erasure erasure) {
        List<Range> ranges = new ArrayList<>();
        long offset = findNextSegment(erasure.nextOffset);
        for (; offset != Erasure.COMPLETE && ranges.size() < RANGES_PER_STEP; offset = findNextSegment(offset + 1)) {
            findRanges(offset, erasure, ranges);
        }
        eraseRanges(
                ranges,
                () -> erasure.isSuperseded(
                        new Digest(block.getDigestHigh(), block.getDigestLow()), block.getGeneration()));
        erasure.nextOffset = offset;
    }

    /** Erases all contents of one stream in a durable range within one segment. */
    void eraseStream(int streamIndex, long startOffset, long endOffset) {
        List<Range> ranges = new ArrayList<>();
        for (long offset = startOffset; offset < endOffset; offset += buffer.capacity()) {
            ranges.add(new Range(offset, Math.min(endOffset, offset + buffer.capacity()), false));
        }
        eraseRanges(ranges, () -> block.getStreamIndex() == streamIndex);
    }

    /** {@code isSelected} tests the fragment of contents at the cursor of {@link #block}. */
    private void eraseRanges(List<Range> ranges, BooleanSupplier isSelected) {
        List<Range> changedRanges = new ArrayList<>();
        for (Range range : ranges) {
            accessRange(range, (startOffset, endOffset) -> {
                if (readAndClearBlocks(startOffset, endOffset, range.isStale, isSelected)) {
                    files.write(startOffset, buffer.rewind());
                    changedRanges.add(range);
                }
            });
        }
        changedRanges.stream()
                .mapToLong(range -> settings.getSegmentStart(range.startOffset))
                .distinct()
                .forEach(offset -> files.syncRange(offset, offset + settings.segmentBytes()));
        for (Range range : changedRanges) {
            accessRange(range, (startOffset, endOffset) -> {
                if (readAndClearBlocks(startOffset, endOffset, range.isStale, isSelected)) {
                    throw new UncheckedIOException(
                            new IOException("The log is not zero after erasure, near offset " + startOffset));
                }
            });
        }
    }

    private long findNextSegment(long minOffset) {
        return Math.min(
                Objects.requireNonNullElse(indexes.current().ceilingKey(minOffset), Erasure.COMPLETE),
                Objects.requireNonNullElse(indexes.stale().ceilingKey(minOffset), Erasure.COMPLETE));
    }

    private void findRanges(long offset, Erasure erasure, List<Range> ranges) {
        long durableOffset = frontier.getDurableOffset();
        OwnerIndex index = indexes.current().get(offset);
        if (index != null && offset < durableOffset) {
            int durableCount = (int) Math.min(durableOffset - offset, settings.segmentBytes()) / settings.blockBytes();
            addRanges(offset, index.findBlocks(erasure::selectFragment).get(0, durableCount), false, ranges);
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
                    && (nextIndex - firstIndex) * blockBytes < buffer.capacity());
            ranges.add(
                    new Range(segmentOffset + firstIndex * blockBytes, segmentOffset + endIndex * blockBytes, isStale));
        }
    }

    private void accessRange(Range range, WriteFrontier.RangeTask task) {
        if (range.isStale) {
            frontier.accessStaleRange(range.startOffset, range.endOffset, task);
        } else {
            task.run(range.startOffset, range.endOffset);
        }
        Arrays.fill(buffer.array(), 0, (int) (range.endOffset - range.startOffset), (byte) 0);
        block.clear();
    }

    /** Reads a range into the buffer, zeroes the superseded contents there, and returns whether there were any. */
    private boolean readAndClearBlocks(long startOffset, long endOffset, boolean isStale, BooleanSupplier isSelected) {
        files.read(startOffset, buffer.clear().limit((int) (endOffset - startOffset)));
        boolean changed = false;
        for (int index = 0; index < buffer.limit(); index += settings.blockBytes()) {
            changed |= clearBlock(index, startOffset + index, isStale, isSelected);
        }
        return changed;
    }

    private boolean clearBlock(int index, long offset, boolean isStale, BooleanSupplier isSelected) {
        block.copyFromSectors(buffer, index);
        boolean hasFragments = sectors.classifyBlock(buffer, index, offset).hasFragments();
        boolean changed = false;
        while (hasFragments && block.nextFragment()) {
            if (block.hasFlag(Block.CONTENTS) && isSelected.getAsBoolean() && !block.areContentsErased()) {
                block.eraseContents();
                changed = true;
            }
        }
        if (!block.isRemainderZero()) {
            clearCorruptBlock(index, isStale);
            return true;
        }
        if (changed) {
            block.copyToSectors(buffer, index);
            for (int distance = 0; distance < settings.blockBytes(); distance += settings.sectorBytes()) {
                sectors.updateChecksum(buffer, index + distance, offset + distance);
            }
        }
        return changed;
    }

    /** The owners of a corrupt block are unknown, and none of its records can replay. Their loss must stay visible. */
    private void clearCorruptBlock(int index, boolean isStale) {
        Arrays.fill(buffer.array(), index, index + settings.blockBytes(), (byte) 0);
        for (int distance = 0; !isStale && distance < settings.blockBytes(); distance += settings.sectorBytes()) {
            Sectors.markCorrupt(buffer, index + distance);
        }
    }
}
