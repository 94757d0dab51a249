package io.domicile.storage.wal;

import io.domicile.protocol.Digest;
import io.domicile.storage.wal.ContentsIndex.Range;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Overwrites contents inside durable frames with zeros, syncs and reads back. Only the maintenance queue calls it.
 *
 * <p>Each sector is rewritten with a new checksum and with its other bytes unchanged, so a crash leaves it valid in
 * either version. Contents that are partly overwritten fail their own checksum, and count as erased.
 */
final class ContentsEraser {
    private final SegmentFiles files;
    private final LogSettings settings;
    private final Sectors sectors;

    ContentsEraser(SegmentFiles files, LogSettings settings) {
        this.files = files;
        this.settings = settings;
        this.sectors = new Sectors(settings.sectorBytes());
    }

    /** Erases the contents from {@code logStartOffset} on that {@code generations} supersedes. */
    void eraseContents(List<ContentsIndex> indexes, Map<Digest, Integer> generations, long logStartOffset) {
        List<Range> ranges = new ArrayList<>();
        for (ContentsIndex index : indexes) {
            index.visitSuperseded(generations, range -> {
                if (range.startOffset() >= logStartOffset) {
                    ranges.add(range);
                }
            });
        }
        List<List<Range>> transfers = groupByTransfer(ranges);
        LongSortedSet segmentOffsets = new LongAVLTreeSet();
        for (List<Range> transfer : transfers) {
            long offset = getBlockStart(transfer.getFirst().startOffset());
            ByteBuffer blocks = readBlocks(transfer);
            clearRanges(transfer, blocks);
            files.write(offset, blocks);
            segmentOffsets.add(settings.getSegmentStart(offset));
        }
        segmentOffsets.forEach((long offset) -> files.syncRange(offset, offset + settings.segmentBytes()));
        for (List<Range> transfer : transfers) {
            if (clearRanges(transfer, readBlocks(transfer))) {
                throw new UncheckedIOException(new IOException("The log is not zero after erasure, near offset "
                        + transfer.getFirst().startOffset()));
            }
        }
    }

    /** Splits and groups ascending ranges so that each group lies in adjacent blocks of one aligned transfer. */
    private List<List<Range>> groupByTransfer(List<Range> ranges) {
        int transferBytes = settings.getTransferBytes();
        List<List<Range>> transfers = new ArrayList<>();
        long previousEndOffset = -1;
        for (Range range : ranges) {
            for (long offset = range.startOffset(); offset < range.endOffset(); offset = previousEndOffset) {
                long transferOffset = offset - offset % transferBytes;
                if (previousEndOffset <= transferOffset
                        || settings.alignToBlock(previousEndOffset) < getBlockStart(offset)) {
                    transfers.add(new ArrayList<>());
                }
                previousEndOffset = Math.min(range.endOffset(), transferOffset + transferBytes);
                transfers.getLast().add(new Range(offset, previousEndOffset));
            }
        }
        return transfers;
    }

    private ByteBuffer readBlocks(List<Range> transfer) {
        long offset = getBlockStart(transfer.getFirst().startOffset());
        ByteBuffer blocks = ByteBuffer.allocate(
                (int) (settings.alignToBlock(transfer.getLast().endOffset()) - offset));
        files.read(offset, blocks);
        return blocks.flip();
    }

    /** Zeroes the ranges in {@code blocks}, and returns whether any of their bytes was not zero. */
    private boolean clearRanges(List<Range> transfer, ByteBuffer blocks) {
        long blocksOffset = getBlockStart(transfer.getFirst().startOffset());
        int sectorBytes = settings.sectorBytes();
        boolean changed = false;
        for (Range range : transfer) {
            int fromIndex = (int) (range.startOffset() - blocksOffset);
            int toIndex = (int) (range.endOffset() - blocksOffset);
            for (int index = fromIndex - fromIndex % sectorBytes; index < toIndex; index += sectorBytes) {
                changed |= sectors.clearRange(blocks, index, blocksOffset + index, fromIndex, toIndex);
            }
        }
        return changed;
    }

    private long getBlockStart(long offset) {
        return offset - offset % settings.blockBytes();
    }
}
