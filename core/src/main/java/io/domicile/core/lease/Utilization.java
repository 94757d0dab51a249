package io.domicile.core.lease;

/**
 * How busy a shard's thread is. Its running time does not show saturation: shorter batches fill spare time, and a thread
 * may wait for a core. Late ticks do show it, because requests wait as long as they do.
 */
final class Utilization {
    static final int SATURATED_PERCENT = 100;

    private static final long SAMPLE_MILLIS = 250;
    private static final long MIN_LATE_GAP_MILLIS = 20;

    /** Fewer late ticks in a sample are a pause, which another leader would not avoid. */
    private static final int MIN_LATE_TICK_COUNT = 4;

    private int runningPercent;
    private long sampleStartMillis;
    private long lastTickMillis;
    private int tickCount;
    private int lateTickCount;
    private boolean saturated;

    void setRunningPercent(int percent) {
        runningPercent = percent;
    }

    void recordTick(long nowMillis) {
        tickCount++;
        lateTickCount += nowMillis - lastTickMillis >= MIN_LATE_GAP_MILLIS ? 1 : 0;
        lastTickMillis = nowMillis;
        if (nowMillis - sampleStartMillis >= SAMPLE_MILLIS && tickCount >= MIN_LATE_TICK_COUNT) {
            saturated = lateTickCount >= MIN_LATE_TICK_COUNT;
            sampleStartMillis = nowMillis;
            tickCount = 0;
            lateTickCount = 0;
        }
    }

    int getPercent() {
        return saturated ? SATURATED_PERCENT : runningPercent;
    }
}
