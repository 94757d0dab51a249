package io.domicile.bench.report;

import io.domicile.bench.workload.RequestStream;
import io.domicile.bench.workload.Workload;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/**
 * Merges the workers' windows, on one thread. Stream index {@code workload.streams().size()} is for the payments that
 * probe placement changes. They count toward outages and stalls, but not toward goodput.
 */
public final class StatisticsCollector {
    private final List<String> streamNames;
    private final List<String> regionNames;
    private final long endNanos;
    private final long windowNanos;
    private final Queue<WindowRecorder.Batch> publishedBatches = new ConcurrentLinkedQueue<>();
    private final LongAdder progressAnswerCount = new LongAdder();
    private final Aggregate wholeRun;
    private final List<Aggregate> windows = new ArrayList<>();
    private final Map<String, Long> retryCounts = new TreeMap<>();

    public StatisticsCollector(Workload workload, List<String> regionNames) {
        this.regionNames = List.copyOf(regionNames);
        streamNames = Stream.concat(
                        workload.streams().stream().map(RequestStream::name), Stream.of(RequestStream.PLACEMENT))
                .toList();
        endNanos = (long) (workload.durationSeconds() * 1e9);
        long windowCount = Math.round(workload.durationSeconds() / workload.windowSeconds());
        windowNanos = endNanos / windowCount;
        wholeRun = new Aggregate();
        for (int window = 0; window < windowCount; window++) {
            windows.add(new Aggregate());
        }
    }

    public WindowRecorder createRecorder() {
        return new WindowRecorder(this);
    }

    /** Returns the number of answers so far, the warm-up included. */
    public long getProgressAnswerCount() {
        return progressAnswerCount.sum();
    }

    public void mergePublishedWindows() {
        for (WindowRecorder.Batch batch; (batch = publishedBatches.poll()) != null; ) {
            if (batch.window != WindowRecorder.WARMUP_WINDOW) {
                wholeRun.addBatch(batch);
                windows.get(batch.window).addBatch(batch);
                batch.retryCounts.forEach((code, count) -> retryCounts.merge(code, count, Long::sum));
            }
        }
    }

    public BenchReport.Traffic summarize() {
        mergePublishedWindows();
        List<BenchReport.Window> summaries = new ArrayList<>();
        for (Aggregate window : windows) {
            summaries.add(window.summarize(summaries.size() * windowNanos, windowNanos));
        }
        BenchReport.Window all = wholeRun.summarize(0, endNanos);
        return new BenchReport.Traffic(
                all.total(), all.streams(), all.regions(), all.generatorLag(), new TreeMap<>(retryCounts), summaries);
    }

    long getEndNanos() {
        return endNanos;
    }

    int getWindow(long nanos) {
        return nanos < 0 ? WindowRecorder.WARMUP_WINDOW : (int) Math.min(nanos / windowNanos, windows.size() - 1);
    }

    WindowRecorder.Batch createBatch(int window) {
        return new WindowRecorder.Batch(window, streamNames.size(), regionNames.size());
    }

    void publishBatch(WindowRecorder.Batch batch) {
        publishedBatches.add(batch);
    }

    void addProgress(long answerCount) {
        progressAnswerCount.add(answerCount);
    }

    private final class Aggregate {
        private final RequestStatistics total = new RequestStatistics();
        private final Map<Integer, RequestStatistics> streams = new TreeMap<>();
        private final Map<Integer, RequestStatistics> regions = new TreeMap<>();
        private final DurationHistogram generatorLag = new DurationHistogram();

        void addBatch(WindowRecorder.Batch batch) {
            generatorLag.addAll(batch.generatorLag);
            for (int stream = 0; stream < streamNames.size(); stream++) {
                for (int region = 0; region < regionNames.size(); region++) {
                    RequestStatistics cell = batch.cells[stream][region];
                    if (cell != null) {
                        addCell(stream, region, cell);
                    }
                }
            }
        }

        BenchReport.Window summarize(long startNanos, long lengthNanos) {
            double seconds = lengthNanos / 1e9;
            return new BenchReport.Window(
                    startNanos / 1e9,
                    generatorLag.summarize(),
                    total.summarize(seconds),
                    summarizeByName(streams, streamNames, seconds),
                    summarizeByName(regions, regionNames, seconds));
        }

        private void addCell(int stream, int region, RequestStatistics cell) {
            streams.computeIfAbsent(stream, key -> new RequestStatistics()).addAll(cell);
            for (RequestStatistics sum :
                    List.of(total, regions.computeIfAbsent(region, key -> new RequestStatistics()))) {
                if (stream == streamNames.size() - 1) {
                    sum.addWriteWaits(cell);
                } else {
                    sum.addAll(cell);
                }
            }
        }

        private static Map<String, BenchReport.Figures> summarizeByName(
                Map<Integer, RequestStatistics> statistics, List<String> names, double seconds) {
            Map<String, BenchReport.Figures> figures = new LinkedHashMap<>();
            statistics.forEach((index, value) -> figures.put(names.get(index), value.summarize(seconds)));
            return figures;
        }
    }
}
