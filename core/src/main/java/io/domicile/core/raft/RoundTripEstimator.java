package io.domicile.core.raft;

/** The least of the recent round trips to one replica, which excludes most of their queueing. */
final class RoundTripEstimator {
    static final int WINDOW_SAMPLE_COUNT = 16;

    private long previousMinMillis;
    private long currentMinMillis = Long.MAX_VALUE;
    private int sampleCount;

    void addSample(long roundTripMillis) {
        currentMinMillis = Math.clamp(roundTripMillis, 0, currentMinMillis);
        if (++sampleCount == WINDOW_SAMPLE_COUNT) {
            sampleCount = 0;
            previousMinMillis = currentMinMillis;
            currentMinMillis = Long.MAX_VALUE;
        }
    }

    /** Returns 0 until the first window is complete. */
    long getMillis() {
        return Math.min(previousMinMillis, currentMinMillis);
    }
}
