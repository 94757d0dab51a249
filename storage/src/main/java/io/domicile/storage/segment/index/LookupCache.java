package io.domicile.storage.segment.index;

import org.jspecify.annotations.Nullable;

/**
 * An 8-way set-associative cache of index entries. One byte of each digest is kept in a parallel array, so a lookup reads
 * no other customer's entry, and both of its cache lines follow from the digest alone.
 */
final class LookupCache {
    static final int WAY_COUNT = Long.BYTES;

    private static final long LOW_BITS = 0x0101_0101_0101_0101L;
    private static final long HIGH_BITS = 0x8080_8080_8080_8080L;

    /** Storing a reference into an old array costs the garbage collector more than a search, so few misses replace. */
    private static final int CONFLICTS_PER_REPLACEMENT = 16;

    /** By set: a byte for each way, which is 0 while the way is empty. */
    private final long[] tags;

    private final @Nullable Customer[] customers;
    private final @Nullable Customer[] guessedCustomers = new Customer[32];
    private int conflictCount;

    /** {@code capacity} is a power of two, and at least {@link #WAY_COUNT}. */
    LookupCache(int capacity) {
        tags = new long[capacity / WAY_COUNT];
        customers = new Customer[capacity];
    }

    int getCapacity() {
        return customers.length;
    }

    @Nullable
    Customer findCustomer(long digestHigh, long digestLow) {
        int set = selectSet(digestLow);
        for (long ways = matchTag(set, selectTag(digestLow)); ways != 0; ways &= ways - 1) {
            Customer customer = customers[set * WAY_COUNT + getFirstWay(ways)];
            if (customer != null && customer.digestLow == digestLow && customer.digestHigh == digestHigh) {
                return customer;
            }
        }
        return null;
    }

    /** Adds a customer that {@link #findCustomer} has missed, unless its set is full. */
    void offerCustomer(Customer customer) {
        int set = selectSet(customer.digestLow);
        long emptyWays = matchTag(set, 0);
        if (emptyWays == 0 && ++conflictCount % CONFLICTS_PER_REPLACEMENT != 0) {
            return;
        }
        int way =
                emptyWays != 0 ? getFirstWay(emptyWays) : (conflictCount / CONFLICTS_PER_REPLACEMENT) & (WAY_COUNT - 1);
        int shift = way * Byte.SIZE;
        tags[set] = (tags[set] & ~(0xFFL << shift)) | (selectTag(customer.digestLow) << shift);
        customers[set * WAY_COUNT + way] = customer;
    }

    /** Loads the sets and then the entries of {@code count} digests, and returns a value that depends on the loads. */
    long prefetchCustomers(long[] digestLows, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            int set = selectSet(digestLows[index]);
            sum += tags[set]
                    + (customers[set * WAY_COUNT] == null ? 0 : 1)
                    + (customers[set * WAY_COUNT + WAY_COUNT / 2] == null ? 0 : 1);
        }
        for (int start = 0; start < count; start += guessedCustomers.length) {
            int guessCount = Math.min(count - start, guessedCustomers.length);
            for (int index = 0; index < guessCount; index++) {
                guessedCustomers[index] = guessCustomer(digestLows[start + index]);
            }
            for (int index = 0; index < guessCount; index++) {
                Customer customer = guessedCustomers[index];
                sum += customer == null ? 0 : customer.prefetchFields();
            }
        }
        return sum;
    }

    /** Returns the entry that probably has the digest, without reading it. */
    @Nullable
    Customer guessCustomer(long digestLow) {
        int set = selectSet(digestLow);
        return customers[set * WAY_COUNT + getFirstWay(matchTag(set, selectTag(digestLow)))];
    }

    /** Sets the high bit of the first byte that equals {@code tag}, of each later one, and rarely of another later one. */
    private long matchTag(int set, long tag) {
        long difference = tags[set] ^ (tag * LOW_BITS);
        return (difference - LOW_BITS) & ~difference & HIGH_BITS;
    }

    private int selectSet(long digestLow) {
        return (int) digestLow & (tags.length - 1);
    }

    private static long selectTag(long digestLow) {
        return (digestLow >>> (Long.SIZE - Byte.SIZE)) | 1;
    }

    private static int getFirstWay(long ways) {
        return (Long.numberOfTrailingZeros(ways) / Byte.SIZE) & (WAY_COUNT - 1);
    }
}
