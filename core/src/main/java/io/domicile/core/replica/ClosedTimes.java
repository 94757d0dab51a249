package io.domicile.core.replica;

import io.domicile.core.raft.RaftGroup;
import io.domicile.core.state.DetachedChanges;
import io.domicile.protocol.wire.Tick;
import java.util.ArrayDeque;
import java.util.List;

/** The time up to which a replica has all changes of its partition, according to the ticks of a {@link TickProposer}. */
public final class ClosedTimes {
    /** How far a replica has applied the logs of its partition. */
    interface AppliedLogs {
        List<RaftGroup> getGroups();

        boolean isRecovering();

        boolean isReconciling();

        DetachedChanges getDetachedChanges();

        long getAppliedIndex(RaftGroup group);
    }

    /**
     * Neither time decreases while the replica is open and trusted. Both are 0 until all three groups have had a tick.
     *
     * @param closedTime the store has the effect of every change up to this time, and no further one will commit
     * @param resolvedTime the changes up to {@code closedTime} resolve every intent that was prepared before this time
     */
    public record Frontier(long closedTime, long resolvedTime) {}

    /** Bounds the ticks that wait for those of another group. */
    private static final int MAX_PENDING_TICK_COUNT = 16;

    private record IndexedTick(long index, Tick tick) {}

    private static final class GroupTicks {
        /** The ticks above the closed time, in the order of the log. */
        final ArrayDeque<IndexedTick> pendingTicks = new ArrayDeque<>();

        long closedTime;
        long resolvedTime;
    }

    private final AppliedLogs partition;
    private List<GroupTicks> ticksByHome = createTicks();

    ClosedTimes(AppliedLogs partition) {
        this.partition = partition;
    }

    public Frontier computeFrontier() {
        if (partition.isRecovering() || partition.isReconciling()) {
            ticksByHome = createTicks();
        }
        long closedTime = Long.MAX_VALUE;
        for (RaftGroup group : partition.getGroups()) {
            closedTime = Math.min(closedTime, findAppliedTime(group));
        }
        long resolvedTime = closedTime;
        for (GroupTicks ticks : ticksByHome) {
            // A tick above the closed time may cover a resolution that is above it too.
            while (!ticks.pendingTicks.isEmpty()
                    && ticks.pendingTicks.getFirst().tick().getTime() <= closedTime) {
                ticks.resolvedTime = Math.max(
                        ticks.resolvedTime,
                        ticks.pendingTicks.removeFirst().tick().getResolvedTime());
            }
            ticks.closedTime = closedTime;
            resolvedTime = Math.min(resolvedTime, ticks.resolvedTime);
        }
        return new Frontier(closedTime, resolvedTime);
    }

    /** Notes the committed tick at {@code index} in the log of {@code home}. */
    void addTick(int home, long index, Tick tick) {
        ArrayDeque<IndexedTick> pendingTicks = ticksByHome.get(home).pendingTicks;
        if (pendingTicks.size() == MAX_PENDING_TICK_COUNT) {
            pendingTicks.removeLast();
        }
        pendingTicks.add(new IndexedTick(index, tick));
        computeFrontier();
    }

    /** Returns the time of the newest tick before which every entry of {@code group} has taken effect, or the closed time. */
    private long findAppliedTime(RaftGroup group) {
        GroupTicks ticks = ticksByHome.get(group.getHome());
        long appliedIndex = partition.getDetachedChanges().isEmpty() ? partition.getAppliedIndex(group) : 0;
        for (IndexedTick pending : ticks.pendingTicks.reversed()) {
            if (pending.index() <= appliedIndex) {
                return pending.tick().getTime();
            }
        }
        return ticks.closedTime;
    }

    private static List<GroupTicks> createTicks() {
        return List.of(new GroupTicks(), new GroupTicks(), new GroupTicks());
    }
}
