package io.domicile.bench.load;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * Passes each arrival to the worker that runs beside the client of its entry region. That costs a few cache misses, where
 * a call from another thread costs one for each object of the request and of its result.
 */
final class ArrivalExchange {
    private final ThreadLayout layout;
    private final List<ArrivalQueue> queues;
    private final AtomicInteger drawingWorkerCount;

    ArrivalExchange(ThreadLayout layout) {
        this.layout = layout;
        queues = Stream.generate(ArrivalQueue::new)
                .limit(layout.getThreadCount())
                .toList();
        drawingWorkerCount = new AtomicInteger(layout.getThreadCount());
    }

    ThreadLayout getLayout() {
        return layout;
    }

    ArrivalQueue getQueue(int thread) {
        return queues.get(thread);
    }

    /** Queues an arrival that the worker of {@code thread} has drawn. Only that thread may call it. */
    void routeArrival(int thread, Arrival arrival) {
        int target = layout.getThread(arrival.entryRegion(), arrival.clientSelector());
        if (target == thread) {
            queues.get(target).addOwnArrival(arrival);
        } else {
            queues.get(target).addForeignArrival(arrival);
        }
    }

    /** Each worker calls it once, after its last {@link #routeArrival}. */
    void finishDrawing() {
        drawingWorkerCount.decrementAndGet();
    }

    /** Returns whether the worker of {@code thread} has taken its last arrival. Only that thread may call it. */
    boolean isDrained(int thread) {
        return drawingWorkerCount.get() == 0 && queues.get(thread).isEmpty();
    }
}
