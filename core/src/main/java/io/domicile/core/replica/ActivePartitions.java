package io.domicile.core.replica;

import io.domicile.core.raft.RaftGroup;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Divides a shard's partitions into the active ones, which ticks and heartbeats visit, and the suspended ones. */
final class ActivePartitions {
    private record Snapshot(List<Partition> partitions, List<RaftGroup> groups) {}

    private final SortedSet<Partition> active = new TreeSet<>(Comparator.comparingInt(Partition::getIndex));
    private final SequencedSet<Partition> suspended = new LinkedHashSet<>();
    private long suspendedBacklogBytes;
    private @Nullable Snapshot snapshot;

    /** Returns the active partitions in index order. Later changes do not affect the list. */
    List<Partition> getPartitions() {
        return getSnapshot().partitions;
    }

    List<RaftGroup> getGroups() {
        return getSnapshot().groups;
    }

    /** Returns the size of the backlogs on disk of the suspended partitions. */
    long getSuspendedBacklogBytes() {
        return suspendedBacklogBytes;
    }

    /** Returns the suspended partitions in turn, or null if there is none. */
    @Nullable
    Partition selectNextSuspended() {
        if (suspended.isEmpty()) {
            return null;
        }
        suspended.addLast(suspended.getFirst());
        return suspended.getLast();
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
        long backlogBytes = partition.getGroups().stream()
                .mapToLong(group -> group.getCompactor().getDiskBacklogBytes())
                .sum();
        active.remove(partition);
        snapshot = null;
        suspended.add(partition);
        suspendedBacklogBytes += backlogBytes;
        partition.suspend(() -> {
            suspended.remove(partition);
            suspendedBacklogBytes -= backlogBytes;
            addPartition(partition);
        });
    }

    void wakeAll() {
        while (!suspended.isEmpty()) {
            suspended.getFirst().wake();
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
}
