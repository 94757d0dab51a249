package io.domicile.bench.report;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One worker's statistics of the current time window. It hands each finished window to the collector.
 *
 * <p>The measured time is one <i>phase</i>, and so is each window of the warm-up. The start of the measurement therefore
 * takes no branch that the warm-up has not taken, which would make the JVM discard the compiled request path.
 */
public final class WindowRecorder {
    private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final StatisticsCollector collector;
    private Batch batch;
    private long publishedAnswerCount;
    private long nextProgressNanos = Long.MIN_VALUE;

    /** What one worker recorded in one window. {@code cells} is indexed by stream and region. */
    static final class Batch {
        final int window;
        final @Nullable RequestStatistics[][] cells;
        final DurationHistogram generatorLag = new DurationHistogram();
        final Map<String, Long> retryCounts = new HashMap<>();

        Batch(int window, int streamCount, int regionCount) {
            this.window = window;
            cells = new RequestStatistics[streamCount][regionCount];
        }
    }

    WindowRecorder(StatisticsCollector collector) {
        this.collector = collector;
        batch = collector.createBatch(Integer.MIN_VALUE);
    }

    /** Returns whether a request was scheduled and answered in the same phase. */
    public boolean isInOnePhase(long scheduledNanos, long receivedNanos) {
        return receivedNanos < collector.getEndNanos()
                && getPhase(collector.getWindow(scheduledNanos)) == getPhase(collector.getWindow(receivedNanos));
    }

    /** Counts a request toward the offered load, unless its phase is over. */
    public void countOffer(long scheduledNanos, int stream, int region) {
        RequestStatistics statistics = getStatistics(scheduledNanos, stream, region);
        if (getPhase(collector.getWindow(scheduledNanos)) == getPhase(batch.window)) {
            statistics.countOffer();
        }
    }

    /** Returns the statistics for a request that finished at {@code nanos} of run time. */
    public RequestStatistics getStatistics(long nanos, int stream, int region) {
        advanceWindow(nanos);
        RequestStatistics cell = batch.cells[stream][region];
        if (cell == null) {
            cell = new RequestStatistics();
            batch.cells[stream][region] = cell;
        }
        return cell;
    }

    public void recordLag(long nanos, long lagNanos) {
        advanceWindow(nanos);
        batch.generatorLag.recordNanos(lagNanos);
    }

    public void countRetry(long nanos, String errorCode) {
        advanceWindow(nanos);
        batch.retryCounts.merge(errorCode, 1L, Long::sum);
    }

    /** Adds the new answers to the collector's progress counter, at most every few milliseconds. */
    public void publishProgress(long nowNanos) {
        if (nowNanos >= nextProgressNanos) {
            nextProgressNanos = nowNanos + PROGRESS_INTERVAL_NANOS;
            publishAnswerCount();
        }
    }

    /** Hands the current window to the collector. */
    public void publishWindow() {
        publishAnswerCount();
        publishedAnswerCount = 0;
        collector.publishBatch(batch);
        batch = collector.createBatch(batch.window);
    }

    private static int getPhase(int window) {
        return Math.min(window, 0);
    }

    private void publishAnswerCount() {
        long answerCount = 0;
        for (int stream = 0; stream < batch.cells.length - 1; stream++) {
            for (RequestStatistics cell : batch.cells[stream]) {
                answerCount += cell == null ? 0 : cell.getAnswerCount();
            }
        }
        collector.addProgress(answerCount - publishedAnswerCount);
        publishedAnswerCount = answerCount;
    }

    /** A window never reopens: a response that waited in the worker's queue across a boundary joins the next one. */
    private void advanceWindow(long nanos) {
        int window = collector.getWindow(nanos);
        if (window > batch.window) {
            publishWindow();
            batch = collector.createBatch(window);
        }
    }
}
