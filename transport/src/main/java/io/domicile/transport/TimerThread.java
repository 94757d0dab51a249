package io.domicile.transport;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Runs the timers that must outlast an event loop. Those of {@link CompletableFuture} share their threads with the application, which can block
 * them. The thread ends when it is idle.
 */
public final class TimerThread {
    private static final long IDLE_SECONDS = 10;
    private static final ScheduledThreadPoolExecutor EXECUTOR =
            new ScheduledThreadPoolExecutor(1, new DefaultThreadFactory("domicile-timer", true));

    static {
        EXECUTOR.setRemoveOnCancelPolicy(true);
        EXECUTOR.setKeepAliveTime(IDLE_SECONDS, TimeUnit.SECONDS);
        EXECUTOR.allowCoreThreadTimeOut(true);
    }

    private TimerThread() {}

    /** {@code task} must not block. */
    @SuppressWarnings("FutureReturnValueIgnored") // The task is never canceled.
    public static void scheduleTask(long delayNanos, Runnable task) {
        EXECUTOR.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
    }

    /** Like {@link CompletableFuture#orTimeout}. */
    @SuppressWarnings("FutureReturnValueIgnored") // The cancellation cannot fail.
    public static <T> CompletableFuture<T> addTimeout(CompletableFuture<T> future, long timeoutNanos) {
        Future<?> timer = EXECUTOR.schedule(
                () -> future.completeExceptionally(new TimeoutException()), timeoutNanos, TimeUnit.NANOSECONDS);
        future.whenComplete((result, error) -> timer.cancel(false));
        return future;
    }
}
