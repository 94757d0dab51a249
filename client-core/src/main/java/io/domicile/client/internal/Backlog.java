package io.domicile.client.internal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Collection;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/**
 * The calls of groups that have a leader again. They leave oldest first, across groups. While reads queue at a node, they leave
 * at most twice as fast as they started. Sent at once, they would queue at the new leader, and an old call that is redirected or needs a clock reading
 * would wait for that whole queue again. See {@code journal/takeover.md}.
 */
final class Backlog {
    // The calls leave twice as fast as the nodes answer, or slower.
    private static final int CALLS_PER_RESPONSE = 2;
    private static final int CALLS_PER_TICK = 512;

    /** This many leave at once, so a small backlog is not delayed. */
    private static final int CALLS_PER_GROUP = 128;

    private static final int REPLAY_SPEED = 2;

    /** A read that takes this much longer than the link's round trip has queued. */
    private static final long MIN_QUEUE_DELAY_NANOS = MILLISECONDS.toNanos(15);

    /** Longer than the interval between the responses of a saturated shard. */
    private static final long CONGESTION_NANOS = MILLISECONDS.toNanos(20);

    /** Older calls are due at once, so no call is delayed by more than half of it. */
    private static final long MAX_REPLAYED_NANOS = MILLISECONDS.toNanos(600);

    private final PriorityQueue<Call> calls =
            new PriorityQueue<>((first, second) -> Long.signum(first.startNanos - second.startNanos));
    private final Consumer<Call> router;

    /** The time at which a group last got a leader. */
    private long replayStartNanos;

    /** The calls that started until this time were due at {@link #replayStartNanos}. */
    private long replayOriginNanos;

    private long congestionEndNanos;

    Backlog(Consumer<Call> router) {
        this.router = router;
    }

    /** Takes the calls out of {@code blockedCalls}, whose group has a leader again. */
    void takeCalls(Collection<Call> blockedCalls, long nowNanos) {
        if (calls.isEmpty()) {
            congestionEndNanos = nowNanos;
        }
        calls.addAll(blockedCalls);
        blockedCalls.clear();
        for (int count = 0; count < CALLS_PER_GROUP && !calls.isEmpty(); count++) {
            router.accept(calls.remove());
        }
        if (!calls.isEmpty()) {
            replayStartNanos = nowNanos;
            replayOriginNanos = nowNanos - Math.min(MAX_REPLAYED_NANOS, nowNanos - calls.element().startNanos);
        }
    }

    /** Handles a leader's response to {@code call}. */
    void handleResponse(Call call, Link link, long nowNanos) {
        if (calls.isEmpty()) {
            return;
        }
        if (!call.isWrite && nowNanos - call.sentNanos - link.getMinRoundTripNanos() >= MIN_QUEUE_DELAY_NANOS) {
            congestionEndNanos = nowNanos + CONGESTION_NANOS;
        }
        routeDueCalls(CALLS_PER_RESPONSE, nowNanos);
    }

    void tick(long nowNanos) {
        routeDueCalls(CALLS_PER_TICK, nowNanos);
    }

    private void routeDueCalls(int maxCount, long nowNanos) {
        for (int count = 0; count < maxCount && !calls.isEmpty() && isDue(calls.element(), nowNanos); count++) {
            router.accept(calls.remove());
        }
    }

    private boolean isDue(Call call, long nowNanos) {
        return nowNanos - congestionEndNanos >= 0
                || call.startNanos - replayOriginNanos <= REPLAY_SPEED * (nowNanos - replayStartNanos);
    }
}
