package io.domicile.storage.rocksdb;

import java.util.Objects;
import java.util.Properties;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.DataBlockIndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;

/** The tuning of one database, and the native objects behind it. */
final class DatabaseOptions implements AutoCloseable {
    /** A purge rewrites about one file per level and customer, so files are small. */
    static final long TARGET_FILE_BYTES = 8 << 20;

    private static final int UNLIMITED = 1 << 20;

    private final Cache blockCache;
    private final BloomFilter filter = new BloomFilter(10);
    private final Options options;

    DatabaseOptions(long memtableBytes, long blockCacheBytes) {
        blockCache = new LRUCache(blockCacheBytes, 2);
        // These two options have no Java setter.
        try (DBOptions databaseOptions = Objects.requireNonNull(
                        DBOptions.getDBOptionsFromProps(createProperties("max_manifest_space_amp_pct", "0")));
                ColumnFamilyOptions familyOptions =
                        Objects.requireNonNull(ColumnFamilyOptions.getColumnFamilyOptionsFromProps(
                                createProperties("uncache_aggressiveness", "1000000")))) {
            options = new Options(databaseOptions, familyOptions);
        }
        options.setCreateIfMissing(true)
                .setAvoidFlushDuringShutdown(true)
                .setAvoidUnnecessaryBlockingIO(true)
                .setAllowConcurrentMemtableWrite(false)
                .setMaxBackgroundJobs(4)
                .setBytesPerSync(1 << 20)
                .setWriteBufferSize(memtableBytes)
                .setMemtablePrefixBloomSizeRatio(0.02)
                .setMemtableWholeKeyFiltering(true)
                // Reads slow down with the number of range tombstones in the memtable.
                .setMemtableMaxRangeDeletions(1000)
                .setTargetFileSizeBase(TARGET_FILE_BYTES)
                .setMaxBytesForLevelBase(8 * TARGET_FILE_BYTES)
                .setTableFormatConfig(new BlockBasedTableConfig()
                        .setBlockCache(blockCache)
                        .setFilterPolicy(filter)
                        .setDataBlockIndexType(DataBlockIndexType.kDataBlockBinaryAndHash)
                        .setCacheIndexAndFilterBlocks(true)
                        .setPinL0FilterAndIndexBlocksInCache(true));
        // A write stall would stop the shard's heartbeats. The shard bounds its dirty bytes instead.
        options.setMaxWriteBufferNumber(UNLIMITED)
                .setLevel0SlowdownWritesTrigger(UNLIMITED)
                .setLevel0StopWritesTrigger(UNLIMITED)
                .setSoftPendingCompactionBytesLimit(0)
                .setHardPendingCompactionBytesLimit(0);
        // Erasure: LOG and old MANIFEST edits name keys, and compression would hide contents from a byte search.
        options.setInfoLogLevel(InfoLogLevel.HEADER_LEVEL)
                .setKeepLogFileNum(1)
                .setStatsDumpPeriodSec(0)
                .setStatsPersistPeriodSec(0)
                .setMaxManifestFileSize(1)
                .setManifestPreallocationSize(0)
                .setCompressionType(CompressionType.NO_COMPRESSION);
    }

    Options getOptions() {
        return options;
    }

    @Override
    public void close() {
        options.close();
        filter.close();
        blockCache.close();
    }

    private static Properties createProperties(String name, String value) {
        Properties properties = new Properties();
        properties.setProperty(name, value);
        return properties;
    }
}
