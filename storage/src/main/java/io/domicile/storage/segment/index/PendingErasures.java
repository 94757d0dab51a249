package io.domicile.storage.segment.index;

import io.domicile.protocol.Digest;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Holds, on the shard's thread and in bounded memory, the customers whose dead extents the next purge erases. */
public final class PendingErasures {
    /**
     * The customers of one purge.
     *
     * @param onErased runs once the purge no longer needs their index entries
     */
    public record Purge(CustomerCursor customers, Runnable onErased) {}

    private static final int MAX_LISTED_STEPS = 256;

    private final CustomerIndex index;
    private final long maxDigestCount;
    private final List<DigestRange> ranges = new ArrayList<>();
    private Set<Digest> digests = new TreeSet<>();

    /** Covers the customers for which {@link #digests} had no room. */
    private @Nullable DigestRange overflowRange;

    private int runningRangeCount;

    public PendingErasures(CustomerIndex index, int stepCustomers) {
        this.index = index;
        maxDigestCount = (long) MAX_LISTED_STEPS * stepCustomers;
    }

    public void addCustomer(Customer customer) {
        Digest digest = customer.getDigest();
        if (digests.size() < maxDigestCount || !customer.isFenced()) {
            digests.add(digest);
        } else {
            overflowRange =
                    overflowRange == null ? new DigestRange(digest, digest) : overflowRange.includeDigest(digest);
        }
    }

    /** Adds the customers in {@code range} that are {@link Customer#isFenced} when the purge reaches them. */
    public void addRange(DigestRange range) {
        ranges.add(range);
    }

    /** Returns whether a purge has yet to find some customers by their index entries, which therefore must stay. */
    public boolean hasRanges() {
        return !ranges.isEmpty() || overflowRange != null || runningRangeCount > 0;
    }

    /** Removes all customers. The result passes each digest to {@code loader}, as it reaches that. */
    public Purge takePurge(Function<Digest, Customer> loader) {
        if (overflowRange != null) {
            ranges.add(overflowRange);
        }
        Iterator<Digest> listed = digests.iterator();
        Iterator<Digest> scanned = new DigestCursor(index, ranges);
        int rangeCount = ranges.size();
        runningRangeCount += rangeCount;
        digests = new TreeSet<>();
        ranges.clear();
        overflowRange = null;
        CustomerCursor customers = new CustomerCursor() {
            @Override
            public boolean hasNext() {
                return listed.hasNext() || scanned.hasNext();
            }

            @Override
            public @Nullable Customer loadNext() {
                if (listed.hasNext()) {
                    return loader.apply(listed.next());
                }
                Customer customer = loader.apply(scanned.next());
                return customer.isFenced() ? customer : null;
            }
        };
        return new Purge(customers, () -> runningRangeCount -= rangeCount);
    }
}
