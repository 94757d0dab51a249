package io.domicile.client.internal;

import org.jspecify.annotations.Nullable;

/**
 * The last known home and residence confirmation of recently used customers, by digest. It is a set-associative cache
 * in one array, so a lookup allocates nothing and costs about one cache miss. It holds no customer ids.
 */
final class CustomerCache {
    static final int ABSENT = -1;
    static final long NO_LEASE = 0;

    private static final int WAY_COUNT = 8;
    private static final int INITIAL_CAPACITY = 256;

    // The fields of an entry. HOME holds the lease tag above the region index plus one, so 0 marks a free entry.
    private static final int DIGEST_LOW = 0;
    private static final int DIGEST_HIGH = 1;
    private static final int HOME = 2;
    private static final int EXPIRY_NANOS = 3;
    private static final int ENTRY_LENGTH = 4;
    private static final int HOME_BITS = 2;
    private static final long HOME_MASK = (1 << HOME_BITS) - 1;
    private static final int SET_LENGTH = WAY_COUNT * ENTRY_LENGTH;

    private static final int CACHE_LINE_LENGTH = 8;

    private final int maxCapacity;
    private long[] entries;
    private long lastLeaseTag = NO_LEASE;

    /** Keeps the compiler from removing the loads of {@link #prefetchEntries}. */
    @SuppressWarnings("UnusedVariable")
    private long sink;

    CustomerCache(int maxCustomers) {
        maxCapacity = Math.max(WAY_COUNT, Integer.highestOneBit(maxCustomers));
        entries = new long[Math.min(INITIAL_CAPACITY, maxCapacity) * ENTRY_LENGTH];
    }

    /** Returns the index of the customer's entry, valid until the next {@link #putEntry}, or {@link #ABSENT}. */
    int findEntry(long digestHigh, long digestLow) {
        int first = getSetIndex(digestLow);
        for (int index = first; index < first + SET_LENGTH && entries[index + HOME] != 0; index += ENTRY_LENGTH) {
            if (entries[index + DIGEST_LOW] == digestLow && entries[index + DIGEST_HIGH] == digestHigh) {
                return index;
            }
        }
        return ABSENT;
    }

    /** Loads {@code calls} and the sets of their customers into the CPU cache. The loads are independent, so they overlap. */
    void prefetchEntries(@Nullable Call[] calls, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            Call call = calls[index];
            if (call != null) {
                // A set fills from its start, and most have at most three entries.
                int first = getSetIndex(call.digestLow);
                sum += call.prefetchFields() + entries[first] + entries[first + CACHE_LINE_LENGTH];
            }
        }
        // The address of a receiver is in its call, so these loads would wait for the first ones.
        for (int index = 0; index < count; index++) {
            Call call = calls[index];
            sum += call == null ? 0 : call.prefetchReferences();
        }
        sink = sum;
    }

    int getHome(int index) {
        return (int) (entries[index + HOME] & HOME_MASK) - 1;
    }

    void setHome(int index, int home) {
        entries[index + HOME] = (entries[index + HOME] & ~HOME_MASK) | (home + 1L);
    }

    long createLeaseTag() {
        return ++lastLeaseTag;
    }

    /** Returns the tag of the {@link ResidenceLease} that extends the confirmation, or {@link #NO_LEASE}. */
    long getLeaseTag(int index) {
        return entries[index + HOME] >>> HOME_BITS;
    }

    void setLeaseTag(int index, long tag) {
        entries[index + HOME] = (tag << HOME_BITS) | (entries[index + HOME] & HOME_MASK);
    }

    /** Ends the confirmation of residence at {@code pastNanos}. */
    void revokeConfirmation(int index, long pastNanos) {
        setExpiryNanos(index, pastNanos);
        setLeaseTag(index, NO_LEASE);
    }

    /** Returns when the confirmation of residence expires or expired. */
    long getExpiryNanos(int index) {
        return entries[index + EXPIRY_NANOS];
    }

    private void setExpiryNanos(int index, long expiryNanos) {
        entries[index + EXPIRY_NANOS] = expiryNanos;
    }

    /** Sets the home, extends the confirmation of residence if {@code expiryNanos} is later, and returns the index. */
    int putEntry(long digestHigh, long digestLow, int home, long expiryNanos) {
        int index = findEntry(digestHigh, digestLow);
        if (index == ABSENT) {
            index = allocateEntry(digestLow);
            entries[index + DIGEST_LOW] = digestLow;
            entries[index + DIGEST_HIGH] = digestHigh;
            setLeaseTag(index, NO_LEASE);
            setExpiryNanos(index, expiryNanos);
        } else if (expiryNanos - getExpiryNanos(index) > 0) {
            setExpiryNanos(index, expiryNanos);
        }
        setHome(index, home);
        return index;
    }

    /** Returns whether a new entry with {@code digestLow} would evict none. */
    boolean hasRoom(long digestLow) {
        return entries.length / ENTRY_LENGTH < maxCapacity
                || entries[getSetIndex(digestLow) + SET_LENGTH - ENTRY_LENGTH + HOME] == 0;
    }

    /** Returns a free entry of the set. If it is full and the cache cannot grow, the oldest confirmation is evicted. */
    private int allocateEntry(long digestLow) {
        int first = getSetIndex(digestLow);
        int oldest = first;
        for (int index = first; index < first + SET_LENGTH; index += ENTRY_LENGTH) {
            if (entries[index + HOME] == 0) {
                return index;
            }
            if (getExpiryNanos(index) - getExpiryNanos(oldest) < 0) {
                oldest = index;
            }
        }
        if (entries.length / ENTRY_LENGTH == maxCapacity) {
            return oldest;
        }
        doubleCapacity();
        return allocateEntry(digestLow);
    }

    private void doubleCapacity() {
        long[] oldEntries = entries;
        entries = new long[oldEntries.length * 2];
        for (int index = 0; index < oldEntries.length; index += ENTRY_LENGTH) {
            if (oldEntries[index + HOME] != 0) {
                int newIndex = allocateEntry(oldEntries[index + DIGEST_LOW]);
                System.arraycopy(oldEntries, index, entries, newIndex, ENTRY_LENGTH);
            }
        }
    }

    private int getSetIndex(long digestLow) {
        return ((int) digestLow * SET_LENGTH) & (entries.length - 1);
    }
}
