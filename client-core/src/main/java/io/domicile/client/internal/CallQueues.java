package io.domicile.client.internal;

import java.util.ArrayDeque;
import java.util.function.Consumer;

/** The rules of a queue in which calls wait for capacity. */
final class CallQueues {
    private CallQueues() {}

    /**
     * Removes the next call of a throttled queue: the oldest, or the newest while the oldest is overdue. A probe that has
     * outlived its timeout goes first, because later calls of its customer would keep it at the head indefinitely.
     */
    static Call removeNextCall(ArrayDeque<Call> queue, long nowNanos) {
        Call oldest = queue.element();
        return oldest.isOverdue(nowNanos) && !oldest.hasOutlivedTimeout(nowNanos) ? queue.removeLast() : queue.remove();
    }

    /** Passes the leading abandoned calls to {@code consumer}, including those behind calls that never time out. */
    static void dropAbandonedCalls(ArrayDeque<Call> queue, long nowNanos, Consumer<Call> consumer) {
        if (queue.isEmpty()) {
            return;
        }
        ArrayDeque<Call> skippedCalls = new ArrayDeque<>(0);
        while (!queue.isEmpty()) {
            if (queue.element().isAbandoned()) {
                consumer.accept(queue.remove());
            } else if (queue.element().hasOutlivedTimeout(nowNanos)) {
                skippedCalls.push(queue.remove());
            } else {
                break;
            }
        }
        skippedCalls.forEach(queue::addFirst);
    }
}
