package io.domicile.bench.load;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;

/**
 * How many tasks a sweep runs at once. In a closed loop, the requests of all generators collect at the slowest node, so
 * a fixed limit that suits one generator makes that node's requests time out when there are many.
 */
final class ConcurrencyLimit {
    static final int MIN_LIMIT = 64;
    static final int MAX_LIMIT = 4096;

    /** The limit rises only while the mean task is shorter than this. */
    static final long ADJUSTMENT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final long SLOW_TASK_NANOS = TimeUnit.MILLISECONDS.toNanos(1_500);

    private final LongAdder finishedCount = new LongAdder();
    private final AtomicBoolean hasSlowTask = new AtomicBoolean();
    private volatile int limit = MIN_LIMIT;

    int getLimit() {
        return limit;
    }

    /** Any thread may call it. */
    void recordTask(long durationNanos) {
        finishedCount.increment();
        if (durationNanos > SLOW_TASK_NANOS) {
            hasSlowTask.set(true);
        }
    }

    /** Adjusts the limit to the tasks since the last call. One thread calls it, every {@link #ADJUSTMENT_INTERVAL_NANOS}. */
    void adjustLimit() {
        long taskCount = finishedCount.sumThenReset();
        if (hasSlowTask.getAndSet(false)) {
            limit = Math.max(MIN_LIMIT, limit / 2);
        } else if (taskCount >= limit) {
            limit = Math.min(MAX_LIMIT, limit * 3 / 2);
        }
    }
}
