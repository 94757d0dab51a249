package io.domicile.storage.segment.job;

import io.domicile.storage.segment.format.Runs;
import io.domicile.storage.segment.index.Customer;
import io.domicile.storage.segment.index.CustomerCursor;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Erases the dead and the stale extents of a purge's customers, except for those who need more than one step. It works in
 * <em>rounds</em>, which bound its memory. As a cursor it returns the customers of one round, which the purge then commits.
 */
public final class CustomerEraser implements CustomerCursor {
    /** The dead extents of the customers of a slice that are not deferred. */
    private record DeadExtents(LongArrayList digestLows, LongArrayList addresses) {}

    private final Storage storage;
    private final CustomerCursor customers;
    private final List<DeferredEraser.Erasure> deferredErasures = new ArrayList<>();
    private final List<DeadExtents> collectedExtents = new ArrayList<>();
    private DigestSlices slices;
    private @Nullable ExtentEraser eraser;

    public CustomerEraser(Storage storage, CustomerCursor customers) {
        this.storage = storage;
        this.customers = customers;
        slices = new DigestSlices(storage);
    }

    public List<DeferredEraser.Erasure> getDeferredErasures() {
        return deferredErasures;
    }

    @Override
    public boolean hasNext() {
        return !slices.isFull() && customers.hasNext();
    }

    @Override
    public @Nullable Customer loadNext() {
        Customer customer = customers.loadNext();
        if (customer != null) {
            slices.addCustomer(customer);
        }
        return customer;
    }

    /** Takes some dead extents from the index, on the shard's thread. From then on, no other job may run until the round ends. */
    void collectNextSlice() {
        if (!hasUncollectedSlice()) {
            return;
        }
        DeadExtents dead = new DeadExtents(new LongArrayList(), new LongArrayList());
        slices.visitSlice(collectedExtents.size(), customer -> {
            if (Runs.sumBytes(customer.deadExtents) > storage.settings().stepBytes()) {
                deferredErasures.add(new DeferredEraser.Erasure(storage, customer));
            } else {
                dead.addresses.addElements(dead.addresses.size(), customer.deadExtents);
                dead.digestLows.add(customer.digestLow);
                customer.deadExtents = Runs.EMPTY;
            }
        });
        collectedExtents.add(dead);
    }

    private boolean hasUncollectedSlice() {
        return collectedExtents.size() < slices.getSliceCount();
    }

    /** Does one step's share after the round's commit, and returns whether that has ended the round. */
    boolean eraseNextExtents() {
        if (hasUncollectedSlice()) {
            return false;
        }
        ExtentEraser current = eraser != null ? eraser : new ExtentEraser(storage, takeExtents());
        eraser = current.eraseNextExtents() ? null : current;
        return eraser == null;
    }

    private LongArrayList takeExtents() {
        LongArrayList extents = new LongArrayList();
        LongSet digestLows = new LongOpenHashSet();
        for (DeadExtents dead : collectedExtents) {
            extents.addAll(dead.addresses);
            digestLows.addAll(dead.digestLows);
        }
        collectedExtents.clear();
        slices = new DigestSlices(storage);
        storage.files().collectStaleExtents(digestLows, extents);
        return extents;
    }
}
