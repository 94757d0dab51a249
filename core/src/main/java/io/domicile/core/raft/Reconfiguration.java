package io.domicile.core.raft;

import io.domicile.core.peer.RemoteReplica;
import io.domicile.protocol.wire.Membership;
import io.domicile.protocol.wire.Voter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Replaces one region's voter by the newest replica that the topology lists there. That replica first catches up as a
 * learner. Joint consensus follows, so the group survives the loss of any one region at every step.
 */
final class Reconfiguration {
    private static final long READY_MILLIS = 300;

    private Reconfiguration() {}

    /** Returns the membership that should follow the group's committed one, or null. */
    static @Nullable Membership selectNext(RaftGroup group, List<Replicator> replicators) {
        Membership current = group.state.getMembership();
        if (current.hasIncoming()) {
            // A leader that is being replaced hands over instead, and leaves the last step to its successor.
            Membership completed = Quorums.complete(current);
            return Quorums.isVoter(completed, group.getReplicaId()) ? completed : null;
        }
        for (Replicator replicator : replicators) {
            RemoteReplica learner = replicator.getReplica();
            if (learner.id() > current.getVoters(learner.region()).getReplicaId()
                    && isNewestInRegion(group, learner)
                    && replicator.isReadyFor(READY_MILLIS)) {
                return current.toBuilder()
                        .setVersion(current.getVersion() + 1)
                        .setIncoming(Voter.newBuilder()
                                .setReplicaId(learner.id())
                                .setNodeId(learner.peer().getNodeId())
                                .setRegion(learner.region()))
                        .build();
            }
        }
        return null;
    }

    private static boolean isNewestInRegion(RaftGroup group, RemoteReplica learner) {
        return group.replicas.getListed().stream()
                .noneMatch(replica -> replica.region() == learner.region() && replica.id() > learner.id());
    }
}
