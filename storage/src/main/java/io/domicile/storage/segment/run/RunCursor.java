package io.domicile.storage.segment.run;

import io.domicile.storage.segment.format.Block;
import io.domicile.storage.segment.format.EncodedRecord;
import io.domicile.storage.segment.format.Extent;
import io.domicile.storage.segment.format.RecordCursor;
import org.jspecify.annotations.Nullable;

/** A cursor over one run, which holds one block at a time. It does not read a large value to find or pass its key. */
final class RunCursor implements RecordCursor {
    private final ExtentReader reader;
    private final long[] extents;
    private final int runStart;
    private final int runEnd;
    private final boolean reverse;
    private EncodedRecord record = new EncodedRecord();
    private int extentIndex;
    private Extent extent;
    private int blockIndex;

    /** Null while the extent's only record is not loaded. {@link #record} then has its key. */
    private @Nullable Block block;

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
        openBlock();
        if (key == null) {
            position = getRecordCount();
        } else if (block != null) {
            position = block.findLowerBound(key);
        } else {
            position = record.compareKey(key) < 0 ? 1 : 0;
        }
    }

    @Override
    public @Nullable EncodedRecord readNext() {
        EncodedRecord partial = readNextKey();
        return partial == null ? null : loadRecord(partial);
    }

    @Override
    public @Nullable EncodedRecord readNextKey() {
        if (position == (reverse ? 0 : getRecordCount()) && !advanceBlock()) {
            return null;
        }
        int recordIndex = reverse ? --position : position++;
        return block == null ? record : block.getRecord(recordIndex, record);
    }

    @Override
    public EncodedRecord loadRecord(EncodedRecord partial) {
        return block != null
                ? partial
                : reader.readBlock(extents[extentIndex], extent, 0).getRecord(0, record);
    }

    private void openBlock() {
        byte[] onlyKey = extent.findOnlyKey();
        block = onlyKey == null ? reader.readBlock(extents[extentIndex], extent, blockIndex) : null;
        record = onlyKey == null ? record : EncodedRecord.encodeKey(onlyKey);
    }

    private int getRecordCount() {
        return block == null ? 1 : block.getRecordCount();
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
        openBlock();
        position = reverse ? getRecordCount() : 0;
        return true;
    }
}
