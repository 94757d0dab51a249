package io.domicile.core.lease;

import io.domicile.core.raft.RaftGroup;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Topology;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Decides when this shard takes its region's groups back. No group returns while a catch-up would delay its requests.
 *
 * <p>A new process under load takes them one at a time, because a request costs several times more until its code is
 * compiled and its records are cached. It pauses while it is busier than a node that leads one of its groups.
 */
final class FailbackRamp {
    /** The time for all groups, without pauses and handovers. */
    private static final long DURATION_MILLIS = 6_000;

    private static final long BUSY_DURATION_MILLIS = 14_000;

    /** The home region is the best leader for its clients, so a shard that stays busy gets its groups all the same. */
    private static final long MAX_PAUSE_MILLIS = 60_000;

    /** A longer catch-up no longer delays the groups that have finished theirs. */
    private static final long MAX_CATCH_UP_MILLIS = 90_000;

    /** How long each step may wait until its group's records are cached. */
    private static final long MAX_PREFILL_MILLIS = 5_000;

    /** A handover that takes longer does not delay the next. */
    private static final long MAX_HANDOVER_MILLIS = 2_000;

    /** How long a returned group stays away, and how long after the last step one can be returned. */
    private static final long REWIND_MILLIS = 4_000;

    /** A new group can saturate the shard for this long, until its records are cached. */
    private static final long MIN_LEADING_MILLIS = 1_500;

    /** Leaves room for the cache misses of the next group. */
    private static final int MIN_PAUSE_UTILIZATION_PERCENT = 70;

    /** Longer than the interval of heartbeats. */
    private static final long MAX_CALL_INTERVAL_MILLIS = 500;

    private static final long NOT_WAITING = Long.MAX_VALUE;

    private final LocalShard localShard;
    private final LocalClock clock;
    private final RequestLoad load;
    private final Set<RaftGroup> grantedGroups = new HashSet<>();
    private final BitSet behindPartitions = new BitSet();
    private boolean postponesAllPartitions;
    private boolean isHostWarmingUp;
    private boolean isFinished;
    private int prefillPartition;
    private long catchUpStartMillis = NOT_WAITING;
    private long lastGrantMillis;
    private long nextGrantMillis;
    private long pausedMillis;
    private long lastCallMillis;

    FailbackRamp(LocalShard localShard, LocalClock clock, RequestLoad load) {
        this.localShard = localShard;
        this.clock = clock;
        this.load = load;
    }

    void setHostWarmingUp(boolean warmingUp) {
        isHostWarmingUp = warmingUp;
    }

    /** Returns whether this process has been warm, and has led all groups of its region. */
    boolean isFinished() {
        return isFinished;
    }

    boolean needsCachePrefill() {
        return prefillPartition != Integer.MAX_VALUE && !grantedGroups.isEmpty() && load.isBusy();
    }

    void setPrefillPartition(int partition) {
        prefillPartition = partition;
    }

    /** Notes the start and the end of a catch-up, and the end of the ramp. A group that is behind or must return is active. */
    void observeGroups(HostedGroups groups) {
        long nowMillis = clock.getNowMillis();
        boolean isBehind = groups.getActiveGroups().stream().anyMatch(FailbackRamp::isBehind);
        catchUpStartMillis = isBehind ? Math.min(catchUpStartMillis, nowMillis) : NOT_WAITING;
        if (!isFinished && !isHostWarmingUp && nowMillis - lastGrantMillis >= REWIND_MILLIS) {
            isFinished = !groups.getGroups().isEmpty()
                    && listHomeGroups(groups.getActiveGroups()).stream().allMatch(group -> group.getLeader() != null);
            grantedGroups.removeIf(
                    group -> isFinished || !group.equals(groups.findGroup(group.getPartition(), group.getHome())));
        }
    }

    /**
     * Finds the groups that a catch-up postpones. A re-homed customer needs all logs of its partition. The catch-up of other
     * partitions matters only if their leaders are not busy: they then send at full speed, which saturates this shard's
     * thread and log.
     */
    void observeCatchUp(List<RaftGroup> activeGroups) {
        behindPartitions.clear();
        postponesAllPartitions = false;
        if (catchUpStartMillis == NOT_WAITING || clock.getNowMillis() - catchUpStartMillis >= MAX_CATCH_UP_MILLIS) {
            return;
        }
        for (RaftGroup group : activeGroups) {
            if (isBehind(group) && (group.getRemoteLeader() != null || load.isLoaded())) {
                behindPartitions.set(group.getPartition());
                postponesAllPartitions |= group.isVoter() && !load.isBusy();
            }
        }
    }

    /** Returns whether {@link #isPostponed} may hold for a group whose whole partition has caught up. */
    boolean mayPostponeAnyGroup() {
        return postponesAllPartitions || (!isFinished && load.isLoaded());
    }

    /**
     * Returns whether the shard prefers not to lead {@code group} yet, although that has caught up.
     *
     * @param leaderPercent the utilization of the shard that leads {@code group}
     */
    boolean isPostponed(RaftGroup group, List<RaftGroup> allGroups, int localPercent, int leaderPercent) {
        if (postponesAllPartitions || behindPartitions.get(group.getPartition())) {
            return true;
        }
        if (isFinished || !load.isLoaded()) {
            return false;
        }
        return group.getHome() != localShard.getRegion()
                || !tryGrantGroup(
                        group, allGroups, localPercent >= Math.max(MIN_PAUSE_UTILIZATION_PERCENT, leaderPercent));
    }

    /** Returns whether the shard may still return a group that it has taken. */
    boolean mayRewind() {
        return !grantedGroups.isEmpty()
                && load.isLoaded()
                && pausedMillis < MAX_PAUSE_MILLIS
                && clock.getNowMillis() - lastGrantMillis >= MIN_LEADING_MILLIS;
    }

    /** Postpones {@code group} again, after the shard has returned it. */
    void rewindStep(RaftGroup group) {
        grantedGroups.remove(group);
        pausedMillis += REWIND_MILLIS;
        nextGrantMillis = clock.getNowMillis() + REWIND_MILLIS;
    }

    private boolean tryGrantGroup(RaftGroup group, List<RaftGroup> allGroups, boolean isBusierThanLeader) {
        long nowMillis = clock.getNowMillis();
        boolean isPaused = isBusierThanLeader && pausedMillis < MAX_PAUSE_MILLIS;
        pausedMillis += isPaused ? Math.min(nowMillis - lastCallMillis, MAX_CALL_INTERVAL_MILLIS) : 0;
        lastCallMillis = nowMillis;
        if (isPaused || (isHostWarmingUp && load.isBusy())) {
            return false;
        }
        long prefillMillis = needsCachePrefill() && group.getPartition() >= prefillPartition ? MAX_PREFILL_MILLIS : 0;
        if (nowMillis >= nextGrantMillis + prefillMillis && !yieldsStep(group, allGroups) && grantedGroups.add(group)) {
            lastGrantMillis = nowMillis;
        }
        boolean isGranted = grantedGroups.contains(group);
        if (isGranted && nowMillis - lastGrantMillis < MAX_HANDOVER_MILLIS) {
            // A leader asks until it has handed the group over, so the step counts from then.
            nextGrantMillis = nowMillis
                    + (load.isBusy() ? BUSY_DURATION_MILLIS : DURATION_MILLIS)
                            / (allGroups.size() / Topology.REGION_COUNT);
        }
        return isGranted;
    }

    /** The catalog's group relieves no leader, so it comes last. */
    private boolean yieldsStep(RaftGroup group, List<RaftGroup> allGroups) {
        return group.getPartition() == localShard.getTopology().getCatalogPartition()
                && listHomeGroups(allGroups).stream()
                        .anyMatch(other -> !other.equals(group)
                                && other.getRemoteLeader() != null
                                && !grantedGroups.contains(other));
    }

    private static boolean isBehind(RaftGroup group) {
        return group.getLeader() == null && !group.isCaughtUpFollower();
    }

    private List<RaftGroup> listHomeGroups(List<RaftGroup> allGroups) {
        return allGroups.stream()
                .filter(group -> group.getHome() == localShard.getRegion())
                .toList();
    }
}
