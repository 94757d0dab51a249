package io.domicile.core;

import io.domicile.core.peer.Peer;
import io.domicile.core.runtime.LocalShard;
import io.domicile.protocol.wire.RejectionReason;

/** Words a peer's rejection of this node's disk for the operator. */
final class DiskRejections {
    private DiskRejections() {}

    static String describeRejection(LocalShard localShard, Peer peer, RejectionReason reason) {
        String finding = switch (reason) {
            case REJECTION_REASON_RETIRED -> "was retired, so receipts count it as destroyed";
            case REJECTION_REASON_OLD_INCARNATION -> "is from before the last 'region recover'";
            case REJECTION_REASON_CONFLICTING_SEED ->
                "is from 'backup seed', but its own disk is not, or has a later --at time. One 'region recover'"
                        + " cannot combine them";
            case UNRECOGNIZED -> "must not be used";
        };
        return ("node %s reports that disk %016x of node %s %s. Start the node with an empty data directory, and keep"
                        + " this one until 'status' shows that the jurisdiction serves without it. Then destroy or"
                        + " overwrite it, because it may hold erased customers")
                .formatted(
                        localShard.getTopology().getNode(peer.getNodeId()).name(),
                        localShard.getDiskId(),
                        localShard.getNodeName(),
                        finding);
    }
}
