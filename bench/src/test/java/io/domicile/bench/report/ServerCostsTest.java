package io.domicile.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.client.ShardReport;
import io.domicile.protocol.wire.NodeCosts;
import io.domicile.protocol.wire.ShardCosts;
import io.domicile.protocol.wire.ShardStatus;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ServerCostsTest {
    @Test
    void countsEachNodeOnceAndOmitsAJurisdictionWithARestart() {
        ServerCosts costs = ServerCosts.computeCosts(
                new ServerCosts.Snapshot(1_000_000_000, Map.of("eu", createReports(7, 1), "us", createReports(8, 1))),
                new ServerCosts.Snapshot(3_000_000_000L, Map.of("eu", createReports(9, 2), "us", createReports(8, 3))));

        assertThat(costs).isEqualTo(new ServerCosts(List.of("us"), 2, 20, 60, 100, 500, 0.5, 2, 900, 4_096, 0.2, 0.5));
    }

    private static List<ShardReport> createReports(long startedAtMillis, long seconds) {
        ShardStatus status = ShardStatus.newBuilder()
                .setCosts(ShardCosts.newBuilder()
                        .setReadCount(500 * seconds)
                        .setWriteCount(100 * seconds)
                        .setCycleCount(100 * seconds)
                        .setReadCpuNanos(1_000_000 * seconds)
                        .setWriteCpuNanos(2_000_000 * seconds)
                        .setTotalCpuNanos(9_000_000 * seconds)
                        .setCoreWaitNanos(100_000_000 * seconds)
                        .addAllCommitBoundsMicros(List.of(500L, 2_000L, 5_000L))
                        .addAllCommitCounts(List.of(900 * seconds, 95 * seconds, 5 * seconds)))
                .setNodeCosts(NodeCosts.newBuilder()
                        .setStartedAtMillis(startedAtMillis)
                        .setAllocatedBytes(600_000 * seconds)
                        .setDeviceWriteCount(900 * seconds)
                        .setReadBytes(4_096 * seconds)
                        .setCoreWaitNanos(500_000_000 * seconds))
                .build();
        return IntStream.range(0, 2)
                .mapToObj(shard ->
                        new ShardReport("node", "region", shard, Optional.of(status), List.of(), Optional.empty()))
                .toList();
    }
}
