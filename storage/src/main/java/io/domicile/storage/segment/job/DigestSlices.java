package io.domicile.storage.segment.job;

import io.domicile.storage.segment.index.Customer;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The customers of one round of an erasure, in <em>slices</em> that one step of the shard's thread can visit. */
final class DigestSlices {
    /** Each round may write to every segment, so a round is large: about 12 MB of heap by default. */
    private static final int MAX_SLICE_COUNT = 512;

    private record Slice(LongArrayList digestHighs, LongArrayList digestLows) {}

    private final Storage storage;
    private final List<Slice> slices = new ArrayList<>();

    DigestSlices(Storage storage) {
        this.storage = storage;
    }

    boolean isFull() {
        return slices.size() > MAX_SLICE_COUNT;
    }

    int getSliceCount() {
        return slices.size();
    }

    void addCustomer(Customer customer) {
        if (slices.isEmpty()
                || slices.getLast().digestHighs.size() == storage.settings().getStepVisitCount()) {
            slices.add(new Slice(new LongArrayList(), new LongArrayList()));
        }
        slices.getLast().digestHighs.add(customer.digestHigh);
        slices.getLast().digestLows.add(customer.digestLow);
    }

    /** Loads the customers of a slice, on the shard's thread. */
    void visitSlice(int sliceIndex, Consumer<Customer> visitor) {
        Slice slice = slices.get(sliceIndex);
        storage.index().prefetchEntries(slice.digestHighs);
        for (int position = 0; position < slice.digestHighs.size(); position++) {
            visitor.accept(
                    storage.index().findOrAdd(slice.digestHighs.getLong(position), slice.digestLows.getLong(position)));
        }
    }

    void addDigestLows(LongSet target) {
        slices.forEach(slice -> target.addAll(slice.digestLows));
    }
}
