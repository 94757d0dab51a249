package io.domicile.transport;

/**
 * Keeps a minimum interval between the polls of a busy loop, like interrupt coalescing in a network card. The loop then
 * handles larger batches, and senders need not wake it.
 */
final class PollPacer {
    private static final double SMOOTHING_FACTOR = 1.0 / 32;

    private final long intervalNanos;
    private final double minMeanReadyCount;

    /** The exponential moving average of ready sockets, over the polls that found any. */
    private double meanReadyCount = 1;

    private long nextPollNanos;

    PollPacer(long intervalNanos, double minMeanReadyCount) {
        this.intervalNanos = intervalNanos;
        this.minMeanReadyCount = minMeanReadyCount;
    }

    /** Returns how long the next poll must wait. It is never more than the interval. */
    long getDelayNanos(long nowNanos) {
        return meanReadyCount < minMeanReadyCount ? 0 : Math.max(0, Math.min(intervalNanos, nextPollNanos - nowNanos));
    }

    void recordPoll(long startNanos, int readyCount) {
        nextPollNanos = startNanos + intervalNanos;
        if (readyCount > 0) {
            meanReadyCount += (readyCount - meanReadyCount) * SMOOTHING_FACTOR;
        }
    }
}
