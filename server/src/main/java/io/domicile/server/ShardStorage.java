package io.domicile.server;

import io.domicile.server.memory.ShardMemory;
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
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.UnaryOperator;

/** The log, record store and compute thread of one shard. This is the only class that chooses their implementations. */
record ShardStorage(WriteAheadLog log, RecordStore store, Scheduler scheduler, WorkQueue computeQueue)
        implements AutoCloseable {
    /** One clears spare segments, two read footers, and one touches new memory. */
    private static final int RECOVERY_THREAD_COUNT = 4;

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
        SegmentStoreSettings storeSettings =
                ShardMemory.detectLimits(memoryBytes, shardCount).createStoreSettings();
        RecordStore store;
        try (ExecutorService executor = Executors.newFixedThreadPool(
                RECOVERY_THREAD_COUNT,
                Thread.ofPlatform().name("store-recovery").daemon().factory())) {
            store = SegmentStore.open(
                    storeDisk, storeSettings, scheduler, directory.isUntrusted() || directory.isUnverified(), executor);
        }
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

    @Override
    public void close() {
        log.close();
        store.close();
        computeQueue.close();
    }
}
