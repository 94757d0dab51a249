package io.domicile.bench.report;

import org.HdrHistogram.Histogram;

/** Durations with a precision of 1 µs or 1%, whichever is coarser. Negative durations count as 0. */
final class DurationHistogram {
    private static final int SIGNIFICANT_DIGITS = 2;

    private final Histogram micros = new Histogram(SIGNIFICANT_DIGITS);

    void recordNanos(long nanos) {
        micros.recordValue(Math.max(0, nanos / 1000));
    }

    void addAll(DurationHistogram other) {
        micros.add(other.micros);
    }

    BenchReport.Percentiles summarize() {
        return new BenchReport.Percentiles(
                micros.getTotalCount(),
                micros.getValueAtPercentile(50) / 1e3,
                micros.getValueAtPercentile(99) / 1e3,
                micros.getValueAtPercentile(99.9) / 1e3,
                micros.getMaxValue() / 1e3);
    }
}
