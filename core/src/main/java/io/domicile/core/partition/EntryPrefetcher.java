package io.domicile.core.partition;

import io.domicile.core.raft.RaftGroup;
import io.domicile.protocol.codec.Slice;
import io.domicile.storage.RecordStore;
import java.util.stream.Stream;

/** Loads what a batch of committed entries will touch into the CPU cache, in stages whose misses overlap. */
final class EntryPrefetcher {
    private static final int CACHE_LINE_BYTES = 64;
    private static final int MAX_PREFETCHED_ENTRY_BYTES = 1024;
    private static final int MAX_ENTRY_COUNT = 2 * ApplyQueue.BATCH_ENTRY_COUNT;

    private final RecordStore store;
    private final Slice[] entries =
            Stream.generate(Slice::new).limit(MAX_ENTRY_COUNT).toArray(Slice[]::new);
    private final long[] digestLows = new long[MAX_ENTRY_COUNT];
    private final PartitionEntry entryView = new PartitionEntry();
    private int entryCount;

    /** Keeps the compiler from removing the loads. */
    @SuppressWarnings("UnusedVariable")
    private long sink;

    EntryPrefetcher(RecordStore store) {
        this.store = store;
    }

    void addEntries(RaftGroup group, long afterIndex, long throughIndex) {
        for (long index = afterIndex + 1; index <= throughIndex; index++) {
            if (entryCount == MAX_ENTRY_COUNT) {
                prefetchEntries();
            }
            group.readEntry(index, entries[entryCount]);
            digestLows[entryCount++] = group.getOwnerKey(index);
        }
    }

    /** Loads the added entries and their customers, and then the cached records that they will update. */
    void prefetchEntries() {
        long sum = 0;
        for (int position = 0; position < entryCount; position++) {
            Slice entry = entries[position];
            int byteCount = Math.min(entry.getLength(), MAX_PREFETCHED_ENTRY_BYTES);
            for (int offset = 0; offset < byteCount; offset += CACHE_LINE_BYTES) {
                sum += entry.getByte(offset);
            }
            store.announceHeader(digestLows[position]);
        }
        sink = sum;
        store.prefetchChanges();
        for (int position = 0; position < entryCount; position++) {
            if (store.mayHaveCachedRecords(digestLows[position])
                    && entryView.wrap(entries[position]).hasChange()) {
                store.announceChange(entryView.getChange());
            }
            entries[position].clear();
        }
        store.prefetchChanges();
        entryView.clear();
        entryCount = 0;
    }
}
