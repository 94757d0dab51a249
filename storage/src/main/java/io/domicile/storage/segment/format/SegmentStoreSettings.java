package io.domicile.storage.segment.format;

import io.domicile.storage.segment.SegmentStore;

/**
 * Sizes of a {@link SegmentStore}. They may differ between two opens of the same directory.
 *
 * @param segmentBytes size of a segment file; a multiple of 8
 * @param extentBytes record bytes after which a run continues in a new extent
 * @param blockBytes record bytes that one checksum covers and one point read fetches
 * @param stepBytes bytes after which a background step ends, and at which an import is written out
 * @param stepCustomers customers in one background step, which bounds its work on the shard's thread
 * @param cacheBytes memory for block indexes, Bloom filters and small extents
 * @param recordCacheBytes memory for the record cache, which is outside the heap unless it is small
 * @param nativeBytes memory for the index and the record cache together; the cache shrinks as the index grows
 */
public record SegmentStoreSettings(
        int segmentBytes,
        int extentBytes,
        int blockBytes,
        int stepBytes,
        int stepCustomers,
        long cacheBytes,
        int recordCacheBytes,
        long nativeBytes) {
    public static final SegmentStoreSettings DEFAULT =
            new SegmentStoreSettings(16 << 20, 256 << 10, 1 << 10, 1 << 20, 256, 32 << 20, 32 << 20);

    private static final int MIN_SEGMENT_BYTES = 256;

    /** Half of what the references of the index can address, since it may exceed its limit. */
    private static final long MAX_INDEX_BYTES = 16L << 30;

    /** The index leaves this fraction of {@link #nativeBytes} to the record cache. */
    private static final int RESERVED_CACHE_DIVISOR = 5;

    /** No release has used more, so readers rely on it. */
    static final int MAX_EXTENT_BYTES = 256 << 10;

    public SegmentStoreSettings {
        checkRange("segmentBytes", segmentBytes, MIN_SEGMENT_BYTES, Address.MAX_SEGMENT_BYTES);
        checkRange("extentBytes", extentBytes, 1, MAX_EXTENT_BYTES);
        checkRange("blockBytes", blockBytes, 1, extentBytes);
        checkRange("stepBytes", stepBytes, 1, Integer.MAX_VALUE);
        checkRange("stepCustomers", stepCustomers, 1, Integer.MAX_VALUE);
        checkRange("cacheBytes", cacheBytes, 0, Long.MAX_VALUE);
        checkRange("recordCacheBytes", recordCacheBytes, 0, Integer.MAX_VALUE);
        checkRange("nativeBytes", nativeBytes, 0, Long.MAX_VALUE);
        if (segmentBytes % Address.ALIGNMENT_BYTES != 0) {
            throw new IllegalArgumentException("segmentBytes must be a multiple of 8, not " + segmentBytes);
        }
    }

    /** Creates settings without a common limit for the index and the record cache. */
    public SegmentStoreSettings(
            int segmentBytes,
            int extentBytes,
            int blockBytes,
            int stepBytes,
            int stepCustomers,
            long cacheBytes,
            int recordCacheBytes) {
        this(
                segmentBytes,
                extentBytes,
                blockBytes,
                stepBytes,
                stepCustomers,
                cacheBytes,
                recordCacheBytes,
                Long.MAX_VALUE);
    }

    public long getIndexLimitBytes() {
        return Math.min(nativeBytes - nativeBytes / RESERVED_CACHE_DIVISOR, MAX_INDEX_BYTES);
    }

    /** Returns the size of the largest page that holds several pending changes. */
    public int getPageBytes() {
        return Math.clamp(4L * blockBytes, 128, 4096);
    }

    /** Returns the size of a page of the customer index. Small segments give a store a small index. */
    public int getIndexPageBytes() {
        return Math.clamp(Integer.highestOneBit(segmentBytes) / 256, 256, 64 << 10);
    }

    /** Returns how many customers the shard's thread may load to plan one step. */
    public long getStepVisitCount() {
        return 2L * stepCustomers;
    }

    public SegmentStoreSettings withCacheBytes(long newCacheBytes, int newRecordCacheBytes) {
        return new SegmentStoreSettings(
                segmentBytes,
                extentBytes,
                blockBytes,
                stepBytes,
                stepCustomers,
                newCacheBytes,
                newRecordCacheBytes,
                nativeBytes);
    }

    public SegmentStoreSettings withNativeBytes(long newNativeBytes) {
        return new SegmentStoreSettings(
                segmentBytes,
                extentBytes,
                blockBytes,
                stepBytes,
                stepCustomers,
                cacheBytes,
                recordCacheBytes,
                newNativeBytes);
    }

    private static void checkRange(String name, long value, long minimum, long maximum) {
        if (value < minimum || value > maximum) {
            throw new IllegalArgumentException(name + " must be from " + minimum + " to " + maximum + ", not " + value);
        }
    }
}
