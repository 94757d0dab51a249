package io.domicile.core.lease;

import io.domicile.core.raft.RaftGroup;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.time.LocalClock;
import java.util.List;

/**
 * Lets a new process under load take its groups back one at a time. Until the JVM has compiled the request path, a request
 * costs several times more, and all groups at once would saturate the shard. The first groups drive the compiler with a
 * fraction of the traffic. A shard with little load takes every group at once.
 *
 * <p>The ramp pauses while this shard is busier than a node that leads one of its groups.
 */
final class FailbackRamp {
    /** A compiler thread is busy for 15 to 25 s after a node starts under load. */
    private static final long DURATION_MILLIS = 30_000;

    /** The home region is the best leader for its clients, so a shard that stays busy gets its groups all the same. */
    private static final long MAX_PAUSE_MILLIS = 60_000;

    /** From this age of the process, a group that has not caught up no longer delays the ramp. */
    private static final long MAX_CATCH_UP_MILLIS = 90_000;

    /** Short cycles keep a shard 70% busy long before it is saturated. */
    private static final int MIN_PAUSE_UTILIZATION_PERCENT = 80;

    private static final long SAMPLE_MILLIS = 500;

    /** Requests and applied entries per second, from which the shard counts as loaded. */
    private static final long MIN_WORK_RATE = 500;

    /** A shorter pause in the load, as at the start of a catch-up, does not end the ramp. */
    private static final long MIN_IDLE_MILLIS = 2_000;

    private static final long NOT_STARTED = -1;

    private final LocalShard localShard;
    private final LocalClock clock;
    private final Counters counters;
    private long startMillis = NOT_STARTED;
    private long sampleMillis;
    private long sampledWorkCount;
    private long idleMillis;
    private boolean loaded;
    private boolean isHostWarmingUp;
    private boolean awaitsCatchUp = true;

    private long pausedMillis;

    /** When a leader last asked about a group of this region during the ramp, or 0. */
    private long lastCallMillis;

    FailbackRamp(LocalShard localShard, LocalClock clock, Counters counters) {
        this.localShard = localShard;
        this.clock = clock;
        this.counters = counters;
    }

    void setHostWarmingUp(boolean warmingUp) {
        isHostWarmingUp = warmingUp;
    }

    void sampleLoad() {
        long elapsedMillis = clock.getNowMillis() - sampleMillis;
        if (elapsedMillis >= SAMPLE_MILLIS) {
            long workCount = counters.getCount(Counter.REQUESTS) + counters.getCount(Counter.ENTRIES_APPLIED);
            boolean isIdle = (workCount - sampledWorkCount) * 1_000 < MIN_WORK_RATE * elapsedMillis;
            idleMillis = isIdle ? idleMillis + elapsedMillis : 0;
            loaded = !isIdle || (loaded && idleMillis < MIN_IDLE_MILLIS);
            sampleMillis += elapsedMillis;
            sampledWorkCount = workCount;
        }
    }

    /**
     * Returns whether the shard prefers not to lead {@code group} yet. The ramp starts with the first call after the
     * host has warmed up and all groups have caught up. The caller asks only about a group that has.
     *
     * @param leaderPercent the utilization of the shard that leads {@code group}
     */
    boolean isPostponed(RaftGroup group, List<RaftGroup> allGroups, int localPercent, int leaderPercent) {
        long nowMillis = clock.getNowMillis();
        awaitsCatchUp = awaitsCatchUp
                && nowMillis < MAX_CATCH_UP_MILLIS
                && allGroups.stream().anyMatch(each -> each.getLeader() == null && !each.isCaughtUpFollower());
        if (loaded && (isHostWarmingUp || awaitsCatchUp)) {
            startMillis = NOT_STARTED;
            return true;
        }
        startMillis = startMillis == NOT_STARTED ? nowMillis : startMillis;
        if (!isRunning()) {
            return false;
        }
        if (group.getHome() != localShard.getRegion()) {
            return true;
        }
        boolean isPaused = localPercent >= Math.max(MIN_PAUSE_UTILIZATION_PERCENT, leaderPercent)
                && pausedMillis < MAX_PAUSE_MILLIS;
        pausedMillis += isPaused ? Math.min(nowMillis - Math.max(lastCallMillis, startMillis), SAMPLE_MILLIS) : 0;
        lastCallMillis = nowMillis;
        List<RaftGroup> homeGroups = listHomeGroups(allGroups);
        return isPaused
                || nowMillis - startMillis - pausedMillis
                        < DURATION_MILLIS * homeGroups.indexOf(group) / homeGroups.size();
    }

    /** Returns whether the shard may still return a group that it has taken. */
    boolean mayRewind() {
        return lastCallMillis > 0 && isRunning() && pausedMillis < MAX_PAUSE_MILLIS;
    }

    /** Postpones the last group again, after the shard has returned it. */
    void rewindStep(List<RaftGroup> allGroups) {
        pausedMillis += DURATION_MILLIS / listHomeGroups(allGroups).size();
    }

    private boolean isRunning() {
        return loaded
                && startMillis != NOT_STARTED
                && clock.getNowMillis() - startMillis < DURATION_MILLIS + pausedMillis;
    }

    private List<RaftGroup> listHomeGroups(List<RaftGroup> allGroups) {
        return allGroups.stream()
                .filter(group -> group.getHome() == localShard.getRegion())
                .toList();
    }
}
