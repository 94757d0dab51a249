package io.domicile.bench.load;

import io.domicile.client.DomicileException;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jctools.queues.MpscUnboundedArrayQueue;

/**
 * The responses and timers of one worker, which polls it. Polling spares the clients' I/O threads a wake-up per
 * response. The worker's limit on outstanding requests bounds both queues.
 */
final class TaskQueue {
    private static final int MAX_TASKS_PER_POLL = 1024;

    private final RunClock clock;
    private final Runnable responseListener;
    private final Queue<Runnable> responses = new MpscUnboundedArrayQueue<>(MAX_TASKS_PER_POLL);
    private final Queue<Timer> timers = new PriorityQueue<>(Comparator.comparingLong(Timer::dueNanos));

    /** Receives the outcome of a client call on the worker's thread, with the time at which it arrived. */
    interface ResponseHandler<T> {
        void handleResult(T result, long receivedNanos);

        void handleError(DomicileException error, long receivedNanos);
    }

    private record Timer(long dueNanos, Runnable task) {}

    /** {@code responseListener} runs after a response is queued, on the thread that received it. */
    TaskQueue(RunClock clock, Runnable responseListener) {
        this.responseListener = responseListener;
        this.clock = clock;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The callback only enqueues, and cannot fail.
    <T> void awaitResponse(CompletableFuture<T> future, ResponseHandler<T> handler) {
        future.whenComplete((result, error) -> {
            long receivedNanos = clock.getNanos();
            addResponse(() -> {
                if (result != null) {
                    handler.handleResult(result, receivedNanos);
                } else if (error instanceof DomicileException failure) {
                    handler.handleError(failure, receivedNanos);
                } else {
                    throw new IllegalStateException("the client failed with an unexpected exception", error);
                }
            });
        });
    }

    /** Queues {@code task} for the worker. Any thread may call it. */
    void addResponse(Runnable task) {
        responses.add(task);
        responseListener.run();
    }

    /** Runs {@code task} once {@code future} has completed. If that fails, the worker fails. */
    @SuppressWarnings("FutureReturnValueIgnored") // The callback only enqueues, and cannot fail.
    void awaitCompletion(CompletableFuture<Void> future, Runnable task) {
        future.whenComplete((_, _) -> responses.add(() -> {
            future.join();
            task.run();
        }));
    }

    void scheduleTask(long delayNanos, Runnable task) {
        timers.add(new Timer(clock.getNanos() + delayNanos, task));
    }

    /** Runs a bounded number of ready tasks. */
    void runReadyTasks(long nowNanos) {
        Runnable response;
        for (int count = 0; count < MAX_TASKS_PER_POLL && (response = responses.poll()) != null; count++) {
            response.run();
        }
        for (Timer timer; (timer = timers.peek()) != null && timer.dueNanos() <= nowNanos; ) {
            timers.remove().task().run();
        }
    }
}
