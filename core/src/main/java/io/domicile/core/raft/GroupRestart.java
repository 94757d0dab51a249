package io.domicile.core.raft;

import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.Membership;
import java.util.List;

/**
 * An operator's order to restart a group that has no trusted quorum. Every participant has the same order, and has
 * distrusted its state before it acts on it, so no earlier membership can elect a leader.
 *
 * @param membership replaces the membership of the elected log; its version exceeds all earlier ones
 * @param participants every replica that exists, whether it is a voter, a learner or has left
 * @param holders the disks that may receive data before the group has a quorum to commit them
 */
public record GroupRestart(Membership membership, List<Topology.Replica> participants, List<Holder> holders) {
    /** Returns whether a log whose membership is {@code current} lacks the end of this restart's reconciliation. */
    boolean isUnfinished(Membership current) {
        return current.getVersion() < membership.getVersion()
                || (current.getVersion() == membership.getVersion() && current.getReconciling());
    }
}
