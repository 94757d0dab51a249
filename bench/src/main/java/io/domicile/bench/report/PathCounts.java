package io.domicile.bench.report;

import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;

/** The number of requests, and of slow ones, per {@link RequestPath}. Not thread-safe. */
@SuppressWarnings("EnumOrdinal") // Only generators with the same RunResult.FORMAT_VERSION exchange the counts.
final class PathCounts {
    private final long[] counts = new long[2 * RequestPath.values().length];

    void countRequest(RequestPath path, boolean isSlow) {
        counts[2 * path.ordinal()]++;
        counts[2 * path.ordinal() + 1] += isSlow ? 1 : 0;
    }

    void addAll(PathCounts other) {
        for (int index = 0; index < counts.length; index++) {
            counts[index] += other.counts[index];
        }
    }

    Map<String, BenchReport.PathFigures> summarize() {
        Map<String, BenchReport.PathFigures> figures = new LinkedHashMap<>();
        for (RequestPath path : RequestPath.values()) {
            int index = 2 * path.ordinal();
            if (counts[index] > 0) {
                figures.put(
                        path.name().toLowerCase(Locale.ROOT),
                        new BenchReport.PathFigures(counts[index], counts[index + 1]));
            }
        }
        return figures;
    }
}
