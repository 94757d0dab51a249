package io.domicile.server.net;

/**
 * Limits the requests that a client sends to a shard with a backlog. The excess then waits in the client, where it costs
 * the shard nothing and can expire with a definite outcome. Without a backlog there is no limit, and nothing is sent.
 */
final class ReceiveWindow {
    /** The {@code max_call_id} that lifts the limit. */
    static final long UNLIMITED = Long.MAX_VALUE;

    /** The queueing delay at which the limit starts. */
    static final long MIN_DELAY_MILLIS = 20;

    /** The window holds the requests that the session starts in this time. It exceeds a tick plus a round trip. */
    static final long WINDOW_MILLIS = 60;

    private static final long MIN_REQUEST_COUNT = 16;
    private static final long MAX_REQUEST_COUNT = 1 << 16;
    private static final double SMOOTHING_FACTOR = 0.25;

    private long maxCallId = UNLIMITED;
    private long requestCount;
    private double requestsPerMilli;
    private long previousCallId;
    private long previousMillis;

    long getMaxCallId() {
        return maxCallId;
    }

    /**
     * Runs once per tick, and returns whether {@link #getMaxCallId} has changed.
     *
     * @param startedCallId the call id of the last request that has started
     * @param delayMillis how long the waiting requests have waited, or 0 if there is none
     * @param isDrained the session has had no backlog since the previous tick
     */
    boolean updateWindow(long nowMillis, long startedCallId, long delayMillis, boolean isDrained) {
        double rate = (double) (startedCallId - previousCallId) / (double) Math.max(1, nowMillis - previousMillis);
        previousCallId = startedCallId;
        previousMillis = nowMillis;
        requestsPerMilli += (rate - requestsPerMilli) * SMOOTHING_FACTOR;
        if (maxCallId == UNLIMITED && delayMillis < MIN_DELAY_MILLIS) {
            return false;
        }
        requestCount = isDrained
                ? 2 * requestCount
                : Math.clamp(
                        (long) (Math.max(rate, requestsPerMilli) * WINDOW_MILLIS),
                        MIN_REQUEST_COUNT,
                        MAX_REQUEST_COUNT);
        long previousMaxCallId = maxCallId;
        maxCallId = requestCount > MAX_REQUEST_COUNT ? UNLIMITED : startedCallId + requestCount;
        return maxCallId != previousMaxCallId;
    }
}
