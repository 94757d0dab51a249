package io.domicile.storage.rocksdb;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.RecordStore;
import io.domicile.storage.disk.FileDisk;
import io.domicile.storage.disk.WorkQueue;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/**
 * A record store in one RocksDB column family, laid out by {@link Keys}. Each change is one write batch and a checkpoint
 * is a flush, so a crash keeps a prefix of the changes. A purge compacts; it deletes files without overwriting them.
 */
public final class RocksDbRecordStore implements RecordStore {
    public static final long MIN_MEMORY_BUDGET_BYTES = 1 << 20;

    private static final long MAX_MEMTABLE_BYTES = 64 << 20;
    private static final long CACHED_HEADER_BYTES = 400;
    private static final Duration CAPACITY_CHECK_INTERVAL = Duration.ofMillis(100);
    private static final byte[] EMPTY_VALUE = new byte[0];

    /** Range tombstones slow all reads down, so up to this many records are deleted one by one. */
    private static final int MAX_POINT_DELETIONS = 64;

    private final FileDisk disk;
    private final Database database;
    private final WorkQueue checkpointQueue;
    private final WorkQueue expiryQueue;
    private final Checkpointer checkpointer;
    private final ExpirySweeper sweeper;
    private final SequencedMap<Digest, StoredHeader> recentHeaders = new LinkedHashMap<>();
    private final long maxCachedHeaderCount;
    private final long minFreeBytes;

    private long dirtyBytes;
    private long removalCount;
    private boolean damaged;
    private boolean damageCleared;
    private boolean hasCapacity;
    private long nextCapacityCheckNanos = System.nanoTime();
    private boolean closed;

    private RocksDbRecordStore(FileDisk disk, long memoryBudgetBytes) {
        // Two memtables take up to 3/8 of the budget, headers 1/8, and the block cache the rest.
        long memtableBytes = Math.min(MAX_MEMTABLE_BYTES, memoryBudgetBytes * 3 / 16);
        long headerCacheBytes = memoryBudgetBytes / 8;
        long checkpointFreeBytes = 2 * memtableBytes + 8 * DatabaseOptions.TARGET_FILE_BYTES;
        this.disk = disk;
        this.database = Database.open(disk, memtableBytes, memoryBudgetBytes - 2 * memtableBytes - headerCacheBytes);
        this.checkpointQueue = disk.openQueue("store-checkpoint");
        this.expiryQueue = disk.openQueue("store-expiry");
        this.checkpointer = new Checkpointer(database, disk, checkpointFreeBytes);
        this.sweeper = new ExpirySweeper(database, expiryQueue);
        this.maxCachedHeaderCount = headerCacheBytes / CACHED_HEADER_BYTES;
        this.minFreeBytes = 2 * checkpointFreeBytes;
        this.damaged = database.hasDamageMarker();
    }

    /**
     * Opens or creates the store in a directory, blocking.
     *
     * @param memoryBudgetBytes for memtables and caches, mostly outside the heap
     */
    public static RocksDbRecordStore open(FileDisk disk, long memoryBudgetBytes) {
        if (memoryBudgetBytes < MIN_MEMORY_BUDGET_BYTES) {
            throw new IllegalArgumentException(
                    "memoryBudgetBytes " + memoryBudgetBytes + " is below the minimum of " + MIN_MEMORY_BUDGET_BYTES);
        }
        RocksDbRecordStore store = new RocksDbRecordStore(disk, memoryBudgetBytes);
        try {
            store.discardAbandonedImports();
            return store;
        } catch (UncheckedIOException e) {
            store.close();
            throw e;
        }
    }

    @Override
    public @Nullable CustomerHeader getHeader(Digest digest) {
        StoredHeader stored = findHeader(digest);
        return stored == null ? null : stored.header();
    }

    @Override
    public @Nullable StoredRecord getRecord(Digest digest, ByteString key) {
        StoredHeader stored = findHeader(digest);
        byte[] value =
                stored == null ? null : database.getValue(Keys.encodeRecordKey(stored.getRecordPrefix(digest), key));
        return value == null ? null : database.runOperation(_ -> decodeRecord(key, value));
    }

    @Override
    public void scanRecords(
            Digest digest,
            ByteString fromKey,
            @Nullable ByteString toKey,
            boolean reverse,
            Predicate<StoredRecord> visitor) {
        StoredHeader stored = findHeader(digest);
        if (stored == null) {
            return;
        }
        byte[] prefix = stored.getRecordPrefix(digest);
        byte[] startKey = Keys.encodeRecordKey(prefix, fromKey);
        byte[] endKey = toKey == null ? Keys.getPrefixEnd(prefix) : Keys.encodeRecordKey(prefix, toKey);
        if (Arrays.compareUnsigned(startKey, endKey) < 0) {
            database.scanRange(startKey, endKey, reverse, (key, value) -> {
                ByteString userKey = ByteString.copyFrom(key, prefix.length, key.length - prefix.length);
                return visitor.test(decodeRecord(userKey, value));
            });
        }
    }

    @Override
    public void apply(Digest digest, CustomerHeader header, boolean clear, List<StoredRecord> mutations) {
        StoredHeader previous = findHeader(digest);
        StoredHeader next = new StoredHeader(header, previous == null ? 0 : previous.slot());
        dirtyBytes += database.writeBatch(batch -> {
            addHeader(batch, digest, previous, next, clear);
            addMutations(batch, next.getRecordPrefix(digest), mutations);
        });
        cacheHeader(digest, next);
    }

    @Override
    public Import beginImport(Digest digest, int generation) {
        StoredHeader current = findHeader(digest);
        int slot = current == null ? 1 : 1 - current.slot();
        byte[] prefix = Keys.encodeRecordPrefix(digest, generation, slot);
        byte[] importKey = Keys.encodeCustomerKey(Keys.IMPORTS, digest);
        dirtyBytes += database.writeBatch(batch -> batch.put(importKey, prefix));
        return new Import() {
            @Override
            public void add(List<StoredRecord> mutations) {
                dirtyBytes += database.writeBatch(batch -> addMutations(batch, prefix, mutations));
            }

            @Override
            public void install(CustomerHeader header) {
                if (header.getGeneration() != generation) {
                    throw new IllegalArgumentException("A header of generation " + header.getGeneration()
                            + " cannot install an import of generation " + generation);
                }
                StoredHeader next = new StoredHeader(header, slot);
                dirtyBytes += database.writeBatch(batch -> {
                    addHeader(batch, digest, findHeader(digest), next, true);
                    batch.delete(importKey);
                });
                cacheHeader(digest, next);
            }

            @Override
            public void discard() {
                discardImport(prefix);
            }
        };
    }

    @Override
    public void removeCustomers(Digest first, Digest last) {
        if (first.compareTo(last) > 0) {
            return;
        }
        dirtyBytes += database.writeBatch(batch -> {
            for (byte table : new byte[] {Keys.HEADERS, Keys.UNFINISHED_MOVES, Keys.PENDING_PURGES}) {
                batch.deleteRange(
                        Keys.encodeCustomerKey(table, first), Keys.getSuccessor(Keys.encodeCustomerKey(table, last)));
            }
            batch.deleteRange(Keys.encodeRecordPrefix(first, 0, 0), Keys.encodeRecordPrefix(last, -1, 0));
            batch.put(Keys.PENDING_REMOVAL, EMPTY_VALUE);
        });
        removalCount++;
        recentHeaders.keySet().removeIf(digest -> digest.compareTo(first) >= 0 && digest.compareTo(last) <= 0);
    }

    @Override
    public List<IndexEntry> listCustomers(Digest first, Digest last, int limit) {
        List<IndexEntry> entries = new ArrayList<>();
        if (limit > 0 && first.compareTo(last) <= 0) {
            byte[] endKey = Keys.getSuccessor(Keys.encodeCustomerKey(Keys.HEADERS, last));
            database.scanRange(Keys.encodeCustomerKey(Keys.HEADERS, first), endKey, false, (key, value) -> {
                long sequence = StoredHeader.decodeHeader(value).header().getSequence();
                entries.add(new IndexEntry(Keys.decodeDigest(key), sequence));
                return entries.size() < limit;
            });
        }
        return entries;
    }

    @Override
    public List<Digest> listCustomersWithUnfinishedMoves() {
        List<Digest> digests = new ArrayList<>();
        database.scanTable(Keys.UNFINISHED_MOVES, (key, _) -> digests.add(Keys.decodeDigest(key)));
        return digests;
    }

    @Override
    public void checkpoint(Runnable onDurable) {
        startCheckpoint(new TreeMap<>(), false, onDurable);
    }

    @Override
    public void purge(Runnable onErased) {
        NavigableMap<Digest, Integer> generations = new TreeMap<>();
        database.scanTable(Keys.PENDING_PURGES, (key, value) -> {
            generations.put(Keys.decodeDigest(key), ByteBuffer.wrap(value).getInt());
            return true;
        });
        boolean compactsAll = database.getValue(Keys.PENDING_REMOVAL) != null;
        long coveredRemovalCount = removalCount;
        startCheckpoint(generations, compactsAll, () -> {
            if (compactsAll && removalCount == coveredRemovalCount) {
                database.writeBatch(batch -> batch.delete(Keys.PENDING_REMOVAL));
            }
            generations.forEach(this::finishPurge);
            onErased.run();
        });
    }

    @Override
    public long getDirtyBytes() {
        return dirtyBytes;
    }

    @Override
    public boolean hasCapacity() {
        long nowNanos = System.nanoTime();
        if (nowNanos - nextCapacityCheckNanos >= 0) {
            nextCapacityCheckNanos = nowNanos + CAPACITY_CHECK_INTERVAL.toNanos();
            hasCapacity = disk.getUsableBytes() >= minFreeBytes;
        }
        return hasCapacity;
    }

    @Override
    public boolean isDamaged() {
        return damaged;
    }

    @Override
    public void clearDamage() {
        damageCleared = true;
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            checkpointer.cancel();
            checkpointQueue.close();
            expiryQueue.close();
            database.close();
        }
    }

    private void startCheckpoint(
            NavigableMap<Digest, Integer> purgeGenerations, boolean compactsAll, Runnable onCompleted) {
        long coveredBytes = dirtyBytes;
        boolean repairsDamage = damaged && damageCleared;
        checkpointQueue.execute(
                () -> {
                    if (checkpointer.runCheckpoint(purgeGenerations, compactsAll) && repairsDamage) {
                        database.removeDamageMarker();
                    }
                },
                () -> {
                    dirtyBytes -= coveredBytes;
                    damaged &= !repairsDamage;
                    onCompleted.run();
                });
    }

    /** Keeps the pending purge if the generation rose again meanwhile. A crash that undoes this only repeats the purge. */
    private void finishPurge(Digest digest, int purgedGeneration) {
        CustomerHeader header = getHeader(digest);
        if (header != null && header.getGeneration() == purgedGeneration) {
            database.writeBatch(batch -> batch.delete(Keys.encodeCustomerKey(Keys.PENDING_PURGES, digest)));
        }
        sweeper.skipErasedRecords(digest, purgedGeneration);
    }

    private @Nullable StoredHeader findHeader(Digest digest) {
        StoredHeader stored = recentHeaders.get(digest);
        if (stored == null) {
            stored = StoredHeader.readHeader(database, digest);
        }
        if (stored != null) {
            cacheHeader(digest, stored);
        }
        return stored;
    }

    private void cacheHeader(Digest digest, StoredHeader stored) {
        recentHeaders.putLast(digest, stored);
        if (recentHeaders.size() > maxCachedHeaderCount) {
            recentHeaders.pollFirstEntry();
        }
    }

    /** Replaces a header, and removes the previous one's records if {@code clear} is set or the generation rises. */
    private void addHeader(
            WriteBatch batch, Digest digest, @Nullable StoredHeader previous, StoredHeader next, boolean clear)
            throws RocksDBException {
        int generation = next.header().getGeneration();
        if (previous == null) {
            byte[] discardedKey = Keys.encodeCustomerKey(Keys.DISCARDED_IMPORTS, digest);
            if (generation != 0 && database.getValue(discardedKey) != null) {
                batch.delete(discardedKey);
                addPendingPurge(batch, digest, generation);
            }
        } else if (generation != previous.header().getGeneration()) {
            addPendingPurge(batch, digest, generation);
        } else if (clear) {
            addPrefixDeletion(batch, previous.getRecordPrefix(digest));
        }
        boolean wasUnfinished = previous != null && previous.header().getHasUnfinishedMoves();
        if (next.header().getHasUnfinishedMoves() && !wasUnfinished) {
            batch.put(Keys.encodeCustomerKey(Keys.UNFINISHED_MOVES, digest), EMPTY_VALUE);
        } else if (!next.header().getHasUnfinishedMoves() && wasUnfinished) {
            batch.delete(Keys.encodeCustomerKey(Keys.UNFINISHED_MOVES, digest));
        }
        batch.put(Keys.encodeCustomerKey(Keys.HEADERS, digest), next.encodeHeader());
    }

    /** Always uses a range tombstone: it holds no user's key, and it also covers the point tombstones that do. */
    private static void addPendingPurge(WriteBatch batch, Digest digest, int generation) throws RocksDBException {
        batch.deleteRange(Keys.encodeRecordPrefix(digest, 0, 0), Keys.encodeRecordPrefix(digest, generation, 0));
        batch.put(
                Keys.encodeCustomerKey(Keys.PENDING_PURGES, digest),
                ByteBuffer.allocate(Integer.BYTES).putInt(generation).array());
    }

    private void addPrefixDeletion(WriteBatch batch, byte[] prefix) throws RocksDBException {
        List<byte[]> keys = new ArrayList<>();
        database.scanRange(
                prefix,
                Keys.getPrefixEnd(prefix),
                false,
                (key, _) -> keys.add(key) && keys.size() <= MAX_POINT_DELETIONS);
        if (keys.size() > MAX_POINT_DELETIONS) {
            batch.deleteRange(prefix, Keys.getPrefixEnd(prefix));
            return;
        }
        for (byte[] key : keys) {
            batch.delete(key);
        }
    }

    private void addMutations(WriteBatch batch, byte[] prefix, List<StoredRecord> mutations) throws RocksDBException {
        for (StoredRecord mutation : mutations) {
            byte[] key = Keys.encodeRecordKey(prefix, mutation.getKey());
            if (mutation.getDeleted()) {
                batch.delete(key);
            } else {
                batch.put(key, mutation.toBuilder().clearKey().build().toByteArray());
                if (mutation.getExpiresAtMillis() != 0) {
                    sweeper.countExpiringWrite();
                }
            }
        }
    }

    private void discardAbandonedImports() {
        List<byte[]> prefixes = new ArrayList<>();
        database.scanTable(Keys.IMPORTS, (_, prefix) -> prefixes.add(prefix));
        prefixes.forEach(this::discardImport);
    }

    private void discardImport(byte[] prefix) {
        Digest digest = Keys.decodeDigest(prefix);
        dirtyBytes += database.writeBatch(batch -> {
            addPrefixDeletion(batch, prefix);
            batch.delete(Keys.encodeCustomerKey(Keys.IMPORTS, digest));
            if (findHeader(digest) == null) {
                batch.put(Keys.encodeCustomerKey(Keys.DISCARDED_IMPORTS, digest), EMPTY_VALUE);
            }
        });
    }

    private static StoredRecord decodeRecord(ByteString key, byte[] value) throws InvalidProtocolBufferException {
        return StoredRecord.newBuilder().mergeFrom(value).setKey(key).build();
    }
}
