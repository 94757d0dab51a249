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
    private final LongArrayList announcedDigestLows = new LongArrayList();

    /** Keeps the compiler from removing the loads. */
    @SuppressWarnings("UnusedVariable")
    private long sink;

    public Prefetcher(CustomerIndex index, CachePrefetch lookups) {
        this.lookups = lookups;
        this.index = index;
    }

    public void announceChange(ChangeView change) {
        long keyTags = lookups.addChange(change);
        Customer customer = index.guessCustomer(change.getDigestLow());
        if (customer != null) {
            lookups.addChangedPrefix(customer, keyTags);
        }
    }

    public void announceHeader(long digestLow) {
        announcedDigestLows.add(digestLow);
    }

    public void prefetchChanges() {
        sink = lookups.loadBuckets() + index.prefetchCustomers(announcedDigestLows) + lookups.loadEntries();
        announcedDigestLows.clear();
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
