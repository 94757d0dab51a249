package io.domicile.storage.segment.index;

import io.domicile.protocol.codec.ChangeView;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Placement;
import io.domicile.storage.segment.format.Address;
import io.domicile.storage.segment.format.EncodedRecord;
import io.domicile.storage.segment.format.RecordCursor;
import io.domicile.storage.segment.format.SegmentStoreSettings;
import io.domicile.storage.segment.memtable.ChangeRing;
import io.domicile.storage.segment.memtable.ChangeSorter;
import io.domicile.storage.segment.memtable.ExtentImage;
import io.domicile.storage.segment.memtable.Memtable;
import io.domicile.storage.segment.run.MergingCursor;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds, on the shard's thread, the changes that await a checkpoint. A small change is appended to
 * the {@link ChangeRing}. It is sorted into its customer's {@link Changes} only if a scan needs it or many have
 * accumulated, and otherwise by the step that writes it.
 */
public final class ChangeBuffer {
    /** The descriptor and the extent metadata that a checkpoint writes for one customer. */
    static final int CHANGES_OVERHEAD_BYTES = 256;

    private static final int MAX_NODE_PAGES = 4;

    /** Bounds the work of the read that sorts a customer's nodes. */
    private static final int MAX_UNSORTED_PAGES = 16;

    private static final int SLAB_PAGES = 64;
    private static final int PREFETCH_COUNT = 16;
    private static final long FULL_KEY_FILTER = -1;
    private static final Slice NO_MUTATIONS = new Slice();

    /** A point in the order of changes. */
    public record Mark(long queuedCustomerCount, long ringPosition) {}

    private final CustomerIndex customerIndex;
    private final int maxPageBytes;
    private final ChangeRing ring;
    private final ChangeSorter sorter;

    /** Only steps use these two. */
    private final ChangeSorter stepSorter;

    private final Memtable stepMemtable;

    /** The pinned customers in the order of their first change. A purge may have written their changes since. */
    private final ChunkedQueue<Customer> changedCustomers = new ChunkedQueue<>();

    private final LongArrayList prefetchedDigestHighs = new LongArrayList();
    private long dequeuedCustomerCount;
    private long dirtyBytes;

    /** Keeps the compiler from removing the loads of {@link #prefetchChangedCustomers}. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    public ChangeBuffer(SegmentStoreSettings settings, CustomerIndex customerIndex) {
        this.customerIndex = customerIndex;
        maxPageBytes = settings.getPageBytes();
        ring = new ChangeRing(SLAB_PAGES * maxPageBytes);
        sorter = new ChangeSorter(ring);
        stepSorter = new ChangeSorter(ring);
        stepMemtable = new Memtable(SLAB_PAGES * maxPageBytes);
    }

    public Changes createChanges(Customer customer, int generation, boolean cleared) {
        return new Changes(customer, generation, cleared, createMemtable());
    }

    public Memtable createMemtable() {
        return new Memtable(maxPageBytes);
    }

    /**
     * Replaces the customer's pending changes. The caller abandons a {@link Customer#pending} that it replaces, and either
     * flushes the customer or calls {@link #queueCustomer}.
     */
    public void setPending(Changes changes) {
        chargeOverhead(changes.customer);
        eraseUnsortedNodes(changes.customer);
        changes.customer.changedKeyFilter = FULL_KEY_FILTER;
        dirtyBytes -= changes.customer.pending == null ? 0 : changes.customer.pending.placementBytes;
        changes.customer.pending = changes;
    }

    /** Counts the moves and receipts of a customer that has pending changes as a part of those. */
    public void chargePlacement(Customer customer, Placement placement) {
        if (placement.getMovesCount() > 0) {
            Changes changes = getOrCreatePending(customer);
            dirtyBytes -= changes.placementBytes;
            changes.placementBytes = placement.getSerializedSize();
            dirtyBytes += changes.placementBytes;
        }
    }

    /** Adds mutations to the customer's pending changes, which exist afterwards even if there are no mutations. */
    public void applyMutations(Customer customer, ChangeView change) {
        if (!change.hasMutations()) {
            markPending(customer);
            return;
        }
        markChanged(customer);
        for (Slice key = change.readFirstKey(); key != null; key = change.readNextKey()) {
            customer.changedKeyFilter |= selectFilterBits(key);
        }
        Slice mutations = change.getEncodedMutations();
        if (mutations.getLength() <= MAX_NODE_PAGES * maxPageBytes
                && customer.getUnsortedBytes() < MAX_UNSORTED_PAGES * maxPageBytes) {
            appendNode(customer, mutations);
        } else {
            insertMutations(sortPending(customer).memtable, mutations);
        }
    }

    /** Makes the next checkpoint write the customer, even if none of its records has changed. */
    public void markPending(Customer customer) {
        markChanged(customer);
        if (!customer.hasPendingChanges()) {
            appendNode(customer, NO_MUTATIONS);
        }
    }

    /** Returns a copy of the customer's pending changes, which have spilled nothing. */
    public Changes copyPending(Customer customer) {
        Changes pending = customer.hasPendingChanges() ? sortPending(customer) : null;
        Changes copy = createChanges(customer, customer.generation, pending != null && pending.cleared);
        if (pending != null) {
            copy.memtable.copyRecords(pending.memtable);
            copy.deltaFloorSequence = pending.deltaFloorSequence;
            dirtyBytes += copy.memtable.getMemoryBytes();
        }
        return copy;
    }

    /** Sets the first part of an import that hides all earlier records. */
    public void addImage(Changes changes, ExtentImage image) {
        if (!changes.cleared || changes.hasSpilled() || !changes.memtable.isEmpty()) {
            throw new IllegalStateException(
                    "Extents of customer " + changes.customer.getDigest() + " follow other records");
        }
        changes.image = image;
        dirtyBytes += image.getLengthBytes();
    }

    /** Adds mutations to an import. */
    public void addMutations(Changes changes, Memtable mutations) {
        dirtyBytes -= changes.memtable.getMemoryBytes();
        changes.memtable.takeRecords(mutations);
        dirtyBytes += changes.memtable.getMemoryBytes();
    }

    /** Returns false if only the customer's extents can have {@code key}. */
    public boolean mayHaveChanged(Customer customer, Slice key) {
        return customer.flushing != null
                || (customer.changedKeyFilter != 0 && (selectFilterBits(key) & ~customer.changedKeyFilter) == 0);
    }

    /**
     * Points {@code target} at the newest mutation of {@code key} if that is unsorted. Otherwise it returns false, and the
     * customer's layers have the newest one. It never changes a memtable for which {@link #prepareScan} was called since
     * the customer's last change.
     */
    public boolean findUnsortedMutation(Customer customer, Slice key, RecordView target) {
        if (customer.getUnsortedBytes() > maxPageBytes) {
            sortPending(customer);
        }
        sortFlushing(customer);
        return sorter.findMutation(customer.lastChangePosition, customer.getUnsortedBytes(), key, target);
    }

    /** Visits the mutations since {@link Customer#pending} was last completed, from the oldest on. */
    public void visitUnsortedMutations(Customer customer, Consumer<RecordView> visitor) {
        sorter.visitMutations(customer.lastChangePosition, customer.getUnsortedBytes(), visitor);
    }

    /** Returns whether the customer's records are its runs plus a few mutations in memory. */
    public boolean hasFewChanges(Customer customer) {
        Changes pending = customer.pending;
        return customerIndex.isVisible(customer)
                && customer.flushing == null
                && (pending == null || (!pending.cleared && !pending.hasSpilled()))
                && customer.getUnsortedBytes() + (pending == null ? 0 : pending.memtable.getEncodedBytes())
                        <= (long) MAX_NODE_PAGES * maxPageBytes;
    }

    /** Visits mutations that turn the runs of a customer that {@link #hasFewChanges} into its records, in order. */
    public void visitChanges(Customer customer, Consumer<RecordView> visitor) {
        if (customer.pending != null && !customer.pending.memtable.isEmpty()) {
            RecordCursor cursor = customer.pending.memtable.openCursor(MergingCursor.MIN_KEY, false);
            RecordView mutation = new RecordView();
            for (EncodedRecord record = cursor.readNext(); record != null; record = cursor.readNext()) {
                visitor.accept(record.decodeMutation(mutation));
            }
        }
        visitUnsortedMutations(customer, visitor);
    }

    /** Sorts all the customer's changes into the memtables of its layers. */
    public void prepareScan(Customer customer) {
        if (customer.getUnsortedBytes() != 0) {
            sortPending(customer);
        }
        sortFlushing(customer);
    }

    private void sortFlushing(Customer customer) {
        Changes frozen = customer.flushing;
        if (frozen != null && frozen.unsorted != null && frozen.memtable.equals(frozen.unsorted.older())) {
            frozen.memtable = sortInto(createMemtable(), frozen.unsorted, sorter);
        }
    }

    /** Removes and returns the pending changes, if any, of a customer that no step is writing. They still count as dirty. */
    public @Nullable Changes takePending(Customer customer) {
        if (!customer.hasPendingChanges()) {
            return null;
        }
        Changes changes = getOrCreatePending(customer);
        // The step would copy a large memtable to add the nodes.
        if (changes.cleared || changes.memtable.getMemoryBytes() > (long) MAX_UNSORTED_PAGES * maxPageBytes) {
            sortPending(customer);
        } else if (customer.getUnsortedBytes() != 0) {
            changes.unsorted =
                    new Changes.Unsorted(changes.memtable, customer.lastChangePosition, customer.getUnsortedBytes());
        }
        if (changes.cleared) {
            // A step may have been reading these nodes when the records were cleared.
            ring.eraseNodes(customer.lastChangePosition, Long.MAX_VALUE);
            customer.lastChangePosition = ChangeRing.NO_POSITION;
        }
        customer.pending = null;
        customer.setUnsortedBytes(0);
        customer.changedKeyFilter = 0;
        return changes;
    }

    /** Returns the approximate size of the customer's pending records. */
    public static long estimatePendingBytes(Customer customer) {
        Changes pending = customer.pending;
        return customer.getUnsortedBytes()
                + (pending == null ? 0 : pending.memtable.getEncodedBytes() + pending.getImageBytes());
    }

    /** Returns an upper bound of the size of each pending record of the customer. */
    public long estimateMaxRecordBytes(Customer customer) {
        long nodeBytes = Math.min(customer.getUnsortedBytes(), (long) MAX_NODE_PAGES * maxPageBytes);
        Changes pending = customer.pending;
        return pending == null
                ? nodeBytes
                : Math.max(nodeBytes, Math.max(pending.memtable.getMaxRecordBytes(), pending.getImageBytes()));
    }

    /** Returns the approximate size of the customer's records in all layers that no newer one hides. */
    public static long estimateRecordBytes(Customer customer) {
        long byteCount = customer.getUnsortedBytes();
        for (Changes layer : Arrays.asList(customer.pending, customer.flushing)) {
            if (layer != null) {
                byteCount += layer.estimateEncodedBytes() + sumLengths(layer.spilledExtents);
                if (layer.cleared) {
                    return byteCount;
                }
            }
        }
        return byteCount + sumLengths(customer.extents);
    }

    private static long sumLengths(long[] addresses) {
        return Arrays.stream(addresses).map(Address::getLength).sum();
    }

    /** Returns the approximate size of the descriptor that a checkpoint writes for the customer. */
    public static long estimateDescriptorBytes(Customer customer) {
        long changedBytes = CHANGES_OVERHEAD_BYTES
                + (long) Long.BYTES * customer.extents.length
                + (customer.pending == null ? 0 : customer.pending.placementBytes);
        // A placement that has not changed is written again.
        return Math.max(changedBytes, customer.descriptor == Address.NONE ? 0 : Address.getLength(customer.descriptor));
    }

    public Mark createMark() {
        return new Mark(dequeuedCustomerCount + changedCustomers.getSize(), ring.getEndPosition());
    }

    /** Counts the customers whose first unwritten change precedes {@code mark}. */
    public int countChangedCustomers(Mark mark) {
        return (int) Math.max(0, mark.queuedCustomerCount - dequeuedCustomerCount);
    }

    /** Returns, in a step, all records of a result of {@link #takePending}. The step then calls {@link #clearSorted}. */
    public Memtable sortFrozen(Changes changes) {
        clearSorted();
        return changes.unsorted == null ? changes.memtable : sortInto(stepMemtable, changes.unsorted, stepSorter);
    }

    /** Loads, in a step, the nodes of several results of {@link #takePending} into the CPU cache. */
    public void prefetchFrozen(List<Changes> batch) {
        long[] positions = new long[batch.size()];
        int[] byteCounts = new int[batch.size()];
        for (int index = 0; index < positions.length; index++) {
            Changes.Unsorted unsorted = batch.get(index).unsorted;
            if (unsorted != null) {
                positions[index] = unsorted.lastPosition();
                byteCounts[index] = unsorted.byteCount();
            }
        }
        stepSorter.prefetchLists(positions, byteCounts);
    }

    /** Zeroes, in a step, the copy that {@link #sortFrozen} has made. */
    public void clearSorted() {
        stepMemtable.clear();
    }

    /** Frees the space of the nodes before {@code mark}, whose customers have been written. */
    public void releaseNodes(Mark mark) {
        ring.releaseNodes(mark.ringPosition);
    }

    /** Removes and returns the first of the customers of {@link #countChangedCustomers}. */
    public Customer takeChangedCustomer(Mark mark) {
        if (countChangedCustomers(mark) % PREFETCH_COUNT == 0) {
            prefetchChangedCustomers();
        }
        Customer customer = changedCustomers.removeOldest();
        dequeuedCustomerCount++;
        customer.setChangeQueued(false);
        customerIndex.removePin(customer);
        return customer;
    }

    /** Makes the checkpoint of the next mark write the customer's pending changes. */
    public void queueCustomer(Customer customer) {
        if (!customer.isChangeQueued()) {
            customer.setChangeQueued(true);
            customer.addPin();
            changedCustomers.addElement(customer);
        }
    }

    /** Returns the size of the changes that a checkpoint has yet to write. */
    public long getUnwrittenBytes() {
        return dirtyBytes;
    }

    /** Nodes that were sorted, erased or written take space until the checkpoint ends. */
    public long getDirtyBytes() {
        return Math.max(dirtyBytes, ring.getUnreleasedBytes());
    }

    public void releaseBytes(long byteCount) {
        dirtyBytes -= byteCount;
    }

    private void markChanged(Customer customer) {
        chargeOverhead(customer);
        queueCustomer(customer);
    }

    private void chargeOverhead(Customer customer) {
        if (!customer.hasPendingChanges()) {
            dirtyBytes += CHANGES_OVERHEAD_BYTES;
        }
    }

    private void prefetchChangedCustomers() {
        long sum = 0;
        Customer[] prefetchedCustomers = new Customer[PREFETCH_COUNT];
        changedCustomers.copyOldest(prefetchedCustomers);
        for (Customer customer : prefetchedCustomers) {
            sum += customer.prefetchFields();
        }
        prefetchedDigestHighs.clear();
        for (Customer customer : prefetchedCustomers) {
            sum += customer.extents.length;
            prefetchedDigestHighs.add(customer.digestHigh);
        }
        customerIndex.prefetchEntries(prefetchedDigestHighs);
        prefetchSink = sum;
    }

    /** A shift uses the lowest six bits of its distance. */
    private static long selectFilterBits(Slice key) {
        int hash = key.computeHash();
        return (1L << hash) | (1L << (hash >>> Byte.SIZE));
    }

    private static Memtable sortInto(Memtable target, Changes.Unsorted unsorted, ChangeSorter threadSorter) {
        target.copyRecords(unsorted.older());
        threadSorter.insertNodes(unsorted.lastPosition(), unsorted.byteCount(), target);
        return target;
    }

    private void appendNode(Customer customer, Slice mutations) {
        int nodeBytes = ChangeRing.NODE_HEADER_BYTES + mutations.getLength();
        customer.lastChangePosition = ring.appendNode(customer.lastChangePosition, mutations);
        customer.setUnsortedBytes(customer.getUnsortedBytes() + nodeBytes);
        dirtyBytes += nodeBytes;
    }

    private void insertMutations(Memtable memtable, Slice mutations) {
        dirtyBytes -= memtable.getMemoryBytes();
        sorter.insertMutations(mutations, memtable);
        dirtyBytes += memtable.getMemoryBytes();
    }

    private Changes getOrCreatePending(Customer customer) {
        if (customer.pending == null) {
            customer.pending = createChanges(customer, customer.generation, false);
        }
        return customer.pending;
    }

    private Changes sortPending(Customer customer) {
        Changes changes = getOrCreatePending(customer);
        dirtyBytes -= changes.memtable.getMemoryBytes();
        sorter.insertNodes(customer.lastChangePosition, customer.getUnsortedBytes(), changes.memtable);
        dirtyBytes += changes.memtable.getMemoryBytes();
        eraseUnsortedNodes(customer);
        return changes;
    }

    private void eraseUnsortedNodes(Customer customer) {
        customer.lastChangePosition = ring.eraseNodes(customer.lastChangePosition, customer.getUnsortedBytes());
        dirtyBytes -= customer.getUnsortedBytes();
        customer.setUnsortedBytes(0);
    }
}
