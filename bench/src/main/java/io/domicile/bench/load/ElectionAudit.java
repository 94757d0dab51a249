package io.domicile.bench.load;

import io.domicile.bench.report.BenchReport;
import io.domicile.client.ShardReport;
import io.domicile.protocol.wire.ShardStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Counts the elections and handovers that no fault explains, from successive snapshots of the shards' counters. They
 * are evaluated at the end, because a snapshot with a silent node completes only at the client's timeout.
 */
final class ElectionAudit {
    private static final String ELECTION_COUNTER = "elections_won";
    private static final String HANDOVER_COUNTER = "handovers_won";

    private final List<Runnable> pendingEvents = new ArrayList<>();
    private final Map<ShardId, ShardStatus> latestStatuses = new HashMap<>();
    private long electionCount;
    private long handoverCount;
    private int unreachableShardCount;

    private record ShardId(String nodeName, int shardIndex) {}

    /**
     * Adds a snapshot of one jurisdiction. A shard's first status counts from 0.
     *
     * @param isCounted whether no fault explains an election since the jurisdiction's previous snapshot
     * @param stoppedNodes their reports are ignored, because a late one can come from the next process
     * @param laggingNodes the nodes that need not answer
     */
    void addSnapshot(
            CompletableFuture<List<ShardReport>> reports,
            boolean isCounted,
            Set<String> stoppedNodes,
            Set<String> laggingNodes) {
        pendingEvents.add(() -> reports.join().stream()
                .filter(report -> !stoppedNodes.contains(report.nodeName()))
                .forEach(report -> addReport(report, isCounted, laggingNodes.contains(report.nodeName()))));
    }

    /** Records that the counters of {@code nodes} start again at 0. */
    void addRestart(Set<String> nodes) {
        pendingEvents.add(() -> latestStatuses.keySet().removeIf(shard -> nodes.contains(shard.nodeName())));
    }

    /** Waits for all snapshots. */
    BenchReport.Elections countElections() {
        pendingEvents.forEach(Runnable::run);
        pendingEvents.clear();
        return new BenchReport.Elections(electionCount, handoverCount, unreachableShardCount);
    }

    private void addReport(ShardReport report, boolean isCounted, boolean isLagging) {
        // A status without the counter must not pass as one without elections.
        ShardStatus status = report.status()
                .filter(candidate -> candidate.containsCounters(ELECTION_COUNTER))
                .orElse(null);
        if (status == null) {
            unreachableShardCount += isLagging ? 0 : 1;
            return;
        }
        ShardId shard = new ShardId(report.nodeName(), report.shardIndex());
        ShardStatus previous = latestStatuses.getOrDefault(shard, ShardStatus.getDefaultInstance());
        latestStatuses.put(shard, status);
        if (isCounted) {
            electionCount += computeIncrease(ELECTION_COUNTER, previous, status);
            handoverCount += computeIncrease(HANDOVER_COUNTER, previous, status);
        }
    }

    /** A counter that fell belongs to a process that restarted, and counts from 0. */
    private static long computeIncrease(String counter, ShardStatus before, ShardStatus after) {
        long start = before.getCountersOrDefault(counter, 0);
        long end = after.getCountersOrDefault(counter, 0);
        return end >= start ? end - start : end;
    }
}
