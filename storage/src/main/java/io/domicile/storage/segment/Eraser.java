package io.domicile.storage.segment;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Overwrites the dead extents of some customers with zeros, syncs and reads back. The commit that made the extents dead
 * must be durable: recovery then never reads them, so a torn overwrite is harmless.
 */
final class Eraser {
    private final Storage storage;
    private final List<Customer> customers;
    private int nextIndex;

    Eraser(Storage storage, List<Customer> customers) {
        this.storage = storage;
        this.customers = customers;
    }

    /** Does one step's share, and returns whether the erasure is complete. */
    boolean eraseExtents() {
        LongArrayList extents = takeExtents();
        SegmentFiles files = storage.files();
        BitSet slots = new BitSet();
        extents.forEach((long extent) -> {
            files.getFile(Address.getSlot(extent)).writeZeros(Address.getOffset(extent), Address.getLength(extent));
            slots.set(Address.getSlot(extent));
        });
        slots.stream().forEach(slot -> files.getFile(slot).sync());
        extents.forEach((long extent) -> files.verifyZeros(
                Address.getSlot(extent),
                Address.getOffset(extent),
                Address.getOffset(extent) + (long) Address.getLength(extent)));
        return nextIndex == customers.size();
    }

    private LongArrayList takeExtents() {
        LongArrayList extents = new LongArrayList();
        long remainingBytes = storage.settings().stepBytes();
        while (nextIndex < customers.size() && remainingBytes > 0) {
            Customer customer = customers.get(nextIndex);
            int remainingCount = customer.deadExtents.length;
            while (remainingCount > 0 && remainingBytes > 0) {
                long extent = customer.deadExtents[--remainingCount];
                extents.add(extent);
                remainingBytes -= Address.getLength(extent);
            }
            if (remainingCount == 0) {
                customer.deadExtents = Runs.EMPTY;
                nextIndex++;
            } else {
                customer.deadExtents = Arrays.copyOf(customer.deadExtents, remainingCount);
            }
        }
        return extents;
    }
}
