package io.domicile.core.lease;

import io.domicile.core.lease.LoadSnapshot.Shift;
import io.domicile.core.raft.Leader;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Topology.Replica;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Tracks the leader of each hosted group, and the request rates of those that this shard leads. */
final class GroupLoads {
    static final int NO_NODE = -1;

    private static final long SAMPLE_MILLIS = 200;

    /** A utilization starts to include a change of the leader after half of this time, and includes all of it after this time. */
    private static final long SHIFT_MILLIS = 900;

    /** Two shards near their capacity would otherwise pass one group back and forth every second. */
    private static final long DONOR_MILLIS = 3_000;

    private static final class Entry {
        int leaderNodeId = NO_NODE;
        int previousNodeId = NO_NODE;
        long shiftMillis;

        /** Keeps its value while another shard leads. */
        double weight;

        @Nullable
        Leader sampledLeader;

        long sampledRequestCount;

        Entry(double weight) {
            this.weight = weight;
        }
    }

    private final LocalShard localShard;
    private final LocalClock clock;
    private final HostedGroups groups;
    private final Map<RaftGroup, Entry> entries = new HashMap<>();
    private final Map<RaftGroup, Entry> ledEntries = new LinkedHashMap<>();
    private final Set<Entry> shiftedEntries = new LinkedHashSet<>();
    private long layoutVersion;
    private long lastSampleMillis;
    private int meanRequestRate;

    GroupLoads(LocalShard localShard, LocalClock clock, HostedGroups groups) {
        this.localShard = localShard;
        this.clock = clock;
        this.groups = groups;
    }

    /** Notes the changes of leaders, which wake a suspended group. Returns whether this shard has won a group. */
    boolean observeGroups() {
        if (layoutVersion != groups.getLayoutVersion()) {
            layoutVersion = groups.getLayoutVersion();
            entries.keySet().removeIf(group -> !group.equals(groups.findGroup(group.getPartition(), group.getHome())));
            ledEntries.keySet().retainAll(entries.keySet());
        }
        boolean hasWonGroup = false;
        for (RaftGroup group : groups.getActiveGroups()) {
            hasWonGroup |= observeGroup(group);
        }
        long nowMillis = clock.getNowMillis();
        shiftedEntries.removeIf(entry -> nowMillis - entry.shiftMillis >= SHIFT_MILLIS);
        if (nowMillis - lastSampleMillis >= SAMPLE_MILLIS) {
            sampleWeights(nowMillis - lastSampleMillis);
            lastSampleMillis = nowMillis;
        }
        return hasWonGroup;
    }

    /** A group that is being transferred counts for its transferee. Returns whether this shard has won {@code group}. */
    boolean observeGroup(RaftGroup group) {
        Leader leader = group.getLeader();
        Replica remoteLeader = leader != null ? leader.getTransferee() : group.getRemoteLeader();
        boolean isLed = leader != null && remoteLeader == null;
        Entry entry = getEntry(group);
        int nodeId = remoteLeader != null ? remoteLeader.nodeId() : isLed ? localShard.getNodeId() : entry.leaderNodeId;
        if (nodeId != entry.leaderNodeId) {
            if (nodeId == entry.previousNodeId && shiftedEntries.contains(entry)) {
                shiftedEntries.remove(entry);
            } else if (entry.leaderNodeId != NO_NODE && shiftedEntries.add(entry)) {
                entry.previousNodeId = entry.leaderNodeId;
                entry.shiftMillis = clock.getNowMillis();
            }
            entry.leaderNodeId = nodeId;
        }
        if (isLed) {
            return ledEntries.put(group, entry) == null;
        }
        ledEntries.remove(group);
        entry.sampledLeader = null;
        return false;
    }

    Collection<RaftGroup> getLedGroups() {
        return ledEntries.keySet();
    }

    boolean leadsAnyGroup(int nodeId) {
        return entries.values().stream().anyMatch(entry -> entry.leaderNodeId == nodeId);
    }

    /** Returns the requests per second of a led group of weight 1. */
    int getMeanRequestRate() {
        return meanRequestRate;
    }

    double getWeight(RaftGroup group) {
        return getEntry(group).weight;
    }

    /** Returns the node that led {@code group} before a change that is still in {@link #listShifts}, or {@link #NO_NODE}. */
    int findPreviousLeader(RaftGroup group) {
        Entry entry = getEntry(group);
        return shiftedEntries.contains(entry) ? entry.previousNodeId : NO_NODE;
    }

    /** Returns whether {@code nodeId} has just given {@code group}, which is away from its home, to this shard. */
    boolean isRecentDonor(RaftGroup group, int nodeId) {
        Entry entry = getEntry(group);
        return group.getHome() != localShard.getRegion()
                && entry.previousNodeId == nodeId
                && clock.getNowMillis() - entry.shiftMillis < DONOR_MILLIS;
    }

    boolean hasShifts() {
        return !shiftedEntries.isEmpty();
    }

    List<Shift> listShifts() {
        long nowMillis = clock.getNowMillis();
        return shiftedEntries.stream()
                .map(entry -> new Shift(
                        entry.previousNodeId,
                        entry.leaderNodeId,
                        entry.weight
                                * Math.clamp(2 - 2.0 * (double) (nowMillis - entry.shiftMillis) / SHIFT_MILLIS, 0, 1)))
                .toList();
    }

    /** Returns the weight of the led groups whose requests the shard's utilization includes. */
    double computeMeasuredWeight() {
        double weight = 0;
        for (Entry entry : ledEntries.values()) {
            weight += entry.weight;
        }
        for (Shift shift : listShifts()) {
            weight -= shift.toNodeId() == localShard.getNodeId() ? shift.weight() : 0;
            weight += shift.fromNodeId() == localShard.getNodeId() ? shift.weight() : 0;
        }
        return weight;
    }

    private void sampleWeights(long elapsedMillis) {
        Map<Entry, Long> requestCounts = new LinkedHashMap<>();
        ledEntries.forEach((group, entry) -> {
            Leader leader = group.getLeader();
            if (leader != null && !isCatalog(group)) {
                if (leader.equals(entry.sampledLeader) && !shiftedEntries.contains(entry)) {
                    requestCounts.put(entry, leader.getRequestCount() - entry.sampledRequestCount);
                }
                entry.sampledLeader = leader;
                entry.sampledRequestCount = leader.getRequestCount();
            }
        });
        double meanCount = requestCounts.values().stream()
                .mapToLong(count -> count)
                .average()
                .orElse(0);
        meanRequestRate = (int) (meanCount * 1_000 / (double) elapsedMillis);
        // The added request makes the groups of an idle shard equal.
        requestCounts.forEach((entry, count) -> entry.weight = (double) (count + 1) / (meanCount + 1));
    }

    private Entry getEntry(RaftGroup group) {
        return entries.computeIfAbsent(group, _ -> new Entry(isCatalog(group) ? 0 : 1));
    }

    private boolean isCatalog(RaftGroup group) {
        return group.getPartition() == localShard.getTopology().getCatalogPartition();
    }
}
