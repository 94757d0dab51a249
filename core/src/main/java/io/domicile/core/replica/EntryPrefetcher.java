package io.domicile.core.replica;

import io.domicile.core.raft.RaftGroup;
import io.domicile.core.state.PartitionEntry;
import io.domicile.protocol.codec.ProtoReader;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.Entry;
import io.domicile.storage.RecordStore;
import java.util.stream.Stream;

/** Loads what a batch of committed entries will touch into the CPU cache, in stages whose misses overlap. */
final class EntryPrefetcher {
    /** A batch of this size overlaps as many misses as the processor allows. */
    static final int BATCH_ENTRY_COUNT = 32;

    private static final int CHANGE_TAG = (Entry.CHANGE_FIELD_NUMBER << 3) | ProtoReader.LENGTH_DELIMITED;
    private static final int DIGEST_HIGH_TAG = (Change.DIGEST_HIGH_FIELD_NUMBER << 3) | ProtoReader.FIXED64;
    private static final int CACHE_LINE_BYTES = 64;
    private static final int MAX_PREFETCHED_ENTRY_BYTES = 1024;
    private static final int MAX_ENTRY_COUNT = 2 * BATCH_ENTRY_COUNT;

    private final RecordStore store;
    private final Slice[] entries =
            Stream.generate(Slice::new).limit(MAX_ENTRY_COUNT).toArray(Slice[]::new);
    private final long[] digestHighs = new long[MAX_ENTRY_COUNT];
    private final PartitionEntry entryView = new PartitionEntry();
    private final ProtoReader reader = new ProtoReader();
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
            group.readEntry(index, entries[entryCount++]);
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
        }
        sink = sum;
        for (int position = 0; position < entryCount; position++) {
            digestHighs[position] = peekDigestHigh(entries[position]);
            store.announceHeader(digestHighs[position]);
        }
        reader.clear();
        store.prefetchChanges();
        for (int position = 0; position < entryCount; position++) {
            if (store.mayHaveCachedRecords(digestHighs[position])
                    && entryView.wrap(entries[position]).hasChange()) {
                store.announceChange(entryView.getChange());
            }
            entries[position].clear();
        }
        store.prefetchChanges();
        entryView.clear();
        entryCount = 0;
    }

    /** Returns the high half of the digest if that is the first field of the entry's change, and otherwise 0. */
    private long peekDigestHigh(Slice entry) {
        reader.wrap(entry);
        while (reader.hasRemaining()) {
            int tag = reader.readTag();
            if (tag == CHANGE_TAG) {
                reader.enterMessage();
                return reader.hasRemaining() && reader.readTag() == DIGEST_HIGH_TAG ? reader.readFixed64() : 0;
            }
            reader.skipField(tag);
        }
        return 0;
    }
}
