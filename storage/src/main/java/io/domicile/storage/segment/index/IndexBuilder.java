package io.domicile.storage.segment.index;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Collects the customers during an open, and sorts them once. A lookup in a tree of millions is a chain of cache misses;
 * this hash table has one per stage, and a caller overlaps those of several lookups.
 */
public final class IndexBuilder {
    private static final int INITIAL_SLOT_COUNT = 16;

    private final List<Customer> customers = new ArrayList<>();

    /** 0, or a digest's hash in the high half and one more than the customer's index in the low half. */
    private long[] slots = new long[INITIAL_SLOT_COUNT];

    /** Takes the first step of a lookup, and returns a value that depends on its load. */
    public long prefetchSlot(long digestLow) {
        return slots[computeHash(digestLow) & (slots.length - 1)];
    }

    /** Takes the step after {@link #prefetchSlot}. */
    public long prefetchCustomer(long digestLow) {
        long slot = slots[findSlot(computeHash(digestLow), computeHash(digestLow))];
        return slot == 0 ? 0 : getCustomer(slot).prefetchFields();
    }

    public Customer findOrAdd(long digestHigh, long digestLow) {
        int hash = computeHash(digestLow);
        int slotIndex = findSlot(hash, hash);
        for (; slots[slotIndex] != 0; slotIndex = findSlot(hash, slotIndex + 1)) {
            Customer customer = getCustomer(slots[slotIndex]);
            if (customer.digestLow == digestLow && customer.digestHigh == digestHigh) {
                return customer;
            }
        }
        customers.add(new Customer(digestHigh, digestLow));
        slots[slotIndex] = (long) hash << Integer.SIZE | customers.size();
        if (customers.size() > slots.length / 2) {
            growTable();
        }
        return customers.getLast();
    }

    /** Returns the customers in the order of their allocation, in which a visit is fastest. */
    public List<Customer> getCustomers() {
        return customers;
    }

    public CustomerIndex buildIndex() {
        long[] highs = new long[customers.size()];
        long[] indexes = new long[highs.length];
        for (int index = 0; index < highs.length; index++) {
            // With the sign flipped, the signed order is the unsigned one.
            highs[index] = customers.get(index).digestHigh ^ Long.MIN_VALUE;
            indexes[index] = index;
        }
        LongArrays.radixSort(highs, indexes);
        Customer[] sorted = new Customer[highs.length];
        for (int index = 0, tieIndex = 0; index < highs.length; index++) {
            sorted[index] = customers.get((int) indexes[index]);
            if (index + 1 == highs.length || highs[index + 1] != highs[index]) {
                if (tieIndex < index) {
                    Arrays.sort(sorted, tieIndex, index + 1, Comparator.comparing(Customer::getDigest));
                }
                tieIndex = index + 1;
            }
            highs[index] ^= Long.MIN_VALUE;
        }
        return new CustomerIndex(sorted, highs);
    }

    /** Returns the first slot from {@code startIndex} on that is empty or has {@code hash}. */
    private int findSlot(int hash, int startIndex) {
        int index = startIndex & (slots.length - 1);
        while (slots[index] != 0 && (int) (slots[index] >>> Integer.SIZE) != hash) {
            index = (index + 1) & (slots.length - 1);
        }
        return index;
    }

    private Customer getCustomer(long slot) {
        return customers.get((int) slot - 1);
    }

    private void growTable() {
        long[] oldSlots = slots;
        slots = new long[2 * oldSlots.length];
        for (long slot : oldSlots) {
            int index = (int) (slot >>> Integer.SIZE) & (slots.length - 1);
            while (slot != 0 && slots[index] != 0) {
                index = (index + 1) & (slots.length - 1);
            }
            slots[index] |= slot;
        }
    }

    private static int computeHash(long digestLow) {
        return (int) HashCommon.mix(digestLow);
    }
}
