package io.domicile.storage.rocksdb;

import io.domicile.protocol.Digest;
import io.domicile.storage.disk.FileDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.RocksDB;

/** The blocking steps of a checkpoint and a purge. Only the checkpoint queue calls them. */
final class Checkpointer {
    /** A range compaction rewrites about one file in each of this many levels. */
    private static final int FILES_PER_RANGE = 3;

    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    private final Database database;
    private final FileDisk disk;
    private final long requiredFreeBytes;
    private volatile boolean canceled;

    Checkpointer(Database database, FileDisk disk, long requiredFreeBytes) {
        this.database = database;
        this.disk = disk;
        this.requiredFreeBytes = requiredFreeBytes;
    }

    /**
     * Flushes, then erases each given customer's records below the given generation, which a range tombstone covers.
     *
     * @param compactsAll also erase all other records that range tombstones cover
     * @return false if {@link #cancel} ended it
     */
    boolean runCheckpoint(NavigableMap<Digest, Integer> purgeGenerations, boolean compactsAll) {
        try {
            // A flush that runs out of space makes RocksDB refuse all writes, which would stop the node.
            waitUntil(() -> disk.getUsableBytes() >= requiredFreeBytes);
            database.flushMemtables();
            if (compactsAll) {
                compactRange(Digest.MIN, Map.entry(Digest.MAX, -1));
                removeObsoleteFiles();
            } else if (!purgeGenerations.isEmpty()) {
                compactCustomers(purgeGenerations);
                removeObsoleteFiles();
            }
            return !canceled;
        } catch (RuntimeException e) {
            if (canceled) {
                return false;
            }
            throw e;
        }
    }

    /** Ends the running checkpoint for good. Any thread may call it. */
    void cancel() {
        canceled = true;
        database.cancelBackgroundWork();
    }

    /** Compacts each customer's range, or one range over all of them if that rewrites less. */
    private void compactCustomers(NavigableMap<Digest, Integer> generations) {
        long databaseBytes = database.runOperation(rocks -> rocks.getLongProperty("rocksdb.live-sst-files-size"));
        if (generations.size() * DatabaseOptions.TARGET_FILE_BYTES * FILES_PER_RANGE >= databaseBytes) {
            compactRange(generations.firstKey(), generations.lastEntry());
        } else {
            generations.entrySet().forEach(entry -> compactRange(entry.getKey(), entry));
        }
    }

    private void compactRange(Digest firstDigest, Map.Entry<Digest, Integer> lastCustomer) {
        database.runOperation(rocks -> {
            try (CompactRangeOptions options = new CompactRangeOptions()) {
                rocks.compactRange(
                        rocks.getDefaultColumnFamily(),
                        Keys.encodeRecordPrefix(firstDigest, 0, 0),
                        Keys.encodeRecordPrefix(lastCustomer.getKey(), lastCustomer.getValue(), 0),
                        options.setBottommostLevelCompaction(BottommostLevelCompaction.kForceOptimized)
                                .setExclusiveManualCompaction(false)
                                .setAllowWriteStall(true));
                return true;
            }
        });
    }

    /**
     * Waits until the compaction's inputs are gone, which a reader or another compaction can delay, and so is every
     * MANIFEST that has their smallest and largest keys. Each edit starts a new MANIFEST from the state before that edit,
     * so it takes one more flush.
     */
    private void removeObsoleteFiles() {
        List<String> fileNames = new ArrayList<>(disk.listFiles());
        fileNames.removeIf(name -> !name.endsWith(".sst") && !name.startsWith("MANIFEST-"));
        database.flushMemtables();
        waitUntil(() -> {
            database.runOperation(rocks -> {
                // Enabling deletions makes RocksDB look for obsolete files at once.
                rocks.disableFileDeletions();
                rocks.enableFileDeletions();
                return true;
            });
            fileNames.retainAll(disk.listFiles());
            // A file that is live after the compaction, or becomes live, holds nothing that it dropped.
            database.runOperation(RocksDB::getLiveFilesMetaData)
                    .forEach(file -> fileNames.remove(file.fileName().replace("/", "")));
            return fileNames.isEmpty();
        });
        disk.syncDirectory();
    }

    private void waitUntil(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            if (canceled) {
                throw new CancellationException("The record store is closing");
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }
}
