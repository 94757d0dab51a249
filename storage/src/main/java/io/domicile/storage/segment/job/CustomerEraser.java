package io.domicile.storage.segment.job;

import io.domicile.storage.segment.format.Runs;
import io.domicile.storage.segment.index.Customer;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Erases the dead and the stale extents of a purge's customers, except for those who need more than one step. */
public final class CustomerEraser {
    private final Storage storage;
    private final List<Customer> customers;
    private final List<DeferredEraser.Erasure> deferredErasures = new ArrayList<>();
    private @Nullable ExtentEraser eraser;

    public CustomerEraser(Storage storage, List<Customer> customers) {
        this.storage = storage;
        this.customers = customers;
    }

    public List<DeferredEraser.Erasure> getDeferredErasures() {
        return deferredErasures;
    }

    /** Does one step's share, and returns whether it was the last. No other step may run from the purge's commit until then. */
    boolean eraseNextExtents() {
        if (eraser == null) {
            eraser = new ExtentEraser(storage, collectExtents());
        }
        return eraser.eraseNextExtents();
    }

    private LongArrayList collectExtents() {
        LongArrayList extents = new LongArrayList();
        LongSet digestLows = new LongOpenHashSet();
        for (Customer customer : customers) {
            if (Runs.sumBytes(customer.deadExtents) > storage.settings().stepBytes()) {
                deferredErasures.add(new DeferredEraser.Erasure(storage, customer));
            } else {
                extents.addElements(extents.size(), customer.deadExtents);
                customer.deadExtents = Runs.EMPTY;
                digestLows.add(customer.digestLow);
            }
        }
        storage.files().collectStaleExtents(digestLows, extents);
        return extents;
    }
}
