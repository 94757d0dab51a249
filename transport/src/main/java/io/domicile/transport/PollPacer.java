package io.domicile.transport;

/**
 * Keeps a minimum interval between the polls of a busy loop, like interrupt coalescing in a network card. The loop then
 * handles larger batches, and senders need not wake it.
 */
final class PollPacer {
    private static final double SMOOTHING_FACTOR = 1.0 / 32;

    /** Each ready socket costs a read, and usually a write in return. This many fit the shortest interval. */
    private static final double SOCKETS_PER_MIN_INTERVAL = 2;

    private final long minIntervalNanos;
    private final long maxIntervalNanos;
    private final double minMeanReadyCount;

    /** The exponential moving average of ready sockets, over the polls that found any. */
    private double meanReadyCount = 1;

    private long nextPollNanos;

    PollPacer(long minIntervalNanos, long maxIntervalNanos, double minMeanReadyCount) {
        this.minIntervalNanos = minIntervalNanos;
        this.maxIntervalNanos = maxIntervalNanos;
        this.minMeanReadyCount = minMeanReadyCount;
    }

    /** Returns how long the next poll must wait. It is never more than the longest interval. */
    long getDelayNanos(long nowNanos) {
        return meanReadyCount < minMeanReadyCount
                ? 0
                : Math.max(0, Math.min(maxIntervalNanos, nextPollNanos - nowNanos));
    }

    void recordPoll(long startNanos, int readyCount) {
        nextPollNanos = startNanos
                + Math.min(maxIntervalNanos, (long)
                        ((double) minIntervalNanos * Math.max(1, meanReadyCount / SOCKETS_PER_MIN_INTERVAL)));
        if (readyCount > 0) {
            meanReadyCount += (readyCount - meanReadyCount) * SMOOTHING_FACTOR;
        }
    }
}
