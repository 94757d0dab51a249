package io.domicile.core.move;

/**
 * How many transfers a shard runs at once to one jurisdiction. Ticks come late when the shard's thread is short of CPU,
 * whatever the cause. The limit then falls, so that moves wait instead of customers' requests.
 */
final class TransferLimit {
    /** Enough for about twenty moves per second, so moves never stop. */
    private static final int MIN_LIMIT = 8;

    private static final int TICKS_PER_SAMPLE = 20;

    /** The shard is overloaded if more than a quarter of a sample's ticks are late. One long pause does not count. */
    private static final int MAX_LATE_TICKS = TICKS_PER_SAMPLE / 4;

    private static final long LATE_TICK_GAP_MILLIS = 30;

    private final int maxLimit;
    private int limit;
    private long lastTickMillis;
    private int tickCount;
    private int lateTickCount;

    TransferLimit(int maxLimit) {
        this.maxLimit = maxLimit;
        limit = maxLimit;
    }

    int getLimit() {
        return limit;
    }

    void recordTick(long nowMillis) {
        lateTickCount += nowMillis - lastTickMillis >= LATE_TICK_GAP_MILLIS ? 1 : 0;
        lastTickMillis = nowMillis;
        if (++tickCount == TICKS_PER_SAMPLE) {
            int next = lateTickCount > MAX_LATE_TICKS ? limit * 3 / 4 : limit + 2;
            limit = Math.min(maxLimit, Math.max(MIN_LIMIT, next));
            tickCount = 0;
            lateTickCount = 0;
        }
    }
}
