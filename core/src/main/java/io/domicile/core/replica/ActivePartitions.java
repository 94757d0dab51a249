package io.domicile.core.replica;

import io.domicile.core.raft.RaftGroup;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Divides a shard's partitions into the active ones, which ticks and heartbeats visit, and the suspended ones. */
final class ActivePartitions {
    /** What suspended groups contribute to sums over the shard. */
    record Totals(int leaderCount, long diskBacklogBytes) {
        static final Totals ZERO = new Totals(0, 0);

        Totals addMultiple(Totals other, int factor) {
            return new Totals(
                    leaderCount + factor * other.leaderCount, diskBacklogBytes + factor * other.diskBacklogBytes);
        }
    }

    private record Snapshot(List<Partition> partitions, List<RaftGroup> groups) {}

    private final SortedSet<Partition> active = new TreeSet<>(Comparator.comparingInt(Partition::getIndex));
    private final SequencedMap<Partition, Totals> suspended = new LinkedHashMap<>();
    private Totals suspendedTotals = Totals.ZERO;
    private @Nullable Snapshot snapshot;

    /** Returns the active partitions in index order. Later changes do not affect the list. */
    List<Partition> getPartitions() {
        return getSnapshot().partitions;
    }

    List<RaftGroup> getGroups() {
        return getSnapshot().groups;
    }

    Totals getSuspendedTotals() {
        return suspendedTotals;
    }

    /** Returns the suspended partitions in turn, or null if there is none. */
    @Nullable
    Partition selectNextSuspended() {
        Map.Entry<Partition, Totals> first = suspended.firstEntry();
        if (first == null) {
            return null;
        }
        suspended.putLast(first.getKey(), first.getValue());
        return first.getKey();
    }

    void addPartition(Partition partition) {
        active.add(partition);
        snapshot = null;
    }

    void removePartition(Partition partition) {
        partition.wake();
        active.remove(partition);
        snapshot = null;
    }

    /** Suspends {@code partition} until its next {@link Partition#wake}. */
    void suspendPartition(Partition partition) {
        Totals totals = computeTotals(partition);
        active.remove(partition);
        snapshot = null;
        suspended.put(partition, totals);
        suspendedTotals = suspendedTotals.addMultiple(totals, 1);
        partition.suspend(() -> {
            suspended.remove(partition);
            suspendedTotals = suspendedTotals.addMultiple(totals, -1);
            addPartition(partition);
        });
    }

    void wakeAll() {
        while (!suspended.isEmpty()) {
            suspended.firstEntry().getKey().wake();
        }
    }

    private Snapshot getSnapshot() {
        if (snapshot == null) {
            List<RaftGroup> groups = new ArrayList<>();
            active.forEach(partition -> groups.addAll(partition.getGroups()));
            snapshot = new Snapshot(List.copyOf(active), groups);
        }
        return snapshot;
    }

    private static Totals computeTotals(Partition partition) {
        Totals totals = Totals.ZERO;
        for (RaftGroup group : partition.getGroups()) {
            totals = totals.addMultiple(
                    new Totals(
                            group.getLeader() != null ? 1 : 0,
                            group.getCompactor().getDiskBacklogBytes()),
                    1);
        }
        return totals;
    }
}
