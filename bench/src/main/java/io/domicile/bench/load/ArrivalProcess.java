package io.domicile.bench.load;

import java.util.List;
import java.util.function.DoubleUnaryOperator;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;

/** Poisson arrivals whose times never depend on responses. A varying rate is obtained by thinning the peak rate. */
final class ArrivalProcess {
    /** Lets the worker handle responses while it is behind its schedule. */
    private static final int MAX_ARRIVALS_PER_POLL = 256;

    private final double meanGapNanos;
    private final DoubleUnaryOperator peakFraction;
    private final long endNanos;
    private final RandomGenerator random;
    private final LongConsumer onArrival;
    private double nextNanos;

    /**
     * Creates the process.
     *
     * @param peakFraction maps seconds of run time to the current rate divided by {@code peakRate}
     * @param onArrival receives the scheduled time
     */
    ArrivalProcess(
            double peakRate,
            DoubleUnaryOperator peakFraction,
            long startNanos,
            long endNanos,
            RandomGenerator random,
            LongConsumer onArrival) {
        this.peakFraction = peakFraction;
        this.endNanos = endNanos;
        this.random = random;
        this.onArrival = onArrival;
        meanGapNanos = 1e9 / peakRate;
        nextNanos = startNanos + meanGapNanos * random.nextExponential();
    }

    boolean isFinished() {
        return nextNanos >= endNanos;
    }

    /**
     * Reports due arrivals. They are in order of time across all processes, so a
     * worker that is behind its schedule keeps the mix of the streams.
     */
    static void pollArrivals(List<ArrivalProcess> processes, long nowNanos) {
        for (int count = 0; count < MAX_ARRIVALS_PER_POLL; count++) {
            ArrivalProcess earliest = null;
            for (ArrivalProcess process : processes) {
                if (earliest == null || process.nextNanos < earliest.nextNanos) {
                    earliest = process;
                }
            }
            if (earliest == null || earliest.nextNanos > nowNanos || earliest.isFinished()) {
                return;
            }
            earliest.reportArrival();
        }
    }

    private void reportArrival() {
        if (random.nextDouble() < peakFraction.applyAsDouble(nextNanos / 1e9)) {
            onArrival.accept((long) nextNanos);
        }
        nextNanos += meanGapNanos * random.nextExponential();
    }
}
