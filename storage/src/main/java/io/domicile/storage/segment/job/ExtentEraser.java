package io.domicile.storage.segment.job;

import io.domicile.storage.disk.UnreadableRangeException;
import io.domicile.storage.segment.file.SegmentFiles;
import io.domicile.storage.segment.format.Address;
import io.domicile.storage.segment.format.Bytes;
import it.unimi.dsi.fastutil.longs.LongComparator;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Overwrites dead or stale extents with zeros, syncs and reads back from the device. The commit that made
 * the extents dead must be durable: recovery then never reads them, so a torn overwrite is harmless.
 */
final class ExtentEraser {
    /** Extents within this distance share one read-back, so that erasing a partition reads sequentially. */
    private static final int WINDOW_BYTES = 256 << 10;

    /** A device request costs about as much as reading a gap of this size. */
    private static final int MAX_GAP_BYTES = 32 << 10;

    static final LongComparator BY_POSITION =
            (first, second) -> Long.compare(clearRunStart(first), clearRunStart(second));

    private final Storage storage;

    /** In the order of their position on the disk. */
    private final LongList extents;

    private int nextIndex;

    /** It takes over {@code extents}. */
    ExtentEraser(Storage storage, LongList extents) {
        this.storage = storage;
        this.extents = extents;
        extents.unstableSort(BY_POSITION);
    }

    private static long clearRunStart(long extent) {
        return Address.pack(false, Address.getSlot(extent), Address.getOffset(extent), Address.getLength(extent));
    }

    void eraseAllExtents() {
        while (nextIndex < extents.size()) {
            eraseNextExtents();
        }
    }

    /** Does one step's share, and returns whether the erasure is complete. No other step may run until then. */
    boolean eraseNextExtents() {
        SegmentFiles files = storage.files();

        int firstIndex = nextIndex;
        for (long byteCount = 0;
                nextIndex < extents.size() && byteCount < storage.settings().stepBytes();
                nextIndex++) {
            long extent = extents.getLong(nextIndex);
            if (nextIndex > firstIndex && getSlot(nextIndex - 1) != getSlot(nextIndex)) {
                files.syncFile(getSlot(nextIndex - 1));
            }
            files.writeZeros(Address.getSlot(extent), Address.getOffset(extent), Address.getLength(extent));

            byteCount += Address.getLength(extent);
        }
        if (nextIndex > firstIndex) {
            files.syncFile(getSlot(nextIndex - 1));
        }
        verifyExtents(extents.subList(firstIndex, nextIndex));
        return nextIndex == extents.size();
    }

    private int getSlot(int extentIndex) {
        return Address.getSlot(extents.getLong(extentIndex));
    }

    private void verifyExtents(LongList erased) {
        for (int fromIndex = 0, toIndex = 1; fromIndex < erased.size(); toIndex++) {
            if (toIndex == erased.size()
                    || !isInWindow(erased.getLong(fromIndex), erased.getLong(toIndex - 1), erased.getLong(toIndex))) {
                LongList window = erased.subList(fromIndex, toIndex);
                if (window.size() == 1 || !isZeroOnDevice(window)) {
                    window.forEach((long extent) -> storage.files()
                            .verifyZeros(Address.getSlot(extent), Address.getOffset(extent), getEndOffset(extent)));
                }
                fromIndex = toIndex;
            }
        }
    }

    private static boolean isInWindow(long firstExtent, long previousExtent, long extent) {
        return Address.getSlot(extent) == Address.getSlot(firstExtent)
                && Address.getOffset(extent) - getEndOffset(previousExtent) <= MAX_GAP_BYTES
                && getEndOffset(extent) - Address.getOffset(firstExtent) <= WINDOW_BYTES;
    }

    /** Also returns false if the window is unreadable, which may be due to a block between its extents. */
    private boolean isZeroOnDevice(LongList window) {
        long firstExtent = window.getLong(0);
        int startOffset = Address.getOffset(firstExtent);
        byte[] bytes = new byte[getEndOffset(window.getLong(window.size() - 1)) - startOffset];
        try {
            storage.files().getFile(Address.getSlot(firstExtent)).readFromDevice(startOffset, ByteBuffer.wrap(bytes));
            return window.longStream()
                    .allMatch(extent -> Bytes.isZero(
                            bytes, Address.getOffset(extent) - startOffset, getEndOffset(extent) - startOffset));
        } catch (UnreadableRangeException e) {
            return false;
        } finally {
            // The bytes between the extents are contents of other customers.
            Arrays.fill(bytes, (byte) 0);
        }
    }

    private static int getEndOffset(long extent) {
        return Address.getOffset(extent) + Address.getLength(extent);
    }
}
