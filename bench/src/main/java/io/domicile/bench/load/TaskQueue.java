package io.domicile.bench.load;

import io.domicile.client.DomicileException;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jctools.queues.MpscUnboundedArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * The responses and timers of one worker, which polls it. Polling spares the clients' I/O threads a wake-up per
 * response. The worker's limit on outstanding requests bounds both queues.
 */
final class TaskQueue {
    private static final int MAX_TASKS_PER_POLL = 1024;
    private static final int BATCH_SIZE = 32;
    private static final int MAX_PREFETCH_DEPTH = 1;

    private final RunClock clock;
    private final Runnable responseListener;
    private final Queue<Runnable> responses = new MpscUnboundedArrayQueue<>(MAX_TASKS_PER_POLL);
    private final Queue<Timer> timers = new PriorityQueue<>(Comparator.comparingLong(Timer::dueNanos));

    /** Keeps the compiler from removing the loads that only fill the CPU cache. */
    @SuppressWarnings("UnusedVariable")
    private long sink;

    /** Receives the outcome of a client call on the worker's thread, with the time at which it arrived. */
    interface ResponseHandler<T> {
        void handleResult(T result, long receivedNanos);

        void handleError(DomicileException error, long receivedNanos);

        /** Loads the objects that are {@code depth} references away into the CPU cache. The result has no meaning. */
        default long prefetchObjects(int depth) {
            return 0;
        }
    }

    private record Timer(long dueNanos, Runnable task) {}

    /** Carries the outcome of a call from the thread that completes it to the worker. */
    private final class Completion<T> implements BiFunction<T, Throwable, Boolean>, Runnable {
        private final ResponseHandler<T> handler;
        private @Nullable T result;
        private @Nullable Throwable error;
        private long receivedNanos;

        Completion(ResponseHandler<T> handler) {
            this.handler = handler;
        }

        @Override
        public Boolean apply(@Nullable T result, @Nullable Throwable error) {
            this.result = result;
            this.error = error;
            receivedNanos = clock.getNanos();
            responses.add(this);
            responseListener.run();
            return true;
        }

        @Override
        public void run() {
            if (result != null) {
                handler.handleResult(result, receivedNanos);
            } else if (error instanceof DomicileException failure) {
                handler.handleError(failure, receivedNanos);
            } else {
                throw new IllegalStateException("the client failed with an unexpected exception", error);
            }
        }
    }

    /** {@code responseListener} runs after a response is queued, on the thread that received it. */
    TaskQueue(RunClock clock, Runnable responseListener) {
        this.responseListener = responseListener;
        this.clock = clock;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The callback only enqueues, and cannot fail.
    <T> void awaitResponse(CompletableFuture<T> future, ResponseHandler<T> handler) {
        future.handle(new Completion<>(handler));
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
        for (int remaining = MAX_TASKS_PER_POLL; remaining > 0 && !responses.isEmpty(); remaining -= BATCH_SIZE) {
            runResponseBatch();
        }
        for (Timer timer; (timer = timers.peek()) != null && timer.dueNanos() <= nowNanos; ) {
            timers.remove().task().run();
        }
    }

    /** A request's objects have left the CPU cache when its response arrives. In a batch, those misses overlap. */
    private void runResponseBatch() {
        Runnable[] batch = new Runnable[BATCH_SIZE];
        int count = 0;
        for (Runnable response; count < BATCH_SIZE && (response = responses.poll()) != null; count++) {
            batch[count] = response;
        }
        long sum = 0;
        for (int depth = 0; depth <= MAX_PREFETCH_DEPTH; depth++) {
            for (int index = 0; index < count; index++) {
                sum += batch[index] instanceof Completion<?> completion ? completion.handler.prefetchObjects(depth) : 0;
            }
        }
        sink = sum;
        for (int index = 0; index < count; index++) {
            batch[index].run();
        }
    }
}
