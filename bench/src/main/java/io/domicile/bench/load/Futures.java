package io.domicile.bench.load;

import java.io.IOException;
import java.util.Collection;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Waits for background tasks in steps, so that the caller can report progress and sees a failure early. */
final class Futures {
    private static final long STEP_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final int POLL_MILLIS = 10;

    private Futures() {}

    /** Waits up to 2 s, and returns whether all tasks have finished. It throws the failure of any task. */
    static boolean awaitAll(Collection<? extends Future<?>> futures) throws IOException, InterruptedException {
        return awaitAll(futures, STEP_NANOS);
    }

    static boolean awaitAll(Collection<? extends Future<?>> futures, long timeoutNanos)
            throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        while (true) {
            boolean isFinished = futures.stream().allMatch(Future::isDone);
            for (Future<?> future : futures) {
                if (future.state() == Future.State.FAILED) {
                    Throwable failure = future.exceptionNow();
                    throw failure instanceof IOException cause
                            ? cause
                            : new IOException("a benchmark task failed: " + failure, failure);
                }
            }
            if (isFinished || System.nanoTime() - startNanos >= timeoutNanos) {
                return isFinished;
            }
            Thread.sleep(POLL_MILLIS);
        }
    }
}
