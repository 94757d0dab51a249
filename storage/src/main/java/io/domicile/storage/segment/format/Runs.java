package io.domicile.storage.segment.format;

import java.util.Arrays;

/**
 * Operations on immutable arrays of extent addresses. A customer's array lists its runs from oldest to newest, and the
 * extents of each run in key order.
 */
public final class Runs {
    public static final long[] EMPTY = {};

    private Runs() {}

    /** Returns the index of the first extent of the run that ends just before {@code endIndex}. */
    public static int findRunStart(long[] extents, int endIndex) {
        int index = endIndex - 1;
        while (!Address.startsRun(extents[index])) {
            index--;
        }
        return index;
    }

    public static int countRuns(long[] extents) {
        int runCount = 0;
        for (long extent : extents) {
            runCount += Address.startsRun(extent) ? 1 : 0;
        }
        return runCount;
    }

    public static long sumBytes(long[] extents, int fromIndex, int toIndex) {
        long totalBytes = 0;
        for (int index = fromIndex; index < toIndex; index++) {
            totalBytes += Address.getLength(extents[index]);
        }
        return totalBytes;
    }

    public static long sumBytes(long[] extents) {
        return sumBytes(extents, 0, extents.length);
    }

    /** Returns the length of the largest extent in the range, or 0. */
    public static int findMaxBytes(long[] extents, int fromIndex, int toIndex) {
        int maxBytes = 0;
        for (int index = fromIndex; index < toIndex; index++) {
            maxBytes = Math.max(maxBytes, Address.getLength(extents[index]));
        }
        return maxBytes;
    }

    public static long[] replaceRange(long[] extents, int fromIndex, int toIndex, long[] replacement) {
        int length = extents.length - (toIndex - fromIndex) + replacement.length;
        if (length == 0) {
            return EMPTY;
        }
        long[] result = Arrays.copyOf(extents, length);
        System.arraycopy(replacement, 0, result, fromIndex, replacement.length);
        System.arraycopy(extents, toIndex, result, fromIndex + replacement.length, extents.length - toIndex);
        return result;
    }

    public static long[] concatenate(long[] first, long[] second) {
        return second.length == 0 ? first : replaceRange(first, first.length, first.length, second);
    }

    public static boolean containsAddress(long[] extents, long address) {
        for (long extent : extents) {
            if (extent == address) {
                return true;
            }
        }
        return false;
    }

    /** Returns the index of the first extent in the segment at {@code slot}, or else the number of extents. */
    public static int findFirstInSlot(long[] extents, int slot) {
        int index = 0;
        while (index < extents.length && Address.getSlot(extents[index]) != slot) {
            index++;
        }
        return index;
    }

    /** Returns the extents that are not in the segment at {@code slot}. */
    public static long[] removeSlot(long[] extents, int slot) {
        long[] remaining = new long[extents.length];
        int remainingCount = 0;
        for (long extent : extents) {
            if (Address.getSlot(extent) != slot) {
                remaining[remainingCount++] = extent;
            }
        }
        if (remainingCount == extents.length) {
            return extents;
        }
        return remainingCount == 0 ? EMPTY : Arrays.copyOf(remaining, remainingCount);
    }
}
