package io.domicile.server.memory;

import com.sun.management.OperatingSystemMXBean;
import io.domicile.storage.segment.format.SegmentStoreSettings;
import java.lang.management.ManagementFactory;

/**
 * Divides a shard's share of {@code memory_mib} into eighths. Five are outside the heap, for the index and the record cache. The
 * caches of extents and of placements get one each, and the last is the checkpoint size of {@code ShardSettings}.
 *
 * @param budgetBytes the shard's share of {@code memory_mib}
 * @param heapBytes its share of the maximum heap
 * @param physicalBytes its share of the machine's or cgroup's memory
 */
public record ShardMemory(long budgetBytes, long heapBytes, long physicalBytes) {
    private static final int PART_COUNT = 8;
    private static final int NATIVE_PART_COUNT = 5;
    private static final int RECORD_CACHE_DIVISOR = 2;

    /** The record cache leaves most of the memory to the page cache. */
    private static final int PHYSICAL_RECORD_CACHE_DIVISOR = 16;

    /** Native parts are of at most this fraction of the memory, so a full index fits beside the default heap of 40%. */
    private static final int PHYSICAL_BUDGET_DIVISOR = 2;

    /** The index allocates memory in units of 2 MiB, and keeps one in reserve. */
    private static final long MIN_NATIVE_BYTES = 5 << 20;

    public static ShardMemory detectLimits(long budgetBytes, int shardCount) {
        long physicalBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return new ShardMemory(budgetBytes, Runtime.getRuntime().maxMemory() / shardCount, physicalBytes / shardCount);
    }

    public SegmentStoreSettings createStoreSettings() {
        long recordCacheBytes =
                Math.min(budgetBytes / RECORD_CACHE_DIVISOR, physicalBytes / PHYSICAL_RECORD_CACHE_DIVISOR);
        long nativePartBytes = Math.min(budgetBytes, physicalBytes / PHYSICAL_BUDGET_DIVISOR) / PART_COUNT;
        return SegmentStoreSettings.DEFAULT
                .withCacheBytes(
                        Math.min(budgetBytes, heapBytes) / PART_COUNT,
                        Math.clamp(recordCacheBytes, 0, Integer.MAX_VALUE - Long.BYTES))
                .withNativeBytes(Math.max(NATIVE_PART_COUNT * nativePartBytes, MIN_NATIVE_BYTES));
    }
}
