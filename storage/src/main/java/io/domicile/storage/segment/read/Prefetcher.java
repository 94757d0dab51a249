package io.domicile.storage.segment.read;

import io.domicile.protocol.Limits;
import io.domicile.protocol.codec.RequestView;
import io.domicile.storage.segment.cache.CachePrefetch;
import io.domicile.storage.segment.index.CustomerIndex;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;

/**
 * Loads what a batch will read into the CPU cache. One lookup is a chain of dependent cache misses. Each loop here takes
 * one step of that chain for the whole batch, so the processor overlaps the misses.
 */
final class Prefetcher {
    private final CustomerIndex index;
    private final CachePrefetch lookups;

    /** Keeps the compiler from removing the loads. */
    @SuppressWarnings("UnusedVariable")
    private long sink;

    Prefetcher(CustomerIndex index, CachePrefetch lookups) {
        this.lookups = lookups;
        this.index = index;
    }

    void prefetchHeaders(LongList digestLows) {
        long sum = 0;
        for (int position = 0; position < digestLows.size(); position++) {
            sum += index.prefetchSet(digestLows.getLong(position));
        }
        for (int position = 0; position < digestLows.size(); position++) {
            sum += index.prefetchEntry(digestLows.getLong(position));
        }
        sink = sum;
    }

    void prefetchRequests(List<RequestView> requests) {
        for (int position = 0; position < requests.size(); position++) {
            addLookups(requests.get(position));
        }
        long sum = lookups.loadBuckets();
        for (int position = 0; position < requests.size(); position++) {
            sum += index.prefetchSet(requests.get(position).getDigestLow());
        }
        for (int position = 0; position < requests.size(); position++) {
            sum += index.prefetchEntry(requests.get(position).getDigestLow());
        }
        sink = sum + lookups.loadEntries();
    }

    private void addLookups(RequestView request) {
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
