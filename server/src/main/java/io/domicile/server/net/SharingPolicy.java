package io.domicile.server.net;

import java.util.concurrent.TimeUnit;

/**
 * Decides whether a shard asks its clients for shared connections, and whether it then trades latency for CPU time itself.
 * Sharing takes a quarter of the packets, and adds about 1 ms to a read. See {@code journal/io-threads.md}.
 */
final class SharingPolicy {
    static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final int SHORT_INTERVAL_MICROS = 1_000;
    private static final int LONG_INTERVAL_MICROS = 2_000;
    private static final int UTILIZATION_PERCENT_TO_LENGTHEN = 50;
    private static final int UTILIZATION_PERCENT_TO_SHORTEN = 35;

    /** One shard has nobody to share with, and the node's one I/O thread was measured with up to half of the maximum. */
    private static final int MIN_SHARD_COUNT = 2;

    private static final int MAX_SHARD_COUNT = 8;

    private static final int MIN_FRAMES_PER_SECOND = 3_000;
    private static final int MAX_REQUESTS_PER_FRAME = 4;
    private static final int MIN_UTILIZATION_PERCENT = 25;

    /** Sharing lowers the utilization and the frame rate, so only a fall of the request rate can end it. */
    private static final double MIN_RATE_SHARE = 0.7;

    // The smoothed shares of client frames that arrive as sections.
    private static final double SECTION_SHARE_TO_START = 0.5;
    private static final double SECTION_SHARE_TO_CONTINUE = 0.25;
    private static final double SMOOTHING_FACTOR = 0.25;

    private final boolean isSupported;
    private long sampleStartNanos;
    private long sampledRequestCount;
    private long sampledSectionCount;
    private long frameCount;
    private long previousRate;
    private long startRate;
    private double sectionShare;
    private int intervalMicros;
    private boolean isSharing;

    SharingPolicy(int shardCount, long nowNanos) {
        isSupported = shardCount >= MIN_SHARD_COUNT && shardCount <= MAX_SHARD_COUNT;
        sampleStartNanos = nowNanos;
    }

    /** Counts a frame of any client connection. */
    void countFrame() {
        frameCount++;
    }

    /** Returns the interval that the shard requests for shared connections, or 0 if it requests none. */
    int getIntervalMicros() {
        return intervalMicros;
    }

    /** Returns whether the clients follow the request. The shard then shares its replication too, and does not spin. */
    boolean isSharing() {
        return isSharing;
    }

    /** Returns whether the shard should also poll less often. */
    boolean hasLongCycles() {
        return isSharing && intervalMicros == LONG_INTERVAL_MICROS;
    }

    /** Both counts are those since the shard's start. */
    void updateSharing(long nowNanos, long requestCount, long sectionCount, int utilizationPercent) {
        long elapsedNanos = nowNanos - sampleStartNanos;
        if (!isSupported || elapsedNanos < SAMPLE_NANOS) {
            return;
        }
        long rate = (requestCount - sampledRequestCount) * TimeUnit.SECONDS.toNanos(1) / elapsedNanos;
        long frameRate = frameCount * TimeUnit.SECONDS.toNanos(1) / elapsedNanos;
        intervalMicros = selectInterval(rate, frameRate, utilizationPercent);
        double sampledShare = (double) (sectionCount - sampledSectionCount) / (double) Math.max(1, frameCount);
        sectionShare += (sampledShare - sectionShare) * SMOOTHING_FACTOR;
        isSharing =
                intervalMicros > 0 && sectionShare >= (isSharing ? SECTION_SHARE_TO_CONTINUE : SECTION_SHARE_TO_START);
        previousRate = rate;
        sampleStartNanos = nowNanos;
        sampledRequestCount = requestCount;
        sampledSectionCount = sectionCount;
        frameCount = 0;
    }

    /** It uses two samples of the rate, since a burst follows every stall. */
    private int selectInterval(long rate, long frameRate, int utilizationPercent) {
        if (intervalMicros == 0) {
            startRate = Math.min(rate, previousRate);
            boolean starts = utilizationPercent >= MIN_UTILIZATION_PERCENT
                    && Math.min(frameRate, startRate) >= MIN_FRAMES_PER_SECOND
                    && rate < frameRate * MAX_REQUESTS_PER_FRAME;
            return starts ? SHORT_INTERVAL_MICROS : 0;
        }
        if ((double) Math.max(rate, previousRate) < (double) startRate * MIN_RATE_SHARE) {
            return 0;
        }
        int thresholdPercent = intervalMicros == LONG_INTERVAL_MICROS
                ? UTILIZATION_PERCENT_TO_SHORTEN
                : UTILIZATION_PERCENT_TO_LENGTHEN;
        return isSharing && utilizationPercent >= thresholdPercent ? LONG_INTERVAL_MICROS : SHORT_INTERVAL_MICROS;
    }
}
