package io.domicile.core.merge;

import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.state.Customers;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.CopyRequest;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The copies that wait for one {@link CopyReceiver}. Requests for single customers alternate with those of a merge,
 * and start with the customers for which a request waits. */
final class CopyQueue {
    /** Whoever finds the queue full asks again. */
    private static final int MAX_SINGLE_COUNT = 2_048;

    private static final int MAX_SINGLES_PER_REQUEST = 48;

    record Attempt(RemoteReplica peer, CopyRequest.Builder request) {}

    /** {@code isAwaited} is set if a request waits for the customer. */
    record PendingCopy(RemoteReplica peer, long minSequence, boolean isAwaited) {}

    private final Customers customers;
    private final Repair repair;
    private final LinkedHashMap<Digest, PendingCopy> singleCopies = new LinkedHashMap<>();
    private final ArrayDeque<BulkRequest> bulkRequests = new ArrayDeque<>();

    /** The last attempt is that of the first of {@link #bulkRequests}. */
    private boolean isBulkAttempt;

    CopyQueue(Customers customers, Repair repair) {
        this.customers = customers;
        this.repair = repair;
    }

    boolean containsSingleCopy(Digest digest) {
        return singleCopies.containsKey(digest);
    }

    void addSingleCopy(Digest digest, PendingCopy copy) {
        if (copy.isAwaited()) {
            singleCopies.putFirst(digest, copy);
            if (singleCopies.size() > MAX_SINGLE_COUNT) {
                singleCopies.pollLastEntry();
            }
        } else if (singleCopies.size() < MAX_SINGLE_COUNT) {
            singleCopies.putIfAbsent(digest, copy);
        }
    }

    /** Returns the peer of the first copy if a request waits for it. */
    @Nullable
    RemoteReplica findAwaitedPeer() {
        Map.Entry<Digest, PendingCopy> first = singleCopies.firstEntry();
        return first != null && first.getValue().isAwaited() ? first.getValue().peer() : null;
    }

    void addBulkRequest(BulkRequest request) {
        bulkRequests.add(request);
    }

    /** Returns null if nothing waits. Otherwise {@link #endAttempt} precedes the next call. */
    @Nullable
    Attempt startAttempt() {
        bulkRequests.removeIf(request -> {
            if (!request.getPeer().isReachable()) {
                request.endRequest();
            }
            return request.hasEnded();
        });
        BulkRequest bulk = bulkRequests.peek();
        Attempt singles = bulk == null || isBulkAttempt ? collectSingleCopies() : null;
        isBulkAttempt = singles == null && bulk != null;
        return singles == null && bulk != null ? new Attempt(bulk.getPeer(), bulk.startAttempt()) : singles;
    }

    /** Notes that the attempt has completed or given up a customer. */
    void removeCustomer(Digest digest) {
        if (!isBulkAttempt) {
            singleCopies.remove(digest);
        }
    }

    /** See {@link BulkRequest#recordCopy}. */
    void recordCopy(int attemptIndex, long sequence) {
        if (isBulkAttempt) {
            bulkRequests.element().recordCopy(attemptIndex, sequence);
        }
    }

    /** Unless {@code repeatsRemainder}, it gives up the customers of {@code request} from {@code answeredCount} on. */
    void endAttempt(CopyRequest request, int answeredCount, boolean repeatsRemainder) {
        int customerCount = RequestedCustomers.countCustomers(request);
        if (!isBulkAttempt) {
            for (int index = answeredCount; index < customerCount && !repeatsRemainder; index++) {
                singleCopies.remove(RequestedCustomers.getDigest(request, index));
            }
        } else if (repeatsRemainder && answeredCount < customerCount) {
            bulkRequests.element().skipCustomers(answeredCount);
        } else {
            bulkRequests.remove().endRequest();
        }
    }

    private @Nullable Attempt collectSingleCopies() {
        Attempt attempt = null;
        Iterator<Map.Entry<Digest, PendingCopy>> iterator =
                singleCopies.entrySet().iterator();
        for (int count = 0; iterator.hasNext() && count < MAX_SINGLES_PER_REQUEST; count++) {
            Map.Entry<Digest, PendingCopy> entry = iterator.next();
            Digest digest = entry.getKey();
            PendingCopy pending = entry.getValue();
            if ((customers.getUselessSequence(digest) >= pending.minSequence() && !customers.isDamaged(digest))
                    || !pending.peer().isReachable()) {
                iterator.remove();
            } else if (attempt == null || attempt.peer().equals(pending.peer())) {
                attempt = attempt != null
                        ? attempt
                        : new Attempt(pending.peer(), CopyRequest.newBuilder().setAwaited(pending.isAwaited()));
                CopyRequest.Builder request = attempt.request();
                RequestedCustomers.addCustomer(request, digest, customers);
                request.setCheckExhaustion(request.getCheckExhaustion() || repair.isAdoptionPending(digest));
            }
        }
        return attempt;
    }
}
