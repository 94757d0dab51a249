package io.domicile.core.lease;

/** Smooths a shard's queueing delay, and measures how long it has lasted. A late tick counts: requests wait in the sockets meanwhile. */
final class QueueMeter {
    private static final long TICK_MILLIS = 10;
    private static final long SMOOTHING_MILLIS = 150;

    /** One pause of the process counts for at most this long, since another leader would not have avoided it. */
    private static final long MAX_COUNTED_MILLIS = 100;

    static final long MAX_QUEUED_MILLIS = 3_000;

    /** Time without a queue cancels this multiple of time with one. */
    private static final int DRAIN_FACTOR = 2;

    private long lastTickMillis = Long.MAX_VALUE;
    private double meanDelayMillis;
    private long queuedMillis;

    void recordTick(long nowMillis, long queueDelayMillis) {
        long gapMillis = nowMillis < lastTickMillis ? 0 : Math.min(nowMillis - lastTickMillis, MAX_COUNTED_MILLIS);
        lastTickMillis = nowMillis;
        long delayMillis = Math.max(Math.min(queueDelayMillis, 2 * MAX_COUNTED_MILLIS), (gapMillis - TICK_MILLIS) / 2);
        meanDelayMillis += (delayMillis - meanDelayMillis) * gapMillis / SMOOTHING_MILLIS;
        long changeMillis = delayMillis >= ShardLoad.MIN_QUEUE_DELAY_MILLIS ? gapMillis : -DRAIN_FACTOR * gapMillis;
        queuedMillis = Math.clamp(queuedMillis + changeMillis, 0, MAX_QUEUED_MILLIS);
    }

    long getMeanDelayMillis() {
        return Math.round(meanDelayMillis);
    }

    /** Returns about how long the present queue has lasted, up to {@link #MAX_QUEUED_MILLIS}, or 0 if there is none. */
    long getQueuedMillis() {
        return getMeanDelayMillis() >= ShardLoad.MIN_QUEUE_DELAY_MILLIS ? queuedMillis : 0;
    }
}
