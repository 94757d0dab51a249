package io.domicile.storage.segment.run;

import io.domicile.storage.segment.format.Block;
import io.domicile.storage.segment.format.EncodedRecord;
import io.domicile.storage.segment.format.Extent;
import io.domicile.storage.segment.format.RecordCursor;
import org.jspecify.annotations.Nullable;

/** A cursor over one run, which holds one block at a time. */
final class RunCursor implements RecordCursor {
    private final ExtentReader reader;
    private final long[] extents;
    private final int runStart;
    private final int runEnd;
    private final boolean reverse;
    private final EncodedRecord record = new EncodedRecord();
    private int extentIndex;
    private Extent extent;
    private int blockIndex;
    private Block block;
    /** The position between two records of the block, as the count of records before it. */
    private int position;

    /** Starts just before {@code key} in ascending order. A null key is the end of the run. */
    RunCursor(ExtentReader reader, long[] extents, int runStart, int runEnd, byte @Nullable [] key, boolean reverse) {
        this.reader = reader;
        this.extents = extents;
        this.runStart = runStart;
        this.runEnd = runEnd;
        this.reverse = reverse;
        extentIndex = key == null ? runEnd - 1 : reader.findExtent(extents, runStart, runEnd, key);
        extent = reader.getExtent(extents[extentIndex]);
        blockIndex = key == null ? extent.getBlockCount() - 1 : extent.findBlock(key);
        block = reader.readBlock(extents[extentIndex], extent, blockIndex);
        position = key == null ? block.getRecordCount() : block.findLowerBound(key);
    }

    @Override
    public @Nullable EncodedRecord readNext() {
        if (position == (reverse ? 0 : block.getRecordCount()) && !advanceBlock()) {
            return null;
        }
        return block.getRecord(reverse ? --position : position++, record);
    }

    private boolean advanceBlock() {
        int direction = reverse ? -1 : 1;
        blockIndex += direction;
        if (blockIndex < 0 || blockIndex == extent.getBlockCount()) {
            extentIndex += direction;
            if (extentIndex < runStart || extentIndex == runEnd) {
                return false;
            }
            extent = reader.getExtent(extents[extentIndex]);
            blockIndex = reverse ? extent.getBlockCount() - 1 : 0;
        }
        block = reader.readBlock(extents[extentIndex], extent, blockIndex);
        position = reverse ? block.getRecordCount() : 0;
        return true;
    }
}
