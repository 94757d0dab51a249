package io.domicile.server;

import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;

/**
 * Spaces a busy log's commits, since each one costs several context switches and a padded block whatever its size.
 * After a commit of few records the next starts at once, so a lone writer is not delayed.
 */
final class CommitPacer implements LongPredicate {
    static final long INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(800);
    static final int MIN_RECORD_COUNT = 3;

    private final EventExecutor loop;
    private final Runnable requestFlush;
    private long nextCommitNanos;
    private boolean isFlushScheduled;

    /** {@code requestFlush} runs on {@code loop} when a deferred commit is due. */
    CommitPacer(EventExecutor loop, Runnable requestFlush) {
        this.loop = loop;
        this.requestFlush = requestFlush;
        nextCommitNanos = loop.ticker().nanoTime();
    }

    /** Returns whether a commit of {@code recordCount} records may start now. */
    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The task cannot fail.
    public boolean test(long recordCount) {
        long nowNanos = loop.ticker().nanoTime();
        if (nowNanos - nextCommitNanos >= 0) {
            nextCommitNanos = nowNanos + (recordCount >= MIN_RECORD_COUNT ? INTERVAL_NANOS : 0);
            return true;
        }
        if (!isFlushScheduled) {
            isFlushScheduled = true;
            loop.schedule(this::runScheduledFlush, nextCommitNanos - nowNanos, TimeUnit.NANOSECONDS);
        }
        return false;
    }

    private void runScheduledFlush() {
        isFlushScheduled = false;
        requestFlush.run();
    }
}
