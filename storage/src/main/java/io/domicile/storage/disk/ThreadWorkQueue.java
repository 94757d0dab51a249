package io.domicile.storage.disk;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A queue with its own thread. The thread is never interrupted, since an interrupt closes a file channel. */
final class ThreadWorkQueue implements WorkQueue {
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final int MAX_POLL_COUNT = 15;

    private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
    private final ExecutorService worker;
    private final Executor completionExecutor;
    private final Consumer<Throwable> fatalErrorHandler;
    private volatile boolean stopped;

    ThreadWorkQueue(String threadName, Executor completionExecutor, Consumer<Throwable> fatalErrorHandler) {
        this.worker = new ThreadPoolExecutor(
                1,
                1,
                0,
                TimeUnit.SECONDS,
                tasks,
                Thread.ofPlatform().name(threadName).daemon().factory());
        this.completionExecutor = completionExecutor;
        this.fatalErrorHandler = fatalErrorHandler;
    }

    @Override
    public <T> void submit(Supplier<T> task, Consumer<T> onCompleted) {
        worker.execute(() -> runTask(task, onCompleted));
    }

    /** Waking the thread would cost the shard a system call, and can place the thread on the shard's core. */
    @Override
    public void expectNextTask() {
        worker.execute(() -> {
            for (int pollCount = 0; pollCount < MAX_POLL_COUNT && tasks.isEmpty(); pollCount++) {
                LockSupport.parkNanos(POLL_INTERVAL_NANOS);
            }
        });
    }

    private <T> void runTask(Supplier<T> task, Consumer<T> onCompleted) {
        if (stopped) {
            return;
        }
        try {
            T result = task.get();
            if (!stopped) {
                completionExecutor.execute(() -> deliverResult(result, onCompleted));
            }
        } catch (RuntimeException | Error failure) {
            stopped = true;
            fatalErrorHandler.accept(failure);
        }
    }

    private <T> void deliverResult(T result, Consumer<T> onCompleted) {
        if (!stopped) {
            onCompleted.accept(result);
        }
    }

    @Override
    public void close() {
        stopped = true;
        worker.close();
    }
}
