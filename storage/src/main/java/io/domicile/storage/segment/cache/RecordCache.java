package io.domicile.storage.segment.cache;

import io.domicile.protocol.codec.ChangeView;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.Slice;
import io.domicile.storage.RecordStore;
import io.domicile.storage.disk.WorkQueue;
import io.domicile.storage.segment.cache.EntryTable.Kind;
import io.domicile.storage.segment.index.Customer;
import java.util.Arrays;

/**
 * The bounded cache of one shard's applied records. Only a read adds an entry, so a replica caches only the customers that
 * it serves. The store calls {@link #applyMutations} or {@link #eraseCustomer} in the same step as each change of a
 * customer's records, so no entry is ever stale.
 *
 * <p>The payload of a record is its version (8 bytes) and its value, or empty if the key is absent. A {@code keyHash} is the
 * result of {@link Slice#computeHash}.
 */
public final class RecordCache implements AutoCloseable {
    private static final int THRASHING_BYTES_PER_READ = 256;

    private final WorkQueue populationQueue;
    private final EntryTable table;
    private final CacheArena arena;
    private final KeyFilters keyFilters;
    private final NewestRecords newestRecords;
    private final byte[] value;
    private long lapBytes;
    private long lapReadCount;
    private boolean isThrashing;

    /** Takes ownership of {@code populationQueue}, whose thread touches the cache's memory before the shard does. */
    public RecordCache(int capacityBytes, WorkQueue populationQueue) {
        this.populationQueue = populationQueue;
        table = new EntryTable(capacityBytes, populationQueue);
        arena = table.getArena();
        keyFilters = new KeyFilters(table);
        newestRecords = new NewestRecords(table);
        value = new byte[table.getMaxContentBytes()];
        lapBytes = table.getLapBytes();
    }

    public KeyFilters getKeyFilters() {
        return keyFilters;
    }

    public NewestRecords getNewestRecords() {
        return newestRecords;
    }

    public CachePrefetch createPrefetch() {
        return new CachePrefetch(table);
    }

    /** Returns false if the customer has no entry, without a cache miss. */
    public boolean mayHaveEntries(Customer customer) {
        return table.mayHaveEntries(customer);
    }

    /**
     * Shrinks the cache to {@code limitBytes} over many calls. It aims {@code marginBytes} lower, so that under a slowly falling
     * limit it evicts nothing early.
     */
    public void limitSize(long limitBytes, long marginBytes) {
        table.limitSize(limitBytes - marginBytes, marginBytes);
    }

    public boolean hasUnusedCapacity() {
        return table.hasUnusedCapacity();
    }

    /** Returns whether few reads were served during the ring's last lap, given the number of all reads so far. */
    public boolean isThrashing(long readCount) {
        if (table.getLapBytes() != lapBytes) {
            isThrashing = table.getLapBytes() - lapBytes > (readCount - lapReadCount) * THRASHING_BYTES_PER_READ;
            lapBytes = table.getLapBytes();
            lapReadCount = readCount;
        }
        return isThrashing;
    }

    /** Points {@code target} at the cached record or deletion until the next call, or returns false. */
    public boolean readRecord(long digestHigh, long digestLow, Slice key, int keyHash, RecordView target) {
        long entry = findRecord(digestHigh, digestLow, key, keyHash);
        if (entry == EntryTable.NOT_FOUND) {
            return false;
        }
        int valueBytes = table.getPayloadBytes(entry) - Long.BYTES;
        target.getKey().wrap(key);
        if (valueBytes < 0) {
            target.getValue().clear();
            target.setMetadata(0, true, 0);
        } else {
            long address = EntryTable.getPayloadAddress(entry, key.getLength());
            // The JVM selects its copy routine by alignment, and whole words make that branch predictable.
            int valueOffset = key.getLength() % Long.BYTES;
            arena.getBytes(
                    address + Long.BYTES - valueOffset,
                    value,
                    0,
                    (valueOffset + valueBytes + Long.BYTES - 1) & -Long.BYTES);
            target.getValue().wrap(value, valueOffset, valueBytes);
            target.setMetadata(arena.getLong(address), false, 0);
        }
        return true;
    }

    /** Caches the present record or deletion of a key. A large or expiring record only removes the old entry. */
    public void putRecord(Customer customer, RecordView record, int keyHash) {
        if (isCacheable(record.getKey())) {
            replaceRecord(
                    findRecord(customer.digestHigh, customer.digestLow, record.getKey(), keyHash),
                    customer,
                    record,
                    keyHash);
        }
    }

    public void applyMutations(Customer customer, ChangeView change) {
        if (!table.mayHaveEntries(customer)) {
            return;
        }
        for (RecordView mutation = change.readFirstMutation(); mutation != null; mutation = change.readNextMutation()) {
            applyMutation(customer, mutation);
        }
    }

    public void applyMutation(Customer customer, RecordView mutation) {
        Slice key = mutation.getKey();
        int keyHash = key.computeHash();
        keyFilters.addKey(customer, keyHash);
        long entry = findRecord(customer.digestHigh, customer.digestLow, key, keyHash);
        if (entry != EntryTable.NOT_FOUND) {
            replaceRecord(entry, customer, mutation, keyHash);
        }
        newestRecords.applyMutation(customer, mutation);
    }

    /** Zeroes all entries of a customer whose records are being replaced or removed. */
    public void eraseCustomer(Customer customer) {
        table.eraseEntries(customer);
    }

    /** Zeroes the buffers, which hold parts of the most recent entries. A purge calls it. */
    public void zeroBuffers() {
        Arrays.fill(value, (byte) 0);
        newestRecords.zeroBuffer();
    }

    @Override
    public void close() {
        populationQueue.close();
    }

    /** Any system record but the id is rarely read twice, and each write would have to look for its entry. */
    public static boolean isCacheable(Slice key) {
        return key.isEmpty() || key.getByte(0) != RecordStore.SYSTEM_KEY_PREFIX || isCustomerId(key);
    }

    public static boolean isCustomerId(Slice key) {
        return key.getLength() == 2
                && key.getByte(0) == RecordStore.SYSTEM_KEY_PREFIX
                && key.getByte(1) == RecordStore.CUSTOMER_ID_KIND;
    }

    private long findRecord(long digestHigh, long digestLow, Slice key, int keyHash) {
        return isCacheable(key)
                ? table.findEntry(digestHigh, digestLow, Kind.RECORD, key, keyHash)
                : EntryTable.NOT_FOUND;
    }

    private void replaceRecord(long oldEntry, Customer customer, RecordView record, int keyHash) {
        Slice key = record.getKey();
        Slice newValue = record.getValue();
        int payloadBytes = record.isDeleted() ? 0 : Long.BYTES + newValue.getLength();
        if (record.getExpiresAtMillis() != 0 || payloadBytes > value.length - key.getLength()) {
            table.removeEntry(customer, Kind.RECORD, keyHash);
            return;
        }
        long entry = table.replaceEntry(oldEntry, customer, Kind.RECORD, key, keyHash, payloadBytes);
        if (entry != EntryTable.NOT_FOUND && !record.isDeleted()) {
            long address = EntryTable.getPayloadAddress(entry, key.getLength());
            arena.putLong(address, record.getVersion());
            arena.putBytes(address + Long.BYTES, newValue.getArray(), newValue.getOffset(), newValue.getLength());
        }
    }
}
