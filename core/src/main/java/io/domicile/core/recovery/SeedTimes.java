package io.domicile.core.recovery;

import io.domicile.core.recovery.RecoveryProcedure.Report;
import io.domicile.protocol.HybridTimes;
import io.domicile.protocol.wire.RecoveryStatus;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Compares the seeds of all nodes. Heartbeats do that only for nodes that share a partition. */
final class SeedTimes {
    private SeedTimes() {}

    /** Throws a {@link RecoveryProcedure.BlockedException} for seeds of different times or agents, or for a seed beside other data. */
    static void requireOneOrigin(List<Report> reports) {
        // A shard that starts an order clears its seed time, and every other shard has stored that order before.
        boolean hasUnorderedSeed = reports.stream()
                .filter(Report::hasState)
                .map(Report::getRecovery)
                .anyMatch(status -> status.getSeedTime() != 0 && status.getOrderedRecoveryIdsCount() == 0);
        Map<String, Set<String>> nodesByOrigin = reports.stream()
                .filter(report -> report.hasState() && report.getRecovery().hasSeedTime())
                .collect(Collectors.groupingBy(
                        report -> describeOrigin(report.getRecovery()),
                        TreeMap::new,
                        Collectors.mapping(Report::nodeName, Collectors.toCollection(TreeSet::new))));
        if (hasUnorderedSeed && nodesByOrigin.size() > 1) {
            throw new RecoveryProcedure.BlockedException(nodesByOrigin.entrySet().stream()
                            .map(entry -> entry.getValue() + " have " + entry.getKey())
                            .collect(Collectors.joining(", and "))
                    + "; together they would disagree, or have only parts of transactions, so give all but one of these groups"
                    + " empty data directories, and seed those with the same --at and --agent");
        }
    }

    private static String describeOrigin(RecoveryStatus status) {
        if (status.getSeedTime() == 0) {
            return "data that is no seed";
        }
        return "a seed of " + HybridTimes.formatTime(status.getSeedTime())
                + (status.getSeedChecksum() == 0
                        ? ""
                        : " from an agent and states with checksum " + Long.toHexString(status.getSeedChecksum()));
    }
}
