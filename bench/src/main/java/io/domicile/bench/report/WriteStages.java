package io.domicile.bench.report;

import io.domicile.protocol.wire.ShardCosts;
import io.domicile.protocol.wire.StageHistogram;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The time that writes spent in each stage on all nodes, by the nodes' own histograms. */
public record WriteStages(Map<String, Figures> total, List<Window> windows) {
    /** Each duration is the upper bound of a bucket. */
    public record Figures(long count, double p50Millis, double p99Millis, double maxMillis) {}

    public record Window(double startSeconds, Map<String, Figures> stages) {}

    /** By stage, the count of each bucket's upper bound in microseconds. */
    private static final class Histograms {
        private final Map<String, SortedMap<Long, Long>> countsByStage = new LinkedHashMap<>();

        void addInterval(ShardInterval shard) {
            addCounts(shard.end().getCosts(), 1);
            addCounts(shard.start().getCosts(), -1);
        }

        Map<String, Figures> summarizeStages() {
            Map<String, Figures> figures = new LinkedHashMap<>();
            countsByStage.forEach((stage, counts) -> {
                long count = counts.values().stream().mapToLong(Long::longValue).sum();
                figures.put(
                        stage,
                        new Figures(
                                count,
                                findBoundMillis(counts, 0.5 * (double) count),
                                findBoundMillis(counts, 0.99 * (double) count),
                                findBoundMillis(counts, (double) count)));
            });
            return figures;
        }

        private void addCounts(ShardCosts costs, int sign) {
            for (StageHistogram histogram : costs.getWriteStagesList()) {
                SortedMap<Long, Long> counts =
                        countsByStage.computeIfAbsent(histogram.getStage(), _ -> new TreeMap<>());
                for (int index = 0; index < histogram.getCountsCount(); index++) {
                    counts.merge(costs.getCommitBoundsMicros(index), sign * histogram.getCounts(index), Long::sum);
                }
            }
        }

        private static double findBoundMillis(SortedMap<Long, Long> counts, double rank) {
            long boundMicros = 0;
            long precedingCount = 0;
            for (Map.Entry<Long, Long> bucket : counts.entrySet()) {
                boundMicros = (double) precedingCount < rank ? bucket.getKey() : boundMicros;
                precedingCount += bucket.getValue();
            }
            return (double) boundMicros / 1e3;
        }
    }

    /** Makes one window of each two consecutive {@code snapshots}, from the processes that answered both. */
    public static WriteStages computeStages(List<ServerCosts.Snapshot> snapshots) {
        Histograms total = new Histograms();
        List<Window> windows = new ArrayList<>();
        for (int index = 1; index < snapshots.size(); index++) {
            ServerCosts.Snapshot start = snapshots.get(index - 1);
            Histograms window = new Histograms();
            for (ShardInterval shard : ShardInterval.listIntervals(start, snapshots.get(index))) {
                if (shard.start().hasCosts()) {
                    window.addInterval(shard);
                    total.addInterval(shard);
                }
            }
            windows.add(new Window((double) start.nanos() / 1e9, window.summarizeStages()));
        }
        return new WriteStages(total.summarizeStages(), windows);
    }

    String formatText() {
        StringBuilder text = new StringBuilder(String.format(Locale.ROOT, "%-18s", "ms: p50 p99 max"));
        total.keySet().forEach(stage -> text.append(String.format(Locale.ROOT, " %18s", stage)));
        windows.forEach(
                window -> appendRow(text, String.format(Locale.ROOT, "%.1f s", window.startSeconds), window.stages));
        appendRow(text, "all", total);
        return text.toString();
    }

    private static void appendRow(StringBuilder text, String name, Map<String, Figures> stages) {
        text.append(String.format(Locale.ROOT, "%n%-18s", name));
        for (Figures figures : stages.values()) {
            text.append(String.format(
                    Locale.ROOT, " %5.1f %5.1f %6.1f", figures.p50Millis, figures.p99Millis, figures.maxMillis));
        }
    }
}
