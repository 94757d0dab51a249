package io.domicile.storage.disk;

import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs blocking work in the background, one task at a time in submission order, and delivers each completion later on
 * the shard's thread, in the same order. Callers bound the number of tasks that they have in progress.
 *
 * <p>A task that throws stops the queue and goes to the host's fatal-error handler. A task must not wait for another
 * task or for the shard's thread, because the simulator runs them all on one thread.
 */
public interface WorkQueue extends AutoCloseable {
    <T> void submit(Supplier<T> task, Consumer<T> onCompleted);

    default void execute(Runnable task, Runnable onCompleted) {
        submit(
                () -> {
                    task.run();
                    return onCompleted;
                },
                Runnable::run);
    }

    /** Hints that another task follows the submitted ones within milliseconds, and that it may start a millisecond late. */
    default void expectNextTask() {}

    /** Waits for the running task, and discards the queued tasks and all undelivered completions. */
    @Override
    void close();
}
