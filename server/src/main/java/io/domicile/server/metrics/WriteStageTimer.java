package io.domicile.server.metrics;

import io.domicile.protocol.wire.ShardCosts;
import io.domicile.protocol.wire.StageHistogram;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLongArray;

/** One histogram for each {@link WriteStage} of a shard. Thread-safe. */
public final class WriteStageTimer {
    private final Map<WriteStage, AtomicLongArray> bucketCounts = new EnumMap<>(WriteStage.class);

    public WriteStageTimer() {
        for (WriteStage stage : WriteStage.values()) {
            bucketCounts.put(stage, new AtomicLongArray(ShardMeter.BUCKET_BOUNDS_MICROS.length));
        }
    }

    /** Counts {@code count} writes or log records that have spent {@code durationNanos} in {@code stage}. */
    public void recordStage(WriteStage stage, long durationNanos, int count) {
        Objects.requireNonNull(bucketCounts.get(stage)).addAndGet(ShardMeter.findBucket(durationNanos), count);
    }

    public void addHistograms(ShardCosts.Builder costs) {
        bucketCounts.forEach((stage, counts) -> {
            StageHistogram.Builder histogram =
                    costs.addWriteStagesBuilder().setStage(stage.name().toLowerCase(Locale.ROOT));
            for (int index = 0; index < counts.length(); index++) {
                histogram.addCounts(counts.get(index));
            }
        });
    }
}
