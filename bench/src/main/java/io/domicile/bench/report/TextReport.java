package io.domicile.bench.report;

import io.domicile.bench.report.BenchReport.Figures;
import io.domicile.bench.report.BenchReport.Percentiles;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;

/** Renders a report for a terminal: the tables first, and the verdict last. */
final class TextReport {
    private final BenchReport report;
    private final StringBuilder text = new StringBuilder();

    TextReport(BenchReport report) {
        this.report = report;
    }

    String render() {
        BenchReport.Settings settings = report.settings();
        BenchReport.Traffic traffic = report.traffic();
        appendLine(
                "Workload %s: %,d customers, %s, %.0f s, %d cores",
                settings.workload(),
                settings.customers(),
                settings.concurrency() > 0
                        ? settings.concurrency() + " requests in a closed loop"
                        : String.format(Locale.ROOT, "%,.0f ops/s offered", settings.rate()),
                settings.durationSeconds(),
                settings.coreCount());
        appendLine("Percentiles in the tables are milliseconds over the network floor.");
        appendHeader("window");
        traffic.windows()
                .forEach(window ->
                        appendRow(String.format(Locale.ROOT, "%.1f s", window.startSeconds()), window.total()));
        appendTable("stream", traffic.streams());
        appendTable("home region", traffic.regions());
        if (!report.writeStages().total().isEmpty()) {
            appendLine("%n%s", report.writeStages().formatText());
        }
        appendLine("");
        appendPercentiles("Read latency", traffic.total().readLatency());
        appendPercentiles("Write latency", traffic.total().writeLatency());
        appendPercentiles("Re-home stall", report.placements().rehomeStall());
        Percentiles stallOutsideLoss = report.placements().rehomeStallOutsideLoss();
        if (stallOutsideLoss.count() < report.placements().rehomeStall().count()) {
            appendPercentiles("Re-home stall, outside loss", stallOutsideLoss);
        }
        appendPercentiles("Move stall", report.placements().moveStall());
        appendPercentiles("Time to done", report.placements().timeToDone());
        appendPercentiles("Time to done, under a fault", report.placements().timeToDoneUnderFault());
        appendPercentiles("Generator lag", traffic.generatorLag());
        appendPaths("Reads over the p99 limit", traffic.total().readPaths());
        appendPaths("Writes over the p99 limit", traffic.total().writePaths());
        appendLine("");
        appendEvents();
        if (settings.generatorCount() > 1
                || !report.generators().getFirst().starvedWindows().isEmpty()) {
            report.generators().forEach(this::appendGenerator);
        }
        appendList("Notes", report.notes());
        appendList("Failed limits", report.failedLimits());
        appendList("Violations " + report.violationCounts(), report.violationExamples());
        appendLine("");
        appendLine(
                "%s: goodput %,.0f ops/s, longest read outage %,.0f ms, longest write outage %,.0f ms, %,d violations, %d failed limits",
                report.passed() ? "PASSED" : report.isVoid() ? "VOID" : "FAILED",
                report.goodputPerSecond(),
                traffic.total().longestReadOutageMillis(),
                traffic.total().longestWriteOutageMillis(),
                report.violationCount(),
                report.failedLimits().size());
        return text.toString();
    }

    private void appendEvents() {
        BenchReport.Placements placements = report.placements();
        appendLine(
                "Placement: %,d re-homes (%,d failed), %,d moves done (%,d aborted attempts), %,d skipped",
                placements.rehomeCount(),
                placements.failedRehomeCount(),
                placements.doneMoveCount(),
                placements.abortedMoveCount(),
                placements.skippedCount());
        appendLine(
                "Moves checked at done: %,d receipts verified, %,d sources searched",
                report.moveChecks().verifiedReceiptCount(), report.moveChecks().searchedMoveCount());
        for (BenchReport.FaultStep step : report.faults().steps()) {
            appendLine(
                    "Fault: %s %s at %.1f s",
                    step.action().name().toLowerCase(Locale.ROOT), step.target(), step.atSeconds());
        }
        for (BenchReport.CatchUp catchUp : report.faults().catchUps()) {
            appendLine(
                    "Catch-up: %s %s after %.1f s, %s",
                    catchUp.target(),
                    catchUp.caughtUp() ? "finished" : "not finished",
                    catchUp.seconds(),
                    catchUp.liveSeconds() == null
                            ? "not live during the run"
                            : String.format(Locale.ROOT, "live after %.1f s", catchUp.liveSeconds()));
        }
        BenchReport.Elections elections = report.faults().withoutFault();
        appendLine("Without a fault: %d elections, %d handovers", elections.electionCount(), elections.handoverCount());
        report.scale().forEach((figure, value) -> appendLine("Scale: %s %,.3f", figure.getFieldName(), value));
        if (report.traffic().total().exemptCount() > 0) {
            appendLine(
                    "Without a quorum: %,d exempt requests",
                    report.traffic().total().exemptCount());
        }
        if (!report.traffic().retryCounts().isEmpty()) {
            appendLine("Retries: %s", report.traffic().retryCounts());
        }
        appendLine("Loading: %.1f s. Generator CPU: %.1f s", report.loadSeconds(), report.generatorCpuSeconds());
        Double serverCpuSeconds = report.serverCpuSeconds();
        Double efficiency = report.operationsPerServerCpuSecond();
        if (serverCpuSeconds != null && efficiency != null) {
            appendLine("Server CPU: %.1f s, %,.0f operations per CPU second", serverCpuSeconds, efficiency);
        }
        Double stealCores = report.stealCores();
        if (stealCores != null) {
            appendLine("Steal: %.2f cores", stealCores);
        }
        Double deviceBytesPerWrite = report.deviceBytesPerWrite();
        if (deviceBytesPerWrite != null) {
            appendLine("Device: %,.0f bytes per write", deviceBytesPerWrite);
        }
        ServerCosts costs = report.serverCosts();
        if (costs != null) {
            appendLine("%s", costs.formatText());
        }
        BenchReport.ByteSearch search = report.byteSearch();
        if (search != null) {
            appendLine(
                    "Byte search: %,d MiB on %d nodes, %,d customers found in their own jurisdiction",
                    search.byteCount() >> 20, search.nodeCount(), search.residentsFound());
        }
    }

    private void appendGenerator(BenchReport.Generator generator) {
        appendLine(
                "Generator %d: lag p99 %,.1f ms, %,d misses of %,d requests; not judged in starved windows %s: %,d of %,d",
                generator.index(),
                generator.lag().p99Millis(),
                generator.missCount(),
                generator.offeredCount(),
                generator.starvedWindows(),
                generator.starvedMissCount(),
                generator.starvedOfferedCount());
    }

    private void appendTable(String title, Map<String, Figures> rows) {
        appendHeader(title);
        rows.forEach(this::appendRow);
    }

    private void appendHeader(String title) {
        appendLine(
                "%n%-18s %10s %8s %9s %9s %9s %9s %10s",
                title, "ops/s", "misses", "read p99", "p99.9", "write p99", "p99.9", "outage ms");
    }

    private void appendRow(String name, Figures figures) {
        appendLine(
                "%-18s %,10.0f %,8d %9.1f %9.1f %9.1f %9.1f %,10.0f",
                name,
                figures.goodputPerSecond(),
                figures.missCount(),
                figures.readOverFloor().p99Millis(),
                figures.readOverFloor().p999Millis(),
                figures.writeOverFloor().p99Millis(),
                figures.writeOverFloor().p999Millis(),
                Math.max(figures.longestReadOutageMillis(), figures.longestWriteOutageMillis()));
    }

    private void appendPercentiles(String name, Percentiles percentiles) {
        if (percentiles.count() > 0) {
            appendLine(
                    "%-28s p50 %,9.1f ms   p99 %,9.1f ms   max %,9.1f ms",
                    name, percentiles.p50Millis(), percentiles.p99Millis(), percentiles.maxMillis());
        }
    }

    private void appendPaths(String name, Map<String, BenchReport.PathFigures> paths) {
        StringJoiner line = new StringJoiner("; ");
        paths.forEach((path, figures) ->
                line.add(String.format(Locale.ROOT, "%s %,d of %,d", path, figures.slowCount(), figures.count())));
        if (!paths.isEmpty()) {
            appendLine("%-28s %s", name, line);
        }
    }

    private void appendList(String title, List<String> lines) {
        if (!lines.isEmpty()) {
            appendLine("%n%s:", title);
            lines.forEach(line -> appendLine("  %s", line));
        }
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation's library is not a dependency.
    private void appendLine(String format, Object... arguments) {
        text.append(String.format(Locale.ROOT, format, arguments)).append('\n');
    }
}
