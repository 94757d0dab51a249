package io.domicile.storage.segment.job;

import io.domicile.storage.segment.format.Runs;
import io.domicile.storage.segment.format.SegmentStoreSettings;

/**
 * Decides which runs of a customer to merge. A run is merged with all newer ones once they reach a share of its size, so
 * sizes grow geometrically with age: a customer has few runs, and a byte is rewritten a logarithmic number of times.
 * {@code journal/write-bytes.md} compares the policies.
 */
enum MergePolicy {
    /** For a store in the page cache. It writes half as much as {@link #FEW_RUNS}, and a customer has four runs on average. */
    FEW_WRITES,
    /** For a store in which each run may cost a device read. A customer has two runs on average. */
    FEW_RUNS;

    private static final int SIZE_RATIO = 2;
    private static final int MAX_UNMERGED_RUN_COUNT = 6;

    /** A run of at most this fraction of a block is always merged. */
    private static final int SMALL_RUN_DIVISOR = 4;

    /** All runs are merged once this fraction of them is shadowed. */
    private static final double MAX_SHADOWED_FRACTION = 0.35;

    /**
     * Returns the index of the first extent to merge with all later ones, or {@code extents.length} for none.
     *
     * @param shadowedBytes see {@link ShadowedBytes}
     * @param floorIndex the start of the oldest run that may be selected
     * @param memtableBytes size of the mutations that are newer than all runs and join the merge
     * @param maxInputBytes upper bound of the merge's input
     */
    int selectFirstExtent(
            SegmentStoreSettings settings,
            long[] extents,
            long shadowedBytes,
            int floorIndex,
            long memtableBytes,
            long maxInputBytes) {
        boolean hasTooManyRuns = Runs.countRuns(extents) + Long.signum(memtableBytes) > MAX_UNMERGED_RUN_COUNT;
        int selectedIndex = extents.length;
        long newerBytes = memtableBytes;
        for (int runEnd = extents.length; runEnd > floorIndex; ) {
            int runStart = Runs.findRunStart(extents, runEnd);
            long runBytes = Runs.sumBytes(extents, runStart, runEnd);
            if (newerBytes + runBytes > maxInputBytes) {
                break;
            }
            long maxRunBytes = 0;
            if (this == FEW_RUNS || (runStart == 0 ? runBytes <= settings.getPageBytes() : hasTooManyRuns)) {
                maxRunBytes = SIZE_RATIO * newerBytes;
            } else if (runStart == 0) {
                maxRunBytes = newerBytes / SIZE_RATIO;
            }
            // Rewriting a small run is cheaper than searching one more run on every read.
            boolean small = runBytes <= Math.max(maxRunBytes, settings.blockBytes() / SMALL_RUN_DIVISOR);
            boolean shadowed = runStart == 0 && shadowedBytes >= MAX_SHADOWED_FRACTION * (runBytes + newerBytes);
            if (newerBytes > 0 && (small || shadowed)) {
                selectedIndex = runStart;
            }
            newerBytes += runBytes;
            runEnd = runStart;
        }
        return selectedIndex;
    }
}
