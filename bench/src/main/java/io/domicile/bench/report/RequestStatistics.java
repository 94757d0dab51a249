package io.domicile.bench.report;

/** The counters and histograms of a set of requests. Not thread-safe. */
public final class RequestStatistics {
    private final DurationHistogram readLatency = new DurationHistogram();
    private final DurationHistogram writeLatency = new DurationHistogram();
    private final DurationHistogram readOverFloor = new DurationHistogram();
    private final DurationHistogram writeOverFloor = new DurationHistogram();
    private final PathCounts readPaths = new PathCounts();
    private final PathCounts writePaths = new PathCounts();
    private long offeredCount;
    private long answerCount;
    private long acknowledgedWriteCount;
    private long exemptCount;
    private long missCount;
    private long dropCount;
    private long longestReadOutageNanos;
    private long longestWriteOutageNanos;
    private long longestMoveStallNanos;

    public void countOffer() {
        offeredCount++;
    }

    public void countAcknowledgedWrite() {
        acknowledgedWriteCount++;
    }

    /** Counts an offered request that is no goodput because a fault took its quorum. */
    public void countExemption() {
        exemptCount++;
    }

    /** Records how long a request took until it ended. */
    public void recordAnswer(boolean isWrite, long latencyNanos, boolean isGoodput) {
        (isWrite ? writeLatency : readLatency).recordNanos(latencyNanos);
        answerCount += isGoodput ? 1 : 0;
    }

    /** Records the latency minus the floor, for a request that the latency limits judge. */
    public void recordExcess(boolean isWrite, long excessNanos) {
        (isWrite ? writeOverFloor : readOverFloor).recordNanos(excessNanos);
    }

    /** Counts an answered request that the latency limits judge. It is slow if it exceeds its p99 limit. */
    public void countPath(boolean isWrite, RequestPath path, boolean isSlow) {
        (isWrite ? writePaths : readPaths).countRequest(path, isSlow);
    }

    /** Records a request without a final answer. The latency limits always judge it, at {@code timeoutNanos}. */
    public void recordMiss(boolean isWrite, long timeoutNanos) {
        recordAnswer(isWrite, timeoutNanos, false);
        recordExcess(isWrite, timeoutNanos);
        missCount++;
    }

    public void recordDrop(boolean isWrite, long timeoutNanos) {
        recordMiss(isWrite, timeoutNanos);
        dropCount++;
    }

    public void recordReadWait(long latencyNanos) {
        longestReadOutageNanos = Math.max(longestReadOutageNanos, latencyNanos);
    }

    /** Records how long a write waited, toward the move stall or else the write outage. */
    public void recordWriteWait(boolean isMoving, long latencyNanos) {
        if (isMoving) {
            longestMoveStallNanos = Math.max(longestMoveStallNanos, latencyNanos);
        } else {
            longestWriteOutageNanos = Math.max(longestWriteOutageNanos, latencyNanos);
        }
    }

    long getAnswerCount() {
        return answerCount;
    }

    void addAll(RequestStatistics other) {
        readLatency.addAll(other.readLatency);
        writeLatency.addAll(other.writeLatency);
        readOverFloor.addAll(other.readOverFloor);
        writeOverFloor.addAll(other.writeOverFloor);
        readPaths.addAll(other.readPaths);
        writePaths.addAll(other.writePaths);
        offeredCount += other.offeredCount;
        answerCount += other.answerCount;
        acknowledgedWriteCount += other.acknowledgedWriteCount;
        exemptCount += other.exemptCount;
        recordReadWait(other.longestReadOutageNanos);
        missCount += other.missCount;
        dropCount += other.dropCount;
        addWriteWaits(other);
    }

    void addWriteWaits(RequestStatistics other) {
        recordWriteWait(false, other.longestWriteOutageNanos);
        recordWriteWait(true, other.longestMoveStallNanos);
    }

    BenchReport.Figures summarize(double seconds) {
        return new BenchReport.Figures(
                answerCount / seconds,
                offeredCount,
                answerCount,
                acknowledgedWriteCount,
                exemptCount,
                missCount,
                dropCount,
                readLatency.summarize(),
                writeLatency.summarize(),
                readOverFloor.summarize(),
                writeOverFloor.summarize(),
                readPaths.summarize(),
                writePaths.summarize(),
                longestReadOutageNanos / 1e6,
                longestWriteOutageNanos / 1e6,
                longestMoveStallNanos / 1e6);
    }
}
