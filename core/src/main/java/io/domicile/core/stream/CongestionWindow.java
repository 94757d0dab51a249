package io.domicile.core.stream;

/**
 * The bytes that a stream may have in flight. The window grows while acknowledgements show no queueing, so a stream fills
 * a long link without delaying the other traffic on it, and follows the pace of a slow receiver.
 */
final class CongestionWindow {
    /** Up to this much latency above the lowest, the window doubles in each round trip. */
    private static final long MAX_IDLE_QUEUEING_MILLIS = 40;

    /** Up to this much it grows by an eighth, and above that it shrinks by a third. */
    private static final long MAX_QUEUEING_MILLIS = 80;

    /** A queue delays every acknowledgement of this time, unlike a short pause of a process or a disk. */
    private static final long SAMPLE_MILLIS = 100;

    /** A stream that has had its minimum window for this long has no queue of its own, so its path has become longer. */
    private static final long MIN_WINDOW_TIMEOUT_MILLIS = 5_000;

    private final long minBytes;
    private final long maxBytes;
    private long limitBytes;
    private long minLatencyMillis = Long.MAX_VALUE;
    private long sampledLatencyMillis;
    private long sampleEndMillis;
    private long lastLargerWindowMillis;

    CongestionWindow(long minBytes, long initialBytes, long maxBytes) {
        this.minBytes = minBytes;
        this.maxBytes = maxBytes;
        limitBytes = initialBytes;
    }

    long getLimitBytes() {
        return limitBytes;
    }

    void recordAcknowledgement(int byteCount, long sentMillis, long nowMillis) {
        long latencyMillis = nowMillis - sentMillis;
        if (latencyMillis <= sampledLatencyMillis || nowMillis >= sampleEndMillis) {
            sampledLatencyMillis = latencyMillis;
            sampleEndMillis = nowMillis + SAMPLE_MILLIS;
        }
        minLatencyMillis = Math.min(minLatencyMillis, latencyMillis);
        if (limitBytes > minBytes) {
            lastLargerWindowMillis = nowMillis;
        } else if (nowMillis - lastLargerWindowMillis >= MIN_WINDOW_TIMEOUT_MILLIS) {
            minLatencyMillis = sampledLatencyMillis;
        }
        long queueingMillis = sampledLatencyMillis - minLatencyMillis;
        if (queueingMillis <= MAX_IDLE_QUEUEING_MILLIS) {
            setLimit(limitBytes + byteCount);
        } else {
            setLimit(limitBytes + (queueingMillis <= MAX_QUEUEING_MILLIS ? byteCount / 8 : -byteCount / 3));
        }
    }

    void recordTimeout() {
        setLimit(limitBytes / 2);
    }

    private void setLimit(long newLimitBytes) {
        limitBytes = Math.clamp(newLimitBytes, minBytes, maxBytes);
    }
}
