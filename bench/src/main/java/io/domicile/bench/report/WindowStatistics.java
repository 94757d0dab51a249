package io.domicile.bench.report;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The statistics of one time window: in total, by stream index and by region index. Not thread-safe. */
public record WindowStatistics(
        RequestStatistics total,
        SortedMap<Integer, RequestStatistics> streams,
        SortedMap<Integer, RequestStatistics> regions,
        DurationHistogram generatorLag) {
    static WindowStatistics createEmpty() {
        return new WindowStatistics(new RequestStatistics(), new TreeMap<>(), new TreeMap<>(), new DurationHistogram());
    }

    /** The last stream is that of the placement probes, which count toward outages and stalls only. */
    void addBatch(WindowRecorder.Batch batch) {
        generatorLag.addAll(batch.generatorLag);
        for (int stream = 0; stream < batch.cells.length; stream++) {
            for (int region = 0; region < batch.cells[stream].length; region++) {
                RequestStatistics cell = batch.cells[stream][region];
                if (cell != null) {
                    addCell(stream, region, cell, stream == batch.cells.length - 1);
                }
            }
        }
    }

    void addAll(WindowStatistics other) {
        total.addAll(other.total);
        other.streams.forEach((index, value) -> getStatistics(streams, index).addAll(value));
        other.regions.forEach((index, value) -> getStatistics(regions, index).addAll(value));
        generatorLag.addAll(other.generatorLag);
    }

    BenchReport.Window summarize(
            long startNanos, long lengthNanos, List<String> streamNames, List<String> regionNames) {
        double seconds = lengthNanos / 1e9;
        BenchReport.Figures figures = total.summarize(seconds);
        return new BenchReport.Window(
                startNanos / 1e9,
                figures.goodputPerSecond(),
                generatorLag.summarize(),
                figures,
                summarizeByName(streams, streamNames, seconds),
                summarizeByName(regions, regionNames, seconds));
    }

    private void addCell(int stream, int region, RequestStatistics cell, boolean isProbe) {
        getStatistics(streams, stream).addAll(cell);
        for (RequestStatistics sum : List.of(total, getStatistics(regions, region))) {
            if (isProbe) {
                sum.addWriteWaits(cell);
            } else {
                sum.addAll(cell);
            }
        }
    }

    private static RequestStatistics getStatistics(Map<Integer, RequestStatistics> statistics, int index) {
        return statistics.computeIfAbsent(index, key -> new RequestStatistics());
    }

    private static Map<String, BenchReport.Figures> summarizeByName(
            Map<Integer, RequestStatistics> statistics, List<String> names, double seconds) {
        Map<String, BenchReport.Figures> figures = new LinkedHashMap<>();
        statistics.forEach((index, value) -> figures.put(names.get(index), value.summarize(seconds)));
        return figures;
    }
}
