package io.domicile.core.raft;

import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Topology.Replica;
import io.domicile.protocol.wire.Membership;
import org.jspecify.annotations.Nullable;

/**
 * Decides when leadership passes to another voter: to the home replica once it has caught up and warmed up, or to any
 * voter when this replica is unhealthy or being replaced. The leader stops proposing, waits until the transferee has its
 * whole log, and steps down before it sends {@code TimeoutNow}, so its lease has ended before any voter ignores it.
 */
final class LeadershipTransfer {
    private static final long TIMEOUT_MILLIS = 150;

    /** For a transfer that the host starts because of its load, which also delays the last entries. */
    private static final long LOADED_TIMEOUT_MILLIS = 400;

    /** How long a leader that is being replaced waits for a home replica that is warming up. */
    private static final long MAX_SUCCESSOR_WAIT_MILLIS = 15_000;

    /** Outlasts the transferee's campaign. The former leader's idle connections would otherwise let it win again. */
    private static final long REPLACED_CAMPAIGN_DELAY_MILLIS = 1_000;

    /** How long the home replica must be healthy, so that a flapping node does not take its groups back. */
    private static final long FAILBACK_DELAY_MILLIS = 1_000;

    /** The last part of that time, in which it must also be caught up. */
    private static final long MIN_READY_MILLIS = 200;

    private static final long RETRY_MILLIS = 1_000;

    private final GroupIdentity identity;
    private final LocalClock clock;
    private final RaftLog log;
    private final ReplicatorSet replicators;
    private final LocalNode node;
    private final RaftListener listener;
    private @Nullable Replicator transferee;

    /** The end of the running transfer, or else the earliest start of the next. */
    private long deadlineMillis;

    private long successorDeadlineMillis = Long.MAX_VALUE;

    LeadershipTransfer(
            GroupIdentity identity,
            LocalClock clock,
            RaftLog log,
            ReplicatorSet replicators,
            LocalNode node,
            RaftListener listener) {
        this.identity = identity;
        this.clock = clock;
        this.log = log;
        this.replicators = replicators;
        this.node = node;
        this.listener = listener;
    }

    boolean isInProgress() {
        return transferee != null;
    }

    /** Returns whether no transfer is in progress, and none will start while the health of the nodes stays the same. */
    boolean isIdle() {
        return transferee == null
                && replicators.getAll().stream()
                        .noneMatch(other -> other.getReplica().region() == identity.home() && other.isHealthy());
    }

    void tick() {
        long nowMillis = clock.getNowMillis();
        if (nowMillis < deadlineMillis + (transferee == null ? 0 : transferee.getSlowSyncMillis())) {
            return;
        }
        if (transferee != null) {
            cancelTransfer();
            return;
        }
        transferee = selectTransferee();
        if (transferee != null) {
            deadlineMillis = nowMillis + TIMEOUT_MILLIS;
        }
    }

    /** Does nothing unless a transfer is in progress. */
    void cancelTransfer() {
        if (transferee != null) {
            transferee = null;
            deadlineMillis = clock.getNowMillis() + RETRY_MILLIS;
            listener.countEvent(RaftEvent.TRANSFER_CANCELLED);
            listener.notifyLeadershipChange();
        }
    }

    /** Returns whether the host may start a transfer: the membership is not changing, and the last attempt is not recent. */
    boolean mayStartTransfer(Replicator target) {
        Membership membership = log.getLastMembership();
        return transferee == null
                && clock.getNowMillis() >= deadlineMillis
                && !membership.hasIncoming()
                && Quorums.isVoter(membership, target.getReplica().id());
    }

    void startTransfer(Replicator target) {
        transferee = target;
        deadlineMillis = clock.getNowMillis() + LOADED_TIMEOUT_MILLIS;
    }

    @Nullable
    Replica getTransferee() {
        return transferee == null ? null : transferee.getReplica();
    }

    /** Returns the transferee if it has the whole log and all of that is committed, or else null. */
    @Nullable
    Replicator findReadyTransferee() {
        long lastIndex = log.getLastIndex();
        return transferee != null && transferee.getQuorumIndex() == lastIndex && log.getCommitIndex() == lastIndex
                ? transferee
                : null;
    }

    /** Returns how long this replica leaves the election to others after it has stepped down for a transfer. */
    long getCampaignDelayMillis() {
        return isStaying() ? TIMEOUT_MILLIS : REPLACED_CAMPAIGN_DELAY_MILLIS;
    }

    private boolean isStaying() {
        return Quorums.isVoter(Quorums.complete(log.getLastMembership()), identity.getReplicaId());
    }

    private @Nullable Replicator selectTransferee() {
        Membership target = Quorums.complete(log.getLastMembership());
        boolean staying = isStaying();
        if (!staying) {
            successorDeadlineMillis =
                    Math.min(successorDeadlineMillis, clock.getNowMillis() + MAX_SUCCESSOR_WAIT_MILLIS);
        }
        boolean urgent = !staying || !node.isHealthy();
        if (!urgent && log.isReconciling()) {
            // A new leader would start the reconciliation again.
            return null;
        }
        Replicator selected = null;
        for (Replicator replicator : replicators.getAll()) {
            int region = replicator.getReplica().region();
            if (target.getVoters(region).getReplicaId()
                    != replicator.getReplica().id()) {
                continue;
            }
            if (region == identity.home()
                    && !replicator.isWarmingUp()
                    && replicator.isReadyFor(urgent ? 0 : MIN_READY_MILLIS)
                    && (urgent || replicator.isHealthyFor(FAILBACK_DELAY_MILLIS))) {
                return replicator;
            }
            // A third region would lead only briefly, and its links would have to carry the group's writes.
            if (region == identity.home()
                    && !staying
                    && node.isHealthy()
                    && replicator.isHealthy()
                    && clock.getNowMillis() < successorDeadlineMillis) {
                return null;
            }
            if (urgent && (selected == null || selected.isWarmingUp()) && replicator.isReadyFor(0)) {
                selected = replicator;
            }
        }
        return selected;
    }
}
