package io.domicile.core.lease;

import java.util.Arrays;

/** The highest recent request rate of this shard and of the peers that lead its groups. A follower sees no reads. */
final class RequestLoad {
    private static final long SAMPLE_MILLIS = 500;

    /** A shorter pause than this many samples does not end the load. */
    private static final int SAMPLE_COUNT = 4;

    /** Code that is not compiled yet serves fewer requests per second without a queue. */
    private static final int MIN_LOADED_RATE = 500;

    private final int busyRate;
    private final int[] peakRates = new int[SAMPLE_COUNT];
    private int sampleIndex;
    private long sampleStartMillis;
    private long sampledRequestCount;
    private int localRate;
    private int peakRate;

    RequestLoad(int busyRate) {
        this.busyRate = busyRate;
    }

    /** Both arguments count from the start of the shard. */
    void sampleLocalRate(long nowMillis, long requestCount) {
        long elapsedMillis = nowMillis - sampleStartMillis;
        if (elapsedMillis >= SAMPLE_MILLIS) {
            localRate = (int) ((requestCount - sampledRequestCount) * 1_000 / elapsedMillis);
            sampleStartMillis = nowMillis;
            sampledRequestCount = requestCount;
            sampleIndex = (sampleIndex + 1) % SAMPLE_COUNT;
            peakRates[sampleIndex] = localRate;
            peakRate = Arrays.stream(peakRates).max().orElseThrow();
        }
    }

    void recordLeaderRate(int requestsPerSecond) {
        peakRates[sampleIndex] = Math.max(peakRates[sampleIndex], requestsPerSecond);
        peakRate = Math.max(peakRate, requestsPerSecond);
    }

    int getLocalRate() {
        return localRate;
    }

    boolean isLoaded() {
        return peakRate >= MIN_LOADED_RATE;
    }

    boolean isBusy() {
        return peakRate >= busyRate;
    }
}
