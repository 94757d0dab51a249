package io.domicile.transport;

/**
 * Keeps a minimum interval between the polls of a busy loop, like interrupt coalescing in a network card. The loop then
 * handles larger batches, and senders need not wake it.
 */
final class PollPacer {
    private static final double SMOOTHING_FACTOR = 1.0 / 32;

    /** Each ready socket costs a read, and usually a write in return. This many fit the shortest interval. */
    private static final double SOCKETS_PER_MIN_INTERVAL = 2;

    /** A spinning loop has the time for more polls. This bounds the frames per second that its peers must read. */
    static final long SPINNING_INTERVAL_NANOS = 125_000;

    private final long minIntervalNanos;
    private final long maxIntervalNanos;
    private final double minMeanReadyCount;

    /** The exponential moving average of ready sockets, over the polls that found any. */
    private double meanReadyCount = 1;

    private long intervalFloorNanos;
    private long pollStartNanos;
    private boolean spinning;

    PollPacer(long minIntervalNanos, long maxIntervalNanos, double minMeanReadyCount) {
        this.minIntervalNanos = minIntervalNanos;
        this.maxIntervalNanos = maxIntervalNanos;
        this.minMeanReadyCount = minMeanReadyCount;
    }

    boolean isSpinning() {
        return spinning;
    }

    void setSpinning(boolean spinning) {
        this.spinning = spinning;
    }

    void setIntervalFloor(long intervalNanos) {
        intervalFloorNanos = intervalNanos;
    }

    /** Returns how long the next poll must wait. */
    long getDelayNanos(long nowNanos) {
        return meanReadyCount < minMeanReadyCount
                ? 0
                : Math.max(0, getIntervalNanos() - Math.abs(nowNanos - pollStartNanos));
    }

    void recordPoll(long startNanos, int readyCount) {
        pollStartNanos = startNanos;
        if (readyCount > 0) {
            meanReadyCount += (readyCount - meanReadyCount) * SMOOTHING_FACTOR;
        }
    }

    private long getIntervalNanos() {
        double factor = Math.max(1, meanReadyCount / SOCKETS_PER_MIN_INTERVAL);
        return spinning
                ? SPINNING_INTERVAL_NANOS
                : Math.max(intervalFloorNanos, Math.min(maxIntervalNanos, (long) ((double) minIntervalNanos * factor)));
    }
}
