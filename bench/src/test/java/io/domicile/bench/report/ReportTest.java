package io.domicile.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.bench.workload.RunLimits;
import io.domicile.bench.workload.WorkloadReader;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The {@code bank} workload has 30 windows of 10 s and 3 streams, so stream 3 is that of the placement probes. */
class ReportTest {
    private static final long MILLISECOND = 1_000_000;
    private static final long SECOND = 1_000_000_000;
    private static final BenchReport.Faults NO_FAULTS =
            new BenchReport.Faults(List.of(), List.of(), new BenchReport.Elections(0, 2, 0));

    private StatisticsCollector collector;
    private WindowRecorder recorder;

    @BeforeEach
    void createRecorder() throws IOException {
        collector = new StatisticsCollector(WorkloadReader.readWorkload("bank"), List.of("eu-1", "eu-2"));
        recorder = collector.createRecorder();
    }

    @Test
    void goodputExcludesWarmupProbesMissesAndLateAnswers() {
        for (long nanos : new long[] {-1, 0, 15 * SECOND, 16 * SECOND, 301 * SECOND}) {
            recorder.getStatistics(nanos, 0, 0).recordAnswer(false, MILLISECOND, recorder.isMeasured(nanos));
            recorder.getStatistics(nanos, 3, 0).recordAnswer(true, MILLISECOND, recorder.isMeasured(nanos));
            recorder.getStatistics(nanos, 1, 1).recordMiss(true, SECOND);
        }
        BenchReport.Traffic traffic = summarizeTraffic();
        assertThat(traffic.total().goodputPerSecond()).isEqualTo(3 / 300.0);
        assertThat(traffic.windows()).hasSize(30);
        assertThat(traffic.windows().get(1).streams().get("reads").goodputPerSecond())
                .isEqualTo(0.2);
        assertThat(traffic.regions().get("eu-2").missCount()).isEqualTo(4);
    }

    @Test
    void judgesLatencyPerRegion() {
        for (int index = 0; index < 1000; index++) {
            recorder.getStatistics(0, 0, 0).recordExcess(false, 4 * MILLISECOND);
            recorder.getStatistics(0, 1, 0).recordExcess(true, 9 * MILLISECOND);
        }
        assertThat(listFailedLimits(NO_FAULTS)).isEmpty();
        recorder.getStatistics(0, 0, 1).recordExcess(false, 6 * MILLISECOND);
        recorder.getStatistics(0, 1, 1).recordDrop(true, 10 * SECOND);
        assertThat(listFailedLimits(NO_FAULTS))
                .containsExactly("read_p99_millis (eu-2)", "write_p99_millis (eu-2)", "p999_millis (eu-2 writes)");
    }

    @Test
    void judgesMovingCustomersByStallAndOthersByOutage() {
        recorder.getStatistics(0, 3, 0).recordWriteWait(true, 4 * SECOND);
        assertThat(listFailedLimits(NO_FAULTS)).isEmpty();
        recorder.getStatistics(0, 3, 0).recordWriteWait(true, 6 * SECOND);
        recorder.getStatistics(0, 1, 1).recordWriteWait(false, 2 * SECOND);
        assertThat(listFailedLimits(NO_FAULTS))
                .containsExactly("move_stall_millis (eu-1)", "write_outage_millis (eu-2)");
    }

    @Test
    void skipsOnlyExemptRegions() {
        recorder.getStatistics(0, 1, 0).recordWriteWait(false, 2 * SECOND);
        recorder.getStatistics(0, 1, 1).recordWriteWait(false, 2 * SECOND);
        RunLimits limits = new RunLimits(0, 0, 0, 0, 0, 0, List.of("eu-1"));
        assertThat(LimitCheck.listFailedLimits(limits, summarizeTraffic(), NO_FAULTS))
                .singleElement()
                .asString()
                .startsWith("write_outage_millis (eu-2)");
    }

    @Test
    void namesSlowCatchUpElectionAndUnreachableShard() {
        BenchReport.Faults faults = new BenchReport.Faults(
                List.of(), List.of(new BenchReport.CatchUp("eu-1", 60.1, false)), new BenchReport.Elections(1, 0, 1));
        assertThat(listFailedLimits(faults))
                .containsExactly(
                        "catch_up_seconds (eu-1)",
                        "elections_without_fault (cluster)",
                        "unreachable_shards_without_fault (cluster)");
    }

    private BenchReport.Traffic summarizeTraffic() {
        recorder.publishWindow();
        return collector.collectStatistics().summarize();
    }

    private List<String> listFailedLimits(BenchReport.Faults faults) {
        return LimitCheck.listFailedLimits(RunLimits.DEFAULT, summarizeTraffic(), faults).stream()
                .map(line -> line.substring(0, line.indexOf(':')))
                .toList();
    }
}
