package io.domicile.core.request;

import io.domicile.protocol.Limits;
import io.domicile.protocol.codec.RequestView;

/**
 * Relates the clock of one client connection to the host's, so that a deadline also covers the time in socket buffers and
 * in a paused process. The fastest recent frame counts as instant, so an error only makes a request expire later.
 */
public final class ClientClock {
    private static final long UNKNOWN = Long.MAX_VALUE;

    private long offsetMillis = UNKNOWN;
    private long earliestArrivalMillis = Long.MIN_VALUE;
    private long lastArrivalMillis;

    /** Records that the host has read every frame that arrived before {@code hostMillis}. That corrects clock drift. */
    public void markDrained(long hostMillis) {
        earliestArrivalMillis = hostMillis;
    }

    /** Records a frame that the host reads at {@code nowMillis}. {@code sentMillis} is 0 if it states no time. */
    public void observeFrame(long sentMillis, long nowMillis) {
        lastArrivalMillis = offsetMillis == UNKNOWN || sentMillis == 0
                ? nowMillis
                : Math.clamp(sentMillis + offsetMillis, earliestArrivalMillis, nowMillis);
        offsetMillis = sentMillis == 0 ? UNKNOWN : lastArrivalMillis - sentMillis;
    }

    /** Returns how long the last frame has waited. Every request that has not started has waited at least as long. */
    public long getDelayMillis(long nowMillis) {
        return nowMillis - lastArrivalMillis;
    }

    /** Sets the time that {@code request} has left. It has none after the longest queueing delay. */
    public void applyDeadline(RequestView request, long nowMillis) {
        if (getDelayMillis(nowMillis) >= Limits.MAX_QUEUE_DELAY_MILLIS && request.getDeadlineMillis() != 0) {
            request.setRemainingMillis(0);
        } else if (request.getDeadlineMillis() != 0 && offsetMillis != UNKNOWN) {
            request.setRemainingMillis(request.getDeadlineMillis() + offsetMillis - nowMillis);
        }
    }
}
