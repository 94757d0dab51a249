package io.domicile.bench.load;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the workers spin between their cycles. A busy host wakes a sleeping virtual CPU late, and that lag would
 * count as latency. Spinning doubles the generator's CPU time, so it is limited to such times. See {@code
 * journal/client-cpu.md}.
 */
final class StealMonitor {
    private static final double MIN_STEAL_CORES = 0.4;

    /** Spinning lowers the steal, so it outlasts the last high sample. */
    private static final long SPIN_NANOS = TimeUnit.SECONDS.toNanos(5);

    private @Nullable HostCounters previous;
    private long spinEndNanos = Long.MIN_VALUE;

    /** It takes a sample about once a second. */
    boolean shouldSpin(HostCounters sample) {
        Double stealCores = previous == null ? null : sample.computeStealCoresSince(previous);
        if (stealCores != null && stealCores >= MIN_STEAL_CORES) {
            spinEndNanos = sample.nanos() + SPIN_NANOS;
        }
        previous = sample;
        return sample.nanos() < spinEndNanos;
    }
}
