package io.domicile.bench.report;

import io.domicile.bench.workload.RequestStream;
import io.domicile.bench.workload.Workload;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/**
 * Merges the workers' windows, on one thread. Stream index {@code workload.streams().size()} is for the payments that
 * probe placement changes. They count toward outages and stalls, but not toward goodput.
 */
public final class StatisticsCollector {
    private final TrafficStatistics statistics;
    private final long windowNanos;
    private final long warmupWindowCount;
    private final int lastWindow;
    private final Queue<WindowRecorder.Batch> publishedBatches = new ConcurrentLinkedQueue<>();
    private final LongAdder progressAnswerCount = new LongAdder();

    public StatisticsCollector(Workload workload, List<String> regionNames) {
        List<String> streamNames = Stream.concat(
                        workload.streams().stream().map(RequestStream::name), Stream.of(RequestStream.PLACEMENT))
                .toList();
        statistics = TrafficStatistics.createEmpty(
                streamNames,
                List.copyOf(regionNames),
                (long) (workload.durationSeconds() * 1e9),
                Math.round(workload.durationSeconds() / workload.windowSeconds()));
        windowNanos = statistics.getWindowNanos();
        lastWindow = statistics.windows().size() - 1;
        warmupWindowCount = (long) (workload.warmupSeconds() * 1e9) / windowNanos + 1;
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
            if (batch.window >= 0) {
                statistics.addBatch(batch);
            }
        }
    }

    /** Returns the statistics of all published windows. */
    public TrafficStatistics collectStatistics() {
        mergePublishedWindows();
        return statistics;
    }

    long getEndNanos() {
        return statistics.endNanos();
    }

    /** Returns the index of the window of {@code nanos}. It is negative in the warm-up. */
    int getWindow(long nanos) {
        long window = (nanos + warmupWindowCount * windowNanos) / windowNanos - warmupWindowCount;
        return Math.min((int) window, lastWindow);
    }

    WindowRecorder.Batch createBatch(int window) {
        return new WindowRecorder.Batch(
                window,
                statistics.streamNames().size(),
                statistics.regionNames().size());
    }

    void publishBatch(WindowRecorder.Batch batch) {
        publishedBatches.add(batch);
    }

    void addProgress(long answerCount) {
        progressAnswerCount.add(answerCount);
    }
}
