package io.domicile.storage.segment;

import io.domicile.protocol.wire.StoredRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** Tracks, on the shard's thread, what awaits the next checkpoint and the next purge. */
final class ChangeBuffer {
    /** The header and the objects of one customer's pending changes. */
    static final int CHANGES_OVERHEAD_BYTES = 256;

    /** The customers that have pending changes, in the order of their first change. */
    private final Queue<Customer> changedCustomers = new ArrayDeque<>();

    private List<Customer> customersToErase = new ArrayList<>();
    private long dirtyBytes;

    /** Sets the customer's pending changes. The caller abandons those that it replaces. */
    void setPending(Changes changes) {
        if (changes.customer.pending == null) {
            changedCustomers.add(changes.customer);
            dirtyBytes += CHANGES_OVERHEAD_BYTES;
        }
        changes.customer.pending = changes;
    }

    void addMutations(Changes changes, List<StoredRecord> mutations) {
        dirtyBytes += changes.memtable.applyMutations(mutations);
    }

    int getChangedCustomerCount() {
        return changedCustomers.size();
    }

    Customer takeChangedCustomer() {
        return changedCustomers.remove();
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
}
