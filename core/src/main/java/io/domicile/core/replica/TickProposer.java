package io.domicile.core.replica;

import io.domicile.core.raft.Leader;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.runtime.HybridClock;
import io.domicile.core.runtime.ShardHealth;
import io.domicile.core.state.PartitionEntry;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.wire.Entry;
import io.domicile.protocol.wire.Tick;

/**
 * Logs a tick in every group that a shard leads, so that the replicas' {@link ClosedTimes} advance. It does so only while this
 * shard or a peer has a reader of closed times.
 */
public final class TickProposer {
    /** A reader repeats {@link #requestTicks} well within this time. */
    public static final long REQUEST_LIFETIME_MILLIS = 5_000;

    /** It spans a few lost heartbeats. */
    private static final long PEER_REQUEST_LIFETIME_MILLIS = 1_000;

    /** With 64 partitions per shard, a shorter interval would cost as many entries as the writes. */
    private static final long INTERVAL_MILLIS = 100;

    private final LocalClock clock;
    private final HybridClock hybridClock;
    private final ShardHealth health;
    private final Partitions partitions;
    private long localRequestExpiryMillis;
    private long peerRequestExpiryMillis;
    private long lastIntervalNumber;
    private long lastTickMillis;

    public TickProposer(LocalClock clock, HybridClock hybridClock, ShardHealth health, Partitions partitions) {
        this.hybridClock = hybridClock;
        this.clock = clock;
        this.health = health;
        this.partitions = partitions;
    }

    /** Makes the leaders of all this shard's partitions log ticks. */
    public void requestTicks() {
        localRequestExpiryMillis = clock.getNowMillis() + REQUEST_LIFETIME_MILLIS;
    }

    /** Returns whether heartbeats must ask the peers for ticks. */
    public boolean hasLocalRequest() {
        return clock.getRecentMillis() < localRequestExpiryMillis;
    }

    /** Returns whether this shard or a peer has a reader. */
    public boolean isTicking() {
        return clock.getRecentMillis() < Math.max(localRequestExpiryMillis, peerRequestExpiryMillis);
    }

    public void receivePeerRequest() {
        peerRequestExpiryMillis = clock.getRecentMillis() + PEER_REQUEST_LIFETIME_MILLIS;
    }

    /** Proposes the ticks of all groups together, so that they share one sync and one frame per peer. */
    public void proposeDueTicks() {
        long nowMillis = clock.getNowMillis();
        // A closed time is that of the oldest of three ticks, so all leaders tick at the same wall time.
        long intervalNumber = hybridClock.getMedianClock().getWallMillis() / INTERVAL_MILLIS;
        if (!isTicking()
                || (intervalNumber == lastIntervalNumber && nowMillis - lastTickMillis < 2 * INTERVAL_MILLIS)
                || health.isBacklogged()) {
            return;
        }
        lastIntervalNumber = intervalNumber;
        lastTickMillis = nowMillis;
        for (Partition partition : partitions.getAll()) {
            partition.getGroups().forEach(group -> proposeTick(partition, group));
        }
    }

    /** A tick is admitted like a write, so it never takes the log space that a full disk keeps for erasures. */
    private static void proposeTick(Partition partition, RaftGroup group) {
        Leader leader = group.getLeader();
        if (leader == null
                || !leader.isServing()
                || leader.isBlockedByStall()
                || !partition.getFreeSpace().admitsContents(group.getHome(), group)) {
            return;
        }
        long time = partition.getHybridClock().computeNextTime(0);
        Tick.Builder tick = Tick.newBuilder()
                .setTime(time)
                .setResolvedTime(Math.min(time, computeMinPrepareTime(partition, group)));
        leader.propose(PartitionEntry.encode(
                Entry.newBuilder().setTerm(leader.getTerm()).setTick(tick).build()));
    }

    /** Returns a lower bound of the prepare times of the open intents. Any change that is not applied may prepare one. */
    private static long computeMinPrepareTime(Partition partition, RaftGroup group) {
        return partition.hasHeldChanges()
                ? 0
                : Math.min(
                        partition.getDueWork().getOldestPrepareTime(group.getHome()),
                        partition.getLogs().findFirstPendingTime(group));
    }
}
