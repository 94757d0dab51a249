package io.domicile.server.net;

import java.util.concurrent.TimeUnit;

/**
 * Chooses the minimum interval between the request frames of each client of a shard. A frame costs the shard and the
 * client as much CPU time as several requests, so a busy shard with many clients asks them for fewer, larger frames. See
 * {@code journal/client-transfers.md}.
 */
final class FrameIntervalPolicy {
    static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final int STEP_MICROS = 500;
    private static final int MAX_INTERVAL_MICROS = 2_000;

    /** These frames and their responses take about a tenth of a loop. */
    private static final int MAX_FRAMES_PER_SECOND = 10_000;

    /** A shorter interval can double the rate. */
    private static final int MIN_FRAMES_PER_SECOND = MAX_FRAMES_PER_SECOND / 2;

    // A shard with spare time does not trade latency for CPU time. Above this base, utilization permits further steps.
    private static final int BASE_UTILIZATION_PERCENT = 40;
    private static final int UTILIZATION_PERCENT_PER_STEP = 10;

    private long sampleStartNanos;
    private long frameCount;
    private int intervalMicros;

    FrameIntervalPolicy(long nowNanos) {
        sampleStartNanos = nowNanos;
    }

    void countFrame() {
        frameCount++;
    }

    /** Returns the interval in microseconds, or 0 for none. */
    int updateInterval(long nowNanos, int utilizationPercent) {
        long elapsedNanos = nowNanos - sampleStartNanos;
        if (elapsedNanos >= SAMPLE_NANOS) {
            long framesPerSecond = frameCount * TimeUnit.SECONDS.toNanos(1) / elapsedNanos;
            if (framesPerSecond > MAX_FRAMES_PER_SECOND) {
                intervalMicros += STEP_MICROS;
            } else if (framesPerSecond < MIN_FRAMES_PER_SECOND) {
                intervalMicros -= STEP_MICROS;
            }
            int maxStepCount = (utilizationPercent - BASE_UTILIZATION_PERCENT) / UTILIZATION_PERCENT_PER_STEP;
            intervalMicros = Math.clamp(Math.min(intervalMicros, maxStepCount * STEP_MICROS), 0, MAX_INTERVAL_MICROS);
            sampleStartNanos = nowNanos;
            frameCount = 0;
        }
        return intervalMicros;
    }
}
