package io.domicile.core.merge;

import io.domicile.core.partition.Customers;
import io.domicile.core.partition.Partition;
import io.domicile.core.peer.RemoteReplica;
import io.domicile.protocol.Digest;
import io.domicile.storage.RecordStore.IndexEntry;
import java.util.ArrayDeque;
import java.util.function.Predicate;

/** Requests the copies of one merge, and tracks each until this replica has the listed sequence number. */
final class MissingCustomers {
    /** Once this fraction of the limit had to be requested again at one time, all copies come from the listing peer. */
    private static final int FAILED_COPY_DIVISOR = 16;

    private final Customers customers;
    private final Partition partition;
    private final CopyWindow window;
    private final RemoteReplica peer;
    private final Predicate<Digest> isStalled;
    private final int maxCount;

    /** The customers that were requested once. */
    private final ArrayDeque<IndexEntry> requested = new ArrayDeque<>();

    /** The customers whose first request has not delivered them. */
    private final ArrayDeque<IndexEntry> failed = new ArrayDeque<>();

    /** The leading elements of {@link #failed} that are to be requested again. */
    private int dueRetryCount;

    private boolean usesOtherReplica = true;

    /** {@code isStalled} selects the customers that only damaged replicas have offered. */
    MissingCustomers(
            MergeContext context,
            Partition partition,
            CopyWindow window,
            RemoteReplica peer,
            Predicate<Digest> isStalled) {
        customers = context.customers();
        // Each slot has its next request ready when a stream ends.
        maxCount = 2 * CopyWindow.SLOT_COUNT * CopyReceiver.computeRequestSize(context.settings());
        this.partition = partition;
        this.window = window;
        this.peer = peer;
        this.isStalled = isStalled;
    }

    boolean isEmpty() {
        return requested.isEmpty() && failed.isEmpty();
    }

    boolean isFull() {
        return requested.size() + failed.size() >= maxCount;
    }

    boolean isBlockedByDamage() {
        return !failed.isEmpty() && isStalled.test(failed.element().digest());
    }

    /** Requests a copy, unless this replica has reached {@code listed}. */
    void addCustomer(IndexEntry listed) {
        if (isMissing(listed)) {
            window.request(listed.digest(), listed.sequence(), selectSource(listed.digest()));
            requested.add(listed);
        }
    }

    /** Visits up to {@code limit} customers whose first request has ended. Returns false if there was none. */
    boolean removeAnsweredCustomers(int limit) {
        for (int count = 0; count < limit; count++) {
            IndexEntry next = requested.peek();
            if (next == null) {
                return count > 0;
            }
            if (isMissing(next)) {
                if (window.isQueued(next.digest()) && !isStalled.test(next.digest())) {
                    return count > 0;
                }
                failed.add(next);
                usesOtherReplica &= failed.size() <= maxCount / FAILED_COPY_DIVISOR;
            }
            requested.remove();
        }
        return true;
    }

    /** Makes the failed customers due, unless the last round is still in progress. */
    void scheduleRetries() {
        IndexEntry next = failed.peek();
        if (dueRetryCount == 0 && next != null && !(isMissing(next) && window.isQueued(next.digest()))) {
            dueRetryCount = failed.size();
        }
    }

    /** Visits up to {@code limit} due customers, and requests the missing ones if it {@code mayRequest}. Returns false if there was none. */
    boolean retryCustomers(int limit, boolean mayRequest) {
        boolean hasDueCustomers = dueRetryCount > 0;
        for (int count = 0; count < limit && dueRetryCount > 0; count++, dueRetryCount--) {
            IndexEntry next = failed.remove();
            if (isMissing(next)) {
                failed.add(next);
                if (mayRequest) {
                    window.request(next.digest(), next.sequence(), peer);
                }
            }
        }
        return hasDueCustomers;
    }

    /** Leaves markers for the next stalled customers, whose older records stay as they are. */
    void skipStalledCustomers() {
        while (isBlockedByDamage()) {
            IndexEntry skipped = failed.remove();
            dueRetryCount = Math.max(0, dueRetryCount - 1);
            partition.getDetachedChanges().addMarker(skipped.digest(), skipped.sequence());
        }
    }

    /** Half of the slots copy from another replica, which nearly always has the listed state too. */
    private RemoteReplica selectSource(Digest digest) {
        if (usesOtherReplica && CopyWindow.selectSlot(digest) % 2 == 1) {
            for (RemoteReplica other : partition.getReplicas().getListedOthers()) {
                if (other.id() != peer.id() && other.peer().isHealthy()) {
                    return other;
                }
            }
        }
        return peer;
    }

    private boolean isMissing(IndexEntry listed) {
        return customers.getSequence(listed.digest()) < listed.sequence();
    }
}
