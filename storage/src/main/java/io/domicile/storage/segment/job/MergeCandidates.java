package io.domicile.storage.segment.job;

import io.domicile.protocol.Digest;
import io.domicile.storage.segment.format.Runs;
import io.domicile.storage.segment.format.SegmentStoreSettings;
import io.domicile.storage.segment.index.Customer;
import io.domicile.storage.segment.index.CustomerIndex;
import io.domicile.storage.segment.index.DigestCursor;
import io.domicile.storage.segment.index.DigestRange;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/** A bounded queue of the customers whose runs should be merged. A scan of the index finds those for which it had no room. */
public final class MergeCandidates {
    private static final int CAPACITY_STEPS = 16;

    private final SegmentStoreSettings settings;
    private final CustomerIndex index;
    private final SequencedSet<Digest> digests = new LinkedHashSet<>();
    private Iterator<Digest> scan = Collections.emptyIterator();
    private boolean needsScan;

    public MergeCandidates(SegmentStoreSettings settings, CustomerIndex index) {
        this.settings = settings;
        this.index = index;
    }

    public void considerCustomer(Customer customer) {
        if (!customer.isDamaged()) {
            considerCustomer(customer.digestHigh, customer.digestLow, customer.extents, customer.getShadowedBytes());
        }
    }

    /** The customer is not damaged. */
    public void considerCustomer(long digestHigh, long digestLow, long[] extents, long shadowedBytes) {
        if (extents.length < 2 || !needsMerge(extents, shadowedBytes)) {
            return;
        }
        // Half of the queue is reserved for the customers that are too large for a checkpoint to merge.
        boolean isLarge = Runs.sumBytes(extents) > settings.extentBytes();
        if (digests.size() < (long) CAPACITY_STEPS * settings.stepCustomers() / (isLarge ? 1 : 2)) {
            digests.add(new Digest(digestHigh, digestLow));
        } else {
            needsScan = true;
        }
    }

    /** Returns whether runs should be merged, unless they are small, new ones that the customer's next checkpoint merges. */
    boolean needsMerge(long[] extents, long shadowedBytes) {
        int firstIndex =
                MergePolicy.FEW_WRITES.selectFirstExtent(settings, extents, shadowedBytes, 0, 0, Long.MAX_VALUE);
        return firstIndex < extents.length
                && (firstIndex == 0 || Runs.sumBytes(extents, firstIndex, extents.length) > settings.extentBytes());
    }

    private boolean needsMerge(Customer customer) {
        return !customer.isDamaged() && needsMerge(customer.extents, customer.getShadowedBytes());
    }

    boolean hasNext() {
        if (needsScan && digests.isEmpty() && !scan.hasNext()) {
            needsScan = false;
            scan = new DigestCursor(index, List.of(DigestRange.ALL));
        }
        return !digests.isEmpty() || scan.hasNext();
    }

    /** Returns null for a customer that needs no merge. */
    @Nullable
    Customer loadNext() {
        if (!digests.isEmpty()) {
            return index.findVisible(digests.removeFirst());
        }
        Customer customer = index.findVisible(scan.next());
        return customer != null && needsMerge(customer) ? customer : null;
    }
}
