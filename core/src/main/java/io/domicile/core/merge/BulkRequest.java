package io.domicile.core.merge;

import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.state.Customers;
import io.domicile.protocol.wire.CopyRequest;
import io.domicile.storage.RecordStore.IndexEntry;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;

/** The customers that a merge requests together from one peer, in arrays. It grows until its {@link CopyReceiver} sends it. */
final class BulkRequest {
    private final RemoteReplica peer;
    private final CopyRequest.Builder request = CopyRequest.newBuilder();
    private final LongArrayList listedSequences = new LongArrayList();
    private final BitSet copiedCustomers = new BitSet();
    private int answeredCount;
    private boolean isSent;
    private boolean hasEnded;

    BulkRequest(RemoteReplica peer) {
        this.peer = peer;
    }

    RemoteReplica getPeer() {
        return peer;
    }

    int getCustomerCount() {
        return listedSequences.size();
    }

    IndexEntry getListedEntry(int index) {
        return new IndexEntry(RequestedCustomers.getDigest(request, index), listedSequences.getLong(index));
    }

    boolean acceptsCustomers() {
        return !isSent && !hasEnded;
    }

    void addCustomer(IndexEntry listed, Customers customers) {
        RequestedCustomers.addCustomer(request, listed.digest(), customers);
        listedSequences.add(listed.sequence());
    }

    /** Returns a request for the unanswered customers. Their states may be outdated, which can only get unnecessary records. */
    CopyRequest.Builder startAttempt() {
        isSent = true;
        return answeredCount == 0 ? request : RequestedCustomers.copyRemainder(request, answeredCount);
    }

    /** Notes that the last attempt was interrupted after {@code customerCount} answers. */
    void skipCustomers(int customerCount) {
        answeredCount += customerCount;
    }

    /** Notes that this replica has at least {@code sequence} of the customer at {@code attemptIndex} of the last attempt. */
    void recordCopy(int attemptIndex, long sequence) {
        int index = answeredCount + attemptIndex;
        copiedCustomers.set(index, sequence >= listedSequences.getLong(index));
    }

    /** Returns whether a copy has delivered the listed sequence number. */
    boolean isCopied(int index) {
        return copiedCustomers.get(index);
    }

    boolean hasEnded() {
        return hasEnded;
    }

    /** Prevents further attempts. */
    void endRequest() {
        hasEnded = true;
    }
}
