package io.domicile.bench.report;

import io.domicile.bench.workload.RunLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Compares a run's figures with its limits. */
public final class LimitCheck {
    private final List<String> failures = new ArrayList<>();

    private LimitCheck() {}

    /** Returns one line for each failed limit, which starts with the limit's name. */
    public static List<String> listFailedLimits(
            RunLimits limits, BenchReport.Traffic traffic, BenchReport.Faults faults) {
        LimitCheck check = new LimitCheck();
        traffic.regions().forEach((region, figures) -> check.checkRegion(limits, region, figures));
        for (BenchReport.CatchUp catchUp : faults.catchUps()) {
            // A catch-up that did not finish ends after the limit, so its seconds exceed the limit too.
            check.checkMaximum("catch_up_seconds", catchUp.target(), catchUp.seconds(), limits.catchUpSeconds());
        }
        check.checkMaximum(
                "elections_without_fault",
                "cluster",
                (double) faults.withoutFault().electionCount(),
                0);
        check.checkMaximum(
                "unreachable_shards_without_fault",
                "cluster",
                faults.withoutFault().unreachableShardCount(),
                0);
        return List.copyOf(check.failures);
    }

    private void checkRegion(RunLimits limits, String region, BenchReport.Figures figures) {
        if (limits.exemptRegions().contains(region)) {
            return;
        }
        checkMaximum("read_p99_millis", region, figures.readOverFloor().p99Millis(), limits.readP99Millis());
        checkMaximum("write_p99_millis", region, figures.writeOverFloor().p99Millis(), limits.writeP99Millis());
        checkMaximum("p999_millis", region + " reads", figures.readOverFloor().p999Millis(), limits.p999Millis());
        checkMaximum("p999_millis", region + " writes", figures.writeOverFloor().p999Millis(), limits.p999Millis());
        checkMaximum("write_outage_millis", region, figures.longestWriteOutageMillis(), limits.writeOutageMillis());
        checkMaximum("move_stall_millis", region, figures.longestMoveStallMillis(), limits.moveStallMillis());
    }

    private void checkMaximum(String limitName, String scope, double value, double limit) {
        if (value > limit) {
            failures.add(String.format(Locale.ROOT, "%s (%s): %.1f exceeds %.1f", limitName, scope, value, limit));
        }
    }
}
