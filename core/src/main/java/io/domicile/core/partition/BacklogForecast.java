package io.domicile.core.partition;

/** Estimates the backlog of an outage that starts now, from the recent rate of a shard's entries. */
final class BacklogForecast {
    /** An outage of a minute, and a restart. */
    private static final long OUTAGE_MILLIS = 75_000;

    private static final double AVERAGING_MILLIS = 20_000;

    private long sampleMillis;
    private long sampledBytes;
    private boolean wasSteady;
    private double bytesPerMilli;

    /**
     * Adds a reading of a counter of bytes.
     *
     * @param isSteady false while the shard catches up, so that the counter does not show the rate of writes
     */
    void addSample(long nowMillis, long appendedBytes, boolean isSteady) {
        if (wasSteady && isSteady) {
            bytesPerMilli = bytesPerMilli * Math.exp((double) (sampleMillis - nowMillis) / AVERAGING_MILLIS)
                    + (double) Math.max(0, appendedBytes - sampledBytes) / AVERAGING_MILLIS;
        }
        sampleMillis = nowMillis;
        sampledBytes = appendedBytes;
        wasSteady = isSteady;
    }

    long getBacklogBytes() {
        return (long) (bytesPerMilli * OUTAGE_MILLIS);
    }
}
