package io.domicile.storage.segment.read;

import io.domicile.protocol.Limits;
import io.domicile.protocol.codec.ChangeView;
import io.domicile.protocol.codec.RequestView;
import io.domicile.storage.segment.cache.CachePrefetch;
import io.domicile.storage.segment.index.Customer;
import io.domicile.storage.segment.index.CustomerIndex;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;

/**
 * Loads what a batch will read into the CPU cache. One lookup is a chain of dependent cache misses. Each loop here takes
 * one step of that chain for the whole batch, so the processor overlaps the misses.
 */
public final class Prefetcher {
    private final CustomerIndex index;
    private final CachePrefetch lookups;
    private final LongArrayList batchDigestLows = new LongArrayList();
    private final LongList announcedDigestLows = new LongArrayList();

    /** For each announced change: the result of {@link CachePrefetch#addChange}, or 0. */
    private final LongList announcedKeyTags = new LongArrayList();

    /** Keeps the compiler from removing the loads. */
    @SuppressWarnings("UnusedVariable")
    private long sink;

    public Prefetcher(CustomerIndex index, CachePrefetch lookups) {
        this.lookups = lookups;
        this.index = index;
    }

    public void announceChange(ChangeView change) {
        announcedDigestLows.add(change.getDigestLow());
        announcedKeyTags.add(lookups.addChange(change));
    }

    public void announceHeader(long digestLow) {
        announcedDigestLows.add(digestLow);
        announcedKeyTags.add(0);
    }

    public void prefetchChanges() {
        long sum = lookups.loadBuckets();
        prefetchHeaders(announcedDigestLows);
        for (int position = 0; position < announcedDigestLows.size(); position++) {
            long keyTags = announcedKeyTags.getLong(position);
            Customer customer = keyTags == 0 ? null : index.guessCustomer(announcedDigestLows.getLong(position));
            if (customer != null) {
                lookups.addChangedPrefix(customer, keyTags);
            }
        }
        sink += sum + lookups.loadEntries();
        announcedDigestLows.clear();
        announcedKeyTags.clear();
    }

    public void prefetchHeaders(LongList digestLows) {
        batchDigestLows.addAll(digestLows);
        sink = index.prefetchCustomers(batchDigestLows);
        batchDigestLows.clear();
    }

    public void prefetchRequests(List<RequestView> requests) {
        for (int position = 0; position < requests.size(); position++) {
            addLookups(requests.get(position));
        }
        sink = lookups.loadBuckets() + index.prefetchCustomers(batchDigestLows) + lookups.loadEntries();
        batchDigestLows.clear();
    }

    private void addLookups(RequestView request) {
        batchDigestLows.add(request.getDigestLow());
        for (int position = 0; position < Math.min(request.getOperationCount(), Limits.MAX_OPERATIONS); position++) {
            lookups.addRecord(
                    request.getDigestLow(), request.getOperation(position).getKey());
        }
        if (request.isWrite()) {
            lookups.addKeyFilter(request.getDigestLow());
        } else if (request.hasScan() && request.getScan().startsAtGreatestKey()) {
            lookups.addNewestRecords(request.getDigestLow());
        }
    }
}
