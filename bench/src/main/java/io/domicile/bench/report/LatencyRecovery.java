package io.domicile.bench.report;

import io.domicile.bench.report.BenchReport.Figures;
import io.domicile.bench.report.BenchReport.Percentiles;
import io.domicile.bench.report.BenchReport.Window;
import io.domicile.bench.workload.RunLimits;
import java.util.List;
import java.util.function.Function;

/** Finds when the p99 of reads and writes is normal again: within its default limit of the median window before a fault. */
final class LatencyRecovery {
    private static final double MIN_NORMAL_SECONDS = 5;

    private LatencyRecovery() {}

    /** Returns the time from {@code faultSeconds} to the first 5 s of normal windows before {@code endSeconds}, or NaN. */
    static double findRecoverySeconds(
            List<Window> windows, double windowSeconds, double faultSeconds, double endSeconds) {
        List<Window> earlierWindows = windows.stream()
                .filter(window -> window.startSeconds() + windowSeconds <= faultSeconds)
                .toList();
        double maxReadMillis =
                findMedianP99(earlierWindows, Figures::readOverFloor) + RunLimits.DEFAULT.readP99Millis();
        double maxWriteMillis =
                findMedianP99(earlierWindows, Figures::writeOverFloor) + RunLimits.DEFAULT.writeP99Millis();
        double normalSinceSeconds = faultSeconds;
        for (Window window : windows.subList(earlierWindows.size(), windows.size())) {
            double windowEndSeconds = window.startSeconds() + windowSeconds;
            Figures figures = window.total();
            if (figures.answerCount() == 0
                    || figures.readOverFloor().p99Millis() > maxReadMillis
                    || figures.writeOverFloor().p99Millis() > maxWriteMillis) {
                normalSinceSeconds = windowEndSeconds;
            } else if (Math.min(windowEndSeconds, endSeconds) - normalSinceSeconds >= MIN_NORMAL_SECONDS) {
                return normalSinceSeconds - faultSeconds;
            }
        }
        return Double.NaN;
    }

    private static double findMedianP99(List<Window> windows, Function<Figures, Percentiles> percentiles) {
        return windows.stream()
                .mapToDouble(window -> percentiles.apply(window.total()).p99Millis())
                .sorted()
                .skip(windows.size() / 2)
                .findFirst()
                .orElse(0);
    }
}
