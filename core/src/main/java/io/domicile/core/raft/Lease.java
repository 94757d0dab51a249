package io.domicile.core.raft;

import io.domicile.core.time.LocalClock;
import io.domicile.protocol.wire.HeartbeatReply;

/**
 * The time during which no other replica can be elected. It counts from when the leader sent a heartbeat, which precedes
 * the start of each {@link LeaderSupport} that the heartbeat renewed, so it ends before any of them.
 */
final class Lease {
    /** The share of the support time that a lease lasts. The rest covers clock drift. */
    private static final double LEASE_FRACTION = 0.9;

    private final LocalClock clock;
    private final long supportMillis;
    private long lastSupportMillis;
    private long leaseUntilMillis;
    private long leaseUntilWallMillis;
    private long confirmedRound;
    private long confirmedSendMillis = Long.MIN_VALUE;

    Lease(LocalClock clock, long supportMillis) {
        this.clock = clock;
        this.supportMillis = supportMillis;
        lastSupportMillis = clock.getNowMillis();
    }

    /** The wall clock reveals a suspended machine, whose monotonic clock has stopped. */
    boolean isValid() {
        return clock.getNowMillis() < leaseUntilMillis && clock.getWallMillis() < leaseUntilWallMillis;
    }

    /** Returns whether no quorum has renewed the lease for a whole support time. */
    boolean isQuorumLost() {
        return clock.getNowMillis() - lastSupportMillis > supportMillis;
    }

    boolean isConfirmedAfter(long millis) {
        return confirmedSendMillis > millis;
    }

    long getConfirmedRound() {
        return confirmedRound;
    }

    /** Extends the lease from {@code oldestSupport}, the reply with the lowest round among those of a quorum. */
    void renewFrom(HeartbeatReply oldestSupport, long arrivalMillis) {
        long leaseMillis = (long) (supportMillis * LEASE_FRACTION);
        confirmedRound = oldestSupport.getRound();
        confirmedSendMillis = oldestSupport.getSentAtMillis();
        leaseUntilMillis = oldestSupport.getSentAtMillis() + leaseMillis;
        leaseUntilWallMillis = oldestSupport.getSentAtWallMillis() + leaseMillis;
        lastSupportMillis = arrivalMillis;
    }
}
