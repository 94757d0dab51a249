package io.domicile.cli.demo;

import io.domicile.cli.console.Table;
import java.util.List;
import java.util.Locale;

/**
 * What the demonstration measured and checked. A stall is the latency of the slowest payment during a step.
 *
 * @param passed every check holds; no time is judged, because the machine may be small or busy
 * @param overwritten whether the receipt says that the file system overwrote the erased bytes
 */
record DemoReport(
        boolean passed,
        int cpuCount,
        double offeredPerSecond,
        double goodputPerSecond,
        long violationCount,
        long rehomeStallMillis,
        long regionLossStallMillis,
        long moveStallMillis,
        long moveDoneMillis,
        boolean overwritten,
        List<Check> checks) {
    /** One expected fact. */
    record Check(String description, boolean passed) {}

    String formatText() {
        Table figures = new Table("Measured on " + cpuCount + " CPUs", "");
        figures.addRow(
                "  bank traffic",
                String.format(Locale.ROOT, "%,.0f operations/s, of %,.0f offered", goodputPerSecond, offeredPerSecond));
        figures.addRow("  slowest payment during the re-home", rehomeStallMillis + " ms");
        figures.addRow("  slowest payment during the region loss", regionLossStallMillis + " ms");
        figures.addRow("  slowest payment during the move", moveStallMillis + " ms");
        figures.addRow("  move, from request to erased", moveDoneMillis + " ms");
        Table results = new Table("Checked", "");
        checks.forEach(check -> results.addRow(check.passed() ? "  ok" : "  FAILED", check.description()));
        String volumeNote = overwritten
                ? ""
                : "\n\nThe receipt says that the bytes were not overwritten: the file system of the temporary"
                        + " directory may keep old blocks.\nUse XFS or ext4 for real data.";
        return "\n" + figures + "\n\n" + results + volumeNote;
    }
}
