package io.domicile.storage.segment;

import io.domicile.protocol.Digest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Loads the index entries, pending changes and extent metadata of several customers into the CPU cache.
 *
 * <p>One lookup is a chain of dependent cache misses. Each loop here takes one step of that chain for all customers, so
 * the processor overlaps their misses.
 */
final class Prefetcher {
    private static final int CACHE_LINE_BYTES = 64;

    private final CustomerIndex index;
    private final ChangeBuffer buffer;
    private final ExtentReader reader;

    /** Keeps the compiler from removing the loads. */
    @SuppressWarnings("UnusedVariable")
    private long sink;

    Prefetcher(CustomerIndex index, ChangeBuffer buffer, ExtentReader reader) {
        this.buffer = buffer;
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
            Page page = buffer.findPage(customer);
            sum += customer.digestLow + customer.extents.length;
            sum += page == null || page.getRecordCount() == 0
                    ? 0
                    : page.getRecord(0).getLengthBytes();
        }
        // Most customers have one large run, and their recent changes in a small one.
        @Nullable Extent[] metadata = new Extent[2 * count];
        for (int position = 0; position < count; position++) {
            long[] extents = customers[position].extents;
            if (extents.length > 0) {
                metadata[2 * position] = reader.findCachedExtent(extents[0]);
                metadata[2 * position + 1] = reader.findCachedExtent(extents[extents.length - 1]);
            }
        }
        for (Extent extent : metadata) {
            if (extent != null) {
                sum += extent.peekByte(CACHE_LINE_BYTES)
                        + extent.peekByte(2 * CACHE_LINE_BYTES)
                        + extent.peekByte(3 * CACHE_LINE_BYTES);
            }
        }
        sink = sum;
    }
}
