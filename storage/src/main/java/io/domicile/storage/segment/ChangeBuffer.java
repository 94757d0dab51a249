package io.domicile.storage.segment;

import io.domicile.protocol.wire.StoredRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;

/** Tracks, on the shard's thread, what awaits the next checkpoint and the next purge. */
final class ChangeBuffer {
    /** The header and the objects of one customer's pending changes. */
    static final int CHANGES_OVERHEAD_BYTES = 256;

    /** The customers in the order of their first change. A purge may have written their changes since. */
    private final Queue<Customer> changedCustomers = new ArrayDeque<>();

    private List<Customer> customersToErase = new ArrayList<>();
    private long dirtyBytes;

    /** Sets the customer's pending changes. The caller abandons those that it replaces. */
    void setPending(Changes changes) {
        Customer customer = changes.customer;
        if (customer.pending == null) {
            dirtyBytes += CHANGES_OVERHEAD_BYTES;
        }
        if (!customer.changeQueued) {
            customer.changeQueued = true;
            changedCustomers.add(customer);
        }
        customer.pending = changes;
    }

    void addMutations(Changes changes, List<StoredRecord> mutations) {
        dirtyBytes += changes.memtable.applyMutations(mutations);
    }

    /** Returns the customers that have changed so far, and removes each from the queue as the iterator advances. */
    Iterator<Customer> drainChangedCustomers() {
        return Stream.generate(this::takeChangedCustomer)
                .limit(changedCustomers.size())
                .iterator();
    }

    /** Makes the next purge erase the customer's dead extents. */
    void queueErasure(Customer customer) {
        if (!customer.erasureQueued) {
            customer.erasureQueued = true;
            customersToErase.add(customer);
        }
    }

    List<Customer> takeCustomersToErase() {
        List<Customer> customers = customersToErase;
        customersToErase = new ArrayList<>();
        customers.forEach(customer -> customer.erasureQueued = false);
        return customers;
    }

    long getDirtyBytes() {
        return dirtyBytes;
    }

    void releaseBytes(long byteCount) {
        dirtyBytes -= byteCount;
    }

    private Customer takeChangedCustomer() {
        Customer customer = changedCustomers.remove();
        customer.changeQueued = false;
        return customer;
    }
}
