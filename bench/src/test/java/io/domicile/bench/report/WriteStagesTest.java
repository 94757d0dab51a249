package io.domicile.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.client.ShardReport;
import io.domicile.protocol.wire.NodeCosts;
import io.domicile.protocol.wire.ShardCosts;
import io.domicile.protocol.wire.ShardStatus;
import io.domicile.protocol.wire.StageHistogram;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class WriteStagesTest {
    @Test
    void subtractsEarlierCountsAndSkipsWindowWithRestart() {
        WriteStages stages = WriteStages.computeStages(List.of(
                createSnapshot(0, 1, List.of(10L, 0L, 5L)),
                createSnapshot(10, 1, List.of(110L, 2L, 5L)),
                createSnapshot(20, 2, List.of(7L, 0L, 0L)),
                createSnapshot(30, 2, List.of(7L, 200L, 1L))));

        assertThat(stages.windows())
                .containsExactly(
                        new WriteStages.Window(0, Map.of("log_sync", new WriteStages.Figures(102, 0.5, 2, 2))),
                        new WriteStages.Window(10, Map.of()),
                        new WriteStages.Window(20, Map.of("log_sync", new WriteStages.Figures(201, 2, 2, 50))));
        assertThat(stages.total()).isEqualTo(Map.of("log_sync", new WriteStages.Figures(303, 2, 2, 50)));
        assertThat(stages.formatText()).contains("log_sync").endsWith("  2.0   2.0   50.0");
    }

    private static ServerCosts.Snapshot createSnapshot(long seconds, long startedAtMillis, List<Long> counts) {
        ShardStatus status = ShardStatus.newBuilder()
                .setCosts(ShardCosts.newBuilder()
                        .addAllCommitBoundsMicros(List.of(500L, 2_000L, 50_000L))
                        .addWriteStages(
                                StageHistogram.newBuilder().setStage("log_sync").addAllCounts(counts)))
                .setNodeCosts(NodeCosts.newBuilder().setStartedAtMillis(startedAtMillis))
                .build();
        ShardReport report = new ShardReport("node", "region", 0, Optional.of(status), List.of(), Optional.empty());
        return new ServerCosts.Snapshot(seconds * 1_000_000_000, Map.of("eu", List.of(report)));
    }
}
