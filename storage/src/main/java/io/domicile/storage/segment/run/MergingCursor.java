package io.domicile.storage.segment.run;

import io.domicile.storage.RecordStore.KeyRange;
import io.domicile.storage.segment.format.EncodedRecord;
import io.domicile.storage.segment.format.RecordCursor;
import io.domicile.storage.segment.format.Runs;
import io.domicile.storage.segment.memtable.Memtable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Yields the newest record or deletion of each key from sources that are added from newest to oldest. */
public final class MergingCursor implements RecordCursor {
    public static final byte[] MIN_KEY = {};

    private static final class Source {
        final RecordCursor cursor;

        @Nullable
        EncodedRecord head;
        /** The head is replaced only when the next record is requested, which may save reading a block. */
        boolean consumed = true;

        Source(RecordCursor cursor) {
            this.cursor = cursor;
        }
    }

    private final List<Source> sources = new ArrayList<>();
    private final ExtentReader reader;
    private final byte @Nullable [] startKey;
    private final boolean reverse;
    private long consumedBytes;
    private long minVersion;
    private byte @Nullable [] minSalvagedKey;
    private boolean hasSkippedData;
    private @Nullable Consumer<KeyRange> onLoss;

    /** Ascends from {@code startKey} inclusive, or descends from it exclusive. A null key is above all keys. */
    public MergingCursor(ExtentReader reader, byte @Nullable [] startKey, boolean reverse) {
        this.reader = reader;
        this.startKey = startKey;
        this.reverse = reverse;
    }

    /** Returns a cursor that descends from below {@code endKey}, and skips unreadable data. Its records below {@code minKey} have no meaning. */
    public static MergingCursor createSalvaging(ExtentReader reader, byte[] minKey, byte[] endKey) {
        MergingCursor cursor = new MergingCursor(reader, endKey, true);
        cursor.minSalvagedKey = minKey;
        return cursor;
    }

    /** Returns an ascending cursor that skips unreadable blocks, and passes their bounds to {@code onLoss}. */
    public static MergingCursor createSkipping(ExtentReader reader, byte[] startKey, Consumer<KeyRange> onLoss) {
        MergingCursor cursor = new MergingCursor(reader, startKey, false);
        cursor.onLoss = onLoss;
        return cursor;
    }

    /** Returns whether a cursor of {@link #createSalvaging} has skipped data that may hold a key of its range. */
    public boolean hasSkippedData() {
        return hasSkippedData;
    }

    /** Lets an ascending cursor omit records below {@code version}. It precedes the addition of sources. */
    public void setMinVersion(long version) {
        minVersion = version;
    }

    public void addMemtable(Memtable memtable) {
        if (!memtable.isEmpty()) {
            sources.add(new Source(memtable.openCursor(startKey, reverse)));
        }
    }

    /** Adds the whole runs from {@code fromIndex} to {@code toIndex}. */
    public void addRuns(long[] extents, int fromIndex, int toIndex) {
        for (int runEnd = toIndex; runEnd > fromIndex; ) {
            int runStart = Runs.findRunStart(extents, runEnd);
            sources.add(new Source(openRun(extents, runStart, runEnd)));
            runEnd = runStart;
        }
    }

    private RecordCursor openRun(long[] extents, int runStart, int runEnd) {
        if (minSalvagedKey != null && startKey != null) {
            return new SalvageCursor(
                    reader, extents, runStart, runEnd, minSalvagedKey, startKey, () -> hasSkippedData = true);
        } else if (onLoss != null && startKey != null) {
            return new BlockSkippingCursor(reader, extents, runStart, runEnd, startKey, onLoss);
        }
        return minVersion == 0 || startKey == null
                ? new RunCursor(reader, extents, runStart, runEnd, startKey, reverse)
                : new NewerExtentCursor(
                        reader,
                        extents,
                        runStart,
                        runEnd,
                        startKey,
                        minVersion,
                        byteCount -> consumedBytes += byteCount);
    }

    /** Returns the size of the records that the cursor has passed, shadowed ones included. */
    public long getConsumedBytes() {
        return consumedBytes;
    }

    @Override
    public @Nullable EncodedRecord readNext() {
        EncodedRecord next = null;
        int nextIndex = 0;
        for (int index = 0; index < sources.size(); index++) {
            Source source = sources.get(index);
            if (source.consumed) {
                consumedBytes += source.head == null ? 0 : source.head.getLengthBytes();
                source.head = source.cursor.readNextKey();
                source.consumed = false;
            }
            EncodedRecord head = source.head;
            if (head == null) {
                continue;
            }
            int order = next == null ? -1 : reverse ? next.compareKey(head) : head.compareKey(next);
            if (order < 0) {
                next = head;
                nextIndex = index;
            } else if (order == 0) {
                // A newer source has the same key, so this head is shadowed whenever that key is yielded.
                source.consumed = true;
            }
        }
        if (next != null) {
            Source source = sources.get(nextIndex);
            source.consumed = true;
            next = source.cursor.loadRecord(next);
            source.head = next;
        }
        return next;
    }
}
