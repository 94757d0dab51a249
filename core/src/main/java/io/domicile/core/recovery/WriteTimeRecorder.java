package io.domicile.core.recovery;

import io.domicile.core.raft.RaftGroup;
import io.domicile.core.replica.Partition;
import io.domicile.core.runtime.Incarnations;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** Logs the wall clock after new entries, so that an old disk can state its age. A write itself does no work for this. */
final class WriteTimeRecorder {
    private static final long INTERVAL_MILLIS = 1_000;

    private static final long IDLE_INTERVAL_MILLIS = 3_600_000;

    private final RecoveryContext context;
    private final Incarnations incarnations;
    /** The last index of each group, when it was last caught up. */
    private final Map<RaftGroup, Long> lastIndexes = new HashMap<>();

    /** The partitions that have been active since the last check. */
    private final Set<Partition> recentPartitions = new LinkedHashSet<>();

    private long nextCheckMillis;

    WriteTimeRecorder(RecoveryContext context) {
        this.context = context;
        incarnations = context.incarnations();
    }

    /** The entries that a lagging replica receives are old, so only a group that is caught up counts. */
    void tick() {
        recentPartitions.addAll(context.partitions().getActive());
        if (context.clock().getNowMillis() < nextCheckMillis
                || !context.health().hasCapacity()) {
            return;
        }
        nextCheckMillis = context.clock().getNowMillis() + INTERVAL_MILLIS;
        boolean hasNewEntries = false;
        for (Partition partition : recentPartitions) {
            for (RaftGroup group : partition.getGroups()) {
                if (isServingCustomers(group)) {
                    hasNewEntries |= group.getLastIndex() > lastIndexes.getOrDefault(group, 0L);
                    lastIndexes.put(group, group.getLastIndex());
                } else {
                    lastIndexes.putIfAbsent(group, group.getLastIndex());
                }
            }
        }
        recentPartitions.clear();
        if (lastIndexes.size() > context.partitions().getGroups().size()) {
            lastIndexes.keySet().retainAll(new HashSet<>(context.partitions().getGroups()));
        }
        if (hasNewEntries) {
            incarnations.setNewestWriteMillis(
                    readTimeMillis(),
                    context.partitions().getAll().stream()
                            .filter(partition -> !partition.getGroups().stream().allMatch(this::isServingCustomers))
                            .map(Partition::getIndex)
                            .toList());
        } else {
            recordIdleTime();
        }
    }

    /** Without this time, a recovery could not tell an idle disk from an old one. */
    private void recordIdleTime() {
        long wallMillis = readTimeMillis();
        long recordedMillis = Math.max(incarnations.getNewestWriteMillis(), incarnations.getCaughtUpMillis());
        int catalogPartition = context.localShard().getTopology().getCatalogPartition();
        if (recordedMillis > 0
                && wallMillis - recordedMillis >= IDLE_INTERVAL_MILLIS
                && context.partitions().getGroups().stream()
                        .allMatch(group -> group.getPartition() == catalogPartition || isServingCustomers(group))) {
            incarnations.setCaughtUpMillis(wallMillis);
        }
    }

    /** The search for partial transactions starts from this time, so it must not exceed the decision times of later ones. */
    private long readTimeMillis() {
        return Math.min(context.clock().getWallMillis(), context.readHybridMillis());
    }

    private boolean isServingCustomers(RaftGroup group) {
        return group.getPartition() != context.localShard().getTopology().getCatalogPartition()
                && !group.isRecovering()
                && !group.isReconciling()
                && (group.getLeader() != null || group.isCaughtUpFollower());
    }
}
