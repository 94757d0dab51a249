package io.domicile.core.raft;

import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Topology.Replica;
import org.jspecify.annotations.Nullable;

/**
 * The leader that this replica follows, and the promise on which that leader's {@link Lease} rests: until its support
 * lapses, this replica neither votes nor campaigns, except in a leadership transfer.
 */
final class LeaderSupport {
    /** A pre-vote binds nobody, so its round trip may overlap this much of the support time. */
    private static final long PRE_VOTE_OVERLAP_MILLIS = 40;

    private final LocalClock clock;
    private final long supportMillis;
    private @Nullable Replica leader;

    /** Starts long ago, because a replica that has just started knows of no election worth waiting for. */
    private long leaderlessSinceMillis = Integer.MIN_VALUE;

    private long supportUntilMillis;
    private long inheritedUntilMillis;

    LeaderSupport(LocalClock clock, long supportMillis) {
        this.clock = clock;
        this.supportMillis = supportMillis;
    }

    @Nullable
    Replica getLeader() {
        return leader;
    }

    long getLeaderlessMillis() {
        return leader == null ? clock.getNowMillis() - leaderlessSinceMillis : 0;
    }

    boolean isActive() {
        return clock.getNowMillis() < supportUntilMillis;
    }

    /** Returns whether support has lapsed, or will within the time of a pre-vote. */
    boolean isEnding() {
        return clock.getNowMillis() >= supportUntilMillis - PRE_VOTE_OVERLAP_MILLIS;
    }

    /** Promises {@code newLeader} the whole support time from now on. */
    void supportLeader(Replica newLeader) {
        leader = newLeader;
        supportUntilMillis = clock.getNowMillis() + supportMillis;
    }

    /** Promises the present leader the whole support time from {@code startMillis} on. */
    void extendSupport(long startMillis) {
        supportUntilMillis = Math.max(supportUntilMillis, startMillis + supportMillis);
    }

    /** Keeps whatever promise an earlier process may have given. No withdrawal ends this one early. */
    void supportUnknownLeader() {
        inheritedUntilMillis = clock.getNowMillis() + supportMillis;
        supportUntilMillis = inheritedUntilMillis;
    }

    /** Ends the promise early, which is safe only once the leader has given up its lease. */
    void endSupport() {
        supportUntilMillis = inheritedUntilMillis;
    }

    /** Leaves the promise in force. */
    void forgetLeader() {
        if (leader != null) {
            leader = null;
            restartLeaderlessTime();
        }
    }

    void restartLeaderlessTime() {
        leaderlessSinceMillis = clock.getNowMillis();
    }
}
