package io.domicile.bench.load;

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

    /** Reports the arrivals that are due, and returns whether there was any. */
    boolean pollArrivals(long nowNanos) {
        int count = 0;
        for (; count < MAX_ARRIVALS_PER_POLL && nextNanos <= nowNanos && !isFinished(); count++) {
            if (random.nextDouble() < peakFraction.applyAsDouble(nextNanos / 1e9)) {
                onArrival.accept((long) nextNanos);
            }
            nextNanos += meanGapNanos * random.nextExponential();
        }
        return count > 0;
    }
}
