package io.domicile.storage.segment;

import io.domicile.protocol.wire.CustomerHeader;
import java.util.ArrayDeque;
import java.util.Queue;

/** Keeps decoded headers in their index entries, so that a hit needs no second lookup. Eviction is FIFO. */
final class HeaderCache {
    /** Each header is allowed this many bytes of {@link SegmentStoreSettings#cacheBytes}, in addition to extents. */
    private static final int CACHE_BYTES_PER_HEADER = 256;

    private final Queue<Customer> customers = new ArrayDeque<>();
    private final long capacity;

    HeaderCache(SegmentStoreSettings settings) {
        capacity = settings.cacheBytes() / CACHE_BYTES_PER_HEADER;
    }

    void putHeader(Customer customer, CustomerHeader header) {
        if (customer.cachedHeader == null) {
            customers.add(customer);
        }
        customer.cachedHeader = header;
        if (customers.size() > capacity) {
            customers.remove().cachedHeader = null;
        }
    }
}
