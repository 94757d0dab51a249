package io.domicile.storage.segment.read;

import io.domicile.protocol.codec.RequestView;
import io.domicile.storage.segment.index.CustomerIndex;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;

/**
 * Loads what a batch will read into the CPU cache. One lookup is a chain of dependent cache misses. Each loop here takes
 * one step of that chain for the whole batch, so the processor overlaps the misses.
 */
final class Prefetcher {
    private final CustomerIndex index;

    /** Keeps the compiler from removing the loads. */
    @SuppressWarnings("UnusedVariable")
    private long sink;

    Prefetcher(CustomerIndex index) {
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
        long sum = 0;
        for (int position = 0; position < requests.size(); position++) {
            sum += index.prefetchSet(requests.get(position).getDigestLow());
        }
        for (int position = 0; position < requests.size(); position++) {
            sum += index.prefetchEntry(requests.get(position).getDigestLow());
        }
        sink = sum;
    }
}
