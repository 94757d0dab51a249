package io.domicile.bench.workload;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The limits that a run must keep to pass. Latency limits are relative to the floor. An omitted limit is 0 in JSON.
 *
 * @param exemptRegions has no effect; it is accepted so that workload files of the first release stay valid
 * @param scale the limits of the scale figures that the run must have
 */
public record RunLimits(
        double readP99Millis,
        double writeP99Millis,
        double p999Millis,
        double readOutageMillis,
        double writeOutageMillis,
        double moveStallMillis,
        double moveDoneP99Millis,
        double catchUpSeconds,
        List<String> exemptRegions,
        Map<ScaleFigure, Double> scale) {
    public static final RunLimits DEFAULT = new RunLimits(0, 0, 0, 0, 0, 0, 0, 0, List.of(), Map.of());

    public RunLimits {
        readP99Millis = applyDefault("read_p99_millis", readP99Millis, 5);
        writeP99Millis = applyDefault("write_p99_millis", writeP99Millis, 10);
        p999Millis = applyDefault("p999_millis", p999Millis, 50);
        readOutageMillis = applyDefault("read_outage_millis", readOutageMillis, 1500);
        writeOutageMillis = applyDefault("write_outage_millis", writeOutageMillis, 1500);
        moveStallMillis = applyDefault("move_stall_millis", moveStallMillis, 5000);
        moveDoneP99Millis = applyDefault("move_done_p99_millis", moveDoneP99Millis, 5000);
        catchUpSeconds = applyDefault("catch_up_seconds", catchUpSeconds, 60);
        exemptRegions = List.copyOf(Objects.requireNonNullElse(exemptRegions, List.of()));
        scale = Collections.unmodifiableMap(new TreeMap<>(Objects.requireNonNullElse(scale, Map.of())));
        scale.forEach((figure, limit) ->
                Validation.requireRange("scale." + figure.getFieldName(), limit, 0, Integer.MAX_VALUE));
    }

    private static double applyDefault(String field, double value, double defaultValue) {
        Validation.requireRange(field, value, 0, Workload.MAX_SECONDS);
        return value == 0 ? defaultValue : value;
    }
}
