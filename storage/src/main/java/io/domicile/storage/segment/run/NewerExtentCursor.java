package io.domicile.storage.segment.run;

import io.domicile.storage.segment.format.EncodedRecord;
import io.domicile.storage.segment.format.Extent;
import io.domicile.storage.segment.format.RecordCursor;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Ascends through one run, and skips the extents whose versions are all below a minimum. It still yields one record of
 * each such extent but the last, so that no call reads more than two extents and the caller has a key to resume at.
 */
final class NewerExtentCursor implements RecordCursor {
    /**
     * A large record counts only when the scan passes it. Every slice that starts near its extent opens that extent
     * again, and would otherwise end after one record.
     */
    private static final int MAX_CHARGED_BLOCK_BYTES = 2 << 10;

    private final ExtentReader reader;
    private final long[] extents;
    private final int runEnd;
    private final byte[] startKey;
    private final long minVersion;
    private final IntConsumer onSkip;
    private int nextExtentIndex;
    private @Nullable RunCursor extentCursor;

    /** {@code onSkip} receives the bytes that were read to skip an extent. */
    NewerExtentCursor(
            ExtentReader reader,
            long[] extents,
            int runStart,
            int runEnd,
            byte[] startKey,
            long minVersion,
            IntConsumer onSkip) {
        this.reader = reader;
        this.extents = extents;
        this.runEnd = runEnd;
        this.startKey = startKey;
        this.minVersion = minVersion;
        this.onSkip = onSkip;
        nextExtentIndex = reader.findExtent(extents, runStart, runEnd, startKey);
    }

    @Override
    public @Nullable EncodedRecord readNext() {
        EncodedRecord record = extentCursor == null ? null : extentCursor.readNext();
        while (record == null && nextExtentIndex < runEnd) {
            int extentIndex = nextExtentIndex++;
            Extent extent = reader.getExtent(extents[extentIndex]);
            boolean isSkipped = extent.getHighestVersion() < minVersion;
            if (isSkipped && nextExtentIndex == runEnd) {
                break;
            }
            RunCursor cursor = new RunCursor(reader, extents, extentIndex, nextExtentIndex, startKey, false);
            record = isSkipped ? cursor.readNextKey() : cursor.readNext();
            extentCursor = isSkipped ? null : cursor;
            onSkip.accept(
                    isSkipped ? Math.min(extent.getBlockEnd(0), extent.getBlockStart(0) + MAX_CHARGED_BLOCK_BYTES) : 0);
        }
        return record;
    }
}
