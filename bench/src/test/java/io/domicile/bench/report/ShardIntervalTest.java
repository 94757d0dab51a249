package io.domicile.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.bench.workload.ScaleFigure;
import io.domicile.client.ShardReport;
import io.domicile.protocol.wire.NodeCosts;
import io.domicile.protocol.wire.ShardCosts;
import io.domicile.protocol.wire.ShardStatus;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardIntervalTest {
    @ParameterizedTest
    @CsvSource({"1, 10, 0.5", "2, 2, 0.25"})
    void omitsStepsBeforeFirstSnapshotOfProcess(
            long startedAtMillis, double expectedStepMillis, double expectedExtraRequests) {
        Map<ScaleFigure, Double> figures = new EnumMap<>(ScaleFigure.class);
        ShardInterval.recordFigures(
                List.of(
                        createSnapshot(1, 100, 100, List.of(5L, 1L, 1L)),
                        createSnapshot(startedAtMillis, 200, 150, List.of(7L, 2L, 1L)),
                        createSnapshot(startedAtMillis, 250, 200, List.of(9L, 2L, 1L))),
                figures);
        assertThat(figures)
                .containsEntry(ScaleFigure.LOOP_STEP_MILLIS, expectedStepMillis)
                .containsEntry(ScaleFigure.EXTRA_REQUESTS_PER_OPERATION, expectedExtraRequests);
    }

    @Test
    void namesLongestStepSinceStart() {
        assertThat(ShardInterval.describeLongestStep(List.of(
                        createSnapshot(1, 100, 100, List.of(5L, 1L, 1L)),
                        createSnapshot(1, 250, 200, List.of(9L, 2L, 1L)))))
                .contains(
                        "The longest step of a loop was 'flush' on shard 0 of node, with at most 10.0 ms of CPU time.");
    }

    private static ServerCosts.Snapshot createSnapshot(
            long startedAtMillis, long requestCount, long servedCount, List<Long> stepCounts) {
        ShardStatus status = ShardStatus.newBuilder()
                .putCounters("requests", requestCount)
                .putCounters("operations_served", servedCount)
                .setCosts(ShardCosts.newBuilder()
                        .addAllStepBoundsMicros(List.of(2_000L, 10_000L, 1_000_000L))
                        .addAllStepCpuCounts(stepCounts)
                        .addAllLastStepNames(List.of("tick", "flush", "Merge")))
                .setNodeCosts(NodeCosts.newBuilder().setStartedAtMillis(startedAtMillis))
                .build();
        return new ServerCosts.Snapshot(
                0,
                Map.of(
                        "eu",
                        List.of(new ShardReport(
                                "node", "region", 0, Optional.of(status), List.of(), Optional.empty()))));
    }
}
