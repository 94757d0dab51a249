package io.domicile.storage.segment.file;

import io.domicile.storage.segment.format.Address;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;

/**
 * What remains of a cleaned segment in a file that is reused without being zeroed. The next segment overwrites it from
 * both ends. It always consists of whole extents and footer entries, so that a scan attributes each byte.
 */
public final class StaleRange {
    /** Ascending offsets that no extent or entry crosses, from 0 to the size of the file. */
    private final int[] boundaries;

    private final LongArrayList extents = new LongArrayList();

    /** For each extent, the low half of its customer's digest. A collision only erases stale bytes early. */
    private final LongArrayList owners = new LongArrayList();

    private int startIndex;
    private int endIndex;

    /** Covers a whole file. {@code boundaries} may be in any order. */
    public StaleRange(int[] boundaries) {
        Arrays.sort(boundaries);
        this.boundaries = boundaries;
        endIndex = boundaries.length - 1;
    }

    /** Adds an extent that no purge has erased. */
    public void addExtent(long digestLow, long address) {
        owners.add(digestLow);
        extents.add(address);
    }

    boolean isBoundary(int offset) {
        return Arrays.binarySearch(boundaries, offset) >= 0;
    }

    /** Adds the remaining extents of the customers in {@code digestLows} to {@code target}. */
    void collectExtents(LongSet digestLows, LongList target) {
        for (int index = 0; index < extents.size(); index++) {
            int offset = Address.getOffset(extents.getLong(index));
            if (offset >= getStartOffset() && offset < getEndOffset() && digestLows.contains(owners.getLong(index))) {
                target.add(extents.getLong(index));
            }
        }
    }

    int getStartOffset() {
        return boundaries[startIndex];
    }

    int getEndOffset() {
        return boundaries[endIndex];
    }

    /** Shrinks the range until it is empty or lies from {@code minOffset} to {@code maxOffset}. */
    void shrinkRange(int minOffset, int maxOffset) {
        while (startIndex < endIndex && getStartOffset() < minOffset) {
            startIndex++;
        }
        while (startIndex < endIndex && getEndOffset() > maxOffset) {
            endIndex--;
        }
    }
}
