package io.domicile.bench.load;

import io.domicile.bench.report.BenchReport;
import io.domicile.client.ShardReport;
import io.domicile.protocol.wire.ShardStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Counts the elections and handovers in the intervals in which a jurisdiction has no fault. Thread-safe. */
final class ElectionAudit {
    private final Map<Integer, List<ShardReport>> intervalStarts = new HashMap<>();
    private long electionCount;
    private long handoverCount;
    private int unreachableShardCount;

    synchronized void openInterval(int jurisdiction, List<ShardReport> reports) {
        intervalStarts.put(jurisdiction, reports);
    }

    /** Ends the jurisdiction's interval, if one is open. A shard that joined during it counts from 0. */
    synchronized void closeInterval(int jurisdiction, List<ShardReport> reports) {
        List<ShardReport> starts = intervalStarts.remove(jurisdiction);
        if (starts == null) {
            return;
        }
        for (ShardReport end : reports) {
            ShardStatus before = starts.stream()
                    .filter(start -> start.nodeName().equals(end.nodeName()) && start.shardIndex() == end.shardIndex())
                    .map(ShardReport::status)
                    .findFirst()
                    .orElse(Optional.of(ShardStatus.getDefaultInstance()))
                    .orElse(null);
            ShardStatus after = end.status().orElse(null);
            if (before == null || after == null) {
                unreachableShardCount++;
            } else {
                electionCount += computeIncrease("elections_won", before, after);
                handoverCount += computeIncrease("handovers_won", before, after);
            }
        }
    }

    synchronized BenchReport.Elections getElections() {
        return new BenchReport.Elections(electionCount, handoverCount, unreachableShardCount);
    }

    /** A counter that fell belongs to a process that restarted, and counts from 0. */
    private static long computeIncrease(String counter, ShardStatus before, ShardStatus after) {
        long start = before.getCountersOrDefault(counter, 0);
        long end = after.getCountersOrDefault(counter, 0);
        return end >= start ? end - start : end;
    }
}
