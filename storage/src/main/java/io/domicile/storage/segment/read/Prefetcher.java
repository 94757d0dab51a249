package io.domicile.storage.segment.read;

import io.domicile.protocol.Digest;
import io.domicile.storage.segment.format.Extent;
import io.domicile.storage.segment.index.Customer;
import io.domicile.storage.segment.index.CustomerIndex;
import io.domicile.storage.segment.run.ExtentReader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Loads the index entries and extent metadata of several customers into the CPU cache.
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

    /** Loads the index entries , and returns them. */
    List<Customer> prefetchChanges(List<Digest> digests) {
        List<Customer> customers = new ArrayList<>(digests.size());
        for (Digest digest : digests) {
            Customer customer = index.guessCustomer(digest);
            if (customer != null) {
                customers.add(customer);
            }
        }
        // Without a branch on the loaded values, whose misprediction would cancel the later loads.
        long sum = 0;
        for (Customer customer : customers) {
            sum += customer.digestLow + customer.extents.length;
        }

        sink = sum;
        return customers;
    }

    void prefetchCustomers(List<Digest> digests) {
        List<Customer> customers = prefetchChanges(digests);
        // Most customers have one large run, and their recent changes in a small one.
        @Nullable Extent[] metadata = new Extent[2 * customers.size()];
        for (int position = 0; position < customers.size(); position++) {
            long[] extents = customers.get(position).extents;
            if (extents.length > 0) {
                metadata[2 * position] = reader.findCachedExtent(extents[0]);
                metadata[2 * position + 1] =
                        extents.length == 1 ? null : reader.findCachedExtent(extents[extents.length - 1]);
            }
        }
        long sum = 0;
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
