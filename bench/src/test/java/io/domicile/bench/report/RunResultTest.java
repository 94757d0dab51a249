package io.domicile.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.bench.workload.RunLimits;
import io.domicile.bench.workload.ScaleFigure;
import io.domicile.bench.workload.WorkloadReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

class RunResultTest {
    private static final int REQUEST_COUNT = 20_000;

    /** A request of the random sequence that keeps every limit. */
    private static final int FAST_REQUEST = 3;

    private static final long REQUEST_INTERVAL_NANOS = 15_000_000;
    private static final BenchReport.Faults NO_FAULTS = createFaults(0, 0);

    @Test
    void decodedSharesMergeIntoReportOfSingleGenerator() throws IOException {
        List<RunResult> shares = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            int generatorIndex = index;
            RunResult share = createResult(request -> request % 3 == generatorIndex, Map.of(), NO_FAULTS);
            shares.add(RunResult.decodeResult(share.encodeResult()));
        }
        BenchReport expected = RunResult.createReport(
                List.of(createResult(request -> true, Map.of(), NO_FAULTS)), RunLimits.DEFAULT, LatencyBaseline.NONE);
        assertThat(expected.traffic().total().writeLatency().count()).isGreaterThan(REQUEST_COUNT / 3);
        BenchReport merged = RunResult.createReport(shares, RunLimits.DEFAULT, LatencyBaseline.NONE);
        assertThat(merged)
                .usingRecursiveComparison()
                .ignoringFields("generators")
                .isEqualTo(expected);
        assertThat(merged.generators()).hasSize(3);
        assertThat(merged.generators().stream()
                        .mapToLong(BenchReport.Generator::missCount)
                        .sum())
                .isEqualTo(expected.traffic().total().missCount());
    }

    @Test
    void violationOfOneGeneratorFailsRun() throws IOException {
        RunResult clean = createResult(request -> request == FAST_REQUEST, Map.of(), NO_FAULTS);
        RunResult violating = createResult(request -> false, Map.of("stale_read", 2L), NO_FAULTS);
        assertThat(RunResult.createReport(List.of(clean, clean), RunLimits.DEFAULT, LatencyBaseline.NONE)
                        .passed())
                .isTrue();
        BenchReport report =
                RunResult.createReport(List.of(clean, violating, violating), RunLimits.DEFAULT, LatencyBaseline.NONE);
        assertThat(report.passed()).isFalse();
        assertThat(report.violationCount()).isEqualTo(4);
        assertThat(report.violationExamples()).containsExactly("generator 1: stale_read", "generator 2: stale_read");
    }

    @Test
    void takesWorstObservationOfFaults() throws IOException {
        List<RunResult> results = List.of(
                createResult(request -> false, Map.of(), createFaults(5, 3)),
                createResult(request -> false, Map.of(), createFaults(61, 2)));
        assertThat(RunResult.createReport(results, RunLimits.DEFAULT, LatencyBaseline.NONE)
                        .faults())
                .isEqualTo(createFaults(61, 3));
    }

    private static BenchReport.Faults createFaults(double catchUpSeconds, int electionCount) {
        return new BenchReport.Faults(
                List.of(),
                List.of(new BenchReport.CatchUp("eu-1", catchUpSeconds, true, null, Map.of())),
                new BenchReport.Elections(electionCount, 0, 0));
    }

    /** Records those requests of a fixed random sequence that {@code isSelected} accepts. */
    private static RunResult createResult(
            IntPredicate isSelected, Map<String, Long> violationCounts, BenchReport.Faults faults) throws IOException {
        StatisticsCollector collector =
                new StatisticsCollector(WorkloadReader.readWorkload("bank"), List.of("eu-1", "eu-2"));
        WindowRecorder recorder = collector.createRecorder();
        PlacementStatistics placements = new PlacementStatistics();
        for (int request = 0; request < REQUEST_COUNT; request++) {
            if (isSelected.test(request)) {
                recordRequest(recorder, placements, request);
            }
        }
        recorder.publishWindow();
        return new RunResult(
                RunResult.FORMAT_VERSION,
                new BenchReport.Settings("bank", 100, 10, 0, 20, 300, 8, 1, 3),
                List.of("note"),
                violationCounts,
                List.copyOf(violationCounts.keySet()),
                1,
                0,
                0,
                0,
                0.25,
                List.of(),
                1L << 30,
                null,
                WriteStages.computeStages(List.of()),
                placements,
                new BenchReport.MoveChecks(0, 0),
                faults,
                Map.of(ScaleFigure.ADD_NODE_SECONDS, 3.0, ScaleFigure.DRAIN_SECONDS, Double.NaN),
                null,
                collector.collectStatistics());
    }

    private static void recordRequest(WindowRecorder recorder, PlacementStatistics placements, int request) {
        SplittableRandom random = new SplittableRandom(request);
        long nanos = request * REQUEST_INTERVAL_NANOS;
        long latencyNanos = (long) Math.exp(random.nextDouble(10, 23));
        boolean isWrite = random.nextBoolean();
        RequestStatistics statistics = recorder.getStatistics(nanos, random.nextInt(4), random.nextInt(2));
        statistics.recordAnswer(isWrite, latencyNanos, true);
        statistics.countOffer();
        statistics.countAcknowledgedWrite();
        statistics.recordReadWait(latencyNanos / 4);
        statistics.recordExcess(isWrite, latencyNanos / 2);
        statistics.countPath(isWrite, RequestPath.values()[request % 3], request % 5 == 0);
        statistics.recordWriteWait(random.nextBoolean(), latencyNanos);
        recorder.recordLag(nanos, latencyNanos / 3);
        if (random.nextInt(10) == 0) {
            statistics.recordDrop(isWrite, latencyNanos);
            statistics.countExemption();
            recorder.countRetry(nanos, "unavailable");
            placements.recordDoneMove("eu-" + request % 2, latencyNanos, isWrite);
            placements.recordMoveStall(latencyNanos);
            placements.countRehome(isWrite);
        }
    }
}
