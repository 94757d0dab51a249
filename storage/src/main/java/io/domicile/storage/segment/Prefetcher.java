package io.domicile.storage.segment;

import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.CustomerHeader;
import java.util.List;

/**
 * Loads the index entries, headers and extent metadata of several customers into the CPU cache.
 *
 * <p>One lookup is a chain of dependent cache misses. Each loop here takes one step of that chain for all customers, so
 * the processor overlaps their misses.
 */
final class Prefetcher {
    private static final int CACHE_LINE_BYTES = 64;

    private final CustomerIndex index;
    private final ExtentReader reader;

    /** Keeps the compiler from removing the loads. */
    @SuppressWarnings("UnusedVariable")
    private long sink;

    Prefetcher(CustomerIndex index, ExtentReader reader) {
        this.index = index;
        this.reader = reader;
    }

    void prefetchCustomers(List<Digest> digests) {
        Customer[] customers = new Customer[digests.size()];
        int count = 0;
        for (Digest digest : digests) {
            Customer customer = index.guessCustomer(digest);
            if (customer != null) {
                customers[count++] = customer;
            }
        }
        long sum = 0;
        for (int position = 0; position < count; position++) {
            Customer customer = customers[position];
            CustomerHeader header = customer.cachedHeader;
            sum += customer.digestLow + customer.extents.length;
            sum += header == null
                    ? 0
                    : header.getSequence() + header.getPlacement().getHome();
        }
        // Most customers have one large run, and their recent changes in a small one.
        byte[][] metadata = new byte[2 * count][];
        for (int position = 0; position < count; position++) {
            long[] extents = customers[position].extents;
            if (extents.length > 0) {
                metadata[2 * position] = reader.peekCachedBytes(extents[0]);
                metadata[2 * position + 1] = reader.peekCachedBytes(extents[extents.length - 1]);
            }
        }
        for (byte[] bytes : metadata) {
            if (bytes != null) {
                sum += bytes[Math.min(CACHE_LINE_BYTES, bytes.length - 1)]
                        + bytes[Math.min(2 * CACHE_LINE_BYTES, bytes.length - 1)]
                        + bytes[Math.min(3 * CACHE_LINE_BYTES, bytes.length - 1)];
            }
        }
        sink = sum;
    }
}
