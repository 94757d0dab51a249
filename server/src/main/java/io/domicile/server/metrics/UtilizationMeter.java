package io.domicile.server.metrics;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Estimates the share of a shard's capacity that its load takes. CPU time alone does not show it: a loop fills spare time
 * with spinning, shorter cycles and background work, and a saturated loop on a contended core runs only part of the time.
 */
final class UtilizationMeter {
    static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** The share of time that a saturated loop spends on sockets and timers. */
    private static final double MIN_OVERHEAD_SHARE = 0.2;

    private final LongSupplier cpuClock;
    private final LongSupplier coreWaitClock;
    private long sampleStartNanos;
    private long sampledCpuNanos;
    private long sampledWaitNanos;
    private long workNanos;
    private double previousShare;
    private int percent;

    /** Both clocks are those of the calling thread. {@code coreWaitClock} advances while it is runnable but not running. */
    UtilizationMeter(LongSupplier cpuClock, LongSupplier coreWaitClock, long nowNanos) {
        this.cpuClock = cpuClock;
        this.coreWaitClock = coreWaitClock;
        sampleStartNanos = nowNanos;
    }

    /** Adds wall time of requests and replication, which includes preemptions, page faults and the host's steal time. */
    void recordWork(long elapsedNanos) {
        workNanos += elapsedNanos;
    }

    /** Returns the mean of the last two complete samples, from 0 to 100. */
    int samplePercent(long nowNanos) {
        long elapsedNanos = nowNanos - sampleStartNanos;
        if (elapsedNanos >= SAMPLE_NANOS) {
            long cpuNanos = cpuClock.getAsLong();
            long waitNanos = coreWaitClock.getAsLong();
            double runningShare = (double) (cpuNanos - sampledCpuNanos) / (double) elapsedNanos;
            double waitShare = (double) (waitNanos - sampledWaitNanos) / (double) elapsedNanos;
            double workShare = (double) workNanos / (double) elapsedNanos;
            double neededShare = Math.min(runningShare, workShare + MIN_OVERHEAD_SHARE);
            // The waits of spinning and background work are no load either.
            double neededWaitShare = runningShare > 0 ? waitShare * neededShare / runningShare : waitShare;
            double share =
                    Math.clamp(Math.max(workShare / (1 - MIN_OVERHEAD_SHARE), neededShare + neededWaitShare), 0, 1);
            percent = (int) Math.round(100 * (share + previousShare) / 2);
            previousShare = share;
            workNanos = 0;
            sampleStartNanos = nowNanos;
            sampledCpuNanos = cpuNanos;
            sampledWaitNanos = waitNanos;
        }
        return percent;
    }
}
