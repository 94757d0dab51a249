package io.domicile.bench.report;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The histograms and counters of all measured requests, in windows of equal length. Not thread-safe. */
public record TrafficStatistics(
        List<String> streamNames,
        List<String> regionNames,
        long endNanos,
        List<WindowStatistics> windows,
        SortedMap<String, Long> retryCounts) {
    static TrafficStatistics createEmpty(
            List<String> streamNames, List<String> regionNames, long endNanos, long windowCount) {
        List<WindowStatistics> windows = Stream.generate(WindowStatistics::createEmpty)
                .limit(windowCount)
                .toList();
        return new TrafficStatistics(streamNames, regionNames, endNanos, windows, new TreeMap<>());
    }

    /** Returns the sum of {@code parts}, which have the same streams, regions and windows. */
    static TrafficStatistics mergeStatistics(List<TrafficStatistics> parts) {
        TrafficStatistics first = parts.getFirst();
        TrafficStatistics sum = createEmpty(first.streamNames, first.regionNames, first.endNanos, first.windows.size());
        for (TrafficStatistics part : parts) {
            for (int window = 0; window < sum.windows.size(); window++) {
                sum.windows.get(window).addAll(part.windows.get(window));
            }
            part.retryCounts.forEach(sum::addRetries);
        }
        return sum;
    }

    long getWindowNanos() {
        return endNanos / windows.size();
    }

    void addBatch(WindowRecorder.Batch batch) {
        windows.get(batch.window).addBatch(batch);
        batch.retryCounts.forEach(this::addRetries);
    }

    BenchReport.Traffic summarize() {
        WindowStatistics wholeRun = WindowStatistics.createEmpty();
        List<BenchReport.Window> summaries = new ArrayList<>();
        long windowNanos = getWindowNanos();
        for (WindowStatistics window : windows) {
            wholeRun.addAll(window);
            summaries.add(window.summarize(summaries.size() * windowNanos, windowNanos, streamNames, regionNames));
        }
        BenchReport.Window all = wholeRun.summarize(0, endNanos, streamNames, regionNames);
        return new BenchReport.Traffic(
                all.total(), all.streams(), all.regions(), all.generatorLag(), new TreeMap<>(retryCounts), summaries);
    }

    private void addRetries(String errorCode, long count) {
        retryCounts.merge(errorCode, count, Long::sum);
    }
}
