package io.domicile.bench.report;

import io.domicile.bench.report.BenchReport.Figures;
import io.domicile.bench.report.BenchReport.Percentiles;
import io.domicile.bench.workload.RunLimits;
import io.domicile.bench.workload.ScaleFigure;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Compares a run's figures with its limits. */
final class LimitCheck {
    private static final double MIN_GOODPUT_PERCENT = 99;

    /** A file can be rewritten behind the search, so it may overlook a customer. */
    private static final double MIN_RESIDENTS_FOUND_PERCENT = 99;

    private static final Percentiles NO_BASELINE = new Percentiles(0, 0, 0, 0, 0);

    private final RunLimits limits;
    private final List<String> failures = new ArrayList<>();
    private int latencyFailureCount;

    LimitCheck(RunLimits limits) {
        this.limits = limits;
    }

    /** Returns one line for each failed limit, which starts with the limit's name. */
    List<String> listFailures() {
        return List.copyOf(failures);
    }

    boolean meetsLimitsApartFromLatency() {
        return latencyFailureCount == failures.size();
    }

    void checkTraffic(BenchReport.Traffic traffic, LatencyBaseline baseline) {
        checkMinimum("answers", "cluster", (double) traffic.total().answerCount(), 1);
        traffic.regions()
                .forEach((name, figures) ->
                        checkFigures(name, figures, baseline.regions().get(name)));
        traffic.streams()
                .forEach((name, figures) -> checkFigures(
                        "stream " + name, figures, baseline.streams().get(name)));
    }

    void checkPlacements(BenchReport.Placements placements) {
        checkMaximum("failed_rehomes", "cluster", (double) placements.failedRehomeCount(), 0);
        placements
                .timeToDoneByRegion()
                .forEach((region, time) ->
                        checkMaximum("move_done_p99_millis", region, time.p99Millis(), limits.moveDoneP99Millis()));
    }

    void checkFaults(BenchReport.Faults faults) {
        for (BenchReport.CatchUp catchUp : faults.catchUps()) {
            // A catch-up that did not finish ends after the limit, so its seconds exceed the limit too.
            checkMaximum("catch_up_seconds", catchUp.target(), catchUp.seconds(), limits.catchUpSeconds());
        }
        BenchReport.Elections elections = faults.withoutFault();
        checkMaximum("elections_without_fault", "cluster", (double) elections.electionCount(), 0);
        checkMaximum("unreachable_shards_without_fault", "cluster", elections.unreachableShardCount(), 0);
    }

    void checkScale(Map<ScaleFigure, Double> figures) {
        limits.scale().forEach((figure, limit) -> {
            Double value = figures.get(figure);
            if (value == null) {
                failures.add(figure.getFieldName() + " (cluster): not finished or not measured in this run");
            } else if (figure.isHigherBetter()) {
                checkMinimum(figure.getFieldName(), "cluster", value, limit);
            } else {
                checkMaximum(figure.getFieldName(), "cluster", value, limit);
            }
        });
    }

    /** A search that cannot see the customers where they reside proves nothing about other jurisdictions. */
    void checkByteSearch(BenchReport.ByteSearch search, int customerCount) {
        checkMinimum(
                "residents_found_percent",
                "byte search",
                100.0 * search.residentsFound() / customerCount,
                MIN_RESIDENTS_FOUND_PERCENT);
    }

    private void checkFigures(String scope, Figures figures, @Nullable Figures baseline) {
        long judgedCount = figures.offeredCount() - figures.exemptCount();
        if (judgedCount > 0) {
            checkMinimum("goodput_percent", scope, 100.0 * figures.answerCount() / judgedCount, MIN_GOODPUT_PERCENT);
        }
        checkMaximum("misses", scope, (double) figures.missCount(), 0);

        int previousFailureCount = failures.size();
        Percentiles reads = figures.readOverFloor();
        Percentiles writes = figures.writeOverFloor();
        Percentiles baseReads = baseline == null ? NO_BASELINE : baseline.readOverFloor();
        Percentiles baseWrites = baseline == null ? NO_BASELINE : baseline.writeOverFloor();
        checkMaximum("read_p99_millis", scope, reads.p99Millis(), baseReads.p99Millis() + limits.readP99Millis());
        checkMaximum("write_p99_millis", scope, writes.p99Millis(), baseWrites.p99Millis() + limits.writeP99Millis());
        checkMaximum("p999_millis", scope + " reads", reads.p999Millis(), baseReads.p999Millis() + limits.p999Millis());
        checkMaximum(
                "p999_millis", scope + " writes", writes.p999Millis(), baseWrites.p999Millis() + limits.p999Millis());
        latencyFailureCount += failures.size() - previousFailureCount;

        checkMaximum("read_outage_millis", scope, figures.longestReadOutageMillis(), limits.readOutageMillis());
        checkMaximum("write_outage_millis", scope, figures.longestWriteOutageMillis(), limits.writeOutageMillis());
        checkMaximum("move_stall_millis", scope, figures.longestMoveStallMillis(), limits.moveStallMillis());
    }

    private void checkMaximum(String limitName, String scope, double value, double limit) {
        if (value > limit) {
            String format = limit > 0 && limit < 1 ? "%s (%s): %.3f exceeds %.3f" : "%s (%s): %.1f exceeds %.1f";
            failures.add(String.format(Locale.ROOT, format, limitName, scope, value, limit));
        }
    }

    private void checkMinimum(String limitName, String scope, double value, double limit) {
        if (value < limit) {
            failures.add(String.format(Locale.ROOT, "%s (%s): %.2f is below %.0f", limitName, scope, value, limit));
        }
    }
}
