package io.domicile.core.move;

/**
 * Decides when a freeze is thawed, and when the next may start. A freeze without progress always ends after
 * {@link #TIMEOUT_MILLIS}. So does one with progress, unless the writer undid that of the previous freeze. The move
 * would then never finish, so the following freezes may last twice as long.
 */
final class FreezeTimer {
    static final long TIMEOUT_MILLIS = 2_000;
    static final long THAW_MILLIS = 1_000;

    private long maxFreezeMillis = TIMEOUT_MILLIS;

    /** It starts in the past, so a freeze by an earlier leader is thawed at once. */
    private long deadlineMillis = -1;

    private long nextFreezeMillis;

    /** A freeze that leaves at least this many bytes has gained nothing on the previous one. */
    private long stalledBytes = Long.MAX_VALUE;

    boolean mayFreeze(long nowMillis) {
        return nowMillis >= nextFreezeMillis;
    }

    void recordFreeze(long nowMillis) {
        deadlineMillis = nowMillis + maxFreezeMillis;
    }

    boolean isThawDue(long nowMillis, long progressMillis) {
        return nowMillis > deadlineMillis || nowMillis - progressMillis > TIMEOUT_MILLIS;
    }

    /** {@code remainingBytes} is what the destination still lacks. */
    void recordThaw(long nowMillis, long progressMillis, long remainingBytes, int chunkBytes) {
        nextFreezeMillis = nowMillis + THAW_MILLIS;
        if (nowMillis - progressMillis < TIMEOUT_MILLIS / 2) {
            maxFreezeMillis *= remainingBytes >= stalledBytes ? 2 : 1;
            stalledBytes = remainingBytes - chunkBytes;
        }
    }
}
