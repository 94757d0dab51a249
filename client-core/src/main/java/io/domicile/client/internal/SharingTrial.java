package io.domicile.client.internal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.random.RandomGenerator;

/**
 * Decides whether a thread follows the shards' requests for shared connections. Their delay lowers the throughput of callers
 * that wait for each answer, and no shard can see that. So the thread regularly compares its call rate without and with them.
 * See {@code journal/io-threads.md}.
 */
final class SharingTrial {
    static final long SAMPLE_NANOS = MILLISECONDS.toNanos(200);

    /** Each pause is random within a half of this, so that the trials of many clients do not coincide. */
    private static final long MEAN_PAUSE_NANOS = MILLISECONDS.toNanos(8_000);

    private static final double MIN_RATE_SHARE = 0.92;

    /** One loss may be a pause of the callers. */
    private static final int MAX_LOSS_COUNT = 2;

    private enum Phase {
        DIRECT_SAMPLE,
        SHARED_SAMPLE,
        PAUSE
    }

    private final RandomGenerator random;
    private Phase phase = Phase.PAUSE;
    private long phaseStartNanos;
    private long phaseEndNanos;
    private long callCount;
    private double directRate;
    private int lossCount;

    SharingTrial(RandomGenerator random, long nowNanos) {
        this.random = random;
        phaseEndNanos = nowNanos;
    }

    void countCall() {
        callCount++;
    }

    /** Is called for each frame that could be shared, so no trial runs without such frames. */
    boolean shouldShare(long nowNanos) {
        if (nowNanos - phaseEndNanos >= 0) {
            advancePhase(nowNanos);
        }
        return phase == Phase.SHARED_SAMPLE || (phase == Phase.PAUSE && lossCount == 0);
    }

    private void advancePhase(long nowNanos) {
        double rate = (double) callCount / (double) Math.max(1, nowNanos - phaseStartNanos);
        switch (phase) {
            case PAUSE -> phase = Phase.DIRECT_SAMPLE;
            case DIRECT_SAMPLE -> {
                directRate = rate;
                phase = Phase.SHARED_SAMPLE;
            }
            case SHARED_SAMPLE -> {
                lossCount = rate < directRate * MIN_RATE_SHARE ? Math.min(lossCount + 1, MAX_LOSS_COUNT) : 0;
                phase = lossCount == 0 || lossCount == MAX_LOSS_COUNT ? Phase.PAUSE : Phase.DIRECT_SAMPLE;
            }
        }
        callCount = 0;
        phaseStartNanos = nowNanos;
        phaseEndNanos = nowNanos
                + (phase == Phase.PAUSE ? MEAN_PAUSE_NANOS / 2 + random.nextLong(MEAN_PAUSE_NANOS) : SAMPLE_NANOS);
    }
}
