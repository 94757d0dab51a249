package io.domicile.bench.report;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** Durations with a precision of 1 µs or 1%, whichever is coarser. Negative durations count as 0. */
final class DurationHistogram {
    private static final int SIGNIFICANT_DIGITS = 2;

    private static final int MAX_PENDING_COUNT = 64;

    private final Histogram micros = new Histogram(SIGNIFICANT_DIGITS);

    /** Durations are added to the histogram in batches, because its fields and code leave the CPU cache between cycles. */
    private final long[] pendingNanos = new long[MAX_PENDING_COUNT];

    private int pendingCount;

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static DurationHistogram decodeHistogram(byte[] bytes) throws DataFormatException {
        DurationHistogram histogram = new DurationHistogram();
        histogram.micros.add(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(bytes), 0));
        return histogram;
    }

    @JsonValue
    byte[] encodeHistogram() {
        recordPending();
        ByteBuffer buffer = ByteBuffer.allocate(micros.getNeededByteBufferCapacity());
        int length = micros.encodeIntoCompressedByteBuffer(buffer);
        return Arrays.copyOf(buffer.array(), length);
    }

    void recordNanos(long nanos) {
        pendingNanos[pendingCount++] = nanos;
        if (pendingCount == MAX_PENDING_COUNT) {
            recordPending();
        }
    }

    void addAll(DurationHistogram other) {
        other.recordPending();
        micros.add(other.micros);
    }

    BenchReport.Percentiles summarize() {
        recordPending();
        return new BenchReport.Percentiles(
                micros.getTotalCount(),
                micros.getValueAtPercentile(50) / 1e3,
                micros.getValueAtPercentile(99) / 1e3,
                micros.getValueAtPercentile(99.9) / 1e3,
                micros.getMaxValue() / 1e3);
    }

    private void recordPending() {
        for (int index = 0; index < pendingCount; index++) {
            micros.recordValue(Math.max(0, pendingNanos[index] / 1000));
        }
        pendingCount = 0;
    }
}
