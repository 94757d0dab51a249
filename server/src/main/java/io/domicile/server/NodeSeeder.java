package io.domicile.server;

import io.domicile.core.backup.SeedAudit;
import io.domicile.core.backup.ShardSeeder;
import io.domicile.protocol.Topology;
import io.domicile.server.memory.ShardMemory;
import io.domicile.storage.RecordStore;
import io.domicile.storage.WriteAheadLog;
import io.domicile.storage.directory.DataDirectory;
import io.domicile.storage.directory.LogDirectory;
import io.domicile.storage.disk.FileDisk;
import io.domicile.storage.schedule.Scheduler;
import io.domicile.storage.segment.SegmentStore;
import io.domicile.storage.segment.format.SegmentStoreSettings;
import io.domicile.storage.wal.CommitCycle;
import io.domicile.storage.wal.LogSettings;
import io.domicile.storage.wal.SharedLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Phaser;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Fills the data directory of a stopped node from a backup, with one {@link ShardSeeder} and one thread per shard. */
public final class NodeSeeder {
    private static final long WAIT_NANOS = TimeUnit.MICROSECONDS.toNanos(500);
    private static final long MAX_CHECKPOINT_BYTES = 128 << 20;
    private static final int CHECKPOINT_HEAP_DIVISOR = 12;

    private final NodeSetup setup;

    /** Reads the node's configuration files. */
    public NodeSeeder(NodeConfig config) throws IOException {
        setup = new NodeSetup(config);
    }

    public Topology getTopology() {
        return setup.topology;
    }

    public Topology.Jurisdiction getJurisdiction() {
        return setup.location.jurisdiction();
    }

    /** Copies the customers as of the time of {@code audit}. Each shard's thread calls {@code backup}. */
    public ShardSeeder.Counts seedNode(SeedAudit audit, ShardSeeder.PageSource backup) {
        List<SharedLog> logs = new ArrayList<>();
        // It is not opened as restored, because a refusal must leave a healthy directory trusted.
        try (DataDirectory directory = DataDirectory.open(setup.config.createDiskPaths(), setup.createStamp(), false)) {
            try {
                return runShards(directory, logs, audit, backup);
            } catch (CompletionException e) {
                throw e.getCause() instanceof RuntimeException cause ? cause : e;
            } finally {
                logs.forEach(SharedLog::shutDown);
            }
        }
    }

    private ShardSeeder.Counts runShards(
            DataDirectory directory, List<SharedLog> logs, SeedAudit audit, ShardSeeder.PageSource backup) {
        for (LogDirectory log : directory.listLogDirectories()) {
            logs.add(SharedLog.open(
                    new FileDisk(log.path(), Runnable::run, FatalErrors::haltProcess),
                    LogSettings.DEFAULT,
                    log.shardCount(),
                    CommitCycle.SINGLE_COMMITS));
        }
        // No shard writes before all have accepted the directory, and one failure stops the others.
        Phaser barrier = new Phaser(setup.topology.shardCount());
        List<CompletableFuture<ShardSeeder.Counts>> results = new ArrayList<>();
        try (ExecutorService executor = Executors.newThreadPerTaskExecutor(
                Thread.ofPlatform().name("seed-", 0).factory())) {
            for (int logIndex = 0; logIndex < logs.size(); logIndex++) {
                LogDirectory logDirectory = directory.listLogDirectories().get(logIndex);
                for (int stream = 0; stream < logDirectory.shardCount(); stream++) {
                    ShardTask task = new ShardTask(
                            directory, logs.get(logIndex), stream, logDirectory.firstShardIndex() + stream, barrier);
                    results.add(CompletableFuture.supplyAsync(() -> task.seedShard(audit, backup), executor));
                }
            }
        }
        return results.stream()
                .map(CompletableFuture::join)
                .reduce(ShardSeeder.Counts::addCounts)
                .orElseThrow();
    }

    /** The event loop of one shard. */
    private final class ShardTask {
        private final DataDirectory directory;
        private final SharedLog sharedLog;
        private final int streamIndex;
        private final int shardIndex;
        private final Phaser barrier;
        private final BlockingQueue<Runnable> callbacks = new LinkedBlockingQueue<>();

        ShardTask(DataDirectory directory, SharedLog sharedLog, int streamIndex, int shardIndex, Phaser barrier) {
            this.directory = directory;
            this.sharedLog = sharedLog;
            this.streamIndex = streamIndex;
            this.shardIndex = shardIndex;
            this.barrier = barrier;
        }

        ShardSeeder.Counts seedShard(SeedAudit audit, ShardSeeder.PageSource backup) {
            int shardCount = setup.topology.shardCount();
            ShardMemory memory =
                    ShardMemory.detectLimits(((long) setup.config.memoryMib() << 20) / shardCount, shardCount);
            SegmentStoreSettings settings = memory.createStoreSettings();
            try (WriteAheadLog log = sharedLog.openStream(streamIndex, callbacks::add, Scheduler.createUnpaced());
                    RecordStore store = SegmentStore.open(
                            new FileDisk(
                                    directory.getStoreDirectory(shardIndex), callbacks::add, FatalErrors::haltProcess),
                            settings.withCacheBytes(settings.cacheBytes(), 0))) {
                long checkpointBytes = Math.min(MAX_CHECKPOINT_BYTES, memory.heapBytes() / CHECKPOINT_HEAP_DIVISOR);
                ShardSeeder seeder = new ShardSeeder(
                        setup.topology, setup.node.id(), shardIndex, audit, checkpointBytes, log, store, backup);
                barrier.arriveAndAwaitAdvance();
                runSteps(seeder);
                return seeder.getCounts();
            } catch (RuntimeException | Error e) {
                barrier.forceTermination();
                throw e;
            }
        }

        private void runSteps(ShardSeeder seeder) {
            ShardSeeder.Progress progress = ShardSeeder.Progress.ADVANCED;
            while (progress != ShardSeeder.Progress.FINISHED && !barrier.isTerminated()) {
                if (progress == ShardSeeder.Progress.WAITING && callbacks.isEmpty()) {
                    LockSupport.parkNanos(WAIT_NANOS);
                }
                for (Runnable callback = callbacks.poll(); callback != null; callback = callbacks.poll()) {
                    callback.run();
                }
                progress = seeder.runStep();
            }
        }
    }
}
