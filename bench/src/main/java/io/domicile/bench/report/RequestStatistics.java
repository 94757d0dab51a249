package io.domicile.bench.report;

/** The counters and histograms of a set of requests. Not thread-safe. */
public final class RequestStatistics {
    private final DurationHistogram readLatency = new DurationHistogram();
    private final DurationHistogram writeLatency = new DurationHistogram();
    private final DurationHistogram readOverFloor = new DurationHistogram();
    private final DurationHistogram writeOverFloor = new DurationHistogram();
    private long answerCount;
    private long missCount;
    private long dropCount;
    private long longestWriteOutageNanos;
    private long longestMoveStallNanos;

    /** Records a final answer. Only one that arrives before the end of the run is goodput. */
    public void recordAnswer(boolean isWrite, long latencyNanos, boolean isGoodput) {
        (isWrite ? writeLatency : readLatency).recordNanos(latencyNanos);
        answerCount += isGoodput ? 1 : 0;
    }

    /** Records the latency minus the floor, for a request that the latency limits judge. */
    public void recordExcess(boolean isWrite, long excessNanos) {
        (isWrite ? writeOverFloor : readOverFloor).recordNanos(excessNanos);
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
        answerCount += other.answerCount;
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
                answerCount,
                missCount,
                dropCount,
                readLatency.summarize(),
                writeLatency.summarize(),
                readOverFloor.summarize(),
                writeOverFloor.summarize(),
                longestWriteOutageNanos / 1e6,
                longestMoveStallNanos / 1e6);
    }
}
