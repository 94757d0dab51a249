package io.domicile.server;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Decides whether a shard's loop spins between its cycles. A busy loop that sleeps frees only a third of its core, and
 * after each sleep it waits for the core and refills its caches. Spinning takes 2 ms off a write. It is limited to a
 * loop that is busy, and whose core no other thread needs. See {@code journal/loop-and-jvm.md}.
 */
final class SpinPolicy {
    static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    static final long START_OPERATIONS_PER_SECOND = 20_000;
    static final long STOP_OPERATIONS_PER_SECOND = 15_000;

    /** One for the loop, and one for the log, the store and the collector. */
    static final int MIN_CORES_PER_SHARD = 2;

    // The highest shares of time in which the loop waits for a core.
    private static final double MAX_WAIT_SHARE_TO_START = 0.03;
    private static final double MAX_WAIT_SHARE_TO_CONTINUE = 0.12;

    private final boolean hasEnoughCores;
    private final LongSupplier coreWaitClock;
    private long sampleNanos;
    private long sampledOperationCount;
    private long sampledWaitNanos;
    private boolean spins;

    /** {@code coreWaitClock} returns the nanoseconds for which the loop has been runnable without running. */
    SpinPolicy(int coresPerShard, LongSupplier coreWaitClock, long nowNanos) {
        hasEnoughCores = coresPerShard >= MIN_CORES_PER_SHARD;
        this.coreWaitClock = coreWaitClock;
        sampleNanos = nowNanos;
    }

    /**
     * {@code operationCount} is the number of requests and applied entries since the shard's start, without the requests of the
     * HTTP API. Those wait for its threads anyway, and spinning would take a third of their CPU time.
     */
    boolean shouldSpin(long nowNanos, long operationCount) {
        long elapsedNanos = nowNanos - sampleNanos;
        if (hasEnoughCores && elapsedNanos >= SAMPLE_NANOS) {
            long waitNanos = coreWaitClock.getAsLong();
            double operationsPerSecond =
                    1e9 * (double) (operationCount - sampledOperationCount) / (double) elapsedNanos;
            double waitShare = (double) (waitNanos - sampledWaitNanos) / (double) elapsedNanos;
            spins = spins
                    ? operationsPerSecond >= STOP_OPERATIONS_PER_SECOND && waitShare <= MAX_WAIT_SHARE_TO_CONTINUE
                    : operationsPerSecond >= START_OPERATIONS_PER_SECOND && waitShare <= MAX_WAIT_SHARE_TO_START;
            sampleNanos = nowNanos;
            sampledOperationCount = operationCount;
            sampledWaitNanos = waitNanos;
        }
        return spins;
    }
}
