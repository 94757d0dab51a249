package io.domicile.core.raft;

import io.domicile.core.runtime.Counter;
import io.domicile.protocol.wire.Handover;
import io.domicile.protocol.wire.Membership;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Hands leadership to the home replica once it has caught up and warmed up, or to any voter when this replica is unhealthy or being
 * replaced. The leader stops proposing, waits until the successor has its whole log, and steps down before it tells it.
 */
final class Succession {
    /** How long the home replica must be ready, so that a flapping node does not take its groups back. */
    private static final long FAILBACK_DELAY_MILLIS = 1_000;

    private static final long TIMEOUT_MILLIS = 150;
    private static final long RETRY_MILLIS = 1_000;

    private final RaftGroup group;
    private final List<Replicator> replicators;
    private @Nullable Replicator successor;

    /** The end of the running handover, or else the earliest start of the next. */
    private long deadlineMillis;

    Succession(RaftGroup group, List<Replicator> replicators) {
        this.group = group;
        this.replicators = replicators;
    }

    boolean isInProgress() {
        return successor != null;
    }

    void tick() {
        long nowMillis = group.context.getNowMillis();
        if (nowMillis < deadlineMillis) {
            return;
        }
        if (successor != null) {
            successor = null;
            deadlineMillis = nowMillis + RETRY_MILLIS;
            group.context.count(Counter.HANDOVERS_CANCELLED);
            group.stateMachine.notifyLeadershipChange(group);
            return;
        }
        successor = selectSuccessor();
        if (successor != null) {
            deadlineMillis = nowMillis + TIMEOUT_MILLIS;
        }
    }

    void flush() {
        long lastIndex = group.log.getLastIndex();
        if (successor != null && successor.getQuorumIndex() == lastIndex && group.getCommitIndex() == lastIndex) {
            group.stepDown();
            group.election.postpone(TIMEOUT_MILLIS);
            Handover.Builder handover = Handover.newBuilder().setTerm(group.state.getTerm());
            successor.getReplica().send(group.createMessage().setHandover(handover));
        }
    }

    private @Nullable Replicator selectSuccessor() {
        Membership target = Quorums.complete(group.state.getMembership());
        boolean staying = target.getVoters(group.context.getRegion()).getReplicaId() == group.getReplicaId();
        boolean urgent = !staying || !group.context.isHealthy();
        if (!urgent && group.isReconciling()) {
            // A successor would start the reconciliation again.
            return null;
        }
        Replicator selected = null;
        for (Replicator replicator : replicators) {
            int region = replicator.getReplica().region();
            if (target.getVoters(region).getReplicaId()
                    != replicator.getReplica().id()) {
                continue;
            }
            if (region == group.getHome()
                    && !replicator.isWarmingUp()
                    && replicator.isReadyFor(urgent ? 0 : FAILBACK_DELAY_MILLIS)) {
                return replicator;
            }
            if (urgent && (selected == null || selected.isWarmingUp()) && replicator.isReadyFor(0)) {
                selected = replicator;
            }
        }
        return selected;
    }
}
