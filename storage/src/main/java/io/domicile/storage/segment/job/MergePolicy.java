package io.domicile.storage.segment.job;

import io.domicile.storage.segment.format.Runs;
import io.domicile.storage.segment.format.SegmentStoreSettings;

/**
 * Decides which runs of a customer to merge. A run is merged with all newer ones once they reach half its size, so
 * sizes grow geometrically with age: a customer has few runs, and a byte is rewritten a logarithmic number of times.
 */
final class MergePolicy {
    private static final int SIZE_RATIO = 2;
    /** A run of at most this fraction of a block is always merged. */
    private static final int SMALL_RUN_DIVISOR = 4;

    /** The oldest run is also merged once this fraction of it is known to be shadowed. */
    private static final int SHADOWED_DIVISOR = 4;

    private MergePolicy() {}

    /**
     * Returns the index of the first extent to merge with all later ones, or {@code extents.length} for none.
     *
     * @param floorIndex the start of the oldest run that may be selected
     * @param memtableBytes size of the mutations that are newer than all runs and join the merge
     * @param maxInputBytes upper bound of the merge's input
     */
    static int selectFirstExtent(
            SegmentStoreSettings settings,
            long[] extents,
            long shadowedBytes,
            int floorIndex,
            long memtableBytes,
            long maxInputBytes) {
        int selectedIndex = extents.length;
        long newerBytes = memtableBytes;
        for (int runEnd = extents.length; runEnd > floorIndex; ) {
            int runStart = Runs.findRunStart(extents, runEnd);
            long runBytes = Runs.sumBytes(extents, runStart, runEnd);
            if (newerBytes + runBytes > maxInputBytes) {
                break;
            }
            // Rewriting a small run is cheaper than searching one more run on every read.
            boolean small = runBytes <= Math.max(SIZE_RATIO * newerBytes, settings.blockBytes() / SMALL_RUN_DIVISOR);
            boolean shadowed = runStart == 0 && SHADOWED_DIVISOR * shadowedBytes >= runBytes;
            if (newerBytes > 0 && (small || shadowed)) {
                selectedIndex = runStart;
            }
            newerBytes += runBytes;
            runEnd = runStart;
        }
        return selectedIndex;
    }
}
