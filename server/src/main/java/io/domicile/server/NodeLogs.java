package io.domicile.server;

import io.domicile.server.metrics.NodeMetrics;
import io.domicile.storage.WriteAheadLog;
import io.domicile.storage.directory.DataDirectory;
import io.domicile.storage.directory.LogDirectory;
import io.domicile.storage.disk.FileDisk;
import io.domicile.storage.schedule.Scheduler;
import io.domicile.storage.wal.LogSettings;
import io.domicile.storage.wal.SharedLog;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The write-ahead logs of a node. Each recovers on its own thread, while its shards open their stores. */
final class NodeLogs implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NodeLogs.class);

    private final NavigableMap<Integer, CompletableFuture<SharedLog>> logsByFirstShardIndex = new TreeMap<>();

    /** Is called once, before the shards start. */
    void startRecovery(DataDirectory directory, LogSettings settings, NodeSetup setup, NodeMetrics metrics) {
        for (LogDirectory log : directory.listLogDirectories()) {
            logsByFirstShardIndex.put(
                    log.firstShardIndex(),
                    CompletableFuture.supplyAsync(
                            () -> SharedLog.open(
                                    setup.diskDecorator.apply(
                                            new FileDisk(log.path(), Runnable::run, FatalErrors::haltProcess)),
                                    settings,
                                    log.shardCount(),
                                    new CommitPacer(
                                            setup.cpuPinner::pinCommitThread,
                                            nanos -> metrics.recordCommit(log.firstShardIndex(), nanos),
                                            metrics.getShardMeter(log.firstShardIndex())
                                                    .getWriteStageTimer())),
                            Thread.ofPlatform().name("log-recovery")::start));
        }
    }

    /** Waits for the recovery of the shard's log, and returns the shard's stream. */
    WriteAheadLog openStream(int shardIndex, Executor shardExecutor, Scheduler scheduler) {
        Map.Entry<Integer, CompletableFuture<SharedLog>> log = logsByFirstShardIndex.floorEntry(shardIndex);
        try {
            return log.getValue().join().openStream(shardIndex - log.getKey(), shardExecutor, scheduler);
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    /** The shards must have stopped. */
    @Override
    public void close() {
        logsByFirstShardIndex
                .values()
                .forEach(log -> log.thenAccept(NodeLogs::shutDownLog)
                        .exceptionally(_ -> null)
                        .join());
    }

    private static void shutDownLog(SharedLog log) {
        try {
            log.shutDown();
        } catch (UncheckedIOException e) {
            LOG.error("Cannot record the end of the write-ahead log; check the disk", e);
        }
    }
}
