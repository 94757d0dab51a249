package io.domicile.bench.report;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.domicile.bench.workload.Workload;
import io.domicile.protocol.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** The figures of a cluster on separate machines at 2% of the load, by name. The latency limits are added to them. */
public record LatencyBaseline(Map<String, BenchReport.Figures> streams, Map<String, BenchReport.Figures> regions) {
    public static final LatencyBaseline NONE = new LatencyBaseline(Map.of(), Map.of());

    private static final double LOAD_FRACTION = 0.02;

    /** It allows for a rounded rate. */
    private static final double RATE_TOLERANCE = 0.01;

    /**
     * Reads the JSON report of a run of {@code workload} at 2% of its rate.
     *
     * @throws IllegalArgumentException if the file is no such report, or that run had a miss or a violation
     */
    public static LatencyBaseline readBaseline(Path file, Workload workload) throws IOException {
        BenchReport report;
        try {
            report = Json.createMapper().readValue(Files.readAllBytes(file), BenchReport.class);
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException("baseline " + file + " is no report: " + e.getOriginalMessage(), e);
        }
        if (report == null || report.settings() == null || report.traffic() == null) {
            throw new IllegalArgumentException("baseline " + file + " is no report: it lacks settings or traffic");
        }
        double expectedRate = workload.rate() * LOAD_FRACTION;
        BenchReport.Settings settings = report.settings();
        if (expectedRate == 0 || Math.abs(settings.rate() / expectedRate - 1) > RATE_TOLERANCE) {
            throw new IllegalArgumentException("baseline " + file + " has rate " + settings.rate()
                    + ", but must have 2% of the rate of an open loop, here " + expectedRate);
        }
        if (!settings.workload().equals(workload.name())) {
            throw new IllegalArgumentException(
                    "baseline " + file + " ran workload " + settings.workload() + ", not " + workload.name());
        }
        if (report.violationCount() > 0 || report.traffic().total().missCount() > 0) {
            throw new IllegalArgumentException("baseline " + file + " has a violation or a miss");
        }
        return new LatencyBaseline(report.traffic().streams(), report.traffic().regions());
    }
}
