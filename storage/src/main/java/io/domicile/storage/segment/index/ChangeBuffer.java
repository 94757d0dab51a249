package io.domicile.storage.segment.index;

import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.segment.format.EncodedRecord;
import io.domicile.storage.segment.format.SegmentStoreSettings;
import io.domicile.storage.segment.memtable.Memtable;
import io.domicile.storage.segment.memtable.Page;
import io.domicile.storage.segment.memtable.PagePool;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds, on the shard's thread, what awaits the next checkpoint and the next purge. A customer's pending changes stay in
 * one pooled page while they fit, and become a {@link Changes} object when they outgrow it or are written.
 */
public final class ChangeBuffer {
    /** The descriptor and the extent metadata that a checkpoint writes for one customer. */
    public static final int CHANGES_OVERHEAD_BYTES = 256;

    private final int maxPageBytes;
    private final PagePool pool;

    /** The customers in the order of their first change. A purge may have written their changes since. */
    private final Queue<Customer> changedCustomers = new ArrayDeque<>();

    private List<Customer> customersToErase = new ArrayList<>();
    private long dirtyBytes;

    public ChangeBuffer(SegmentStoreSettings settings) {
        maxPageBytes = settings.getPageBytes();
        pool = new PagePool(maxPageBytes);
    }

    public Changes createChanges(Customer customer, int generation, boolean cleared) {
        return new Changes(customer, generation, cleared, createMemtable());
    }

    public Memtable createMemtable() {
        return new Memtable(maxPageBytes);
    }

    /** Replaces the customer's pending changes. The caller abandons a {@link Customer#pending} that it replaces. */
    public void setPending(Changes changes) {
        markChanged(changes.customer);
        releasePage(changes.customer);
        changes.customer.pending = changes;
    }

    /** Adds mutations to the customer's pending changes, which exist afterwards even if there are no mutations. */
    public void applyMutations(Customer customer, List<StoredRecord> mutations) {
        if (!customer.hasPendingChanges()) {
            markChanged(customer);
            growPage(
                    customer,
                    mutations.isEmpty() ? 0 : mutations.getFirst().getValue().size());
        }
        for (StoredRecord mutation : mutations) {
            Page source = Page.encodeRecord(mutation);
            EncodedRecord record = source.getRecord(0);
            while (customer.pending == null && !tryPutInPage(customer, record)) {
                growPage(customer, Page.computeSizeBytes(record));
            }
            if (customer.pending != null) {
                putRecord(customer.pending.memtable, source);
            }
        }
    }

    /** Adds mutations to an import. */
    public void addMutations(Changes changes, List<StoredRecord> mutations) {
        mutations.forEach(mutation -> putRecord(changes.memtable, Page.encodeRecord(mutation)));
    }

    /** Returns the customer's pending changes if they are in a pooled page. */
    public @Nullable Page findPage(Customer customer) {
        return customer.pendingPage == PagePool.NO_PAGE ? null : pool.getPage(customer.pendingPage);
    }

    /** Removes and returns the customer's pending changes, if it has any. They still count as dirty. */
    public @Nullable Changes takePending(Customer customer) {
        if (customer.pendingPage != PagePool.NO_PAGE) {
            return convertPage(customer);
        }
        Changes changes = customer.pending;
        customer.pending = null;
        return changes;
    }

    public int getChangedCustomerCount() {
        return changedCustomers.size();
    }

    /** Returns the customers that have changed so far, and removes each from the queue as the iterator advances. */
    public Iterator<Customer> drainChangedCustomers() {
        return Stream.generate(this::takeChangedCustomer)
                .limit(changedCustomers.size())
                .iterator();
    }

    /** Makes the next purge erase the customer's dead extents. */
    public void queueErasure(Customer customer) {
        if (!customer.erasureQueued) {
            customer.erasureQueued = true;
            customersToErase.add(customer);
        }
    }

    public List<Customer> takeCustomersToErase() {
        List<Customer> customers = customersToErase;
        customersToErase = new ArrayList<>();
        customers.forEach(customer -> customer.erasureQueued = false);
        return customers;
    }

    public long getDirtyBytes() {
        return dirtyBytes;
    }

    public void releaseBytes(long byteCount) {
        dirtyBytes -= byteCount;
    }

    private void markChanged(Customer customer) {
        if (!customer.hasPendingChanges()) {
            dirtyBytes += CHANGES_OVERHEAD_BYTES;
        }
        if (!customer.changeQueued) {
            customer.changeQueued = true;
            changedCustomers.add(customer);
        }
    }

    private Customer takeChangedCustomer() {
        Customer customer = changedCustomers.remove();
        customer.changeQueued = false;
        return customer;
    }

    private void putRecord(Memtable memtable, Page source) {
        dirtyBytes -= memtable.getMemoryBytes();
        memtable.putRecord(source);
        dirtyBytes += memtable.getMemoryBytes();
    }

    private boolean tryPutInPage(Customer customer, EncodedRecord record) {
        Page page = pool.getPage(customer.pendingPage);
        return page.tryPutRecord(page.searchKey(record.copyKey()), record);
    }

    /** Moves the customer's records to a page with {@code freeBytes} to spare, or else out of the pool. */
    private void growPage(Customer customer, int freeBytes) {
        Page oldPage = findPage(customer);
        int handle = pool.allocatePage(
                (long) freeBytes + (oldPage == null ? Page.HEADER_BYTES : oldPage.computeLiveBytes()));
        if (handle == PagePool.NO_PAGE) {
            customer.pending = convertPage(customer);
            return;
        }
        Page page = pool.getPage(handle);
        for (int index = 0; oldPage != null && index < oldPage.getRecordCount(); index++) {
            page.appendRecord(oldPage.getRecord(index));
        }
        releasePage(customer);
        customer.pendingPage = handle;
        dirtyBytes += page.getCapacityBytes();
    }

    /** Releases the customer's page, if any, and returns its records as an object. */
    private Changes convertPage(Customer customer) {
        Changes changes = createChanges(customer, customer.generation, false);
        Page page = findPage(customer);
        if (page != null) {
            changes.memtable.addPage(page);
            dirtyBytes += changes.memtable.getMemoryBytes();
            releasePage(customer);
        }
        return changes;
    }

    private void releasePage(Customer customer) {
        Page page = findPage(customer);
        if (page != null) {
            dirtyBytes -= page.getCapacityBytes();
            pool.freePage(customer.pendingPage);
            customer.pendingPage = PagePool.NO_PAGE;
        }
    }
}
