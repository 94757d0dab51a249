package io.domicile.core.raft;

import io.domicile.protocol.wire.Membership;
import java.util.List;

/**
 * Computes how long a replica may delay the sync of an entry without delaying its commit, so that more entries share a
 * sync. A commit waits only for the nearest follower: the leader's own sync has a round trip to spare, and a farther
 * follower's acknowledgement arrives after the commit. Each may use half of that slack. No guarantee depends on a delay.
 */
final class SyncDelays {
    static final int MAX_DELAY_MILLIS = 5;

    private SyncDelays() {}

    static int computeLeaderDelayMillis(List<Replicator> replicators) {
        long nearestMillis = Long.MAX_VALUE;
        for (Replicator replicator : replicators) {
            if (replicator.isReachable()) {
                nearestMillis = Math.min(nearestMillis, replicator.getRoundTripMillis());
            }
        }
        return convertSlack(nearestMillis);
    }

    /**
     * Returns 0 unless a nearer voter has taken part in the latest commit. A node that catches up counts as the farthest,
     * so commits keep the path of its absence, and its busy peers exchange few frames with it.
     */
    static int computeFollowerDelayMillis(Replicator follower, List<Replicator> replicators, Membership membership) {
        long followerMillis = getDistanceMillis(follower);
        long nearestMillis = followerMillis;
        for (Replicator replicator : replicators) {
            if (getDistanceMillis(replicator) < nearestMillis
                    && replicator.isCurrent()
                    && Quorums.isVoter(membership, replicator.getReplica().id())) {
                nearestMillis = replicator.getRoundTripMillis();
            }
        }
        return membership.hasIncoming() ? 0 : convertSlack(followerMillis - nearestMillis);
    }

    private static long getDistanceMillis(Replicator replicator) {
        return replicator.isReturning() ? Long.MAX_VALUE : replicator.getRoundTripMillis();
    }

    private static int convertSlack(long slackMillis) {
        return Math.clamp(slackMillis / 2, 0, MAX_DELAY_MILLIS);
    }
}
