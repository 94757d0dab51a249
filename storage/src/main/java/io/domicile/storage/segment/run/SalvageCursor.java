package io.domicile.storage.segment.run;

import io.domicile.storage.segment.file.CorruptDataException;
import io.domicile.storage.segment.format.Block;
import io.domicile.storage.segment.format.EncodedRecord;
import io.domicile.storage.segment.format.Extent;
import io.domicile.storage.segment.format.RecordCursor;
import org.jspecify.annotations.Nullable;

/** Descends in one run from below an end key to the block of a minimum key, and skips the blocks and extents that are not intact. */
final class SalvageCursor implements RecordCursor {
    private final ExtentReader reader;
    private final long[] extents;
    private final int runStart;
    private final byte[] minKey;
    private final byte[] endKey;
    private final Runnable onSkip;
    private int extentIndex;
    private @Nullable Extent extent;
    private int blockIndex;
    private @Nullable Block block;
    private int recordIndex;
    private boolean hasReachedMinKey;

    /** {@code onSkip} runs when the cursor skips data that may hold a key from {@code minKey} to below {@code endKey}. */
    SalvageCursor(
            ExtentReader reader,
            long[] extents,
            int runStart,
            int runEnd,
            byte[] minKey,
            byte[] endKey,
            Runnable onSkip) {
        this.reader = reader;
        this.extents = extents;
        this.runStart = runStart;
        this.minKey = minKey;
        this.endKey = endKey;
        this.onSkip = onSkip;
        extentIndex = runEnd;
    }

    @Override
    public @Nullable EncodedRecord readNext() {
        while (block == null || recordIndex == 0) {
            if (hasReachedMinKey || (blockIndex == 0 && extentIndex == runStart)) {
                return null;
            } else if (extent == null || blockIndex == 0) {
                openPreviousExtent();
            } else {
                openPreviousBlock(extent);
            }
        }
        return block.getRecord(--recordIndex);
    }

    private void openPreviousExtent() {
        try {
            extent = reader.getExtent(extents[--extentIndex]);
            blockIndex = extent.getBlockCount();
        } catch (CorruptDataException _) {
            onSkip.run();
        }
    }

    private void openPreviousBlock(Extent current) {
        hasReachedMinKey = !current.startsAfter(--blockIndex, minKey);
        if (current.compareFirstKey(blockIndex, endKey) >= 0) {
            return;
        }
        try {
            block = reader.readBlock(extents[extentIndex], current, blockIndex);
            recordIndex = block.getRecordCount();
            while (recordIndex > 0 && block.getRecord(recordIndex - 1).compareKey(endKey) >= 0) {
                recordIndex--;
            }
        } catch (CorruptDataException _) {
            if (current.compareFirstKey(blockIndex, minKey) >= 0 || !reader.hasOneRecord(current, blockIndex)) {
                onSkip.run();
            }
        }
    }
}
