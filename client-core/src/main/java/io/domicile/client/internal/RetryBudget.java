package io.domicile.client.internal;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Admits attempts in proportion to recent successes, so that a shard refuses at most a tenth as many as it serves. Each
 * attempt takes a token, and its success returns it. A call without a token waits, at most until its timeout.
 */
final class RetryBudget {
    private static final int UNITS_PER_TOKEN = 10;
    private static final int MAX_UNITS = 100 * UNITS_PER_TOKEN;

    private final ArrayDeque<Call> waitingCalls = new ArrayDeque<>(0);
    private int unitCount;
    private int idleTickCount;

    /** Adds a tenth of a token for any attempt that was not refused. */
    void recordSuccess() {
        addUnits(1);
    }

    void returnToken() {
        addUnits(UNITS_PER_TOKEN);
    }

    void addCall(Call call) {
        waitingCalls.add(call);
    }

    /** Removes and returns the oldest call if more than {@code maxCount} are waiting. */
    @Nullable
    Call pollExcessCall(int maxCount) {
        return waitingCalls.size() > maxCount ? waitingCalls.remove() : null;
    }

    /** Passes a waiting call to {@code sender} for each token. */
    void releaseCalls(long nowNanos, Consumer<Call> sender) {
        while (unitCount >= UNITS_PER_TOKEN && !waitingCalls.isEmpty()) {
            Call call = CallQueues.removeNextCall(waitingCalls, nowNanos);
            if (!call.isDone) {
                unitCount -= UNITS_PER_TOKEN;
                call.tokenSource = this;
                sender.accept(call);
            }
        }
    }

    /** Adds the token that lets attempts resume when nothing succeeds, and passes abandoned calls to {@code router}. */
    void tick(long nowNanos, Consumer<Call> router) {
        addUnits(UNITS_PER_TOKEN);
        CallQueues.dropAbandonedCalls(waitingCalls, nowNanos, router);
        idleTickCount = waitingCalls.isEmpty() ? idleTickCount + 1 : 0;
    }

    /** Returns the number of successive ticks at which no call was waiting. */
    int getIdleTickCount() {
        return idleTickCount;
    }

    private void addUnits(int count) {
        unitCount = Math.min(MAX_UNITS, unitCount + count);
    }
}
