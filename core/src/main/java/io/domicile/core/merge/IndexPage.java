package io.domicile.core.merge;

import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.Digest;
import io.domicile.storage.RecordStore;
import io.domicile.storage.RecordStore.IndexEntry;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;

/**
 * The sequence numbers of the first customers of a digest range, read in slices. Two replicas compare them by the hashes
 * of buckets, so a merge lists few of the customers that have not changed.
 */
final class IndexPage {
    /** A changed customer adds its whole bucket to a reply, and every bucket adds 8 bytes to a request. */
    static final int CUSTOMERS_PER_BUCKET = 2;

    private static final int ENVELOPE_BYTES = 2 << 10;
    private static final int CHUNK_BYTES_PER_CUSTOMER = 128;
    private static final int SLICE_CUSTOMER_COUNT = 256;

    private final RecordStore store;
    private final Digest first;
    private final Digest last;
    private final int maxCount;
    private final List<IndexEntry> entries = new ArrayList<>();
    private boolean coversRange;

    IndexPage(RecordStore store, Digest first, Digest last, int maxCount) {
        this.store = store;
        this.first = first;
        this.last = last;
        this.maxCount = maxCount;
    }

    /** Returns the number of its own customers that a merge covers with one request. */
    static int computeRequestSize(ShardSettings settings) {
        return Math.max(1, (settings.chunkBytes() - ENVELOPE_BYTES) / CHUNK_BYTES_PER_CUSTOMER);
    }

    static int getBucket(IndexEntry entry, int bucketCount) {
        return (int) Math.unsignedMultiplyHigh(entry.digest().low(), bucketCount);
    }

    List<IndexEntry> getEntries() {
        return entries;
    }

    /** Returns false if the page is full, and further customers may follow. */
    boolean coversRange() {
        return coversRange;
    }

    /** Returns whether another slice must be read. */
    boolean readSlice() {
        int limit = Math.min(SLICE_CUSTOMER_COUNT, maxCount - entries.size());
        Digest start = entries.isEmpty() ? first : entries.getLast().digest().getSuccessor();
        List<IndexEntry> slice = store.listCustomers(start, last, limit);
        entries.addAll(slice);
        coversRange = slice.size() < limit || entries.getLast().digest().equals(last);
        return !coversRange && entries.size() < maxCount;
    }

    /** Digests are keyed with a secret, so no caller can choose ids whose hashes collide. */
    LongList computeBucketHashes(int bucketCount) {
        long[] hashes = new long[bucketCount];
        for (IndexEntry entry : entries) {
            long mixedSequence = HashCommon.murmurHash3(entry.digest().low() + entry.sequence());
            hashes[getBucket(entry, bucketCount)] +=
                    HashCommon.murmurHash3(entry.digest().high() ^ mixedSequence);
        }
        return LongArrayList.wrap(hashes);
    }
}
