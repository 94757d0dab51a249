package io.domicile.client.internal;

import java.util.ArrayDeque;

/**
 * What the client knows about one (partition, home) group.
 *
 * <p>While no leader is reachable the group is <em>blocked</em>: its calls wait here, and one of them at a time is sent
 * as a trial. So the retry traffic of an outage depends on the number of groups, not on the offered load.
 */
final class Group {
    final int partition;
    final ArrayDeque<Call> blockedCalls = new ArrayDeque<>(0);
    int leaderRegion;
    boolean isBlocked;

    /** The group is in the router's queue of blocked groups. */
    boolean isScheduled;

    long nextTrialNanos;

    /** A bit per region whose last redirect said that its replica is isolated. */
    int isolatedRegions;

    Group(int partition, int home) {
        this.partition = partition;
        this.leaderRegion = home;
    }
}
