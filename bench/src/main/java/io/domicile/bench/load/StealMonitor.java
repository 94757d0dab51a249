package io.domicile.bench.load;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Records the steal of the generator's host, and decides whether the workers spin between their cycles. A busy host wakes a sleeping virtual CPU late, and that lag would
 * count as latency. Spinning doubles the generator's CPU time, so it is limited to such times. See {@code
 * journal/client-cpu.md}.
 */
final class StealMonitor {
    private static final double MIN_STEAL_CORES = 0.4;

    /** Spinning lowers the steal, so it outlasts the last high sample. */
    private static final long SPIN_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final List<HostCounters> samples = new ArrayList<>();
    private long spinEndNanos = Long.MIN_VALUE;

    /** It takes a sample about once a second. */
    boolean shouldSpin(HostCounters sample) {
        Double stealCores = samples.isEmpty() ? null : sample.computeStealCoresSince(samples.getLast());
        if (stealCores != null && stealCores >= MIN_STEAL_CORES) {
            spinEndNanos = sample.nanos() + SPIN_NANOS;
        }
        samples.add(sample);
        return sample.nanos() < spinEndNanos;
    }

    /** Returns the fraction of its cores that the host withheld in each window, between the nearest samples. */
    List<Double> computeWindowFractions(long endNanos, int windowCount) {
        List<Double> fractions = new ArrayList<>();
        for (int window = 0; window < windowCount; window++) {
            HostCounters last = findNearestSample(endNanos * (window + 1) / windowCount);
            Double stealCores = last.computeStealCoresSince(findNearestSample(endNanos * window / windowCount));
            fractions.add(stealCores == null ? 0 : stealCores / last.coreCount());
        }
        return fractions;
    }

    private HostCounters findNearestSample(long nanos) {
        return Collections.min(samples, Comparator.comparingLong(sample -> Math.abs(sample.nanos() - nanos)));
    }
}
