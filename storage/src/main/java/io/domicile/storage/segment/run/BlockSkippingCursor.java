package io.domicile.storage.segment.run;

import com.google.protobuf.ByteString;
import io.domicile.storage.RecordStore.KeyRange;
import io.domicile.storage.segment.file.CorruptDataException;
import io.domicile.storage.segment.format.Block;
import io.domicile.storage.segment.format.EncodedRecord;
import io.domicile.storage.segment.format.Extent;
import io.domicile.storage.segment.format.RecordCursor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Ascends through one run, and reports the bounds of the blocks that are not intact. It throws {@link CorruptDataException} for an
 * extent's metadata, and for a last block that may have several records.
 */
final class BlockSkippingCursor implements RecordCursor {
    private final ExtentReader reader;
    private final long[] extents;
    private final int runEnd;
    private final byte[] startKey;
    private final Consumer<KeyRange> onLoss;

    /** These three locate the next block. */
    private int extentIndex;

    private Extent extent;
    private int blockIndex;
    private @Nullable Block block;
    private int recordIndex;

    BlockSkippingCursor(
            ExtentReader reader, long[] extents, int runStart, int runEnd, byte[] startKey, Consumer<KeyRange> onLoss) {
        this.reader = reader;
        this.extents = extents;
        this.runEnd = runEnd;
        this.startKey = startKey;
        this.onLoss = onLoss;
        extentIndex = reader.findExtent(extents, runStart, runEnd, startKey);
        extent = reader.getExtent(extents[extentIndex]);
        blockIndex = extent.findBlock(startKey);
    }

    @Override
    public @Nullable EncodedRecord readNext() {
        while (block == null || recordIndex == block.getRecordCount()) {
            if (!hasNextBlock()) {
                return null;
            }
            openNextBlock();
        }
        return block.getRecord(recordIndex++);
    }

    private boolean hasNextBlock() {
        if (blockIndex == extent.getBlockCount() && extentIndex + 1 < runEnd) {
            extent = reader.getExtent(extents[++extentIndex]);
            blockIndex = 0;
        }
        return blockIndex < extent.getBlockCount();
    }

    private void openNextBlock() {
        int index = blockIndex++;
        try {
            block = reader.readBlock(extents[extentIndex], extent, index);
            recordIndex = block.findLowerBound(startKey);
        } catch (CorruptDataException e) {
            block = null;
            ByteString firstKey = ByteString.copyFrom(extent.copyFirstKey(index));
            if (reader.hasOneRecord(extent, index)) {
                onLoss.accept(new KeyRange(firstKey, firstKey));
            } else if (hasNextBlock()) {
                onLoss.accept(new KeyRange(firstKey, ByteString.copyFrom(extent.copyFirstKey(blockIndex))));
            } else {
                throw e;
            }
        }
    }
}
