package io.domicile.server;

import com.sun.management.OperatingSystemMXBean;
import io.domicile.storage.RecordStore;
import io.domicile.storage.WriteAheadLog;
import io.domicile.storage.directory.DataDirectory;
import io.domicile.storage.disk.FileDisk;
import io.domicile.storage.disk.WorkQueue;
import io.domicile.storage.schedule.DeviceSchedule;
import io.domicile.storage.schedule.Scheduler;
import io.domicile.storage.segment.SegmentStore;
import io.domicile.storage.segment.format.SegmentStoreSettings;
import io.domicile.storage.wal.LogSettings;
import io.domicile.storage.wal.SegmentedLog;
import java.lang.management.ManagementFactory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;

/** The log, record store and signing thread of one shard. This is the only class that chooses their implementations. */
record ShardStorage(WriteAheadLog log, RecordStore store, Scheduler scheduler, WorkQueue signingQueue)
        implements AutoCloseable {
    /** The store's cache gets this fraction of the shard's memory. */
    private static final int CACHE_DIVISOR = 8;

    private static final int RECORD_CACHE_DIVISOR = 3;

    /** The record caches are outside the heap, so they also stay below this fraction of the machine's or cgroup's memory. */
    private static final int PHYSICAL_MEMORY_DIVISOR = 16;

    /** Opens them. {@code completionExecutor} runs their callbacks on the shard's thread. */
    static ShardStorage open(
            DataDirectory directory,
            int shardIndex,
            int shardCount,
            long memoryBytes,
            DeviceSchedule deviceSchedule,
            Executor completionExecutor,
            CommitPacer commitPacer) {
        FileDisk logDisk =
                new FileDisk(directory.getLogDirectory(shardIndex), completionExecutor, FatalErrors::haltProcess);
        FileDisk storeDisk =
                new FileDisk(directory.getStoreDirectory(shardIndex), completionExecutor, FatalErrors::haltProcess);
        Scheduler scheduler = new Scheduler(deviceSchedule);
        SegmentStoreSettings storeSettings = SegmentStoreSettings.DEFAULT.withCacheBytes(
                memoryBytes / CACHE_DIVISOR, computeRecordCacheBytes(memoryBytes, shardCount));
        // The log's recovery mostly waits for the disk, while the store's mostly computes.
        CompletableFuture<WriteAheadLog> log = CompletableFuture.supplyAsync(
                () -> SegmentedLog.open(logDisk, LogSettings.DEFAULT, commitPacer, scheduler),
                Thread.ofPlatform().name("log-recovery")::start);
        RecordStore store;
        try {
            store = SegmentStore.open(storeDisk, storeSettings, scheduler);
        } catch (RuntimeException e) {
            log.thenAccept(WriteAheadLog::close).exceptionally(_ -> null).join();
            throw e;
        }
        try {
            return new ShardStorage(log.join(), store, scheduler, storeDisk.openQueue("signing"));
        } catch (CompletionException e) {
            store.close();
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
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
        signingQueue.close();
    }
}
