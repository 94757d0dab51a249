package io.domicile.bench;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Selects a workload and overrides its size. A null field keeps the workload's value.
 *
 * @param workload the name of a built-in workload, or the path of a workload file
 * @param rate operations per second
 * @param durationSeconds the measured time; windows, ramps and the fault timeline scale in proportion
 * @param baselineReport for remote nodes: the JSON report of the same workload at 2% of the rate
 * @param share this generator's part of the customers and rates, which are those of the whole run
 * @param readsFeed whether this generator reads and checks the change feeds, which must be enabled
 */
public record BenchOptions(
        String workload,
        @Nullable Integer customers,
        @Nullable Double rate,
        @Nullable Double durationSeconds,
        @Nullable Integer clientsPerRegion,
        @Nullable Path baselineReport,
        GeneratorShare share,
        boolean readsFeed) {
    /** The options of a run with one generator. */
    public BenchOptions(
            String workload, @Nullable Integer customers, @Nullable Double rate, @Nullable Double durationSeconds) {
        this(workload, customers, rate, durationSeconds, null, null, GeneratorShare.ALL, false);
    }
}
