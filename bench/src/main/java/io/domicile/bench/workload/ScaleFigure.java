package io.domicile.bench.workload;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;
import java.util.Map;

/** The figures that only some runs have, and that have no limit by default. docs/benchmark.md defines them. */
public enum ScaleFigure {
    /** The upper bound of the histogram bucket of the longest step of a shard's loop, in CPU time. */
    LOOP_STEP_MILLIS,
    /** The growth of the live heap per replica of a customer. */
    HEAP_BYTES_PER_CUSTOMER,
    /** The same of the indexes, which are outside the heap. */
    INDEX_BYTES_PER_CUSTOMER,
    /** Probes, lease renewals and attempts that were not served. */
    EXTRA_REQUESTS_PER_OPERATION,
    /** At p99, from the commit time of a change until a consumer of the feed has it. */
    FEED_LAG_MILLIS,
    ADD_NODE_SECONDS,
    DRAIN_SECONDS,
    /** The merges by which returning nodes caught up. */
    MERGES,
    REBUILD_CUSTOMERS_PER_SECOND,
    REBUILD_MEGABYTES_PER_SECOND,
    /** From the step that restores a quorum until every group has a leader that has caught up. */
    QUORUM_RECOVERY_SECONDS,
    /** From a {@code slow} step until p99 is normal again. */
    LATENCY_RECOVERY_SECONDS;

    @JsonValue
    public String getFieldName() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** Returns whether a limit of this figure is a minimum. */
    public boolean isHigherBetter() {
        return this == MERGES || this == REBUILD_CUSTOMERS_PER_SECOND || this == REBUILD_MEGABYTES_PER_SECOND;
    }

    /** Keeps the worse of {@code value} and the one in {@code figures}. NaN, for what never finished, is the worst. */
    public void recordWorst(Map<ScaleFigure, Double> figures, double value) {
        figures.merge(this, value, isHigherBetter() ? Math::min : Math::max);
    }
}
