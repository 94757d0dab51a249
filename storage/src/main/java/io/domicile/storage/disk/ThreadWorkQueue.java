package io.domicile.storage.disk;

import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A queue with its own thread. The thread is never interrupted, since an interrupt closes a file channel. */
final class ThreadWorkQueue implements WorkQueue {
    private final ExecutorService worker;
    private final Executor completionExecutor;
    private final Consumer<Throwable> fatalErrorHandler;
    private volatile boolean stopped;

    ThreadWorkQueue(String threadName, Executor completionExecutor, Consumer<Throwable> fatalErrorHandler) {
        this.worker = Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name(threadName).daemon().factory());
        this.completionExecutor = completionExecutor;
        this.fatalErrorHandler = fatalErrorHandler;
    }

    @Override
    public <T> void submit(Supplier<T> task, Consumer<T> onCompleted) {
        worker.execute(() -> runTask(task, onCompleted));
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
