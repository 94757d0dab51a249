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
    private final LongArrayList batchDigestHighs = new LongArrayList();
    private final LongArrayList announcedDigestHighs = new LongArrayList();

    /** Keeps the compiler from removing the loads. */
    @SuppressWarnings("UnusedVariable")
    private long sink;

    public Prefetcher(CustomerIndex index, CachePrefetch lookups) {
        this.lookups = lookups;
        this.index = index;
    }

    public void announceChange(ChangeView change) {
        long keyTags = lookups.addChange(change);
        Customer customer = index.guessCustomer(change.getDigestHigh());
        if (customer != null) {
            lookups.addChangedPrefix(customer, keyTags);
        }
    }

    public void announceHeader(long digestHigh) {
        announcedDigestHighs.add(digestHigh);
    }

    public void prefetchChanges() {
        lookups.loadBuckets();
        sink = index.prefetchCustomers(announcedDigestHighs);
        lookups.loadEntries();
        announcedDigestHighs.clear();
    }

    public void prefetchHeaders(LongList digestHighs) {
        batchDigestHighs.addAll(digestHighs);
        index.prefetchEntries(batchDigestHighs);
        batchDigestHighs.clear();
    }

    public void prefetchRequests(List<RequestView> requests) {
        for (int position = 0; position < requests.size(); position++) {
            addLookups(requests.get(position));
        }
        lookups.loadBuckets();
        index.prefetchEntries(batchDigestHighs);
        lookups.loadEntries();
        batchDigestHighs.clear();
    }

    private void addLookups(RequestView request) {
        batchDigestHighs.add(request.getDigestHigh());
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
