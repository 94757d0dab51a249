package io.domicile.storage.segment.run;

import io.domicile.storage.segment.file.CorruptDataException;
import io.domicile.storage.segment.format.Block;
import io.domicile.storage.segment.format.EncodedRecord;
import io.domicile.storage.segment.format.Extent;
import io.domicile.storage.segment.format.RecordCursor;
import org.jspecify.annotations.Nullable;

/** Descends from the end of one run to the block of a minimum key, and skips the blocks and extents that are not intact. */
final class SalvageCursor implements RecordCursor {
    private final ExtentReader reader;
    private final long[] extents;
    private final int runStart;
    private final byte[] minKey;
    private final Runnable onSkip;
    private int extentIndex;
    private @Nullable Extent extent;
    private int blockIndex;
    private @Nullable Block block;
    private int recordIndex;
    private boolean hasReachedMinKey;

    /** {@code onSkip} runs when the cursor skips data that may hold {@code minKey} or a greater key. */
    SalvageCursor(ExtentReader reader, long[] extents, int runStart, int runEnd, byte[] minKey, Runnable onSkip) {
        this.reader = reader;
        this.extents = extents;
        this.runStart = runStart;
        this.minKey = minKey;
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
        try {
            block = reader.readBlock(extents[extentIndex], current, blockIndex);
            recordIndex = block.getRecordCount();
        } catch (CorruptDataException _) {
            if (current.compareFirstKey(blockIndex, minKey) >= 0 || !reader.hasOneRecord(current, blockIndex)) {
                onSkip.run();
            }
        }
    }
}
