package io.domicile.storage.segment.index;

import io.domicile.protocol.Digest;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The customers in digest order, as a B+ tree of two levels. Unlike a hash table it supports range listing and never
 * pauses to rehash, and it costs about 14 bytes per customer. A {@link LookupCache} spares most lookups the search.
 */
public final class CustomerIndex {
    private static final int LEAF_CAPACITY = 256;
    private static final int LOADED_LEAF_SIZE = LEAF_CAPACITY * 7 / 8;
    private static final int INITIAL_CAPACITY = 8;
    private static final int CACHE_SLOTS_PER_LEAF = 4 * LEAF_CAPACITY;
    private static final int MAX_CACHE_SLOTS = 1 << 20;

    /** Sorted customers, with a copy of each digest's first 32 bits so that a search touches one array. */
    private static final class Node {
        int[] prefixes = new int[INITIAL_CAPACITY];
        Customer[] customers = new Customer[INITIAL_CAPACITY];
        int size;

        /** Returns the number of customers whose digest is at most the given one. */
        int countAtMost(long high, long low) {
            int prefix = getPrefix(high);
            int fromIndex = 0;
            int toIndex = size;
            while (fromIndex < toIndex) {
                int middle = (fromIndex + toIndex) >>> 1;
                int order = prefixes[middle] != prefix
                        ? Integer.compareUnsigned(prefixes[middle], prefix)
                        : compareDigest(customers[middle], high, low);
                if (order <= 0) {
                    fromIndex = middle + 1;
                } else {
                    toIndex = middle;
                }
            }
            return fromIndex;
        }

        boolean matchesAt(int index, long high, long low) {
            return index >= 0 && prefixes[index] == getPrefix(high) && compareDigest(customers[index], high, low) == 0;
        }

        void insertAt(int index, Customer customer) {
            if (size == prefixes.length) {
                prefixes = Arrays.copyOf(prefixes, 2 * size);
                customers = Arrays.copyOf(customers, 2 * size);
            }
            System.arraycopy(prefixes, index, prefixes, index + 1, size - index);
            System.arraycopy(customers, index, customers, index + 1, size - index);
            prefixes[index] = getPrefix(customer.digestHigh);
            customers[index] = customer;
            size++;
        }
    }

    /** The first customer of each leaf except the first leaf. */
    private final Node separators = new Node();

    private Node[] leaves;
    private int entryCount;

    /** Entries never leave the index, so neither of these two needs invalidation. */
    private LookupCache cache;

    /** The calls of one request look up the same customer. */
    private @Nullable Customer lastCustomer;

    /** {@code highs} has the high half of each digest of {@code sortedCustomers}. */
    CustomerIndex(Customer[] sortedCustomers, long[] highs) {
        entryCount = highs.length;
        int leafCount = Math.max(1, Math.ceilDiv(highs.length, LOADED_LEAF_SIZE));
        leaves = new Node[Integer.highestOneBit(2 * leafCount - 1)];
        for (int leafIndex = 0; leafIndex < leafCount; leafIndex++) {
            int fromIndex = leafIndex * LOADED_LEAF_SIZE;
            Node leaf = new Node();
            leaf.size = Math.min(LOADED_LEAF_SIZE, highs.length - fromIndex);
            leaf.prefixes = new int[LEAF_CAPACITY];
            for (int index = 0; index < leaf.size; index++) {
                leaf.prefixes[index] = getPrefix(highs[fromIndex + index]);
            }
            leaf.customers = Arrays.copyOfRange(sortedCustomers, fromIndex, fromIndex + LEAF_CAPACITY);
            leaves[leafIndex] = leaf;
            if (leafIndex > 0) {
                separators.insertAt(leafIndex - 1, leaf.customers[0]);
            }
        }
        cache = new LookupCache(
                Math.clamp((long) CACHE_SLOTS_PER_LEAF * (leaves.length / 2), LookupCache.WAY_COUNT, MAX_CACHE_SLOTS));
    }

    /** Counts removed customers too. */
    public int getEntryCount() {
        return entryCount;
    }

    public @Nullable Customer find(Digest digest) {
        return find(digest.high(), digest.low());
    }

    public @Nullable Customer find(long digestHigh, long digestLow) {
        Customer customer = lastCustomer;
        if (customer == null || customer.digestLow != digestLow || customer.digestHigh != digestHigh) {
            customer = cache.findCustomer(digestHigh, digestLow);
            customer = customer != null ? customer : searchTree(digestHigh, digestLow);
            lastCustomer = customer;
        }
        return customer;
    }

    public Customer findOrAdd(Digest digest) {
        return findOrAdd(digest.high(), digest.low());
    }

    public Customer findOrAdd(long digestHigh, long digestLow) {
        Customer customer = find(digestHigh, digestLow);
        return customer != null ? customer : addCustomer(new Digest(digestHigh, digestLow));
    }

    /** Loads the entries into the CPU cache, and returns a value that depends on the loads. */
    public long prefetchCustomers(LongArrayList digestLows) {
        return cache.prefetchCustomers(digestLows.elements(), digestLows.size());
    }

    /** Returns the entry that probably has the digest, for use as a hint. */
    public @Nullable Customer guessCustomer(long digestLow) {
        return cache.guessCustomer(digestLow);
    }

    private @Nullable Customer searchTree(long digestHigh, long digestLow) {
        Node leaf = leaves[separators.countAtMost(digestHigh, digestLow)];
        int index = leaf.countAtMost(digestHigh, digestLow) - 1;
        if (!leaf.matchesAt(index, digestHigh, digestLow)) {
            return null;
        }
        cache.offerCustomer(leaf.customers[index]);
        return leaf.customers[index];
    }

    private Customer addCustomer(Digest digest) {
        int leafIndex = separators.countAtMost(digest.high(), digest.low());
        Node leaf = leaves[leafIndex];
        int index = leaf.countAtMost(digest.high(), digest.low());
        Customer customer = new Customer(digest.high(), digest.low());
        leaf.insertAt(index, customer);
        entryCount++;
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

    private static int getPrefix(long digestHigh) {
        return (int) (digestHigh >>> Integer.SIZE);
    }

    private static int compareDigest(Customer customer, long high, long low) {
        return customer.digestHigh != high
                ? Long.compareUnsigned(customer.digestHigh, high)
                : Long.compareUnsigned(customer.digestLow, low);
    }

    private void splitLeaf(int leafIndex) {
        Node left = leaves[leafIndex];
        Node right = new Node();
        left.size = LEAF_CAPACITY / 2;
        right.size = LEAF_CAPACITY - left.size;
        right.prefixes = Arrays.copyOfRange(left.prefixes, left.size, left.size + LEAF_CAPACITY);
        right.customers = Arrays.copyOfRange(left.customers, left.size, left.size + LEAF_CAPACITY);
        int leafCount = separators.size + 1;
        if (leafCount == leaves.length) {
            leaves = Arrays.copyOf(leaves, 2 * leafCount);
            if (cache.getCapacity() < MAX_CACHE_SLOTS) {
                cache = new LookupCache(CACHE_SLOTS_PER_LEAF * leafCount);
            }
        }
        System.arraycopy(leaves, leafIndex + 1, leaves, leafIndex + 2, leafCount - leafIndex - 1);
        leaves[leafIndex + 1] = right;
        separators.insertAt(leafIndex, right.customers[0]);
    }
}
