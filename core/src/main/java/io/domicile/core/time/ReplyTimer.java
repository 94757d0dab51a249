package io.domicile.core.time;

import io.domicile.protocol.Topology;

/**
 * The timeout for the reply to a message. It does not run while a slow link still carries the message or the reply,
 * because a repeat would only queue behind them. Frames that were sent later do not delay it without bound, so a lost
 * message is noticed on a link that is never idle.
 */
public final class ReplyTimer {
    private static final long FIRST_RETRY_MILLIS = 400;
    private static final long MAX_RETRY_MILLIS = 1_200;

    private long timeoutMillis;
    private long initialDeadlineMillis;
    private long deadlineMillis;

    /** Returns the timeout of a message that has been sent {@code sendCount} times. It rises once each region had a turn. */
    public static long computeRetryMillis(int sendCount) {
        return Math.min(MAX_RETRY_MILLIS, FIRST_RETRY_MILLIS * (1 + (sendCount - 1L) / Topology.REGION_COUNT));
    }

    public void start(long nowMillis, long newTimeoutMillis) {
        timeoutMillis = newTimeoutMillis;
        initialDeadlineMillis = nowMillis + timeoutMillis;
        deadlineMillis = initialDeadlineMillis;
    }

    /**
     * Returns whether the reply is overdue. The caller polls it, at shorter intervals than the timeout.
     *
     * @param backlogMillis the age of the oldest frame that a slow link to or from the other node has not delivered
     */
    public boolean isExpired(long nowMillis, long backlogMillis) {
        if (isSuspended(nowMillis, backlogMillis)) {
            deadlineMillis = nowMillis + timeoutMillis;
        }
        return nowMillis - backlogMillis >= deadlineMillis;
    }

    /** Returns whether a slow link still carries a frame that is old enough to be the message. */
    public boolean isSuspended(long nowMillis, long backlogMillis) {
        return backlogMillis > 0 && nowMillis - backlogMillis < initialDeadlineMillis;
    }
}
