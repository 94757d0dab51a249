package io.domicile.core.lease;

import java.util.List;
import java.util.Map;

/**
 * Everything from which {@link LeaderPolicy} decides.
 *
 * @param peers the shards that share a partition with {@code local}, by node id
 * @param shifts the recent changes of leaders, which the shards' utilizations do not include yet
 * @param queuedMillis how long {@code local} has had a queue, or 0 if it has none at present
 * @param hasSlowLoop {@code local} is slow because of late ticks, and not only because of its log
 * @param stepCount how many groups one step may move
 */
record LoadSnapshot(
        ShardLoad local,
        Map<Integer, ShardLoad> peers,
        List<Shift> shifts,
        long queuedMillis,
        boolean hasSlowLoop,
        int stepCount) {
    /** Identifies a group. */
    record GroupId(int partition, int home) {}

    /** A change of a group's leader. {@code weight} falls to 0 as the utilizations come to include the change. */
    record Shift(int fromNodeId, int toNodeId, double weight) {}

    /**
     * A group that the local shard leads.
     *
     * @param weight its request rate relative to the mean of the shard's groups, or 0 for the catalog's
     * @param isTakenOver it has just been won from a leader that has failed
     * @param readyNodeIds those of {@code voterNodeIds} to which a transfer can start now
     */
    record LedGroup(
            GroupId id, double weight, boolean isTakenOver, List<Integer> voterNodeIds, List<Integer> readyNodeIds) {}

    /** A group of the local region that another shard leads, and that the local shard is ready to serve. */
    record AwayGroup(GroupId id, double weight, int leaderNodeId) {}
}
