package io.domicile.bench.report;

import java.util.Map;
import java.util.TreeMap;

/** The counters and histograms of re-homes and moves. Not thread-safe. */
public final class PlacementStatistics {
    private final DurationHistogram rehomeStall = new DurationHistogram();
    private final DurationHistogram rehomeStallOutsideLoss = new DurationHistogram();
    private final DurationHistogram moveStall = new DurationHistogram();
    private final Map<String, DurationHistogram> timeToDoneByRegion = new TreeMap<>();
    private final DurationHistogram timeToDoneUnderFault = new DurationHistogram();
    private long rehomeCount;
    private long failedRehomeCount;
    private long doneMoveCount;
    private long abortedMoveCount;
    private long skippedCount;

    public void countRehome(boolean isSuccess) {
        rehomeCount += isSuccess ? 1 : 0;
        failedRehomeCount += isSuccess ? 0 : 1;
    }

    public void countAbortedMove() {
        abortedMoveCount++;
    }

    public void countSkippedChange() {
        skippedCount++;
    }

    public void recordRehomeStall(long nanos, boolean overlapsLoss) {
        rehomeStall.recordNanos(nanos);
        if (!overlapsLoss) {
            rehomeStallOutsideLoss.recordNanos(nanos);
        }
    }

    public void recordMoveStall(long nanos) {
        moveStall.recordNanos(nanos);
    }

    public void recordDoneMove(String sourceRegion, long nanos, boolean areHoldersUp) {
        (areHoldersUp ? getTimeToDone(sourceRegion) : timeToDoneUnderFault).recordNanos(nanos);
        doneMoveCount++;
    }

    public void addAll(PlacementStatistics other) {
        rehomeStall.addAll(other.rehomeStall);
        rehomeStallOutsideLoss.addAll(other.rehomeStallOutsideLoss);
        moveStall.addAll(other.moveStall);
        other.timeToDoneByRegion.forEach((region, time) -> getTimeToDone(region).addAll(time));
        timeToDoneUnderFault.addAll(other.timeToDoneUnderFault);
        rehomeCount += other.rehomeCount;
        failedRehomeCount += other.failedRehomeCount;
        doneMoveCount += other.doneMoveCount;
        abortedMoveCount += other.abortedMoveCount;
        skippedCount += other.skippedCount;
    }

    public BenchReport.Placements summarize() {
        DurationHistogram timeToDone = new DurationHistogram();
        Map<String, BenchReport.Percentiles> byRegion = new TreeMap<>();
        timeToDoneByRegion.forEach((region, time) -> {
            timeToDone.addAll(time);
            byRegion.put(region, time.summarize());
        });
        return new BenchReport.Placements(
                rehomeCount,
                failedRehomeCount,
                doneMoveCount,
                abortedMoveCount,
                skippedCount,
                rehomeStall.summarize(),
                rehomeStallOutsideLoss.summarize(),
                moveStall.summarize(),
                timeToDone.summarize(),
                byRegion,
                timeToDoneUnderFault.summarize());
    }

    private DurationHistogram getTimeToDone(String sourceRegion) {
        return timeToDoneByRegion.computeIfAbsent(sourceRegion, _ -> new DurationHistogram());
    }
}
