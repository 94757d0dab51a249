package io.domicile.client.internal;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the client knows about one (partition, home) group.
 *
 * <p>While no leader is reachable the group is <em>blocked</em>: its calls wait here, and one of them at a time is sent
 * as a trial. So the retry traffic of an outage depends on the number of groups, not on the offered load.
 */
final class Group {
    final int partition;
    final ArrayDeque<Call> blockedCalls = new ArrayDeque<>(0);

    /** The replica that was last known to lead, or null. */
    @Nullable
    Link leader;

    boolean isBlocked;

    /** The group is in the router's queue of blocked groups. */
    boolean isScheduled;

    long nextTrialNanos;

    /** The replicas whose last redirect said that they are isolated. */
    final List<Link> isolatedReplicas = new ArrayList<>(0);

    Group(int partition, @Nullable Link leader) {
        this.partition = partition;
        this.leader = leader;
    }
}
