package io.domicile.core.merge;

import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.replica.Partition;
import io.domicile.core.runtime.WorkClass;
import io.domicile.protocol.wire.CopyRequest;

/** Selects the share of the loop's time that each end of a copy gets. */
final class CopyPriority {
    /** A request for fewer customers fills gaps, repairs damage or ends a merge. */
    private static final int MIN_MERGE_CUSTOMER_COUNT = 64;

    /** A longer stream copies a large customer, which must not slow the others. */
    private static final int MAX_URGENT_CHUNK_COUNT = 32;

    private CopyPriority() {}

    /** {@code peer} is the other end, and {@code chunkCount} the length of the stream so far. */
    static WorkClass selectWorkClass(Partition partition, RemoteReplica peer, CopyRequest request, long chunkCount) {
        WorkClass mergeClass = selectMergeClass(partition, peer);
        boolean isSmall = !isMergeRequest(request) && chunkCount < MAX_URGENT_CHUNK_COUNT;
        return mergeClass == WorkClass.CATCH_UP && isSmall ? WorkClass.REQUEST_BLOCKING : mergeClass;
    }

    static boolean isMergeRequest(CopyRequest request) {
        return RequestedCustomers.countCustomers(request) >= MIN_MERGE_CUSTOMER_COUNT;
    }

    static WorkClass selectMergeClass(Partition partition, RemoteReplica peer) {
        boolean hasQuorum = partition.getGroups().stream()
                .allMatch(group -> partition.getReplicas().hasQuorumWithout(peer, group.getMembership()));
        return hasQuorum ? WorkClass.CATCH_UP : WorkClass.QUORUM_RECOVERY;
    }
}
