package io.domicile.core.lease;

import io.domicile.core.raft.RaftGroup;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.time.LocalClock;
import java.util.BitSet;

/** Tracks what keeps a returning shard from serving a group well: its catch-up, uncompiled code and an empty cache. */
final class ReturnReadiness {
    /** A longer catch-up no longer delays the groups that have finished theirs, and a process is new for at most this long. */
    private static final long MAX_RETURN_MILLIS = 90_000;

    /** A process stays new for this long after it has taken its last group. */
    private static final long SETTLE_MILLIS = 4_000;

    /** How long after the previous step a group may wait until its records are cached. */
    private static final long MAX_PREFILL_MILLIS = 2_000;

    /** How long after the shard's start its groups may wait for the compilers. */
    private static final long MAX_WARM_UP_MILLIS = 15_000;

    private static final long NOT_WAITING = Long.MAX_VALUE;

    private final LocalShard localShard;
    private final LocalClock clock;
    private final HostedGroups groups;
    private final RequestLoad load;
    private final BitSet behindPartitions = new BitSet();
    private long startMillis = NOT_WAITING;
    private long catchUpStartMillis = NOT_WAITING;
    private boolean postponesAllPartitions;
    private boolean isHostWarmingUp;
    private boolean isNewProcess = true;
    private boolean hasStartedPrefill;
    private int prefillPartition;

    ReturnReadiness(LocalShard localShard, LocalClock clock, HostedGroups groups, RequestLoad load) {
        this.localShard = localShard;
        this.clock = clock;
        this.groups = groups;
        this.load = load;
    }

    void setHostWarmingUp(boolean warmingUp) {
        isHostWarmingUp = warmingUp;
    }

    /** Returns false once this process has been warm, and has led all groups of its region. */
    boolean isNewProcess() {
        return isNewProcess;
    }

    /** The reads of the first group that returns show which keys to cache. */
    void startPrefill() {
        hasStartedPrefill |= isNewProcess;
    }

    boolean needsCachePrefill() {
        return hasStartedPrefill && prefillPartition != Integer.MAX_VALUE && load.isBusy();
    }

    void setPrefillPartition(int partition) {
        prefillPartition = partition;
    }

    /** Notes the start and the end of a catch-up and of a return. A group that is behind or must return is active. */
    void observeGroups(long sinceReturnMillis) {
        long nowMillis = clock.getNowMillis();
        startMillis = Math.min(startMillis, nowMillis);
        boolean isBehind = groups.getActiveGroups().stream().anyMatch(ReturnReadiness::isBehind);
        catchUpStartMillis = isBehind ? Math.min(catchUpStartMillis, nowMillis) : NOT_WAITING;
        if (isNewProcess
                && !isHostWarmingUp
                && sinceReturnMillis >= SETTLE_MILLIS
                && !groups.getGroups().isEmpty()) {
            isNewProcess = (isBehind || nowMillis - startMillis < MAX_RETURN_MILLIS)
                    && groups.getActiveGroups().stream()
                            .anyMatch(group -> group.getHome() == localShard.getRegion() && group.getLeader() == null);
        }
    }

    /**
     * Finds the groups that a catch-up postpones. A re-homed customer needs all logs of its partition. The catch-up of other
     * partitions matters only if their leaders are not busy: they then send at full speed, which saturates this shard's
     * thread and log.
     */
    void observeCatchUp() {
        behindPartitions.clear();
        postponesAllPartitions = false;
        if (catchUpStartMillis == NOT_WAITING || clock.getNowMillis() - catchUpStartMillis >= MAX_RETURN_MILLIS) {
            return;
        }
        for (RaftGroup group : groups.getActiveGroups()) {
            if (isBehind(group) && (group.getRemoteLeader() != null || load.isLoaded())) {
                behindPartitions.set(group.getPartition());
                postponesAllPartitions |= group.isVoter() && !load.isBusy();
            }
        }
    }

    boolean postponesAllPartitions() {
        return postponesAllPartitions;
    }

    boolean awaitsCatchUp(RaftGroup group) {
        return postponesAllPartitions || behindPartitions.get(group.getPartition());
    }

    /** Returns whether a request for {@code group} would cost several times more now than in a few seconds. */
    boolean isCold(RaftGroup group, long sinceReturnMillis) {
        return (isHostWarmingUp && load.isBusy() && clock.getNowMillis() - startMillis < MAX_WARM_UP_MILLIS)
                || (needsCachePrefill()
                        && group.getPartition() >= prefillPartition
                        && sinceReturnMillis < MAX_PREFILL_MILLIS);
    }

    private static boolean isBehind(RaftGroup group) {
        return group.getLeader() == null && !group.isCaughtUpFollower();
    }
}
