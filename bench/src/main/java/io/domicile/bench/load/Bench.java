package io.domicile.bench.load;

import io.domicile.bench.BenchCluster;
import io.domicile.bench.BenchOptions;
import io.domicile.bench.ProgressListener;
import io.domicile.bench.report.BenchReport;
import io.domicile.bench.report.LatencyBaseline;
import io.domicile.bench.workload.Workload;
import io.domicile.bench.workload.WorkloadReader;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Loads a cluster with new customers, runs a workload with its faults, and checks every answer. */
public final class Bench {
    private Bench() {}

    /**
     * Runs the benchmark. It resumes or restarts every node that it stopped, also when it fails or is interrupted.
     *
     * @throws IllegalArgumentException for an invalid workload or option, before anything is written
     * @throws IOException if the data cannot be loaded or a fault cannot be injected
     */
    public static BenchReport run(BenchCluster cluster, BenchOptions options, ProgressListener progress)
            throws IOException, InterruptedException {
        int coreCount = cluster.countCores() * options.share().count();
        Workload original = WorkloadReader.readWorkload(options.workload());
        Workload workload = original.applyOverrides(
                coreCount, options.customers(), options.rate(), options.durationSeconds(), options.clientsPerRegion());
        List<String> notes = new ArrayList<>();
        if (original.getCoreFactor(coreCount) < 1) {
            notes.add(String.format(
                    Locale.ROOT,
                    "The run has %d cores and the workload is stated for %d, so customers and rates that were not"
                            + " overridden are scaled by %.3f.",
                    coreCount,
                    original.referenceCores(),
                    original.getCoreFactor(coreCount)));
        }
        if (workload.durationSeconds() != original.durationSeconds()
                && !workload.faults().isEmpty()) {
            notes.add(String.format(
                    Locale.ROOT,
                    "The fault timeline is scaled by %.3f.",
                    workload.durationSeconds() / original.durationSeconds()));
        }
        if (!workload.limits().exemptRegions().isEmpty()) {
            notes.add(
                    "limits.exempt_regions has no effect: a jurisdiction is exempt while the faults take its quorum.");
        }
        LatencyBaseline baseline = LatencyBaseline.NONE;
        Path baselineReport = options.baselineReport();
        if (baselineReport != null) {
            if (!cluster.listLocalNodes().isEmpty()) {
                throw new IllegalArgumentException("a baseline applies only to remote nodes");
            }
            baseline = LatencyBaseline.readBaseline(baselineReport, workload);
            notes.add("Each latency limit is added to the same percentile of a run at 2% of the rate.");
        }
        try (BenchRun run =
                new BenchRun(cluster, workload, options.share(), new SecureRandom().nextLong(), coreCount, progress)) {
            run.setReadsFeed(options.readsFeed());
            return run.execute(notes, baseline);
        }
    }
}
