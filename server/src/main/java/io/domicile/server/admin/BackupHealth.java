package io.domicile.server.admin;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.domicile.client.ShardReport;
import io.domicile.protocol.HybridTimes;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.BackupReport;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What the nodes have last heard from a backup agent.
 *
 * @param state {@code up}, {@code first_backup}, {@code stalled} or {@code down}
 * @param earliestTime with {@code restorePoint}, the times that it can restore; null without a complete backup
 * @param unprovenTime the states up to it may lack changes that release 0.4.0 has skipped; null if it retains no such time
 * @param lagSeconds the age of {@code restorePoint}
 * @param problem why it is stalled
 */
public record BackupHealth(
        String name,
        String jurisdiction,
        String region,
        String state,
        long retentionSeconds,
        @Nullable String earliestTime,
        @Nullable String restorePoint,
        @Nullable String unprovenTime,
        @Nullable Double lagSeconds,
        long storedBytes,
        @Nullable String problem) {
    private static final String DOWN = "down";

    /** Lists the agents that are not retired. */
    static List<BackupHealth> listAgents(Topology topology, String jurisdiction, List<ShardReport> reports) {
        return topology.findJurisdiction(jurisdiction).orElseThrow().listActiveBackups().stream()
                .map(backup -> create(
                        backup,
                        jurisdiction,
                        IntStream.range(0, topology.shardCount())
                                .mapToObj(index -> findNewestReport(backup.name(), index, reports))
                                .toList()))
                .toList();
    }

    /** Returns the report of a whole agent from those of its shards. */
    public static BackupReport mergeReports(List<BackupReport> shards) {
        BackupReport.Builder merged =
                BackupReport.newBuilder().setRestorePoint(Long.MAX_VALUE).setReconciledIncarnation(Integer.MAX_VALUE);
        for (BackupReport shard : shards) {
            merged.setEarliestTime(Math.max(merged.getEarliestTime(), shard.getEarliestTime()))
                    .setRestorePoint(Math.min(merged.getRestorePoint(), shard.getRestorePoint()))
                    .setReconciledIncarnation(
                            Math.min(merged.getReconciledIncarnation(), shard.getReconciledIncarnation()))
                    .setUnprovenTime(Math.max(merged.getUnprovenTime(), shard.getUnprovenTime()))
                    .setStoredBytes(merged.getStoredBytes() + shard.getStoredBytes())
                    .setAgeMillis(Math.max(merged.getAgeMillis(), shard.getAgeMillis()))
                    .setProblem(shard.getProblem().isEmpty() ? merged.getProblem() : shard.getProblem());
        }
        return (merged.getRestorePoint() < merged.getEarliestTime() ? merged.clearRestorePoint() : merged).build();
    }

    @JsonIgnore
    public boolean isDown() {
        return state.equals(DOWN);
    }

    private static BackupHealth create(Topology.Backup backup, String jurisdiction, List<BackupReport> shards) {
        BackupReport report = mergeReports(shards);
        boolean isDown = report.getAgeMillis() >= Limits.BACKUP_SILENCE_MILLIS;
        boolean isComplete = report.getRestorePoint() > 0;
        boolean isStalled = !isDown && !report.getProblem().isEmpty();
        String workingState = isComplete ? "up" : "first_backup";
        return new BackupHealth(
                backup.name(),
                jurisdiction,
                backup.region(),
                isDown ? DOWN : isStalled ? "stalled" : workingState,
                backup.retentionSeconds(),
                isComplete ? HybridTimes.formatTime(report.getEarliestTime()) : null,
                isComplete ? HybridTimes.formatTime(report.getRestorePoint()) : null,
                isComplete && report.getUnprovenTime() >= report.getEarliestTime()
                        ? HybridTimes.formatTime(report.getUnprovenTime())
                        : null,
                isComplete ? HybridTimes.measureAgeSeconds(report.getRestorePoint(), Instant.now()) : null,
                report.getStoredBytes(),
                isStalled ? report.getProblem() : null);
    }

    private static BackupReport findNewestReport(String name, int shardIndex, List<ShardReport> reports) {
        return reports.stream()
                .filter(report -> report.shardIndex() == shardIndex)
                .flatMap(report -> report.status().stream())
                .flatMap(status -> status.getBackupsList().stream())
                .filter(report -> report.getName().equals(name))
                .min(Comparator.comparingLong(BackupReport::getAgeMillis))
                .orElse(BackupReport.newBuilder().setAgeMillis(Long.MAX_VALUE).build());
    }
}
