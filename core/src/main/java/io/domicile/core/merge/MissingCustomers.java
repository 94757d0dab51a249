package io.domicile.core.merge;

import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.replica.Partition;
import io.domicile.core.state.Customers;
import io.domicile.protocol.Digest;
import io.domicile.storage.RecordStore.IndexEntry;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Requests the copies of one merge, and tracks each until this replica has the listed sequence number. */
final class MissingCustomers {
    /** Once this fraction of the limit had to be requested again at one time, all copies come from the listing peer. */
    private static final int FAILED_COPY_DIVISOR = 16;

    /** By default, the stream of a full request for small customers outlasts a round trip. */
    private static final int CHUNK_BYTES_PER_REQUESTED_CUSTOMER = 64;

    private static final int MIN_REQUEST_SIZE = 256;

    private final Customers customers;
    private final Partition partition;
    private final CopyWindow window;
    private final RemoteReplica peer;
    private final Predicate<Digest> isStalled;
    private final LongList prefetchedDigestHighs = new LongArrayList();
    private final int maxCount;
    private final int requestSize;

    /** The requests whose results are yet to be checked, oldest first. */
    private final List<BulkRequest> requests = new ArrayList<>();

    private final @Nullable BulkRequest[] lastRequestsBySlot = new BulkRequest[CopyWindow.SLOT_COUNT];

    /** A request that has ended, and whose customers before {@link #checkedCount} were checked. */
    private @Nullable BulkRequest checkedRequest;

    private int checkedCount;

    /** The customers of all {@link #requests}. */
    private int requestedCount;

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
        requestSize = Math.max(MIN_REQUEST_SIZE, context.settings().chunkBytes() / CHUNK_BYTES_PER_REQUESTED_CUSTOMER);
        // Each slot has its next request ready when a stream ends.
        maxCount = 2 * CopyWindow.SLOT_COUNT * requestSize;
        this.partition = partition;
        this.window = window;
        this.peer = peer;
        this.isStalled = isStalled;
    }

    boolean isEmpty() {
        return requests.isEmpty() && failed.isEmpty();
    }

    boolean isFull() {
        return requestedCount + failed.size() >= maxCount;
    }

    boolean isBlockedByDamage() {
        return !failed.isEmpty() && isStalled.test(failed.element().digest());
    }

    /** Requests a copy, unless this replica has reached {@code listed}. */
    void addCustomer(IndexEntry listed) {
        if (isMissing(listed)) {
            getOpenRequest(CopyWindow.selectSlot(listed.digest())).addCustomer(listed, customers);
            requestedCount++;
        }
    }

    /** Visits up to {@code limit} customers whose first request has ended. Returns false if there was none. */
    boolean removeAnsweredCustomers(int limit) {
        for (int index = 0; checkedRequest == null && index < requests.size(); index++) {
            checkedRequest = requests.get(index).hasEnded() ? requests.get(index) : null;
        }
        BulkRequest request = checkedRequest;
        if (request == null) {
            return false;
        }
        int endIndex = Math.min(checkedCount + limit, request.getCustomerCount());
        // A retry would request only a few dozen customers per round trip, while a quorum may be waiting.
        boolean hasLostSource = !request.getPeer().isReachable() && peer.isReachable();
        for (; checkedCount < endIndex; checkedCount++) {
            if (request.isCopied(checkedCount)) {
                continue;
            }
            if (hasLostSource) {
                addCustomer(request.getListedEntry(checkedCount));
            } else if (isMissing(request.getListedEntry(checkedCount))) {
                failed.add(request.getListedEntry(checkedCount));
            }
        }
        usesOtherReplica &= failed.size() <= maxCount / FAILED_COPY_DIVISOR;
        if (endIndex == request.getCustomerCount()) {
            requests.remove(request);
            requestedCount -= endIndex;
            checkedRequest = null;
            checkedCount = 0;
        }
        return true;
    }

    /** Loads the headers of the entries from {@code fromIndex} to {@code toIndex} into the CPU cache. */
    void prefetchCustomers(IntFunction<IndexEntry> entries, int fromIndex, int toIndex) {
        prefetchedDigestHighs.clear();
        for (int index = fromIndex; index < toIndex; index++) {
            prefetchedDigestHighs.add(entries.apply(index).digest().high());
        }
        customers.getStore().prefetchHeaders(prefetchedDigestHighs);
    }

    /** Drops the requests that were not sent. */
    void cancelRequests() {
        requests.forEach(BulkRequest::endRequest);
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
                    window.request(
                            next.digest(), new CopyQueue.PendingCopy(peer, next.sequence(), /* isAwaited= */ false));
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

    private BulkRequest getOpenRequest(int slot) {
        BulkRequest request = lastRequestsBySlot[slot];
        if (request == null || !request.acceptsCustomers() || request.getCustomerCount() == requestSize) {
            request = new BulkRequest(selectSource(slot));
            lastRequestsBySlot[slot] = request;
            requests.add(request);
            window.addBulkRequest(slot, request);
        }
        return request;
    }

    /** Half of the slots copy from another replica, which nearly always has the listed state too. */
    private RemoteReplica selectSource(int slot) {
        if (usesOtherReplica && slot % 2 == 1) {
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
