package io.domicile.server;

import com.sun.management.OperatingSystemMXBean;
import io.domicile.storage.RecordStore;
import io.domicile.storage.WriteAheadLog;
import io.domicile.storage.directory.DataDirectory;
import io.domicile.storage.disk.Disk;
import io.domicile.storage.disk.FileDisk;
import io.domicile.storage.disk.WorkQueue;
import io.domicile.storage.schedule.DeviceSchedule;
import io.domicile.storage.schedule.Scheduler;
import io.domicile.storage.segment.SegmentStore;
import io.domicile.storage.segment.format.SegmentStoreSettings;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Executor;
import java.util.function.UnaryOperator;

/** The log, record store and compute thread of one shard. This is the only class that chooses their implementations. */
record ShardStorage(WriteAheadLog log, RecordStore store, Scheduler scheduler, WorkQueue computeQueue)
        implements AutoCloseable {
    /** The store's caches of extents and of placements each get this fraction of the shard's memory or heap, whichever is less. */
    private static final int CACHE_DIVISOR = 8;

    private static final int RECORD_CACHE_DIVISOR = 2;

    /** The record caches are outside the heap, so they also stay below this fraction of the machine's or cgroup's memory. */
    private static final int PHYSICAL_MEMORY_DIVISOR = 16;

    /** Opens them. {@code completionExecutor} runs their callbacks on the shard's thread. */
    static ShardStorage open(
            DataDirectory directory,
            int shardIndex,
            int shardCount,
            long memoryBytes,
            DeviceSchedule deviceSchedule,
            UnaryOperator<Disk> diskDecorator,
            Executor completionExecutor,
            NodeLogs logs) {
        Disk storeDisk = diskDecorator.apply(
                new FileDisk(directory.getStoreDirectory(shardIndex), completionExecutor, FatalErrors::haltProcess));
        Scheduler scheduler = new Scheduler(deviceSchedule);
        SegmentStoreSettings storeSettings = SegmentStoreSettings.DEFAULT.withCacheBytes(
                Math.min(memoryBytes, Runtime.getRuntime().maxMemory() / shardCount) / CACHE_DIVISOR,
                computeRecordCacheBytes(memoryBytes, shardCount));
        RecordStore store = SegmentStore.open(
                storeDisk, storeSettings, scheduler, directory.isUntrusted() || directory.isUnverified());
        try {
            return new ShardStorage(
                    logs.openStream(shardIndex, completionExecutor, scheduler),
                    store,
                    scheduler,
                    storeDisk.openQueue("compute"));
        } catch (RuntimeException e) {
            store.close();
            throw e;
        }
    }

    private static int computeRecordCacheBytes(long memoryBytes, int shardCount) {
        long physicalBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return Math.clamp(
                Math.min(memoryBytes / RECORD_CACHE_DIVISOR, physicalBytes / PHYSICAL_MEMORY_DIVISOR / shardCount),
                0,
                Integer.MAX_VALUE - Long.BYTES);
    }

    @Override
    public void close() {
        log.close();
        store.close();
        computeQueue.close();
    }
}
