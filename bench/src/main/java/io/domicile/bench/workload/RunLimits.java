package io.domicile.bench.workload;

import java.util.List;
import java.util.Objects;

/**
 * The limits that a run must keep to pass. Latency limits are relative to the floor. An omitted limit is 0 in JSON.
 *
 * @param exemptRegions home regions without latency, outage and stall limits, because the faults take their quorum
 */
public record RunLimits(
        double readP99Millis,
        double writeP99Millis,
        double p999Millis,
        double writeOutageMillis,
        double moveStallMillis,
        double catchUpSeconds,
        List<String> exemptRegions) {
    public static final RunLimits DEFAULT = new RunLimits(0, 0, 0, 0, 0, 0, List.of());

    public RunLimits {
        readP99Millis = applyDefault("read_p99_millis", readP99Millis, 5);
        writeP99Millis = applyDefault("write_p99_millis", writeP99Millis, 10);
        p999Millis = applyDefault("p999_millis", p999Millis, 50);
        writeOutageMillis = applyDefault("write_outage_millis", writeOutageMillis, 1500);
        moveStallMillis = applyDefault("move_stall_millis", moveStallMillis, 5000);
        catchUpSeconds = applyDefault("catch_up_seconds", catchUpSeconds, 60);
        exemptRegions = List.copyOf(Objects.requireNonNullElse(exemptRegions, List.of()));
    }

    private static double applyDefault(String field, double value, double defaultValue) {
        Validation.requireRange(field, value, 0, Workload.MAX_SECONDS);
        return value == 0 ? defaultValue : value;
    }
}
