package io.domicile.bench.workload;

import com.fasterxml.jackson.annotation.JsonCreator;
import java.util.List;

/** A distribution of integers. In JSON it is one number, or a list of weighted uniform ranges. */
public final class Distribution {
    private final Range[] ranges;
    private final WeightedSampler sampler;

    /** The integers from {@code min} to {@code max}, both included. */
    public record Range(double weight, int min, int max) {
        public Range {
            Validation.requireWeight("weight", weight);
            Validation.requireRange("min", min, 0, Integer.MAX_VALUE);
            Validation.requireRange("max", max, min, Integer.MAX_VALUE);
        }
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public Distribution(List<Range> ranges) {
        this.ranges = Validation.copyNonEmpty("a distribution", ranges).toArray(Range[]::new);
        this.sampler = WeightedSampler.create(ranges, Range::weight);
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public Distribution(int constant) {
        this(List.of(new Range(1, constant, constant)));
    }

    /** Returns the value that 64 uniform random bits select. */
    public int sampleValue(long randomBits) {
        Range range = ranges[sampler.sampleIndex((randomBits >>> 32) * 0x1p-32)];
        return range.min() + (int) (((randomBits & 0xFFFF_FFFFL) * (range.max() - range.min() + 1L)) >>> 32);
    }

    void requireWithin(String field, int min, int max) {
        for (Range range : ranges) {
            Validation.requireRange(field, range.min(), min, max);
            Validation.requireRange(field, range.max(), min, max);
        }
    }
}
