package io.domicile.storage.segment.file;

/**
 * The expected size of some appends. An extent or a descriptor is never split, so a large one can leave the end of a segment unused.
 *
 * @param maxItemBytes an upper bound of the largest extent or descriptor
 */
public record AppendEstimate(long byteCount, long maxItemBytes) {
    public static final AppendEstimate NONE = new AppendEstimate(0, 0);

    /** The overhead in {@link #byteCount} covers the unused space that items up to this fraction of a segment leave. */
    private static final int SMALL_ITEM_DIVISOR = 6;

    public AppendEstimate {
        maxItemBytes = Math.min(maxItemBytes, byteCount);
    }

    public AppendEstimate addEstimate(AppendEstimate other) {
        return new AppendEstimate(byteCount + other.byteCount, Math.max(maxItemBytes, other.maxItemBytes));
    }

    /** Returns how many new segments, each with room for {@code capacityBytes}, the appends need. */
    long countSegments(long freeHeadBytes, long capacityBytes) {
        if (byteCount <= freeHeadBytes) {
            return 0;
        } else if (byteCount <= capacityBytes) {
            return 1;
        }
        // A segment ends with less unused space than the item that starts the next one.
        long unusedBytes = maxItemBytes > capacityBytes / SMALL_ITEM_DIVISOR ? maxItemBytes : 0;
        long minUsedBytes = Math.max(capacityBytes - unusedBytes, capacityBytes / 2);
        long remainingBytes = byteCount - Math.max(0, freeHeadBytes - unusedBytes);
        return 1 + Math.ceilDiv(Math.max(0, remainingBytes - capacityBytes), minUsedBytes);
    }
}
