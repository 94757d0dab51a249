package io.domicile.storage.wal;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/**
 * Overwrites contents inside current and stale blocks with zeros, syncs and reads back. Several instances may work on
 * disjoint ranges at once.
 *
 * <p>Each sector is rewritten with a new checksum and with its other bytes unchanged, so a crash leaves it valid in either
 * version. Contents that are partly overwritten fail their own checksum, and count as erased.
 */
final class BlockEraser {
    record Range(long startOffset, long endOffset, boolean isStale) {}

    private final SegmentFiles files;
    private final LogSettings settings;
    private final WriteFrontier frontier;
    private final Sectors sectors;
    private final Block block;

    /** All zero between transfers, so that it keeps no contents in memory. */
    private final ByteBuffer buffer;

    BlockEraser(LogSettings settings, SegmentFiles files, WriteFrontier frontier) {
        this.files = files;
        this.settings = settings;
        this.frontier = frontier;
        this.sectors = new Sectors(settings);
        this.block = new Block(settings);
        this.buffer = ByteBuffer.allocate(settings.getTransferBytes());
    }

    /** {@code isSelected} tests the fragment of contents at a block's cursor. */
    void eraseRanges(List<Range> ranges, Predicate<Block> isSelected) {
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
    private boolean readAndClearBlocks(long startOffset, long endOffset, boolean isStale, Predicate<Block> isSelected) {
        files.read(startOffset, buffer.clear().limit((int) (endOffset - startOffset)));
        boolean changed = false;
        for (int index = 0; index < buffer.limit(); index += settings.blockBytes()) {
            changed |= clearBlock(index, startOffset + index, isStale, isSelected);
        }
        return changed;
    }

    private boolean clearBlock(int index, long offset, boolean isStale, Predicate<Block> isSelected) {
        block.copyFromSectors(buffer, index);
        boolean hasFragments = sectors.classifyBlock(buffer, index, offset).hasFragments();
        boolean changed = false;
        while (hasFragments && block.nextFragment()) {
            if (block.hasFlag(Block.CONTENTS) && isSelected.test(block) && !block.areContentsErased()) {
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
