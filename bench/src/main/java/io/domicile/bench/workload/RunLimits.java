package io.domicile.bench.workload;

/** The limits that a run must keep to pass. Latency limits are relative to the floor. An omitted limit is 0 in JSON. */
public record RunLimits(
        double readP99Millis,
        double writeP99Millis,
        double p999Millis,
        double writeOutageMillis,
        double moveStallMillis,
        double catchUpSeconds) {
    public static final RunLimits DEFAULT = new RunLimits(0, 0, 0, 0, 0, 0);

    public RunLimits {
        readP99Millis = applyDefault("read_p99_millis", readP99Millis, 5);
        writeP99Millis = applyDefault("write_p99_millis", writeP99Millis, 10);
        p999Millis = applyDefault("p999_millis", p999Millis, 50);
        writeOutageMillis = applyDefault("write_outage_millis", writeOutageMillis, 1500);
        moveStallMillis = applyDefault("move_stall_millis", moveStallMillis, 5000);
        catchUpSeconds = applyDefault("catch_up_seconds", catchUpSeconds, 60);
    }

    private static double applyDefault(String field, double value, double defaultValue) {
        Validation.requireRange(field, value, 0, Workload.MAX_SECONDS);
        return value == 0 ? defaultValue : value;
    }
}
