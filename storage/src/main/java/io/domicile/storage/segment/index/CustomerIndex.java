package io.domicile.storage.segment.index;

import io.domicile.protocol.Digest;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The customers in digest order, as a B+ tree of two levels. Unlike a hash table it supports range listing and never
 * pauses to rehash, and it costs about 17 bytes per customer. A direct-mapped cache spares most lookups the search.
 */
public final class CustomerIndex {
    private static final int LEAF_CAPACITY = 256;
    private static final int INITIAL_CAPACITY = 8;
    private static final int CACHE_SLOTS_PER_LEAF = 4 * LEAF_CAPACITY;
    private static final int MAX_CACHE_SLOTS = 1 << 20;

    /** Storing a reference into an old array costs the garbage collector more than a search, so few misses replace. */
    private static final int CONFLICTS_PER_REPLACEMENT = 16;

    /** Sorted customers, with a copy of each digest's high half so that a search touches one array. */
    private static final class Node {
        long[] highs = new long[INITIAL_CAPACITY];
        Customer[] customers = new Customer[INITIAL_CAPACITY];
        int size;

        /** Returns the number of customers whose digest is at most the given one. */
        int countAtMost(long high, long low) {
            int fromIndex = 0;
            int toIndex = size;
            while (fromIndex < toIndex) {
                int middle = (fromIndex + toIndex) >>> 1;
                int order = highs[middle] != high
                        ? Long.compareUnsigned(highs[middle], high)
                        : Long.compareUnsigned(customers[middle].digestLow, low);
                if (order <= 0) {
                    fromIndex = middle + 1;
                } else {
                    toIndex = middle;
                }
            }
            return fromIndex;
        }

        boolean matchesAt(int index, long high, long low) {
            return index >= 0 && highs[index] == high && customers[index].digestLow == low;
        }

        void insertAt(int index, Customer customer) {
            if (size == highs.length) {
                highs = Arrays.copyOf(highs, 2 * size);
                customers = Arrays.copyOf(customers, 2 * size);
            }
            System.arraycopy(highs, index, highs, index + 1, size - index);
            System.arraycopy(customers, index, customers, index + 1, size - index);
            highs[index] = customer.digestHigh;
            customers[index] = customer;
            size++;
        }
    }

    /** The first customer of each leaf except the first leaf. */
    private final Node separators = new Node();

    private Node[] leaves = {new Node()};

    private int conflictCount;

    /** A customer that was found, for each value of the digest's lowest bits. Entries never leave the index. */
    private @Nullable Customer[] cache = new Customer[INITIAL_CAPACITY];

    public @Nullable Customer find(Digest digest) {
        Customer cached = guessCustomer(digest);
        if (cached != null && cached.digestLow == digest.low() && cached.digestHigh == digest.high()) {
            return cached;
        }
        Node leaf = leaves[separators.countAtMost(digest.high(), digest.low())];
        int index = leaf.countAtMost(digest.high(), digest.low()) - 1;
        if (!leaf.matchesAt(index, digest.high(), digest.low())) {
            return null;
        }
        if (cached == null || ++conflictCount % CONFLICTS_PER_REPLACEMENT == 0) {
            cache[getSlot(digest)] = leaf.customers[index];
        }
        return leaf.customers[index];
    }

    /** Returns the cached entry that probably belongs to {@code digest}, without reading it. */
    public @Nullable Customer guessCustomer(Digest digest) {
        return cache[getSlot(digest)];
    }

    public Customer findOrAdd(Digest digest) {
        Customer customer = find(digest);
        return customer != null ? customer : addCustomer(digest);
    }

    private Customer addCustomer(Digest digest) {
        int leafIndex = separators.countAtMost(digest.high(), digest.low());
        Node leaf = leaves[leafIndex];
        int index = leaf.countAtMost(digest.high(), digest.low());
        Customer customer = new Customer(digest.high(), digest.low());
        leaf.insertAt(index, customer);
        if (leaf.size == LEAF_CAPACITY) {
            splitLeaf(leafIndex);
        }
        return customer;
    }

    /** Visits the customers from {@code first} inclusive until {@code visitor} returns false. */
    public void visitFrom(Digest first, Predicate<Customer> visitor) {
        int leafIndex = separators.countAtMost(first.high(), first.low());
        int index = leaves[leafIndex].countAtMost(first.high(), first.low());
        if (leaves[leafIndex].matchesAt(index - 1, first.high(), first.low())) {
            index--;
        }
        for (; leafIndex <= separators.size; leafIndex++) {
            for (; index < leaves[leafIndex].size; index++) {
                if (!visitor.test(leaves[leafIndex].customers[index])) {
                    return;
                }
            }
            index = 0;
        }
    }

    private int getSlot(Digest digest) {
        return (int) digest.low() & (cache.length - 1);
    }

    private void splitLeaf(int leafIndex) {
        Node left = leaves[leafIndex];
        Node right = new Node();
        left.size = LEAF_CAPACITY / 2;
        right.size = LEAF_CAPACITY - left.size;
        right.highs = Arrays.copyOfRange(left.highs, left.size, left.size + LEAF_CAPACITY);
        right.customers = Arrays.copyOfRange(left.customers, left.size, left.size + LEAF_CAPACITY);
        int leafCount = separators.size + 1;
        if (leafCount == leaves.length) {
            leaves = Arrays.copyOf(leaves, 2 * leafCount);
            cache = new Customer[Math.min(MAX_CACHE_SLOTS, CACHE_SLOTS_PER_LEAF * leafCount)];
        }
        System.arraycopy(leaves, leafIndex + 1, leaves, leafIndex + 2, leafCount - leafIndex - 1);
        leaves[leafIndex + 1] = right;
        separators.insertAt(leafIndex, right.customers[0]);
    }
}
