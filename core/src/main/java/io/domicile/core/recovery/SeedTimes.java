package io.domicile.core.recovery;

import io.domicile.core.recovery.RecoveryProcedure.Report;
import io.domicile.protocol.HybridTimes;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Compares the seeds of all nodes. Heartbeats do that only for nodes that share a partition. */
final class SeedTimes {
    private SeedTimes() {}

    /** Throws a {@link RecoveryProcedure.BlockedException} for seeds of different times, or for a seed beside other data. */
    static void requireOneOrigin(List<Report> reports) {
        // A shard that starts an order clears its seed time, and every other shard has stored that order before.
        boolean hasUnorderedSeed = reports.stream()
                .filter(Report::hasState)
                .map(Report::getRecovery)
                .anyMatch(status -> status.getSeedTime() != 0 && status.getOrderedRecoveryIdsCount() == 0);
        Map<Long, Set<String>> nodesByTime = reports.stream()
                .filter(report -> report.hasState() && report.getRecovery().hasSeedTime())
                .collect(Collectors.groupingBy(
                        report -> report.getRecovery().getSeedTime(),
                        TreeMap::new,
                        Collectors.mapping(Report::nodeName, Collectors.toCollection(TreeSet::new))));
        if (hasUnorderedSeed && nodesByTime.size() > 1) {
            throw new RecoveryProcedure.BlockedException(nodesByTime.entrySet().stream()
                            .map(entry -> entry.getValue()
                                    + (entry.getKey() == 0
                                            ? " have data that is no seed"
                                            : " have a seed of " + HybridTimes.formatTime(entry.getKey())))
                            .collect(Collectors.joining(", and "))
                    + "; together they would have only parts of transactions, so give all but one of these groups"
                    + " empty data directories, and seed those with the same --at");
        }
    }
}
