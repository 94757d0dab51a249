package io.domicile.storage.segment.job;

import io.domicile.storage.disk.UnreadableRangeException;
import io.domicile.storage.segment.file.SegmentFiles;
import io.domicile.storage.segment.format.Address;
import io.domicile.storage.segment.format.Bytes;
import io.domicile.storage.segment.format.Runs;
import io.domicile.storage.segment.index.Customer;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * Overwrites the dead and the stale extents of some customers with zeros, syncs and reads back from the device. The commit that made
 * the extents dead must be durable: recovery then never reads them, so a torn overwrite is harmless.
 */
public final class ExtentEraser {
    /** Extents within this distance share one read-back, so that erasing a partition reads sequentially. */
    private static final int WINDOW_BYTES = 256 << 10;

    private final Storage storage;
    private final List<Customer> customers;

    /** In the order of their position on the disk. The first step fills it. */
    private final LongArrayList extents = new LongArrayList();

    private int nextIndex;

    public ExtentEraser(Storage storage, List<Customer> customers) {
        this.storage = storage;
        this.customers = customers;
    }

    /** Does one step's share, and returns whether the erasure is complete. No other step may run until then. */
    boolean eraseExtents() {
        if (nextIndex == 0) {
            collectExtents();
        }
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

    private void collectExtents() {
        LongSet digestLows = new LongOpenHashSet();
        for (Customer customer : customers) {
            extents.addElements(extents.size(), customer.deadExtents);
            customer.deadExtents = Runs.EMPTY;
            digestLows.add(customer.digestLow);
        }
        storage.files().collectStaleExtents(digestLows, extents);
        extents.replaceAll((long extent) ->
                Address.pack(false, Address.getSlot(extent), Address.getOffset(extent), Address.getLength(extent)));
        extents.unstableSort(null);
    }

    private void verifyExtents(LongList erased) {
        for (int fromIndex = 0, toIndex = 1; fromIndex < erased.size(); toIndex++) {
            if (toIndex == erased.size() || !isInWindow(erased.getLong(fromIndex), erased.getLong(toIndex))) {
                LongList window = erased.subList(fromIndex, toIndex);
                if (window.size() == 1 || !isZeroOnDevice(window)) {
                    window.forEach((long extent) -> storage.files()
                            .verifyZeros(Address.getSlot(extent), Address.getOffset(extent), getEndOffset(extent)));
                }
                fromIndex = toIndex;
            }
        }
    }

    private static boolean isInWindow(long firstExtent, long extent) {
        return Address.getSlot(extent) == Address.getSlot(firstExtent)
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
