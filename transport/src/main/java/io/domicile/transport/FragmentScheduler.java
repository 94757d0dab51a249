package io.domicile.transport;

import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Gives the {@link FragmentQueue}s of one event loop short turns, between which the loop polls its sockets. Encrypting
 * megabytes therefore never holds it for long. Clients and nodes have a scheduler each, so neither can starve the other.
 */
final class FragmentScheduler {
    /** About as long as a fragment takes. The receiver then also has time for the small frames between two fragments. */
    private static final long PAUSE_NANOS = 150_000;

    private static final long MAX_TURN_NANOS = 1_000_000;

    private static final FastThreadLocal<FragmentScheduler[]> SCHEDULERS = new FastThreadLocal<>() {
        @Override
        protected FragmentScheduler[] initialValue() {
            return new FragmentScheduler[] {new FragmentScheduler(), new FragmentScheduler()};
        }
    };

    private final ArrayDeque<FragmentQueue> readyQueues = new ArrayDeque<>();
    private boolean isScheduled;
    private long waitStartNanos;

    static FragmentScheduler getForThread(boolean isClient) {
        return SCHEDULERS.get()[isClient ? 1 : 0];
    }

    void addQueue(FragmentQueue queue, EventExecutor loop) {
        readyQueues.add(queue);
        if (!isScheduled) {
            scheduleTurn(loop, 0);
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A failed write goes to its channel's handlers.
    private void scheduleTurn(EventExecutor loop, long delayNanos) {
        isScheduled = !readyQueues.isEmpty();
        if (isScheduled) {
            waitStartNanos = System.nanoTime();
            loop.schedule(() -> runTurn(loop), delayNanos, TimeUnit.NANOSECONDS);
        }
    }

    /** A turn lasts half as long as the wait before it, so that the throughput does not fall with longer cycles. */
    private void runTurn(EventExecutor loop) {
        long startNanos = System.nanoTime();
        long turnNanos = Math.min((startNanos - waitStartNanos) / 2, MAX_TURN_NANOS);
        try {
            do {
                FragmentQueue queue = readyQueues.remove();
                if (queue.sendFragment()) {
                    readyQueues.add(queue);
                }
            } while (!readyQueues.isEmpty() && System.nanoTime() - startNanos < turnNanos);
        } finally {
            scheduleTurn(loop, PAUSE_NANOS);
        }
    }
}
