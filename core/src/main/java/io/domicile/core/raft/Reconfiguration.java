package io.domicile.core.raft;

import io.domicile.protocol.Topology.Replica;
import io.domicile.protocol.wire.Membership;
import io.domicile.protocol.wire.Voter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Replaces one region's voter by the newest replica that the directory lists there. That replica first catches up as a
 * learner. Joint consensus follows, so the group survives the loss of any one region at every step.
 */
final class Reconfiguration {
    private static final long READY_MILLIS = 300;

    private Reconfiguration() {}

    /** Returns the membership that should follow {@code current}, which is committed, or null. */
    static @Nullable Membership selectNext(
            Membership current, int leaderId, Members members, List<Replicator> replicators) {
        if (current.hasIncoming()) {
            // A leader that is being replaced transfers its leadership instead, and the transferee takes the last step.
            Membership completed = Quorums.complete(current);
            return Quorums.isVoter(completed, leaderId) ? completed : null;
        }
        for (Replicator replicator : replicators) {
            Replica learner = replicator.getReplica();
            if (members.isSuccessor(learner, current.getVoters(learner.region()))
                    && replicator.isReadyFor(READY_MILLIS)) {
                return current.toBuilder()
                        .setVersion(current.getVersion() + 1)
                        .setIncoming(Voter.newBuilder()
                                .setReplicaId(learner.id())
                                .setNodeId(learner.nodeId())
                                .setRegion(learner.region()))
                        .build();
            }
        }
        return null;
    }
}
