package io.domicile.storage.segment.index;

import io.domicile.protocol.Digest;
import java.util.ArrayList;
import java.util.Collections;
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
     * @param removedCustomers those of removed ranges, which it defers
     * @param onErased runs once the purge no longer needs their index entries
     */
    public record Purge(CustomerCursor customers, CustomerCursor removedCustomers, Runnable onErased) {}

    private static final int MAX_LISTED_STEPS = 256;

    private final CustomerIndex index;
    private final long maxDigestCount;
    private final List<DigestRange> ranges = new ArrayList<>();
    private Set<Digest> digests = new TreeSet<>();

    /** Covers the customers for which {@link #digests} had no room. */
    private @Nullable DigestRange overflowRange;

    /** Covers the removed customers that an open has found with dead extents. */
    private @Nullable DigestRange recoveredRange;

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
            overflowRange = includeDigest(overflowRange, digest);
        }
    }

    /** Adds a customer of a removed range whose erasure a restart may have interrupted. */
    public void addRemovedCustomer(Customer customer) {
        recoveredRange = includeDigest(recoveredRange, customer.getDigest());
    }

    /**
     * Adds the customers in {@code range} that are {@link Customer#isFenced} when the purge reaches them. The purge defers
     * them, unless the range has only one digest.
     */
    public void addRange(DigestRange range) {
        if (range.first().equals(range.last())) {
            digests.add(range.first());
        } else {
            ranges.add(range);
        }
    }

    /** Returns whether a purge has yet to find some customers by their index entries, which therefore must stay. */
    public boolean hasRanges() {
        return !ranges.isEmpty() || overflowRange != null || recoveredRange != null || runningRangeCount > 0;
    }

    /** Removes all customers. The result passes each digest to {@code loader}, as it reaches that. */
    public Purge takePurge(Function<Digest, Customer> loader) {
        if (recoveredRange != null) {
            ranges.add(recoveredRange);
        }
        List<DigestRange> overflowRanges = overflowRange == null ? List.of() : List.of(overflowRange);
        int rangeCount = ranges.size() + overflowRanges.size();
        runningRangeCount += rangeCount;
        Purge purge = new Purge(
                createCursor(digests.iterator(), overflowRanges, loader),
                createCursor(Collections.emptyIterator(), ranges, loader),
                () -> runningRangeCount -= rangeCount);
        digests = new TreeSet<>();
        ranges.clear();
        overflowRange = null;
        recoveredRange = null;
        return purge;
    }

    private static DigestRange includeDigest(@Nullable DigestRange range, Digest digest) {
        return range == null ? new DigestRange(digest, digest) : range.includeDigest(digest);
    }

    private CustomerCursor createCursor(
            Iterator<Digest> listed, List<DigestRange> scannedRanges, Function<Digest, Customer> loader) {
        Iterator<Digest> scanned = new DigestCursor(index, scannedRanges);
        return new CustomerCursor() {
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
    }
}
