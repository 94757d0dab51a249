package io.domicile.storage.segment.cache;

import io.domicile.protocol.codec.ChangeView;
import io.domicile.protocol.codec.Slice;
import io.domicile.storage.segment.cache.EntryTable.Kind;
import io.domicile.storage.segment.index.Customer;

/** Collects the cache lookups of one batch, and takes each of their steps for all of them together. It is reusable. */
public final class CachePrefetch {
    /** More entries would displace each other from the CPU cache. */
    private static final int MAX_LOOKUPS = 256;

    private final EntryTable table;

    /** The hash of each lookup. */
    private final long[] lookups = new long[MAX_LOOKUPS];

    private int lookupCount;

    CachePrefetch(EntryTable table) {
        this.table = table;
    }

    public void addRecord(long digestLow, Slice key) {
        addRecord(digestLow, key.computeHash());
    }

    public void addRecord(long digestLow, int keyHash) {
        addLookup(EntryTable.computeHash(digestLow, Kind.RECORD, keyHash));
    }

    public void addKeyFilter(long digestLow) {
        addLookup(EntryTable.computeHash(digestLow, Kind.KEY_FILTER, 0));
    }

    public void addNewestRecords(long digestLow) {
        addLookup(EntryTable.computeHash(digestLow, Kind.NEWEST_RECORDS, 0));
    }

    /** Adds the records and the key filter that {@code change} will update, and returns a bit for each key's tag. */
    public long addChange(ChangeView change) {
        long keyTags = 0;
        addKeyFilter(change.getDigestLow());
        for (Slice key = change.readFirstKey(); key != null && lookupCount < MAX_LOOKUPS; key = change.readNextKey()) {
            if (RecordCache.isCacheable(key)) {
                addRecord(change.getDigestLow(), key);
            }
            keyTags |= 1L << NewestRecords.selectTag(key);
        }
        return keyTags;
    }

    /** Adds the customer's newest records if a key with one of {@code keyTags} will probably update them. */
    public void addChangedPrefix(Customer customer, long keyTags) {
        if ((keyTags & (1L << customer.getScannedPrefixTag())) != 0) {
            addNewestRecords(customer.digestLow);
        }
    }

    public void loadBuckets() {
        table.prefetchBuckets(lookups, lookupCount);
    }

    /** Ends the batch. */
    public void loadEntries() {
        table.prefetchEntries(lookups, lookupCount);
        lookupCount = 0;
    }

    private void addLookup(long hash) {
        if (lookupCount < MAX_LOOKUPS) {
            lookups[lookupCount++] = hash;
        }
    }
}
