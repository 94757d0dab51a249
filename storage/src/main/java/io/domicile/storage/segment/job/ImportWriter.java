package io.domicile.storage.segment.job;

import io.domicile.storage.schedule.BackgroundWork;
import io.domicile.storage.segment.file.AppendEstimate;
import io.domicile.storage.segment.index.ChangeBuffer;
import io.domicile.storage.segment.index.Changes;
import io.domicile.storage.segment.index.Customer;
import io.domicile.storage.segment.index.CustomerCursor;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Writes installed imports without waiting for a checkpoint, which then only has to commit them. So a copy of many customers
 * overlaps its writes, and few of them are in the heap at once.
 */
public final class ImportWriter implements Job {
    /** The store's thread is idle for a cycle of the shard between two steps, so a step has several batches. */
    private static final int BATCHES_PER_STEP = 8;

    /** More waiting imports would outlive a young collection, which then copies them. */
    private static final int MAX_WAITING_STEPS = 4;

    private static final int PREFETCH_COUNT = 32;

    private final Storage storage;
    private final Flusher flusher;
    private final Cleaner cleaner;

    /** They are pinned. A purge may have written their changes since. */
    private final Queue<Customer> customers = new ArrayDeque<>();

    /** By the order of {@link #customers}. */
    private final LongArrayFIFOQueue byteCounts = new LongArrayFIFOQueue();

    private final LongArrayList prefetchedDigestHighs = new LongArrayList();
    private long waitingBytes;
    private long takenCount;

    /** Keeps the compiler from removing the loads of {@link #prefetchCustomers}. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    public ImportWriter(Storage storage, Flusher flusher, Cleaner cleaner) {
        this.storage = storage;
        this.flusher = flusher;
        this.cleaner = cleaner;
    }

    /** Returns whether the job had no work before. */
    public boolean queueCustomer(Customer customer) {
        customer.addPin();
        customers.add(customer);
        byteCounts.enqueue(ChangeBuffer.estimatePendingBytes(customer));
        waitingBytes += byteCounts.lastLong();
        return customers.size() == 1;
    }

    public boolean hasBacklog() {
        long batchCount = MAX_WAITING_STEPS * BATCHES_PER_STEP;
        return customers.size() > batchCount * storage.settings().stepCustomers()
                || waitingBytes > batchCount * storage.settings().stepBytes();
    }

    /** Returns how many customers have ever been queued. */
    public long getQueuedCount() {
        return takenCount + customers.size();
    }

    /** Counts the waiting customers among the first {@code queuedCount}. */
    public int countCustomers(long queuedCount) {
        return (int) Math.max(0, queuedCount - takenCount);
    }

    /** Removes the first customer, whom the caller flushes. */
    public Customer takeCustomer() {
        if (takenCount % PREFETCH_COUNT == 0) {
            prefetchCustomers();
        }
        Customer customer = customers.remove();
        waitingBytes -= byteCounts.dequeueLong();
        takenCount++;
        storage.index().removePin(customer);
        return customer;
    }

    @Override
    public BackgroundWork getKind() {
        return BackgroundWork.IMPORT;
    }

    @Override
    public @Nullable Step planStep(int stepBytes) {
        if (customers.isEmpty()) {
            return null;
        }
        CustomerCursor cursor = new FittingCustomers();
        if (!cursor.hasNext()) {
            return null;
        }
        List<Changes> changes = flusher.freezeBatches(cursor, stepBytes, BATCHES_PER_STEP);
        return () -> flusher.writeChanges(changes);
    }

    /** The next customers have left the CPU cache since their installation. In one loop, their misses overlap. */
    private void prefetchCustomers() {
        long sum = 0;
        prefetchedDigestHighs.clear();
        for (Iterator<Customer> iterator = customers.iterator();
                iterator.hasNext() && prefetchedDigestHighs.size() <= PREFETCH_COUNT; ) {
            Customer customer = iterator.next();
            sum += ChangeBuffer.estimatePendingBytes(customer) + customer.extents.length;
            prefetchedDigestHighs.add(customer.digestHigh);
        }
        prefetchSink = sum;
        storage.index().prefetchEntries(prefetchedDigestHighs);
    }

    /** The customers up to the first one with whom the step would take the space of purges or of the cleaner. */
    private final class FittingCustomers implements CustomerCursor {
        private AppendEstimate plannedAppends = cleaner.estimateRemainingAppends();
        private AppendEstimate nextAppends = AppendEstimate.NONE;

        @Override
        public boolean hasNext() {
            Customer next = customers.peek();
            nextAppends = next == null ? AppendEstimate.NONE : flusher.estimateOutput(next);
            return next != null && storage.canAppendBesidePurges(plannedAppends.addEstimate(nextAppends));
        }

        @Override
        public Customer loadNext() {
            plannedAppends = plannedAppends.addEstimate(nextAppends);
            return takeCustomer();
        }
    }
}
